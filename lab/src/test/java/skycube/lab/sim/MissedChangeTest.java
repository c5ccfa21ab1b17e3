package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Place;
import skycube.hub.Answer;
import skycube.hub.Hub;
import skycube.lab.sim.world.Disk;
import skycube.lab.sim.world.Seams;
import skycube.testing.KnownBug;
import skycube.wire.Layout;

/** West loses its disk, and then hears only the site s1, which was cut off while the fleet changed. */
@Execution(CONCURRENT)
class MissedChangeTest {
    private final TwoHubs hubs = new TwoHubs(Seams.UNTOUCHED);

    @BeforeEach
    void putQueries() {
        hubs.put(EAST, "s1", "SELECT count(*) AS n FROM requests WHERE site = 's1'");
        hubs.put(EAST, "regions", "SELECT region, count(*) AS n FROM requests GROUP BY region");
        hubs.runUntil(25);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itMakesNoFinalUntilItHasTheFleet(boolean hasBackup) {
        Disk disk = hasBackup ? hubs.machine(WEST).copyOfDisk() : new Disk();
        hubs.separate("s1", "east", "west");
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(30), now));
        hubs.runUntil(50);
        Answer first = hubs.answer(WEST, "s1", 30);
        assertThat(first.isFinal()).isTrue();

        restartBesideS1(disk);
        assertThat(hubs.answer(WEST, "s1", 30).isFinal()).isFalse();
        assertThat(hubs.machine(WEST).disk().isKnownCurrent()).isFalse();

        hubs.reconnect(WEST);
        Answer last = hubs.answer(WEST, "s1", 30);
        assertThat(last.isFinal()).isTrue();
        assertThat(last.sites()).isEqualTo(first.sites());
    }

    @ParameterizedTest(name = "they have backups: {0}")
    @ValueSource(booleans = {false, true})
    void twoHubsOnOtherDisksDoNotProveTheFleetToEachOther(boolean haveBackups) {
        List<Disk> disks = hubs.world().hubs().stream()
                .map(hub -> haveBackups ? hub.copyOfDisk() : new Disk())
                .toList();
        hubs.separate("s1", "east", "west");
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(30), now));
        hubs.machine(EAST).kill();
        hubs.machine(WEST).kill();
        for (int hub : List.of(EAST, WEST)) {
            hubs.separate(hubs.machine(hub).name(), "s0", "s2");
            hubs.machine(hub).replaceDisk(disks.get(hub));
            hubs.machine(hub).start();
        }
        hubs.join("s1", "east", "west");
        hubs.run(60);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.run(20);
        assertThat(hubs.answer(WEST, "s1", 50).isFinal()).isFalse();

        hubs.join("east", "s0", "s2");
        hubs.run(30);
        assertThat(hubs.answer(WEST, "s1", 50).isFinal()).isTrue();
        assertThat(hubs.answer(WEST, "s1", 50).writtenOff()).containsExactly("s1");
    }

    @Test
    void itPutsNoSiteInARegionUntilItHasHeardEverySite() {
        restartBesideS1(new Disk());
        assertThat(hubs.read(WEST, "regions", 50)).isInstanceOf(Hub.NotYet.class);

        hubs.join("west", "s0", "s2");
        hubs.run(40);

        assertThat(hubs.answer(WEST, "regions", 50).isFinal()).isTrue();
    }

    @Test
    void anEditOfTheSitesWaitsUntilOneInServiceCanStoreIt() {
        var idle = new Layout.Site(new Place("n0", "r0"), "east", at(9_000), Long.MAX_VALUE);
        hubs.world().addSite(idle, Topologies.with(hubs.world().layout(), idle));
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(Topologies.with(hubs.world().layout(), idle));
        hubs.machine(EAST).start();
        hubs.run(20);
        hubs.separate("east", "s0", "s1", "s2");
        hubs.separate("west", "s0", "s1", "s2");
        hubs.run(20);
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(Topologies.withUntil(hubs.machine(EAST).file(), "s2", at(600)));
        hubs.machine(EAST).start();
        hubs.run(30);
        assertThat(hubs.hub(WEST).fleet().version()).isEqualTo(2);

        hubs.join("west", "s0");
        hubs.run(20);
        assertThat(hubs.hub(WEST).fleet().version()).isEqualTo(3);
    }

    @Test
    @KnownBug(value = "a write-off must be possible while no site can store it", failsWith = "the hubs' finals")
    void itMakesNoOtherFinalAfterAWriteOffThatNoSiteHasStored() {
        hubs.separate("east", "s0", "s1", "s2");
        hubs.separate("west", "s0", "s1", "s2");
        hubs.runUntil(50);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(30), now));
        hubs.run(10);

        hubs.join("west", "s0", "s2");
        hubs.separate("west", "east");
        hubs.restartOn(WEST, new Disk());
        hubs.join("west", "s1");
        hubs.run(60);

        assertThat(hubs.answer(WEST, "s1", 30).sites())
                .as("the hubs' finals")
                .isEqualTo(hubs.answer(EAST, "s1", 30).sites());
    }

    @Test
    @KnownBug(value = "a new region must be possible while no site can store it", failsWith = "the hubs' finals")
    void itMakesNoOtherFinalAfterANewRegionThatNoSiteHasStored() {
        hubs.separate("east", "s0", "s1", "s2");
        hubs.separate("west", "s0", "s1", "s2");
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(Topologies.withOtherRegion(hubs.machine(EAST).file(), "s1"));
        hubs.machine(EAST).start();
        hubs.runUntil(60);
        assertThat(hubs.hub(WEST).fleet().regionChanges()).isEqualTo(1);

        hubs.separate("west", "east");
        hubs.restartOn(WEST, new Disk());
        hubs.join("west", "s0", "s1", "s2");
        hubs.runUntil(120);
        hubs.separate("west", "s0", "s1", "s2");
        hubs.join("east", "s0", "s1", "s2");
        hubs.run(60);

        assertThat(hubs.answer(WEST, "regions", 70).rows().page(0, 9))
                .as("the hubs' finals")
                .isEqualTo(hubs.answer(EAST, "regions", 70).rows().page(0, 9));
    }

    private void restartBesideS1(Disk disk) {
        hubs.separate("west", "east", "s0", "s2");
        hubs.restartOn(WEST, disk);
        hubs.join("s1", "west");
        hubs.run(60);
    }
}
