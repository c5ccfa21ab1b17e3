package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.Fault.Kind.FLOOD;
import static skycube.lab.sim.Fault.Kind.KILL_HUB;
import static skycube.lab.sim.Fault.Kind.KILL_LEADER;
import static skycube.lab.sim.Fault.Kind.OUTAGE;
import static skycube.lab.sim.Fault.Kind.STARVE;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.hub.model.Answer;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Store;
import skycube.hub.model.WorkerPool;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.sql.Result;
import skycube.sql.Row;
import skycube.testing.Slow;

/** Floods and backlogs of many times what a hub can take at once. Every answer is checked against the records. */
class HubCapacityTest {
    private static final int BOARD_KEYS = 5_000;

    /** Two refreshes' names. Until then a single record is a share of its window that a listing must show. */
    private static final int EARLY_ROWS = 16_000;

    private static final QueryModel LISTING = QueryModel.by("domain", SelectedValue.HITS, SelectedValue.ERROR_RATE);
    private static final TestHooks SMALL_BOARDS =
            hubsOf(new HubCapacity(BOARD_KEYS, HubCapacity.USUAL.backlogBytesPerSecond()));

    @Test
    @Execution(CONCURRENT)
    @Slow
    void aListingKeepsToItsLargeGroupsUntilItIsFinalAndThenHasThemAll() {
        assertOnlyTheFinalIsLarge(Recording.of(flooded(StandingQuery.of(LISTING, 60)), SMALL_BOARDS), EARLY_ROWS);
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void aTailOutlastsAHubsCrashAndIsNotCountedTwiceWhenItsSiteStartsOver() {
        Scenario scenario = flooded(StandingQuery.of(LISTING, 60))
                .with(STARVE, 0, 70, 150, 10_000)
                .with(KILL_LEADER, 0, 145, 5, 0)
                .with(KILL_HUB, 0, 180, 5, 0);

        // A site that starts over puts its first frame on the board, and here one frame can hold all its names.
        assertOnlyTheFinalIsLarge(Recording.of(scenario, SMALL_BOARDS), EARLY_ROWS + 25_000);
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void aRankingThatComesToAViewWithTailsStillBecomesFinal() {
        var ranking = new StandingQuery(
                LISTING.first(10, QueryModel.Order.ASC),
                60_000,
                60_000,
                5_000,
                false,
                VirtualTimeScheduler.EPOCH + 150_000,
                OptionalLong.of(VirtualTimeScheduler.EPOCH),
                OptionalLong.empty(),
                true);
        var run = Recording.of(
                flooded(StandingQuery.of(LISTING, 60), ranking).with(STARVE, 0, 70, 150, 10_000), SMALL_BOARDS);

        assertThat(run.seen())
                .anyMatch(seen -> seen.query().equals("q1")
                        && seen.answer().window().start() == VirtualTimeScheduler.EPOCH + 60_000
                        && seen.answer().isFinal());
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void sitesKeepTheBacklogsInTheirFramesToTheHubsPaceAndTheirRefreshesDoNotWaitForIt() {
        Scenario scenario = flooded(StandingQuery.of(LISTING, 60))
                .with(OUTAGE, 0, 65, 57, 0)
                .with(OUTAGE, 1, 65, 57, 0)
                .with(OUTAGE, 2, 65, 57, 0);

        var run = Recording.of(scenario, hubsOf(new HubCapacity(1_000_000, 15_000)));

        // About 1 MB is left at second 122. A link would carry that in under a second.
        assertThat(secondOfLargeFinal(run)).isBetween(150L, 220L);
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void tailsDoNotWaitForThePaceOfFrames() {
        var run = Recording.of(flooded(StandingQuery.of(LISTING, 60)), hubsOf(new HubCapacity(BOARD_KEYS, 15_000)));

        // About 1 MB is left at second 120. A link carries that in under a second.
        assertThat(secondOfLargeFinal(run)).isLessThan(130);
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void aSlidingListingWhosePanesAreFullBecomesFinalFromWholeWindows() {
        var sliding = new StandingQuery(
                LISTING,
                75_000,
                5_000,
                5_000,
                false,
                VirtualTimeScheduler.EPOCH,
                OptionalLong.empty(),
                OptionalLong.empty(),
                false);
        Scenario scenario = Scenario.calm(new TrafficSettings(20, 300, 1.1, false, 45), sliding)
                .with(FLOOD, 0, 25, 5, 3_000);

        assertThat(Recording.of(scenario, SMALL_BOARDS).seen())
                .anyMatch(
                        seen -> seen.answer().isFinal() && seen.answer().rows().count() > 2 * BOARD_KEYS);
    }

    @Test
    @Execution(CONCURRENT)
    @Slow
    void aRankingsRowsDoNotKeepTheGroupsThatTheyWereChosenFrom() {
        var run = Recording.of(flooded(
                StandingQuery.of(LISTING, 60), StandingQuery.of(LISTING.first(100, QueryModel.Order.DESC), 60)));

        assertThat(run.live("q1", 90, 120))
                .isNotEmpty()
                .noneMatch(seen -> seen.answer().rows() instanceof Result);
    }

    /** The tails take minutes after the flood, on links that have room. So a client that changes hub is owed its answer. */
    @Test
    @Execution(CONCURRENT)
    @Slow
    void aHubThatMissedPartOfAFloodFollowsTheOtherLongBeforeTheSitesHaveSentItAgain() {
        Scenario scenario = Scenario.calm(
                        new TrafficSettings(400, 300, 1.1, false, 150),
                        StandingQuery.of(LISTING, 60),
                        StandingQuery.of(LISTING, 60),
                        StandingQuery.of(LISTING, 120))
                .with(KILL_HUB, 0, 90, 10, 0);
        for (int site = 0; site < scenario.sites(); site++) {
            scenario = scenario.with(FLOOD, site, 70, 50, 100).with(STARVE, site, 70, 50, 5_000);
        }

        var run = Recording.of(scenario, hubsOf(new HubCapacity(1_000_000, 15_000)));

        assertThat(run.seen().stream()
                        .filter(seen -> seen.answer().window().start() == VirtualTimeScheduler.EPOCH + 60_000
                                && !seen.answer().exact())
                        .mapToLong(Recording.Seen::second)
                        .max()
                        .orElseThrow())
                .isGreaterThan(180);
    }

    /** The third site's own popular domains rise when it is heard again, just after the others have sealed. */
    @Test
    @Execution(CONCURRENT)
    @Slow
    void aGroupThatRisesAtTheEndOfAFullBoardsWindowIsExactLongBeforeTheTailsHaveCome() {
        Scenario scenario = Scenario.calm(
                        new TrafficSettings(400, 20_000, 1.1, false, 12), StandingQuery.of(LISTING, 10))
                .with(FLOOD, 0, 20, 10, 3_000)
                .with(FLOOD, 1, 20, 10, 3_000)
                .with(OUTAGE, 2, 21, 14, 0)
                .with(STARVE, 0, 30, 60, 15_000)
                .with(STARVE, 1, 30, 60, 15_000);

        var run = Recording.of(scenario, hubsOf(new HubCapacity(BOARD_KEYS, 9_000)));

        List<Answer> waiting = run.seen().stream()
                .filter(seen -> seen.second() > 45 && !seen.answer().isFinal())
                .map(Recording.Seen::answer)
                .filter(answer -> answer.window().start() == VirtualTimeScheduler.EPOCH + 20_000)
                .toList();
        assertThat(waiting.stream().map(HubCapacityTest::wideLargeGroups))
                .isNotEmpty()
                .containsOnly(0L);
    }

    /** After half an hour of 400 queries that took seconds, and every site gave the hub up for dead. */
    @Test
    @Execution(CONCURRENT)
    @Slow
    void aHubsThreadDoesNotReadEveryOwedWindowFromDiskWhenASiteReturns() {
        var readAlone = new AtomicInteger();
        var seams = new TestHooks() {
            @Override
            public HubDependencies hub(HubDependencies parts) {
                Store counting = Tampering.around(Store.class, parts.store(), "scan", (_, scan) -> {
                    readAlone.addAndGet(isInCrew() ? 0 : 1);
                    return scan.get();
                });
                return Tampering.replace(parts, Store.class, counting);
            }
        };
        int owedWindows = 200;

        Recording.of(
                Scenario.calm(new TrafficSettings(10, 300, 1.1, false, 170), StandingQuery.of(LISTING, 5))
                        .with(OUTAGE, 1, 20, 5 * owedWindows, 0),
                seams);

        assertThat(readAlone).hasValueLessThan(owedWindows / 4);
    }

    private static long secondOfLargeFinal(Recording run) {
        return run.seen().stream()
                .filter(seen -> seen.answer().isFinal() && seen.answer().rows().count() > 70_000)
                .findFirst()
                .orElseThrow()
                .second();
    }

    private static boolean isInCrew() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(WorkerPool.class.getName())));
    }

    private static long wideLargeGroups(Answer answer) {
        return answer.rows().page(0, answer.rows().count()).stream()
                .map(row -> row.values().get(1))
                .filter(hits -> hits instanceof Row.Bounded bounded && ((Number) bounded.low()).longValue() >= 15)
                .count();
    }

    private static TestHooks hubsOf(HubCapacity capacity) {
        return new TestHooks() {
            @Override
            public HubDependencies hub(HubDependencies parts) {
                return Tampering.replace(parts, HubCapacity.class, capacity);
            }
        };
    }

    /** 75,000 new names in the window from second 60. */
    private static Scenario flooded(StandingQuery... queries) {
        return Scenario.calm(new TrafficSettings(200, 300, 1.1, false, 12), queries)
                .with(FLOOD, 0, 70, 50, 500)
                .with(FLOOD, 1, 70, 50, 500)
                .with(FLOOD, 2, 70, 50, 500);
    }

    private static void assertOnlyTheFinalIsLarge(Recording run, int mostRows) {
        assertThat(mostRows(run, true)).isGreaterThan(70_000);
        assertThat(mostRows(run, false)).isLessThan(mostRows);
    }

    private static int mostRows(Recording run, boolean ofFinals) {
        return run.seen().stream()
                .map(Recording.Seen::answer)
                .filter(answer -> answer.isFinal() == ofFinals)
                .mapToInt(answer -> answer.rows().count())
                .max()
                .orElseThrow();
    }
}
