package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.hub.Hub;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.Store;
import skycube.lab.sim.world.Network;
import skycube.lab.sim.world.SimulatedProcess;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.testing.Slow;

/** The site s0, whose home is east, does not wait for a slow hub, and its batches do not wait for an absent site. */
@Execution(CONCURRENT)
class NoWaitingTest implements TestHooks {
    private static final long WINDOW_MILLIS = 3_600_000;

    private long syncMillis = 3_000;
    private String hubWithSlowDisk = "";
    private final TwoHubs hubs = new TwoHubs(this);
    private final VirtualTimeScheduler timeline = hubs.world().timeline();
    private final Network network = hubs.world().network();

    @ParameterizedTest
    @ValueSource(ints = {EAST, WEST})
    @Slow
    void aHubWithASlowDiskDoesNotMakeTheOtherLate(int slow) {
        TreeMap<Long, Long> count = followCountBesideALargeListing(1 - slow);

        hubWithSlowDisk = hubs.machine(slow).name();

        assertThat(longestDelayMillis(count, 90)).isLessThan(15_000);
    }

    @Test
    @Slow
    void aHubThatFallsBehindOnASlowDiskIsNotHealthy() {
        followCountBesideALargeListing(EAST);
        Hub east = hubs.hub(EAST);

        hubWithSlowDisk = "east";
        hubs.runWhile(() -> east.healthWaitsFor().isEmpty());
        assertThat(east.healthWaitsFor().orElse("")).contains("too slow");

        hubWithSlowDisk = "";
        hubs.run(5);
        assertThat(east.healthWaitsFor()).isEmpty();
    }

    @Test
    @Slow
    void oneThatKeepsUpIsHealthyAlthoughASitesLinkIsStarved() {
        followCountBesideALargeListing(EAST);
        hubWithSlowDisk = "east";
        syncMillis = 0;

        network.setRate("s0", "east", 30);

        hubs.runWhile(() -> hubs.hub(EAST).healthWaitsFor().isEmpty());
        assertThat(hubs.hub(EAST).healthWaitsFor()).isEmpty();
    }

    @Test
    void aNewLeaderDoesNotWaitForItsHomeHubThatHasJustStopped() {
        put("count", "SELECT count(*) AS n FROM requests", 5_000);
        hubs.run(20);
        SimulatedSite site = hubs.world().sites().getFirst();

        hubs.machine(EAST).machine().pause();
        site.leader().orElseThrow().kill();
        hubs.runWhile(() -> site.leader().isEmpty());
        hubs.run(2);

        assertThat(hubs.status(WEST).sites().getFirst().silentMillis()).isLessThan(2_000);
    }

    @Test
    @Slow
    void aSlowWayToTheHomeHubDoesNotMakeTheOtherLate() {
        network.giveOwnWay("s0", "east");
        network.reset("s0");
        TreeMap<Long, Long> atWest = followCountBesideALargeListing(WEST);

        network.setRate("s0", "east", 3_000);

        assertThat(longestDelayMillis(atWest, 45)).as("delay at west").isLessThan(15_000);
    }

    @Test
    @Slow
    void aTopListIsNotHeldForTheRepliesOfASiteThatIsOutOfReach() {
        put("top", "SELECT domain, count(*) AS n FROM requests GROUP BY domain ORDER BY n DESC LIMIT 3", 1_000);
        IntStream.range(1, 100).forEach(rank -> save(1, "d" + rank + ".example", Math.max(40, 1_000 / rank)));
        hubs.run(20);
        TreeMap<Long, Long> top = follow(EAST, "top");
        network.cut("s1", "east");
        network.cut("s1", "west");
        hubs.run(20);
        save(0, "newcomer.example", 400);

        assertThat(longestDelayMillis(top, 30)).isLessThan(5_000);
    }

    private TreeMap<Long, Long> followCountBesideALargeListing(int hub) {
        hubs.producer(0).setFlood(400);
        put("count", "SELECT count(*) AS n FROM requests", 5_000);
        var listing = new QueryRequest(
                "domains",
                "SELECT domain, count(*) AS n FROM requests GROUP BY domain",
                30_000,
                30_000,
                5_000,
                false,
                OptionalLong.empty(),
                "test");
        hubs.call(EAST, (it, now) -> it.register(listing, now));
        hubs.run(45);
        return follow(hub, "count");
    }

    private void save(int site, String domain, int records) {
        var builder = new BatchBuilder(Schema.CDN);
        IntStream.range(0, records).forEach(_ -> builder.add(timeline.now(), domain, "/", 200L, 1L, 1L));
        hubs.world().sites().get(site).save(null, builder.build());
    }

    private void put(String name, String sql, long refreshMillis) {
        var request = new QueryRequest(
                name, sql, WINDOW_MILLIS, WINDOW_MILLIS, refreshMillis, false, OptionalLong.of(timeline.now()), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
    }

    /** When each position of s0 first shows in the query's answers. */
    private TreeMap<Long, Long> follow(int hub, String name) {
        var shownAt = new TreeMap<Long, Long>();
        hubs.follow(
                hub,
                name,
                OptionalLong.empty(),
                answer -> answer.sites().stream()
                        .filter(site -> site.site().equals("s0"))
                        .forEach(site -> shownAt.putIfAbsent(site.through(), timeline.now())));
        return shownAt;
    }

    /** Runs for that long, and then until the last of those batches is overdue. */
    private long longestDelayMillis(TreeMap<Long, Long> shownAt, int seconds) {
        var savedAt = new TreeMap<Long, Long>();
        for (int second = 0; second < seconds; second++) {
            savedAt.putIfAbsent(hubs.world().sites().getFirst().log().position(), timeline.now());
            hubs.run(1);
        }
        hubs.run(15);
        shownAt.put(Long.MAX_VALUE, timeline.now());
        return savedAt.entrySet().stream()
                .mapToLong(saved -> shownAt.ceilingEntry(saved.getKey()).getValue() - saved.getValue())
                .max()
                .orElseThrow();
    }

    @Override
    public HubDependencies hub(HubDependencies parts) {
        Store disk = Tampering.around(Store.class, parts.store(), "sync", (_, sync) -> {
            if (parts.name().equals(hubWithSlowDisk)) {
                SimulatedProcess machine =
                        hubs.machine(parts.name().equals("east") ? EAST : WEST).machine();
                if (machine.isRunning() && syncMillis > 0) {
                    machine.pause();
                    timeline.after(syncMillis, machine::resume);
                }
            }
            return sync.get();
        });
        return Tampering.replace(
                parts,
                Store.class,
                Tampering.around(
                        Store.class, disk, "isSlow", (_, _) -> parts.name().equals(hubWithSlowDisk)));
    }
}
