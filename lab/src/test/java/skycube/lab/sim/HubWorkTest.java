package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.lab.sim.work.CountsSteps;
import skycube.lab.sim.work.StepCounter;
import skycube.lab.sim.work.Work;
import skycube.testing.Slow;

/** How a hub's work grows with the sites, the queries and the windows that wait. It is counted in steps, so no clock matters. */
@Slow
class HubWorkTest {
    private static final int SITES = 100;
    private static final int QUERIES = 12;

    /** Sorting, trees and the uneven arrival of frames make linear work grow a little faster than its cause. */
    private static final double SLACK = 1.15;

    private record Sample(Work work, long windowsOnHeap) {
        static Sample of(MeteredFleet fleet) {
            return new Sample(fleet.measureWork(), fleet.windowsOnHeap());
        }
    }

    /** One fleet with all its sites, then half a minute and two minutes after one of them has stopped. */
    private record Absence(Sample before, Sample early, Sample late) {
        /** The windows that end between the last two samples. All of them wait. */
        static final int ADDED_WINDOWS = QUERIES * 18;

        static Absence run() {
            var fleet = new MeteredFleet(SITES, QUERIES);
            Sample before = Sample.of(fleet);
            fleet.hubs().stopSite(7);
            fleet.hubs().run(30);
            Sample early = Sample.of(fleet);
            fleet.hubs().run(80);
            return new Absence(before, early, Sample.of(fleet));
        }
    }

    /** The tests share it, since it takes half a minute. */
    private static Absence sharedAbsence;

    @Test
    @CountsSteps
    void workGrowsAtMostLinearlyWithTheSites() {
        Work few = new MeteredFleet(SITES / 4, QUERIES).measureWork();

        requireGrowthOfAtMost(4 * SLACK, few, absence().before().work());
    }

    /** The fixed costs are taken out, since they would hide a term that grows with the square. */
    @Test
    @CountsSteps
    void eachQueryAddsNoMoreWorkThanTheEarlierOnes() {
        Work few = new MeteredFleet(5, 16).measureWork();
        Work more = new MeteredFleet(5, 64).measureWork();
        Work most = new MeteredFleet(5, 256).measureWork();

        assertThat(most.steps() - more.steps())
                .as(most.describeGrowthFrom(more))
                .isLessThan((long) (4 * SLACK * (more.steps() - few.steps())));
        requireGrowthOfAtMost(4 * SLACK, more, most);
    }

    /** A hub visits a waiting window about twice a second. A loop over the sites in each visit exceeds this. */
    @Test
    @CountsSteps
    void workDoesNotGrowWithSitesTimesWaitingWindows() {
        Work early = absence().early().work();
        Work late = absence().late().work();

        assertThat((late.steps() - early.steps()) / Absence.ADDED_WINDOWS / MeteredFleet.MEASURED_SECONDS)
                .as("steps a second for each waiting window, %s", late.describeGrowthFrom(early))
                .isLessThan(10 * SITES);
    }

    @Test
    @CountsSteps
    void workStaysLevelWhileASiteIsAway() {
        requireGrowthOfAtMost(1.05, absence().early().work(), absence().late().work());
    }

    @Test
    @CountsSteps
    void windowsThatWaitForAnAbsentSiteLeaveTheHeap() {
        assertThat(absence().late().windowsOnHeap())
                .as("windows on the heap")
                .isLessThanOrEqualTo(absence().early().windowsOnHeap() + QUERIES);
    }

    @Test
    @CountsSteps
    void aLoopThatCallsAndAllocatesNothingIsCounted() {
        long[] sums = new long[10];

        long steps = StepCounter.stepsOf(() -> {
            for (int round = 0; round < 1_000; round++) {
                sums[round % sums.length] += round;
            }
        });

        assertThat(steps).isEqualTo(1 + 1_000);
    }

    private static Absence absence() {
        if (sharedAbsence == null) {
            sharedAbsence = Absence.run();
        }
        return sharedAbsence;
    }

    private static void requireGrowthOfAtMost(double factor, Work earlier, Work later) {
        assertThat(later.steps()).as(later.describeGrowthFrom(earlier)).isLessThan((long) (factor * earlier.steps()));
        assertThat(later.longestTurn())
                .as("the longest turn, %s", later.describeGrowthFrom(earlier))
                .isLessThan((long) (1.5 * factor * earlier.longestTurn()));
    }
}
