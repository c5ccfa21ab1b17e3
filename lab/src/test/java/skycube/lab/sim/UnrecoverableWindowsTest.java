package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.hub.model.SiteStatus;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.testing.Slow;

/** The hubs keep finals for five minutes here. An open window keeps every site from deleting its records. */
class UnrecoverableWindowsTest {
    private final TwoHubs hubs = new TwoHubs(new FiveMinuteFinals());

    @BeforeEach
    void putQuery() {
        hubs.put(EAST, "count", "SELECT count(*) AS n FROM requests");
    }

    @Test
    @Slow
    void anEmptiedHubGivesUpTheExpiredWindowsOfARetiredSite() {
        retireAtSecond(70);
        hubs.run(100);
        stopSite();
        SimulatedHub west = hubs.machine(WEST);
        west.kill();
        west.replaceDisk(new SimulatedHubStore());
        hubs.world().network().cut("east", "west");
        west.start();
        hubs.run(60);
        assertThat(windowsOwedAt(WEST)).isPositive();

        hubs.run(300);

        assertThat(windowsOwedAt(WEST)).isZero();
    }

    @Test
    void aSiteThatWasStoppedBeforeItsLastWindowsWereFinalIsStillAwaited() {
        retireAtSecond(70);
        hubs.run(30);
        stopSite();
        hubs.run(60);
        int owed = windowsOwedAt(WEST);

        hubs.run(400);

        assertThat(windowsOwedAt(WEST)).isPositive().isEqualTo(owed);
    }

    private void retireAtSecond(int second) {
        SimulatedHub east = hubs.machine(EAST);
        east.kill();
        east.setFile(
                TopologyEdits.withUntil(hubs.world().layout(), "s2", VirtualTimeScheduler.EPOCH + 1_000L * second));
        east.start();
    }

    private void stopSite() {
        hubs.world().sites().get(2).nodes().forEach(SimulatedNode::kill);
    }

    private int windowsOwedAt(int hub) {
        return hubs.hub(hub).status(hubs.machine(hub).machine().now()).sites().stream()
                .filter(site -> site.site().equals("s2"))
                .mapToInt(SiteStatus::windowsOwed)
                .sum();
    }
}
