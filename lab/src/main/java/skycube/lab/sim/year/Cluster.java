package skycube.lab.sim.year;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.hub.Hub;
import skycube.lab.client.Folders;
import skycube.lab.sim.world.FileBackedSite;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;
import skycube.wire.ClusterLayout;

/**
 * The nodes of a long run, and their clocks. The hub east and the site s0 never restart, so that what they leak adds up.
 * The hub west and the site s1 do, and each restart of west makes every site begin a new chain.
 */
final class Cluster {
    /** Small enough for the caches that it bounds to fill in the first month. */
    private static final long MEMORY_BYTES = 4 << 20;

    private static final long STEP_MILLIS = 100;
    private static final long PATIENCE_MILLIS = 600_000;

    private final World world;
    private final LongRunSettings schedule;
    private final Path folder;
    private final List<FileBackedSite> sites = new ArrayList<>();
    private long skippedMillis;

    Cluster(LongRunSettings schedule, Path folder, TestHooks seams) throws IOException {
        this.schedule = schedule;
        this.folder = folder;
        var layout = new ClusterLayout(
                Schema.CDN,
                List.of("east", "west"),
                List.of(
                        new ClusterLayout.Site(new SiteLocation("s0", "r0"), "east"),
                        new ClusterLayout.Site(new SiteLocation("s1", "r1"), "west")));
        world = World.ofHubs(layout, MEMORY_BYTES, new SplittableRandom(1), seams);
        world.hubs().forEach(hub -> hub.keepFinalsFor(schedule.finals()));
        for (ClusterLayout.Site site : layout.sites()) {
            startSite(layout, site.name());
        }
    }

    SimulatedHub east() {
        return world.hubs().getFirst();
    }

    SimulatedHub west() {
        return world.hubs().getLast();
    }

    List<SimulatedHub> hubs() {
        return world.hubs();
    }

    /** Those that run, s0 and s1 first. */
    List<FileBackedSite> sites() {
        return sites;
    }

    long wall() {
        return world.timeline().now() + skippedMillis;
    }

    /** How long the nodes have worked, without the jumps. */
    Duration worked() {
        return Duration.ofMillis(world.timeline().now() - VirtualTimeScheduler.EPOCH);
    }

    FileBackedSite startSite(ClusterLayout file, String name) throws IOException {
        sites.add(new FileBackedSite(world, file, name, schedule.retention(), folder.resolve(name), MEMORY_BYTES));
        return sites.getLast();
    }

    void removeSite(FileBackedSite site) throws IOException {
        site.stop();
        sites.remove(site);
        Folders.delete(site.folder());
    }

    /** Sets all wall clocks forward. Elapsed time stands still, so no connection times out. */
    void jumpTo(long wall) {
        if (wall < wall()) {
            throw new CheckFailedException("a round took longer than the time until the next");
        }
        skippedMillis += wall - wall();
        hubs().forEach(hub -> hub.machine().setClockOff(skippedMillis));
        sites.forEach(site -> site.machine().setClockOff(skippedMillis));
    }

    void runFor(long millis) {
        for (long run = 0; run < millis; run += STEP_MILLIS) {
            sites.forEach(FileBackedSite::seal);
            sites.stream().filter(FileBackedSite::hasTasks).toList().parallelStream()
                    .forEach(FileBackedSite::runTasks);
            world.timeline().runFor(STEP_MILLIS);
        }
    }

    void runUntil(String what, BooleanSupplier isDone) {
        for (long run = 0; !isDone.getAsBoolean(); run += STEP_MILLIS) {
            if (run > PATIENCE_MILLIS) {
                throw new CheckFailedException("waited ten minutes for " + what);
            }
            runFor(STEP_MILLIS);
        }
    }

    <T> T await(String what, CompletableFuture<T> reply) {
        runUntil(what, reply::isDone);
        return reply.join();
    }

    Hub serving(SimulatedHub hub) {
        runUntil(hub.name() + " to serve", () -> hub.serving().isPresent());
        return hub.serving().orElseThrow();
    }
}
