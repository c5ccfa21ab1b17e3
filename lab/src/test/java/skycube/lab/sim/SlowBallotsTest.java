package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.lab.sim.world.TestHooks;

/** A hub takes over a vote that the other seems to have left. One that is merely slow must end all the same. */
class SlowBallotsTest {
    @ParameterizedTest(name = "a round trip takes {0} s")
    @ValueSource(ints = {3, 4, 6})
    void hubsDoNotOutbidEachOtherForEver(int seconds) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 3);
        hubs.put(EAST, "all", COUNT);
        hubs.runUntil(25);
        hubs.stopSite(1);
        // In steps, so that no link is taken for silent.
        for (int step = 0; step < seconds; step++) {
            for (String site : List.of("s0", "s2")) {
                hubs.world().network().way(site, "east").addDelay(500);
                hubs.world().network().way("east", site).addDelay(500);
            }
            hubs.run(3);
        }

        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(30), now));
        for (int waited = 0; waited < 240 && hubs.hub(EAST).fleet().version() == 1; waited++) {
            hubs.run(1);
        }

        assertThat(hubs.hub(EAST).fleet().voters()).containsExactly("s0", "s2");
    }
}
