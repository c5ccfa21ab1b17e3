package skycube.site.uplink;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;
import skycube.wire.BucketRangeNumbering;
import skycube.wire.RankOrder;

/**
 * Merges the buckets of a window with many groups into runs, so that its percentiles have bounds about 22% wide until a rank search makes
 * them exact. A group's runs are settled when it first crosses, since a hub cannot add up runs that overlap. All its values far below the
 * lowest percentile make one run, and the largest groups keep their single buckets above that.
 */
final class RoughHistograms implements BandedHistograms.Form {
    /** Has the same runs for every group, so that overlapping windows can share their blocks. */
    static final RoughHistograms EVEN = new RoughHistograms(-1);

    private static final int RUN_BUCKETS = 8;

    /** A group with this share of a block with many groups keeps single buckets. */
    private static final double LARGE_SHARE = 0.005;

    /** The runs begin so far down that four times as many values lie above them as above the percentile, and at least a tenth. */
    private static final double TAIL_FACTOR = 4;

    private static final double LEAST_TAIL = 0.1;

    private final double lowestFraction;
    private final NumberedKeySet groups = new NumberedKeySet();
    private final IntArrayList runBuckets = new IntArrayList();

    /** By group and distribution, the first bucket above the lowest run. */
    private final IntArrayList floors = new IntArrayList();

    /** @param lowestFraction that of the lowest percentile that any query has */
    RoughHistograms(double lowestFraction) {
        this.lowestFraction = lowestFraction;
    }

    long memoryBytes() {
        return groups.memoryBytes() + (long) Integer.BYTES * (runBuckets.size() + floors.size());
    }

    @Override
    public PartialTotals applyTo(PartialTotals block, ViewShape shape) {
        if (this != EVEN) {
            settleNewGroups(block, shape);
        }
        var all = new ArrayList<KeyedTotals>();
        var key = new GroupKeyBuilder();
        for (KeyedTotals buckets : block.histograms()) {
            var runs = new KeyedTotals(List.of(Fold.COUNT));
            for (int cell = 0; cell < buckets.size(); cell++) {
                byte[] bytes = buckets.keys().get(cell);
                int length = GroupKeyBuilder.skip(shape.keys(), bytes);
                int bucket = (int) GroupKeyBuilder.integerAt(bytes, length);
                int group = this == EVEN ? NumberedKeySet.ABSENT : groups.find(bytes, 0, length);
                int run = group == NumberedKeySet.ABSENT
                        ? runOf(bucket, 0, RUN_BUCKETS)
                        : runOf(
                                bucket,
                                floors.getInt(group * shape.distributions() + all.size()),
                                runBuckets.getInt(group));
                runs.merge(runs.row(key.clear().encoded(bytes, 0, length).integer(run)), 0, buckets.get(cell, 0));
            }
            all.add(runs);
        }
        return new PartialTotals(block.groups(), all);
    }

    private static int runOf(int bucket, int floor, int length) {
        int first = bucket / length * length;
        return bucket < floor
                ? BucketRangeNumbering.of(0, floor - 1)
                : BucketRangeNumbering.of(first, Math.min(first + length, HistogramBuckets.COUNT) - 1);
    }

    private void settleNewGroups(PartialTotals block, ViewShape shape) {
        KeyedTotals totals = block.groups();
        var indexed = new IndexedPartial(block, shape);
        double large = totals.size() <= RankOrder.FEW_GROUPS
                ? Double.POSITIVE_INFINITY
                : LARGE_SHARE
                        * IntStream.range(0, totals.size())
                                .mapToLong(row -> totals.get(row, 0))
                                .sum();
        for (int row = 0; row < totals.size(); row++) {
            if (indexed.bucketsOf(row) > 0 && groups.add(totals.keys(), row) == runBuckets.size()) {
                runBuckets.add(totals.get(row, 0) >= large ? 1 : RUN_BUCKETS);
                for (int distribution = 0; distribution < shape.distributions(); distribution++) {
                    floors.add(floorOf(indexed, row, distribution));
                }
            }
        }
    }

    /** It lies at the start of a run, and below all the values if they are too few to tell where their tail begins. */
    private int floorOf(IndexedPartial block, int row, int distribution) {
        long[] byRun = new long[Math.ceilDiv(HistogramBuckets.COUNT, RUN_BUCKETS)];
        block.forEachBucket(row, distribution, (bucket, count) -> byRun[bucket / RUN_BUCKETS] += count);
        double tail = Math.max(LEAST_TAIL, TAIL_FACTOR * (1 - lowestFraction));
        double above = 2 + tail * Arrays.stream(byRun).sum();
        int run = byRun.length;
        while (run > 0 && above > 0) {
            above -= byRun[--run];
        }
        return run * RUN_BUCKETS;
    }
}
