package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.sql.Row;

/** Sites that have no room for all the open windows of a query by the minute that slides by 5 s. */
class ThinnedWindowsTest {
    private static final String SQL = "SELECT domain, count(*) AS n FROM requests GROUP BY domain";
    private static final long MINUTE = 60_000;
    private static final long FROM = VirtualTimeScheduler.EPOCH + MINUTE;

    private TwoHubs hubs;

    @Test
    void windowsThatWithholdNothingStayExactAndBecomeFinalWithEveryRecord() {
        start(new OutboxBudget(1_500, () -> 1L << 30));

        hubs.run(100);

        assertThat(isDegraded(FROM)).isFalse();
        assertThat(isDegraded(FROM + 5_000)).isFalse();
        assertFinalsHaveEveryRecord();
    }

    @Test
    void withoutRoomForAnyOpenWindowAllStillBecomeFinalWithEveryRecord() {
        start(new OutboxBudget(1, () -> 0));

        hubs.run(100);

        assertFinalsHaveEveryRecord();
    }

    @Test
    void aWindowThatThereIsNoRoomForStillCoversTheLatestBatches() {
        start(new OutboxBudget(1_500, () -> 1L << 30));
        hubs.run(85);
        long coveredAlready = read("sliding", FROM).sites().getFirst().through();

        hubs.run(15);

        assertThat(read("sliding", FROM + 5_000).sites().getFirst().through())
                .as("the coverage")
                .isGreaterThanOrEqualTo(coveredAlready);
    }

    /** The simulator checks that every answer is fresh, that its bounds hold, and that none regresses. */
    @Test
    void windowsThatKeepOnlyCapsSaySoAndKeepEveryPromiseThroughAFloodAndAChangeOfLeader() {
        QueryModel top = QueryModel.by("domain", SelectedValue.TOTAL_BYTES, SelectedValue.P99)
                .first(3, QueryModel.Order.DESC);
        var sliding = new StandingQuery(
                top,
                30_000,
                5_000,
                5_000,
                false,
                VirtualTimeScheduler.EPOCH,
                OptionalLong.empty(),
                OptionalLong.empty(),
                true);
        Scenario scenario = Scenario.calm(new TrafficSettings(20, 200, 0, false, 12), sliding)
                .with(Fault.Kind.FLOOD, 0, 30, 30, 50)
                .with(Fault.Kind.KILL_LEADER, 0, 45, 5, 0);

        var run = Recording.of(scenario, sitesWith(new OutboxBudget(1_500, () -> 1L << 30)));

        assertThat(run.live("q0", 45, 65))
                .filteredOn(seen -> seen.answer().window().start() == TwoHubs.at(35))
                .isNotEmpty()
                .allMatch(seen -> !seen.answer().exact() && seen.isDegradedBy("s0", Answer.Degradation.SKETCH));
    }

    private static TestHooks sitesWith(OutboxBudget budget) {
        return new TestHooks() {
            @Override
            public Uplink.Parts uplink(Uplink.Parts parts) {
                return Tampering.replace(parts, OutboxBudget.class, budget);
            }
        };
    }

    private void start(OutboxBudget budget) {
        hubs = new TwoHubs(sitesWith(budget));
        var request = new QueryRequest("sliding", SQL, MINUTE, 5_000, 5_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.put(EAST, "slices", "SELECT count(*) AS n FROM requests");
    }

    private boolean isDegraded(long start) {
        return read("sliding", start).sites().stream()
                .anyMatch(site -> !site.degradedBy().isEmpty());
    }

    private void assertFinalsHaveEveryRecord() {
        hubs.run(100);
        for (long start = FROM; start < FROM + MINUTE; start += 5_000) {
            long bySlices = LongStream.range(start / 5_000, (start + MINUTE) / 5_000)
                    .map(slice -> finalRecords("slices", 5_000 * slice))
                    .sum();
            assertThat(finalRecords("sliding", start)).isPositive().isEqualTo(bySlices);
        }
    }

    private long finalRecords(String query, long start) {
        Answer answer = read(query, start);
        assertThat(answer.isFinal()).isTrue();
        return answer.rows().page(0, 1_000).stream()
                .mapToLong(row -> (Long) ((Row.Exact) row.values().getLast()).value())
                .sum();
    }

    private Answer read(String query, long start) {
        return ((AnswerReply.Found) hubs.call(EAST, (hub, now) -> hub.answer(query, start, null, now))).answer();
    }
}
