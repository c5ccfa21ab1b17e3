package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;

/** The simulator is only worth what it can catch. */
class PlantedBugsTest {
    private static final int MOST_SEEDS = 2_000;

    @ParameterizedTest
    @Execution(CONCURRENT)
    @EnumSource
    @Slow
    void randomSeedsCatch(Bug bug) {
        requireCaught(bug, bug.breaks(), seeds().mapToObj(Scenario::of).filter(bug::canShowIn));
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @EnumSource
    @Slow
    void seedsWithAnOperatorCatch(FleetBug bug) {
        requireCaught(bug, bug.breaks(), seeds().mapToObj(Scenario::operated).filter(bug::canShowIn));
    }

    @Test
    @Slow
    void theTimeLimitsStillBindOnceAnOperatorHasActed() {
        Bug bug = Bug.A_SITE_DIALS_ONLY_ITS_HOME;

        requireCaught(
                bug,
                bug.breaks(),
                seeds().mapToObj(Scenario::operated).filter(bug::canShowIn).filter(PlantedBugsTest::isOperatedFirst));
    }

    private static boolean isOperatedFirst(Scenario scenario) {
        long firstAction =
                scenario.actions().stream().mapToLong(OperatorAction::at).min().orElseThrow();
        return scenario.faults().stream().allMatch(fault -> fault.from() > firstAction);
    }

    private static LongStream seeds() {
        return LongStream.rangeClosed(1, MOST_SEEDS);
    }

    private static void requireCaught(TestHooks bug, Promise promise, Stream<Scenario> scenarios) {
        Optional<Outcome> caught = scenarios
                .map(scenario -> Simulation.run(scenario, bug, (_, _, _) -> {}))
                .filter(outcome -> outcome.violation()
                        .filter(violation -> violation.promise() == promise)
                        .isPresent())
                .findFirst();

        assertThat(caught).isPresent();
        Scenario scenario = caught.get().scenario();
        assertThat(Simulation.run(scenario).report())
                .as("the same seed without the bug")
                .isEmpty();
        System.out.printf(
                "%s: seed %d, %s%n",
                bug,
                scenario.seed(),
                caught.get().report().orElseThrow().lines().findFirst().orElseThrow());
    }
}
