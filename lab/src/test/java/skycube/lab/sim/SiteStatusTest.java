package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.at;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.hub.Hub;
import skycube.hub.model.HubStatus;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.SiteStatus;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.World;
import skycube.site.log.state.Command;
import skycube.wire.ClusterLayout;

/** What a hub's status says that each site owes, and what it costs to say so. */
@Execution(CONCURRENT)
class SiteStatusTest implements TestHooks {
    private long sealsStopAt = Long.MAX_VALUE;

    @Test
    void aHealthySiteNeverOwesAWindow() {
        TwoHubs hubs = TwoHubs.countingAll();
        hubs.put(EAST, "top", "SELECT domain, count(*) AS n FROM requests GROUP BY domain ORDER BY n DESC LIMIT 2");

        for (int step = 0; step < 200; step++) {
            hubs.world().timeline().runFor(300);
            assertThat(owed(hubs)).containsOnly(0);
        }
    }

    @Test
    void aSiteThatIsOutOfReachOwesEveryWindowThatHasEndedSince() {
        TwoHubs hubs = TwoHubs.countingAll();
        hubs.runUntil(44);

        hubs.stopSite(1);
        hubs.runUntil(66);

        int owed = owed(hubs).get(1);
        long lackingIt = IntStream.rangeClosed(4, 12)
                .filter(window -> hubs.answer(EAST, "all", 5 * window).missing().contains("s1"))
                .count();
        assertThat(owed).isGreaterThanOrEqualTo(5).isEqualTo(lackingIt);
        assertThat(owed(hubs)).startsWith(0).endsWith(0);
    }

    @Test
    void aSiteThatIsInReachButSealsNothingOwesTheWindowsThatAreOverdue() {
        var hubs = new TwoHubs(this);
        hubs.put(EAST, "all", COUNT);
        sealsStopAt = at(30);

        hubs.runUntil(74);

        assertThat(hubs.status(EAST).sites()).allMatch(SiteStatus::reachable);
        assertThat(owed(hubs)).containsOnly(2);
    }

    @Test
    void aSitesLatenessPutsOffWhatItOwes() {
        var hubs = new TwoHubs(this);
        hubs.world().sites().forEach(site -> site.setLateness(70_000));
        hubs.put(EAST, "all", COUNT);
        sealsStopAt = at(40);

        hubs.runUntil(144);
        assertThat(owed(hubs)).containsOnly(0);
        hubs.runUntil(147);
        assertThat(owed(hubs)).containsOnly(1);
    }

    @Test
    void aSiteThatRetiresOwesNoWindowThatIsStillOpenAndIsNotYetCalledRetired() {
        var hubs = new TwoHubs(this);
        var tenMinutes = new QueryRequest("long", COUNT, 600_000, 20_000, 5_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(tenMinutes, now));
        restartEastWith(hubs, TopologyEdits.withUntil(hubs.world().layout(), "s2", at(70)));

        hubs.runUntil(90);

        assertThat(owed(hubs)).containsOnly(0);
        assertThat(hubs.status(EAST).sites()).noneMatch(SiteStatus::isRetired);
    }

    /** It counts allocated bytes, which a busy machine does not change. Work for each pair would take 16 times as many. */
    @Test
    void fourTimesTheAbsentSitesAndQueriesCostTheStatusAboutFourTimesAsMuch() {
        assertThat(bytesOfStatus(48)).isLessThan(6 * bytesOfStatus(12));
    }

    private static long bytesOfStatus(int size) {
        List<ClusterLayout.Site> sites = IntStream.range(0, size)
                .mapToObj(site -> new ClusterLayout.Site(new SiteLocation("s" + site, "world"), "east"))
                .toList();
        var layout = new ClusterLayout(Schema.CDN, List.of("east", "west"), sites);
        var world = new World(layout, 64 << 20, new SplittableRandom(1), TestHooks.UNTOUCHED);
        world.timeline().runFor(5_000);
        world.sites().forEach(site -> site.nodes().forEach(SimulatedNode::kill));
        SimulatedHub east = world.hubs().getFirst();
        Hub hub = east.serving().orElseThrow();
        for (int query = 0; query < size; query++) {
            String sql = COUNT + " WHERE status = " + query;
            var request = new QueryRequest("q" + query, sql, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "test");
            var _ = hub.register(request, east.machine().now());
        }
        world.timeline().runFor(40_000);

        HubStatus status = hub.status(east.machine().now());
        assertThat(status.sites()).hasSize(size).allSatisfy(site -> {
            assertThat(site.windowsOwed()).isGreaterThanOrEqualTo(3 * size);
            assertThat(site.keeping().awaited()).hasSize(size);
        });
        return bytesAllocatedBy(hub, east.machine().now());
    }

    private static long bytesAllocatedBy(Hub hub, Now now) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        var _ = hub.status(now);
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private static void restartEastWith(TwoHubs hubs, ClusterLayout file) {
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(file);
        hubs.machine(EAST).start();
        hubs.awaitServing(EAST);
    }

    private static List<Integer> owed(TwoHubs hubs) {
        return hubs.status(EAST).sites().stream().map(SiteStatus::windowsOwed).toList();
    }

    @Override
    public Command command(Command command) {
        return command instanceof Command.Seal seal && seal.before() > sealsStopAt
                ? new Command.Seal(sealsStopAt, seal.keepFrom(), seal.neededFrom())
                : command;
    }
}
