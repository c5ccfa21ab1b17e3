package skycube.lab.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import skycube.app.topology.Topology;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Query;

/** Sites and hubs on a virtual clock. Every slice gets records and a seal. */
final class HistoryGeneratingCluster implements AutoCloseable {
    /** Under light traffic the endpoints take a turn only this often. That spares most work, and leaves the same finals. */
    private static final long LIGHT_STEP_MILLIS = 30_000;

    /** The endpoints' timers see only this much pass in a step, or they would take each other for dead. */
    private static final long ELAPSED_MILLIS_PER_STEP = 500;

    private static final int FINISHING_TURNS = 40;

    private final List<HistoryGeneratingHub> hubs = new ArrayList<>();
    private final List<HistoryGeneratingSite> sites = new ArrayList<>();
    private Now now;

    /** @param beginning a multiple of a slice */
    HistoryGeneratingCluster(Topology topology, Path data, Profile profile, long beginning) throws IOException {
        now = new Now(0, beginning);
        Map<String, InProcessEndpointDriver> endpoints = new TreeMap<>();
        topology.layout().hubs().forEach(hub -> endpoints.put(hub, new InProcessEndpointDriver(hub)));
        for (String hub : endpoints.keySet()) {
            hubs.add(new HistoryGeneratingHub(topology, hub, data, endpoints, now));
        }
        for (Topology.Site site : topology.sites()) {
            sites.add(new HistoryGeneratingSite(topology, site, data, profile, endpoints, now));
        }
    }

    /** Runs until the hubs serve, and registers the queries. */
    void register(List<Query> queries) {
        while (!hubs.stream().allMatch(HistoryGeneratingHub::serves)) {
            runLightlyUntil(now.wall() + Span.SLICE_MILLIS);
        }
        queries.forEach(query -> hubs.getFirst().register(query, now));
    }

    void keepRecordsFor(long millis) {
        sites.forEach(site -> site.keepRecordsFor(millis));
    }

    void runLightlyUntil(long end) {
        runUntil(end, LIGHT_STEP_MILLIS, HistoryGeneratingSite::saveOneRecord);
    }

    void runAtRateUntil(long end, double recordsPerSecond) {
        runUntil(end, Span.SLICE_MILLIS, (site, slice) -> site.saveAtRate(slice, recordsPerSecond));
    }

    /** A final takes several turns, which at the usual pace are minutes. So the hubs get those turns while no time passes. */
    void finishWindows() {
        for (int turn = 0; turn < FINISHING_TURNS; turn++) {
            step(now.wall(), (_, _) -> {});
        }
    }

    void writeFolders() throws IOException {
        for (HistoryGeneratingSite site : sites) {
            site.writeFolders();
        }
    }

    @Override
    public void close() {
        hubs.forEach(HistoryGeneratingHub::close);
    }

    private void runUntil(long end, long stepMillis, ObjLongConsumer<HistoryGeneratingSite> saveSlice) {
        while (now.wall() < Span.sliceOf(end)) {
            step(Math.min(now.wall() + stepMillis, Span.sliceOf(end)), saveSlice);
        }
    }

    private void step(long wall, ObjLongConsumer<HistoryGeneratingSite> saveSlice) {
        var next = new Now(now.elapsed() + ELAPSED_MILLIS_PER_STEP, wall);
        Stream<Runnable> siteTurns = sites.stream().map(site -> () -> {
            for (long slice = now.wall(); slice < next.wall(); slice += Span.SLICE_MILLIS) {
                saveSlice.accept(site, slice);
                site.seal(slice + Span.SLICE_MILLIS);
            }
            site.turn(next);
        });
        Stream<Runnable> hubTurns = hubs.stream().map(hub -> () -> hub.turn(now, next));
        Stream.concat(siteTurns, hubTurns).toList().parallelStream().forEach(Runnable::run);
        now = next;
    }
}
