package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;

/** Every promise holds while parked windows meet the other faults. {@code skycube simulate --absences} runs more seeds. */
@Slow
class RandomAbsencesTest {
    @Test
    void amidRandomFaults() {
        assertSeedsParkAndPass(8, seed -> Simulation.run(AbsenceScenarios.in(Scenario.of(seed))));
    }

    @Test
    void whileAnOperatorChangesTheFleet() {
        assertSeedsParkAndPass(8, seed -> Simulation.run(AbsenceScenarios.in(Scenario.operated(seed))));
    }

    /** The vote cannot end while a site is away, so answers by region name healthy sites as missing. */
    @ParameterizedTest
    @ValueSource(longs = {7056, 107017, 207020})
    void whileANewRegionAwaitsItsVote(long seed) {
        assertThat(Simulation.run(AbsenceScenarios.in(Scenario.operated(seed))).report())
                .isEmpty();
    }

    /** One hub has made a final just before such a vote began, and the other must copy it for a reader. */
    @Test
    void whileAVoteKeepsOneHubFromMakingAFinal() {
        assertThat(Simulation.run(AbsenceScenarios.in(Scenario.operated(107034)))
                        .report())
                .isEmpty();
    }

    @Test
    void withSilentProducers() {
        assertSeedsParkAndPass(
                4,
                seed -> Simulation.runWithLeases(
                        AbsenceScenarios.in(Scenario.of(seed)), TestHooks.UNTOUCHED, (_, _, _) -> {}));
    }

    @Test
    void withWindowsThatAreMadeOfPanes() {
        assertSeedsParkAndPass(
                4, seed -> Simulation.run(AbsenceScenarios.in(SlidingQueryScenarios.in(Scenario.of(seed)))));
    }

    @Test
    void withSlidingRankingsThresholdsAndPercentiles() {
        assertSeedsParkAndPass(
                3,
                seed -> Simulation.run(AbsenceScenarios.in(SlidingQueryScenarios.withManySlides(Scenario.of(seed)))));
    }

    private static void assertSeedsParkAndPass(int seeds, LongFunction<Outcome> run) {
        List<Outcome> outcomes =
                LongStream.rangeClosed(1, seeds).parallel().mapToObj(run).toList();

        assertThat(outcomes.stream().flatMap(outcome -> outcome.report().stream()))
                .isEmpty();
        assertThat(outcomes.stream().mapToLong(Outcome::timesParked).sum()).isGreaterThan(5L * seeds);
    }
}
