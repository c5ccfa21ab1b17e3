package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.Fault.Kind.CUT_WAY_BACK;
import static skycube.lab.sim.Fault.Kind.FLOOD;
import static skycube.lab.sim.Fault.Kind.KILL_FOLLOWER;
import static skycube.lab.sim.Fault.Kind.KILL_LEADER;
import static skycube.lab.sim.Fault.Kind.OUTAGE;
import static skycube.lab.sim.Fault.Kind.SQUEEZE;
import static skycube.lab.sim.Fault.Kind.SQUEEZE_HUB_LINK;
import static skycube.lab.sim.Fault.Kind.STARVE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.hub.model.HubDependencies;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.sql.Row;
import skycube.testing.Slow;
import skycube.wire.Frame;
import skycube.wire.Report.Status;

/**
 * The failures that Skycube was designed for, under the three headline queries. Every run checks all promises on every
 * revision, among them the 15 s and the floors on usefulness; the assertions here add that the failure did bite.
 */
class ThreeFailuresTest {
    static final StandingQuery ERRORS =
            StandingQuery.of(QueryModel.by("domain", SelectedValue.HITS, SelectedValue.ERROR_RATE), 30);
    static final StandingQuery TOP =
            StandingQuery.of(QueryModel.by("domain", SelectedValue.TOTAL_BYTES).first(100, QueryModel.Order.DESC), 30);
    static final StandingQuery LATENCY =
            StandingQuery.of(QueryModel.by("region", SelectedValue.P50, SelectedValue.P99), 30);

    private static final TrafficSettings BUSY = new TrafficSettings(300, 5_000, 1.1, false, 170);
    private static final TrafficSettings QUIET = new TrafficSettings(10, 300, 1.1, false, 170);

    /** With those names, 340 KB a second: more than the 250 that a squeezed link carries. */
    private static final int FLOOD_KEYS_PER_SECOND = 2_000;

    private static final int HALF_AN_HOUR = 1_800;
    private static final long THREE_MINUTES = 180_000;

