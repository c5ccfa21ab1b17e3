package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The simulator is only worth what it can catch. */
class PlantedBugsTest {
    private static final int MOST_SEEDS = 2_000;

    @ParameterizedTest
    @Execution(CONCURRENT)
    @EnumSource
    void randomSeedsCatch(Bug bug) {
        Optional<Outcome> caught = LongStream.rangeClosed(1, MOST_SEEDS)
                .mapToObj(Scenario::of)
                .filter(bug::canShowIn)
                .map(scenario -> Simulation.run(scenario, bug, (_, _, _) -> {}))
                .filter(outcome -> outcome.violation()
                        .filter(violation -> violation.promise() == bug.breaks())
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
