package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.alerts.AlertmanagerNotice;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.TestHooks;
import skycube.sql.Row;
import skycube.testing.KnownBug;
import skycube.testing.Slow;
import skycube.wire.AlertRule;

/** What {@code answers.NAME}, revisions and alerts make of a query that is replaced. Times are seconds into the run. */
class EditedQueriesTest implements AlertingHub.Witness {
    private static final String ANY =
            "SELECT site, count(*) AS n FROM requests WHERE site = 's0' GROUP BY site HAVING n > 0";

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED, 3, new TrafficSettings(5, 12, 1, false, 45));

    /** By an alert's labels, whether each change of its page began or ended it. */
    private final Map<String, List<Boolean>> pages = new TreeMap<>();

    @Test
    @Slow
    void theTableHasEachWindowOnceWithNullsForTheColumnsThatItsDefinitionLacks() throws InterruptedException {
        put("SELECT status, count(*) AS n, min(bytes) AS x FROM requests GROUP BY status", 10);
        hubs.runUntil(32);
        put("SELECT domain, status, count(*) * count(*) / count(*) AS n, min(path) AS x FROM requests GROUP BY ALL", 5);
        hubs.runUntil(46);
        put(
                "SELECT domain, status, count(*) AS n, count(*) / (SELECT count(*) FROM requests) AS share FROM requests GROUP BY ALL",
                20);
        hubs.runUntil(100);

        assertThat(ask(
                        "SELECT epoch_ms(window_end) - epoch_ms(window_start), count(domain) > 0, count(x) > 0, count(x_1) > 0, count(share) > 0"
                                + " FROM answers.q GROUP BY window_start, window_end ORDER BY window_start"))
                .containsExactly(
                        List.of(10_000L, false, false, true, false),
                        List.of(10_000L, false, false, true, false),
                        List.of(5_000L, true, true, false, false),
                        List.of(5_000L, true, true, false, false),
                        List.of(5_000L, true, true, false, false),
                        List.of(5_000L, true, true, false, false),
                        List.of(20_000L, true, false, false, true));
        for (String condition : List.of("status = 200", "status >= 400 OR status IN (206)")) {
            assertThat(ask("SELECT sum(n)::BIGINT FROM answers.q WHERE " + condition))
                    .isEqualTo(ask("SELECT count(*) FROM requests WHERE " + condition));
        }
        assertThat(ask("SELECT count(*) FROM answers.q WHERE domain = 'd1.c0.example' AND epoch_ms(window_start) < "
                        + at(40)))
                .containsExactly(List.of(0L));
    }

    @Test
    @Slow
    void windowsOfANewLengthNeitherOverlapTheOldOnesNorLeaveAGap() throws InterruptedException {
        put(TwoHubs.COUNT, 10);
        hubs.runUntil(31);
        put(TwoHubs.COUNT, 15);
        hubs.runUntil(61);
        put(TwoHubs.COUNT, 25);
        put(TwoHubs.COUNT, 20);
        assertTableCountsEachRecordOnce();
    }

    @Test
    @Slow
    @KnownBug("An edit of a rule's slide can count some time twice in its table")
    void aRulesWindowsOfANewLengthDoNotOverlapItsOldOnes() throws InterruptedException {
        putRule(TwoHubs.COUNT + " HAVING n > 0", 20, 20, 0, "page");
        hubs.runUntil(41);
        putRule(TwoHubs.COUNT + " HAVING n > 0", 5, 5, 0, "page");

        assertTableCountsEachRecordOnce();
    }

    private void assertTableCountsEachRecordOnce() throws InterruptedException {
        hubs.runUntil(150);
        var west = new SimulatedSqlClient(hubs.world(), WEST);
        var span = new Span(at(20), at(140));
        assertThat(west.askOnce("SELECT sum(n)::BIGINT FROM answers.q", span)
                        .rows()
                        .page(0, 1))
                .isEqualTo(west.askOnce(TwoHubs.COUNT, span).rows().page(0, 1));
    }

    @Test
    @Slow
    void aStreamOfOuterSqlGoesOnAndARevisionOfAnEarlierDefinitionStillServes() throws InterruptedException {
        put(
                "SELECT domain, count(*) / (SELECT count(*) FROM requests WHERE status = 200) AS share FROM requests GROUP BY domain",
                10);
        hubs.runUntil(27);
        var west = new SimulatedSqlClient(hubs.world(), WEST);
        String seen = west.read("q", at(20), null).revision();
        var later = new ArrayList<Answer>();
        west.followUntilFinal("q", at(30), later::add);

        put(TwoHubs.COUNT, 10);
        hubs.runUntil(60);

        assertThat(later.getLast())
                .matches(Answer::isFinal)
                .extracting(Answer::columns)
                .isEqualTo(List.of("n"));
        assertThat(west.read("q", at(20), seen).columns()).containsExactly("domain", "share");
    }

    @Test
    @Slow
    void aPageGoesOnThroughEditsAndARestartUntilItsLabelsChange() throws InterruptedException {
        hubs.world().hubs().forEach(hub -> new AlertingHub(hubs.world(), hub, this, () -> true));
        putRule(ANY, 10, 10, 0, "page");
        hubs.runUntil(42);
        putRule(ANY.replace("> 0", "> 1"), 10, 10, 30, "page");
        hubs.runUntil(73);
        putRule(ANY, 30, 5, 0, "page");
        hubs.reboot(WEST);
        hubs.runUntil(121);
        putRule(ANY, 5, 5, 0, "page");
        hubs.runUntil(170);

        assertThat(pages).isEqualTo(Map.of("[q, page, s0]", List.of(true)));
        hubs.machine(WEST).kill();
        putRule(ANY.replace("site, count", "region, count").replace("BY site", "BY region"), 5, 5, 0, "ticket");
        hubs.run(30);
        hubs.machine(WEST).start();
        hubs.run(60);

        assertThat(pages).isEqualTo(Map.of("[q, page, s0]", List.of(true, false), "[q, r0, ticket]", List.of(true)));
    }

    @Override
    public void onOffered(String rule, Answer answer) {}

    @Override
    public void onDelivered(AlertmanagerNotice notice) {
        if (notice.labels().containsValue("q")) {
            boolean isFiring = notice.endsAt() > hubs.world().timeline().now();
            List<Boolean> changes =
                    pages.computeIfAbsent(notice.labels().values().toString(), _ -> new ArrayList<>());
            if (changes.isEmpty() || changes.getLast() != isFiring) {
                changes.add(isFiring);
            }
        }
    }

    private void put(String sql, int seconds) throws InterruptedException {
        put(sql, seconds, seconds, Optional.empty());
    }

    private void putRule(String sql, int seconds, int slide, int wait, String severity) throws InterruptedException {
        put(
                sql,
                seconds,
                slide,
                Optional.of(new AlertRule(1_000L * wait, new TreeMap<>(Map.of("severity", severity)))));
    }

    private void put(String sql, int seconds, int slide, Optional<AlertRule> rule) throws InterruptedException {
        var request = new QueryRequest(
                "q", sql, 1_000L * seconds, 1_000L * slide, 5_000, false, OptionalLong.empty(), "test", rule);
        assertThat(new SimulatedSqlClient(hubs.world(), EAST).replace(request))
                .isInstanceOf(RegistrationResult.Registered.class);
    }

    private List<List<Object>> ask(String sql) throws InterruptedException {
        return new SimulatedSqlClient(hubs.world(), WEST)
                .askOnce(sql, new Span(at(20), at(80))).rows().page(0, 100).stream()
                        .map(row -> row.values().stream().map(Row.Value::shown).toList())
                        .toList();
    }
}
