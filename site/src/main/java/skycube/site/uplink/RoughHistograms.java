package skycube.site.uplink;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;
import skycube.wire.BucketRangeNumbering;
import skycube.wire.RankOrder;

/**
 * Merges the buckets of a window with many groups into runs, so that its percentiles have bounds about 22% wide until a rank search makes
 * them exact. A group's values far below the lowest percentile make one run, and the largest groups keep their single buckets above that.
 * Its runs are settled when it first crosses, since a hub cannot add up runs that overlap. If it has few values by then, it goes by the
 * window before.
 */
final class RoughHistograms implements BandedHistograms.Form {
    /** Has the same runs for every group, so that overlapping windows can share their blocks. */
    static final RoughHistograms EVEN = new RoughHistograms(0, Map.of());

    private static final int RUN_BUCKETS = 8;

    /** A group with this share of a block with many groups keeps single buckets. */
    private static final double LARGE_SHARE = 0.005;

    /** Four times as many values lie above the lowest run as above the percentile, and at least a twentieth of all. */
    private static final double TAIL_FACTOR = 4;

    private static final double LEAST_TAIL = 0.05;

    /** With so many records, a block shows where a group's tail begins. */
    private static final int TELLING_RECORDS = 40;

    private static final long GROUP_BYTES = 150;

    /**
     * @param length of each run above the lowest
     * @param floors by distribution, the first bucket above the lowest run
     */
    private record Runs(int length, int[] floors) {
        int of(int distribution, int bucket) {
            int floor = distribution < floors.length ? floors[distribution] : 0;
            int first = bucket / length * length;
            return bucket < floor
                    ? BucketRangeNumbering.of(0, floor - 1)
                    : BucketRangeNumbering.of(first, Math.min(first + length, HistogramBuckets.COUNT) - 1);
        }
    }

    private static final Runs EVEN_RUNS = new Runs(RUN_BUCKETS, new int[0]);

    private final double tail;
    private final Map<GroupKey, Runs> settled = new HashMap<>();

    /** What the last telling block of each group suggests: in this window, and in the one before. */
    private final Map<GroupKey, Runs> suggested = new HashMap<>();

    private final Map<GroupKey, Runs> earlier;
    private long memoryBytes;

    private RoughHistograms(double lowestFraction, Map<GroupKey, Runs> earlier) {
        tail = Math.max(LEAST_TAIL, TAIL_FACTOR * (1 - lowestFraction));
        this.earlier = earlier;
    }

    /** @param lowestFraction that of the lowest percentile that any query has */
    RoughHistograms next(double lowestFraction) {
        return new RoughHistograms(lowestFraction, suggested);
    }

    long memoryBytes() {
        return memoryBytes;
    }

    @Override
    public PartialTotals applyTo(PartialTotals block, ViewShape shape) {
        KeyedTotals groups = block.groups();
        var rough = new PartialTotals(groups, PartialTotals.empty(shape).histograms());
        var indexed = new IndexedPartial(block, shape);
        long records = IntStream.range(0, groups.size())
                .mapToLong(row -> groups.get(row, 0))
                .sum();
        double large = groups.size() > RankOrder.FEW_GROUPS ? LARGE_SHARE * records : Double.POSITIVE_INFINITY;
        IntStream.range(0, groups.size())
                .filter(row -> indexed.bucketsOf(row) > 0)
                .forEach(row -> {
                    Runs runs = this == EVEN ? EVEN_RUNS : runsOf(indexed, row, large);
                    var key = new GroupKeyBuilder();
                    for (int at = 0; at < shape.distributions(); at++) {
                        int distribution = at;
                        KeyedTotals cells = rough.histograms().get(distribution);
                        indexed.forEachBucket(
                                row,
                                distribution,
                                (bucket, count) -> cells.merge(
                                        cells.row(key.clear()
                                                .encoded(groups.keys(), row)
                                                .integer(runs.of(distribution, bucket))),
                                        0,
                                        count));
                    }
                });
        return rough;
    }

    /** @param large how many records make a group large in this block */
    private Runs runsOf(IndexedPartial block, int row, double large) {
        var name = new GroupKey(block.groups().keys().get(row));
        long records = block.groups().get(row, 0);
        var own = new Runs(
                records >= Math.max(large, TELLING_RECORDS) ? 1 : RUN_BUCKETS,
                IntStream.range(0, block.partial().histograms().size())
                        .map(distribution -> floorOf(block, row, distribution))
                        .toArray());
        boolean isTelling = records >= TELLING_RECORDS && large < Double.POSITIVE_INFINITY;
        if (isTelling) {
            suggested.put(name, own);
        }
        return settled.computeIfAbsent(name, _ -> {
            memoryBytes += GROUP_BYTES + name.bytes().length;
            return isTelling ? own : earlier.getOrDefault(name, own);
        });
    }

    /** It lies at the start of a run, and is 0 if the values are very few. */
    private int floorOf(IndexedPartial block, int row, int distribution) {
        long[] byRun = new long[Math.ceilDiv(HistogramBuckets.COUNT, RUN_BUCKETS)];
        block.forEachBucket(row, distribution, (bucket, count) -> byRun[bucket / RUN_BUCKETS] += count);
        double above = 2 + tail * Arrays.stream(byRun).sum();
        int run = byRun.length;
        while (run > 0 && above > 0) {
            above -= byRun[--run];
        }
        return run * RUN_BUCKETS;
    }
}
