package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.hub.fleet.ChangeOutcome;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;

/** The region of s1 is changed while s1 is away. Both hubs then go back to backups from before that, and hear only s1. */
@Execution(CONCURRENT)
class RestoredHubsTest {
    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);
    private Fleet changed;

    @BeforeEach
    void changeRegionAndRestoreBothHubs() {
        hubs.runUntil(25);
        List<SimulatedHubStore> backups =
                hubs.world().hubs().stream().map(hub -> hub.copyOfDisk()).toList();
        hubs.separate("s1", "east", "west");
        restartEastWith(TopologyEdits.withOtherRegion(hubs.machine(EAST).file(), "s1"));
        changed = hubs.hub(WEST).fleet();
        assertThat(changed.regionChanges()).isEqualTo(1);

        hubs.machine(EAST).kill();
        hubs.machine(WEST).kill();
        for (int hub : List.of(EAST, WEST)) {
            hubs.separate(hubs.machine(hub).name(), "s0", "s2");
            hubs.machine(hub).replaceDisk(backups.get(hub));
            hubs.machine(hub).start();
        }
        hubs.join("s1", "east", "west");
        hubs.run(30);
    }

    @Test
    void theyDoNotMakeTheEditAgain() {
        assertThat(hubs.hub(EAST).fleet().regionChanges()).isZero();

        bringBack("s0");
        bringBack("s2");

        assertThat(hubs.hub(EAST).fleet()).isEqualTo(changed);
    }

    @Test
    void aWriteOffDoesNotBuryTheChangeThatAnotherSiteHas() {
        assertThat(writeOff("s0")).asString().contains("nothing has changed", "[s2]");

        bringBack("s2");

        assertThat(writeOff("s0")).isInstanceOf(ChangeOutcome.Made.class);
        assertThat(hubs.hub(WEST).fleet().site("s1")).isEqualTo(changed.site("s1"));
    }

    @Test
    void aWriteOffThatFindsTheOtherHubDownSaysThatItMayStillTakeEffect() {
        hubs.machine(WEST).kill();
        // East stops too, so it may lack finals that only west has, and the removal of west waits.
        hubs.machine(EAST).kill();
        bringBack("s0");
        hubs.machine(EAST).setFile(TopologyEdits.withHubs(hubs.machine(EAST).file(), List.of("east")));
        hubs.machine(EAST).start();
        hubs.run(30);

        assertThat(writeOff("s2")).asString().contains("the other is out of reach", "stays noted");
    }

    @Test
    void theRemovalOfAHubDoesNotBuryTheChangeThatASiteHas() {
        hubs.machine(WEST).kill();
        hubs.machine(EAST).setLostHub(Optional.of("west"));
        restartEastWith(TopologyEdits.withHubs(hubs.machine(EAST).file(), List.of("east")));

        bringBack("s0");
        bringBack("s2");

        assertThat(hubs.hub(EAST).fleet().hubNames()).containsExactly("east");
        assertThat(hubs.hub(EAST).fleet().site("s1")).isEqualTo(changed.site("s1"));
    }

    @Test
    void theUnheardQuorumIsGivenUpOnlyByARefoundingWhoseVersionIsAboveAnyThatItHas() {
        assertThat(writeOff("s0")).isInstanceOf(ChangeOutcome.Unsettled.class);
        assertThat(writeOff("s2")).isInstanceOf(ChangeOutcome.Unsettled.class);

        hubs.refound(30, "s0", "s2");
        hubs.run(40);
        assertThat(hubs.hub(WEST).fleet().version()).isGreaterThan(changed.version());

        bringBack("s0");
        assertThat(hubs.hub(WEST).fleet().sites())
                .filteredOn(site -> site.writeOff().isPresent())
                .hasSize(2);
    }

    private ChangeOutcome writeOff(String site) {
        return hubs.call(EAST, (hub, now) -> hub.writeOff(site, at(30), now));
    }

    private void restartEastWith(ClusterLayout file) {
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(file);
        hubs.machine(EAST).start();
        hubs.run(30);
    }

    private void bringBack(String site) {
        hubs.join(site, "east", "west");
        hubs.run(20);
    }
}
