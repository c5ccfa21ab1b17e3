package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import org.junit.jupiter.api.Test;

class RaisedLatenessTest {
    @Test
    void aSiteOwesNoWindowWithinItsLatenessAlsoAtAHubThatItDoesNotReach() {
        TwoHubs hubs = TwoHubs.countingAll(1);
        hubs.separate("s0", "west");
        hubs.run(20);
        hubs.world().sites().getFirst().setLateness(90_000);
        hubs.runUntil(160);

        assertThat(hubs.isFinal(EAST, "all", 100)).isFalse();
        assertThat(hubs.status(EAST).sites().getFirst().windowsOwed()).isZero();
        assertThat(hubs.status(WEST).sites().getFirst().windowsOwed()).isZero();
    }
}
