package skycube.lab.views;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.DistributionValueRange;
import skycube.cube.GroupKey;
import skycube.cube.HistogramBuckets;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.site.Cube;
import skycube.site.views.CubeSettings;
import skycube.site.views.FolderPaneStore;
import skycube.site.views.SiteCube;

/** A real cube on real threads and files, fed recorded batches as fast as it takes them. */
final class CubeHarness implements AutoCloseable {
    private static final int LOADS_AT_ONCE = 16;

    private final LoopedLog tape;
    private final Path folder = Files.createTempDirectory("skycube-panes");
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Phaser tasks = new Phaser(1);
    private final SiteCube cube;

    /**
     * @param isInline whether the caller does all the work. Fed flat out, threads would keep the queue full, which
     *     costs the collector dearly and does not happen at a site.
     */
    CubeHarness(LoopedLog tape, CubeSettings settings, boolean isInline) throws IOException {
        this.tape = tape;
        tape.rewind();
        cube = new SiteCube(new SiteCube.Parts(
                Schema.CDN,
                Workload.PLACE,
                () -> tape,
                List::of,
                new FolderPaneStore(folder),
                isInline ? Runnable::run : this::execute,
                settings));
        cube.onReset(0, LoopedLog.START);
    }

    SiteCube cube() {
        return cube;
    }

    /** Returns when all that this set off is done. With no cuts, the node is a follower. */
    void play(int slices, int cutsPerSlice) {
        for (int slice = 0; slice < slices; slice++) {
            for (int batch = 1; batch <= LoopedLog.BATCHES_PER_SLICE; batch++) {
                tape.play(cube);
                if (cutsPerSlice > 0 && batch % (LoopedLog.BATCHES_PER_SLICE / cutsPerSlice) == 0) {
                    cube.cut();
                }
            }
            tape.play(cube);
        }
        awaitQuiet();
    }

    /** Cuts until every view is ready. */
    Cube.Cut lead(Workload workload) {
        Set<View> views = workload.views();
        cube.keepFor(workload.demands());
        Cube.Cut cut = cube.cut();
        for (; cut.increments().size() < views.size(); cut = cube.cut()) {
            awaitQuiet();
        }
        return cut;
    }

    /**
     * Loads the windows that have begun and are open, or else sealed, and returns how many. Sealed ones are split too.
     */
    int load(Workload workload, Cube.Cut cut, boolean areSealed) {
        var room = new Semaphore(LOADS_AT_ONCE);
        var all = new ArrayList<CompletableFuture<?>>();
        workload.demands()
                .forEach(demand -> demand.windows()
                        .begunBy(cut.sealedBefore())
                        .filter(window -> window.end() <= cut.sealedBefore() == areSealed)
                        .forEach(window -> {
                            room.acquireUninterruptibly();
                            all.add(cube.load(demand.view(), window)
                                    .thenApply(partial ->
                                            areSealed ? someBuckets(partial) : List.<DistributionValueRange>of())
                                    .thenCompose(ranges -> split(demand.view(), window, ranges))
                                    .whenComplete((_, _) -> room.release()));
                        }));
        all.forEach(CompletableFuture::join);
        return all.size();
    }

    /** The whole process's, less what playing the tape took. */
    long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() - tape.decodingNanos();
    }

    long liveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @Override
    public void close() throws IOException {
        threads.close();
        try (var files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
        Files.delete(folder);
    }

    /** Three rounds, as the hub would ask. Each costs the same, whatever its ranges. */
    private CompletableFuture<?> split(View view, Span window, List<DistributionValueRange> ranges) {
        return CompletableFuture.allOf(Stream.generate(() -> cube.split(view, window, ranges))
                .limit(ranges.isEmpty() ? 0 : 3)
                .toArray(CompletableFuture[]::new));
    }

    private static List<DistributionValueRange> someBuckets(PartialTotals partial) {
        return IntStream.range(
                        0,
                        partial.histograms().isEmpty()
                                ? 0
                                : Math.min(3, partial.groups().size()))
                .mapToObj(row -> new GroupKey(partial.groups().keys().get(row)))
                .map(group -> new DistributionValueRange(
                        0,
                        group,
                        HistogramBuckets.low(HistogramBuckets.of(9_000)),
                        HistogramBuckets.high(HistogramBuckets.of(9_000))))
                .toList();
    }

    private void awaitQuiet() {
        tasks.arriveAndAwaitAdvance();
    }

    private void execute(Runnable task) {
        tasks.register();
        threads.execute(() -> {
            try {
                task.run();
            } finally {
                tasks.arriveAndDeregister();
            }
        });
    }
}
