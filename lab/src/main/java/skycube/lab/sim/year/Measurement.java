package skycube.lab.sim.year;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skycube.hub.model.Store;
import skycube.lab.sim.world.FileBackedSite;
import skycube.lab.sim.world.HeapSizeEstimator;
import skycube.lab.sim.world.SimulatedHub;

/**
 * The gauges at the end of one month.
 *
 * @param holders the bytes of both heaps by the field that holds them, so that a small leak cannot hide beside large tables
 */
record Measurement(Map<ResourceGrowthGauge, Long> values, Map<String, Long> holders) {
    private static final long IDLE_SECONDS = 60;
    private static final byte FINALS_TABLE = 'f';
    private static final Pattern HOUR_FILE = Pattern.compile("standing-\\d+-3600000-\\d+\\.pane");

    /** What each hour of the roll-up costs the heap by design: its file's name and span, their entries and its seal. */
    private static final long HEAP_BYTES_PER_HOUR = 230;

    /** Lets the cluster settle and then idle for a minute, to measure its turns. */
    static Measurement take(Cluster cluster, Path folder) throws IOException {
        var taken = new Measurement(new EnumMap<>(ResourceGrowthGauge.class), new TreeMap<>());
        FileBackedSite site = cluster.sites().getFirst();
        cluster.runFor(3_000 * IDLE_SECONDS);
        taken.measureTurns(cluster, cluster.east(), site);
        taken.measureStore(cluster.east().disk());
        taken.measureFolder(site.folder());
        taken.values.put(
                ResourceGrowthGauge.HUB_HEAP,
                taken.measureHeap("hub ", List.of(cluster.serving(cluster.east()))) / 1_000);
        long hoursBytes = taken.get(ResourceGrowthGauge.HOUR_FILES) * HEAP_BYTES_PER_HOUR;
        taken.values.put(
                ResourceGrowthGauge.SITE_HEAP, (taken.measureHeap("site ", site.heapRoots()) - hoursBytes) / 1_000);
        taken.values.put(ResourceGrowthGauge.OPEN_FILES, openFilesIn(folder.toRealPath()));
        return taken;
    }

    long get(ResourceGrowthGauge gauge) {
        return values.getOrDefault(gauge, 0L);
    }

    private void measureTurns(Cluster cluster, SimulatedHub hub, FileBackedSite site) {
        var hubTurns = new TurnAllocationMeter();
        var siteTurns = new TurnAllocationMeter();
        long written = hub.disk().writtenBytes();
        hub.machine().meterTurns(hubTurns);
        site.machine().meterTurns(siteTurns);
        cluster.runFor(1_000 * IDLE_SECONDS);
        hub.machine().meterTurns(Runnable::run);
        site.machine().meterTurns(Runnable::run);
        values.put(ResourceGrowthGauge.HUB_WRITES, (hub.disk().writtenBytes() - written) / IDLE_SECONDS);
        values.put(ResourceGrowthGauge.HUB_TURN, hubTurns.bytesPerTurn());
        values.put(ResourceGrowthGauge.HUB_CPU, hubTurns.microsPerTurn());
        values.put(ResourceGrowthGauge.SITE_TURN, siteTurns.bytesPerTurn());
        values.put(ResourceGrowthGauge.SITE_CPU, siteTurns.microsPerTurn());
    }

    private void measureStore(Store store) {
        store.scan(new byte[0], (key, value) -> {
            boolean isFinal = key[0] == FINALS_TABLE;
            add(isFinal ? ResourceGrowthGauge.FINAL_KEYS : ResourceGrowthGauge.HUB_KEYS, 1);
            add(
                    isFinal ? ResourceGrowthGauge.FINAL_STORE : ResourceGrowthGauge.HUB_STORE,
                    (long) key.length + value.length);
        });
        toKilobytes(ResourceGrowthGauge.FINAL_STORE, ResourceGrowthGauge.HUB_STORE);
    }

    private void measureFolder(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                boolean isHour =
                        HOUR_FILE.matcher(file.getFileName().toString()).matches();
                add(isHour ? ResourceGrowthGauge.HOUR_FILES : ResourceGrowthGauge.SITE_FILES, 1);
                add(isHour ? ResourceGrowthGauge.HOUR_DISK : ResourceGrowthGauge.SITE_DISK, Files.size(file));
            }
        }
        toKilobytes(ResourceGrowthGauge.HOUR_DISK, ResourceGrowthGauge.SITE_DISK);
    }

    private long measureHeap(String node, List<Object> roots) {
        Map<String, Long> census = HeapSizeEstimator.of(roots).bytesByHolder();
        census.forEach((holder, bytes) -> holders.put(node + holder, bytes));
        return census.values().stream().mapToLong(Long::longValue).sum();
    }

    private void add(ResourceGrowthGauge gauge, long amount) {
        values.merge(gauge, amount, Long::sum);
    }

    private void toKilobytes(ResourceGrowthGauge... gauges) {
        Stream.of(gauges).forEach(gauge -> values.put(gauge, get(gauge) / 1_000));
    }

    /** Counts only descriptors of files in that folder, deleted ones too, since other tests share the process. */
    private static long openFilesIn(Path folder) throws IOException {
        long count = 0;
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                try {
                    count += Files.readSymbolicLink(descriptor).startsWith(folder) ? 1 : 0;
                } catch (NoSuchFileException _) {
                    // Another thread has just closed it.
                }
            }
        }
        return count;
    }
}
