package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.judge.FleetJudge;
import skycube.lab.sim.judge.FullyReadAnswer;
import skycube.lab.sim.judge.Oracle;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.SiteReceiptHistory;

/** Standing queries that nobody reads until a test holds their answers against the records.  */
final class JudgedQueries {
    static final QueryModel LISTING = QueryModel.by("status", SelectedValue.HITS, SelectedValue.TOTAL_BYTES);
    static final QueryModel SLIDING_LISTING = QueryModel.by("status", SelectedValue.HITS, SelectedValue.FASTEST);
    static final QueryModel LISTING_OF_DOMAINS = QueryModel.by("domain", SelectedValue.HITS);
    static final QueryModel TOP =
            QueryModel.by("domain", SelectedValue.TOTAL_BYTES).first(3, QueryModel.Order.DESC);
    static final QueryModel PERCENTILES = QueryModel.by("", SelectedValue.P50, SelectedValue.P99);

    private final TwoHubs hubs;
    private final List<SiteReceiptHistory> histories;
    private final FleetJudge judge;
    private final Map<String, Oracle> oracles = new LinkedHashMap<>();

    JudgedQueries(TwoHubs hubs) {
        this.hubs = hubs;
        histories = IntStream.range(0, hubs.world().sites().size())
                .mapToObj(site -> hubs.producer(site).history())
                .toList();
        judge = new FleetJudge(hubs.world(), histories);
    }

    FleetJudge judge() {
        return judge;
    }

    /** Its first window starts at second 60. */
    void put(String name, QueryModel question, int windowSeconds, int slideSeconds) {
        var request = new QueryRequest(
                name,
                question.sql(),
                1_000L * windowSeconds,
                1_000L * slideSeconds,
                5_000,
                false,
                OptionalLong.of(at(60)),
                "test");
        assertThat(hubs.<RegistrationResult>call(EAST, (hub, now) -> hub.register(request, now)))
                .isInstanceOf(RegistrationResult.Registered.class);
        oracles.put(name, new Oracle(question, histories, judge));
    }

    /** Throws unless the answer is true for the records that it says it covers. */
    FullyReadAnswer check(String name, Answer answer) {
        return oracles.get(name).check(answer, false, hubs.world().timeline().now());
    }

    /** Each read must be answered at once, so it cannot be what makes its window final. */
    void assertFinalAndRightUpTo(int second) {
        for (String name : oracles.keySet()) {
            List<Span> windows = hubs.hub(EAST)
                    .definition(name)
                    .orElseThrow()
                    .windows()
                    .begunBy(at(second))
                    .filter(window -> window.end() <= at(second))
                    .toList();
            assertThat(windows).isNotEmpty();
            for (int hub : List.of(EAST, WEST)) {
                windows.forEach(window -> assertFinalAndRight(hub, name, window));
            }
        }
    }

    private void assertFinalAndRight(int hub, String name, Span window) {
        AnswerReply reply = hubs.hub(hub)
                .answer(name, window.start(), null, hubs.machine(hub).machine().now())
                .getNow(null);
        assertThat(reply)
                .as("%s from second %d at hub %d", name, (window.start() - at(0)) / 1_000, hub)
                .isInstanceOfSatisfying(AnswerReply.Found.class, found -> {
                    assertThat(found.answer().isFinal()).isTrue();
                    var _ = check(name, found.answer());
                });
    }
}