    @Test
    @Execution(CONCURRENT)
    @Slow
    void aLinkAtATenthKeepsAListingExactWhileItFits() {
        var run = Recording.of(headline(BUSY).with(SQUEEZE, 0, 20, 50, 0));

        assertThat(run.live("q0", 20, 70))
                .isNotEmpty()
                .allMatch(seen -> seen.answer().exact());
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void aFloodsTailNeverCrossesForATopList() {
        var run = Recording.of(Scenario.calm(BUSY, TOP, LATENCY).with(FLOOD, 0, 30, 40, FLOOD_KEYS_PER_SECOND));

        long tailBytes = 40L * FLOOD_KEYS_PER_SECOND * BUSY.floodNameBytes();
        assertThat(run.outcome().uplinkBytes().getFirst()).isLessThan(tailBytes / 10);
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void aFloodOnASqueezedLinkDegradesTheListingAndLeavesTheCheapQueryAlone() {
        var statuses = StandingQuery.of(QueryModel.by("status", SelectedValue.HITS), 30);
        var run = Recording.of(Scenario.calm(BUSY, ERRORS, TOP, LATENCY, statuses)
                .with(SQUEEZE, 0, 25, 45, 0)
                .with(SQUEEZE_HUB_LINK, 0, 25, 45, 0)
                .with(FLOOD, 0, 30, 40, FLOOD_KEYS_PER_SECOND));

        assertThat(run.live("q0", 45, 70)).anyMatch(seen -> !seen.answer().exact());
        assertThat(run.live("q3", 25, 70))
                .isNotEmpty()
                .allMatch(seen -> seen.answer().exact() && !seen.isDegradedBy("s0", Answer.Degradation.TIME));
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void aSiteThatWasCutOffForHalfAnHourIsNamedAndThenFinalWithinThreeMinutes() {
        var run = Recording.of(headline(QUIET).with(OUTAGE, 1, 20, HALF_AN_HOUR, 0));

        assertThat(run.live("q0", 40, 20 + HALF_AN_HOUR))
                .isNotEmpty()
                .allMatch(seen -> seen.answer().missing().equals(List.of("s1")));
        assertThat(run.outcome().backfillMillis()).isLessThan(THREE_MINUTES);
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void theRankingsThatASiteMissedAreNotShownWideWhileItCatchesUp() {
        int back = 320;
        var run = Recording.of(Scenario.calm(BUSY, ERRORS, TOP)
                .with(OUTAGE, 1, 20, back - 20, 0)
                .with(STARVE, 1, back - 1, 120, 8_000));

        List<Answer> caughtUp = run.seen().stream()
                .filter(seen -> seen.query().equals("q1") && seen.second() >= back)
                .map(Recording.Seen::answer)
                .filter(answer -> answer.window().start() >= VirtualTimeScheduler.EPOCH + 30_000
                        && answer.window().end() <= VirtualTimeScheduler.EPOCH + 1_000L * (back - 30)
                        && answer.missing().isEmpty())
                .toList();
        assertNarrow(caughtUp);
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void theRankingThatIsOpenWhenASiteReturnsIsNotShownWide() {
        var top = StandingQuery.of(
                QueryModel.by("domain", SelectedValue.TOTAL_BYTES).first(100, QueryModel.Order.DESC), 60);
        var run = Recording.of(
                Scenario.calm(BUSY, top).with(OUTAGE, 1, 100, 50, 0).with(STARVE, 1, 149, 40, 3_000));

        assertNarrow(
                run.live("q0", 150, 180).stream().map(Recording.Seen::answer).toList());
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void aRankingStaysNarrowWhileSiteAfterSiteLosesItsLeader() {
        var top = StandingQuery.of(
                QueryModel.by("domain", SelectedValue.TOTAL_BYTES).first(100, QueryModel.Order.DESC), 60);
        Scenario scenario = Scenario.calm(BUSY, top);
        for (int death = 0; death < 12; death++) {
            scenario = scenario.with(KILL_LEADER, death % 3, 80 + 2 * death, 2, 0);
        }

        assertNarrow(Recording.of(scenario).live("q0", 80, 120).stream()
                .map(Recording.Seen::answer)
                .toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {70, 71, 72, 77, 78, 79})
    @Execution(CONCURRENT)
    @Slow
    void ordersThatWereLostOnTheWayFromOneHubDoNotLeaveARankingWide(int second) {
        var top = StandingQuery.of(
                QueryModel.by("domain", SelectedValue.TOTAL_BYTES).first(100, QueryModel.Order.DESC), 60);
        var run = Recording.of(Scenario.calm(BUSY, top.refreshedEvery(7))
                .with(KILL_LEADER, 1, second, 5, 0)
                .with(CUT_WAY_BACK, 2, second + 2, 12, 0)
                .with(KILL_LEADER, 0, second + 3, 8, 0));

        assertNarrow(
                run.live("q0", 75, 120).stream().map(Recording.Seen::answer).toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {77_000, 77_500, 78_000, 78_250, 78_500, 78_750})
    @Execution(CONCURRENT)
    @Slow
    void aRankingLacksNoRowsWhenItsTrafficBeginsLateInAWindow(int beginMillis) {
        var top = StandingQuery.of(QueryModel.by("domain", SelectedValue.HITS).first(100, QueryModel.Order.DESC), 60);
        var seams = new TestHooks() {
            @Override
            public boolean isIdle(String site, long time) {
                return VirtualTimeScheduler.EPOCH + 58_000 <= time && time < VirtualTimeScheduler.EPOCH + beginMillis;
            }
        };
        // The fault only makes the run last that long.
        var run = Recording.of(Scenario.calm(BUSY, top).with(KILL_FOLLOWER, 0, 100, 2, 0), seams);

        assertThat(run.live("q0", 79, 85)).anyMatch(seen -> seen.answer().rows().count() >= 100);
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void aSiteWithoutTrafficDoesNotMakeAWideRankingSeemOverdue() {
        var seams = new TestHooks() {
            @Override
            public boolean isIdle(String site, long time) {
                return site.equals("s2");
            }
        };
        // A new leader holds its seals, so that s2's position stands quite still.
        var run = Recording.of(
                Scenario.calm(BUSY, TOP).with(KILL_LEADER, 2, 33, 2, 0).with(KILL_LEADER, 0, 49, 5, 0), seams);

        assertNarrow(run.live("q0", 45, 60).stream().map(Recording.Seen::answer).toList());
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void anExactListingStaysExactWhileANewLeaderSendsItsWindowAgain() {
        var listing = StandingQuery.of(QueryModel.by("domain", SelectedValue.HITS), 120);
        var run = Recording.of(Scenario.calm(new TrafficSettings(10, 300, 1.1, false, 40), listing)
                .with(FLOOD, 0, 120, 120, 100)
                .with(STARVE, 0, 1, 270, 100_000)
                .with(KILL_LEADER, 0, 213, 5, 0));

        assertThat(run.live("q0", 190, 238))
                .isNotEmpty()
                .allMatch(seen -> seen.answer().exact());
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void allThreeAtOneSiteEndInFinalAnswersEvenIfTheBackfillIsInterrupted() {
        int back = 20 + HALF_AN_HOUR;
        var run = Recording.of(headline(QUIET)
                .with(OUTAGE, 0, 20, HALF_AN_HOUR, 0)
                .with(FLOOD, 0, back - 100, 30, FLOOD_KEYS_PER_SECOND)
                .with(SQUEEZE, 0, back - 10, 60, 0)
                .with(KILL_LEADER, 0, back + 12, 10, 0));

        assertThat(run.outcome().backfillMillis()).isLessThan(THREE_MINUTES);
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void aNewChainBeginsAFloodsWindowWithAFewGroupsSoThatNoOtherQueryWaitsForIt() {
        var openings = new ArrayList<Frame>();
        var seams = new TestHooks() {
            @Override
            public HubDependencies hub(HubDependencies parts) {
                return Tampering.decodingFrames(parts, frame -> {
                    if (frame.reports().stream()
                            .flatMap(report -> report.statuses().stream())
                            .anyMatch(Status::fresh)) {
                        openings.add(frame);
                    }
                    return frame;
                });
            }
        };

        Recording.of(Scenario.calm(QUIET, ERRORS).with(FLOOD, 0, 38, 10, 300).with(KILL_LEADER, 0, 48, 5, 0), seams);

        assertThat(openings.stream()
                        .flatMap(frame -> frame.reports().stream())
                        .flatMap(report -> report.blocks().stream())
                        .map(block -> block.totals().size()))
                .isNotEmpty()
                .allMatch(cells -> cells < 200);
    }

    private static Scenario headline(TrafficSettings load) {
        return Scenario.calm(load, ERRORS, TOP, LATENCY);
    }

    private static void assertNarrow(List<Answer> rankings) {
        assertThat(rankings).isNotEmpty();
        assertThat(rankings.stream().flatMap(answer -> answer.rows().page(0, 100).stream()))
                .noneMatch(row -> row.values().get(1) instanceof Row.Bounded bytes
                        && ((Number) bytes.high()).doubleValue() > 1.02 * ((Number) bytes.low()).doubleValue());
    }
}
