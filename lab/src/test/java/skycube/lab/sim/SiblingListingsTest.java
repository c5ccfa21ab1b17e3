package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.testing.Slow;

/** Listings whose counts cross once for all of them. {@code skycube simulate --siblings} runs more seeds. */
@Slow
class SiblingListingsTest {
    @ParameterizedTest
    @ValueSource(longs = {2, 4})
    void everyPromiseHoldsThroughRandomFaults(long seed) {
        Scenario scenario = SiblingListingScenarios.in(Scenario.of(seed));

        assertThat(Simulation.run(scenario, SiblingListingScenarios.HOOKS, (_, _, _) -> {})
                        .report())
                .isEmpty();
    }
}
