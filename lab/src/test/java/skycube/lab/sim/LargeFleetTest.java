package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.testing.Slow;

/** {@code skycube simulate --sites 100 --seeds A..B} runs more. */
@Slow
class LargeFleetTest {
    @ParameterizedTest
    @ValueSource(longs = {2, 3})
    void everyPromiseHoldsAtAHundredSitesThroughRandomFaults(long seed) {
        long valuesCompared = ReferenceLedgerTest.valuesComparedIn(Scenario.ofFleet(seed, 100));

        assertThat(valuesCompared).isPositive();
    }
}
