package skycube.cube.aggregate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skycube.cube.Column;
import skycube.cube.DistributionValueRange;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.RangeSplit;

/**
 * Gathers the values in some ranges from the chunks of one view, and splits each range as {@link RangeSplit#of} does. A
 * range takes the same memory however many values it holds.
 */
public final class RangeSplitter {
    private record Wish(long bucketLow, Counter counter) {}

    private final List<Counter> counters;
    private final Map<Integer, Map<GroupKey, List<Wish>>> wishesByCell = new HashMap<>();

    public RangeSplitter(List<DistributionValueRange> ranges) {
        counters = ranges.stream().map(Counter::new).toList();
        counters.forEach(this::wishForBuckets);
    }

    /** Takes the second part of a chunk. */
    public void add(byte[] values) {
        EncodedTotals.readValues(values, (distribution, key, runs) -> {
            for (Wish wish :
                    wishesByCell.getOrDefault(distribution, Map.of()).getOrDefault(new GroupKey(key), List.of())) {
                for (var cursor = new BucketValueRuns.Cursor(runs); cursor.hasRun(); ) {
                    long offset = cursor.offset();
                    wish.counter.add(wish.bucketLow + offset, cursor.take(offset));
                }
            }
        });
    }

    /** In the order of the ranges. */
    public List<RangeSplit> splits() {
        return counters.stream().map(Counter::split).toList();
    }

    private void wishForBuckets(Counter counter) {
        DistributionValueRange range = counter.range;
        byte[] group = range.group().bytes();
        int last = HistogramBuckets.of(Math.clamp(range.high(), 0, Column.MAX_INTEGER));
        for (int bucket = HistogramBuckets.of(Math.clamp(range.low(), 0, Column.MAX_INTEGER));
                bucket <= last;
                bucket++) {
            var cell = new GroupKey(new GroupKeyBuilder()
                    .encoded(group, 0, group.length)
                    .integer(bucket)
                    .toArray());
            wishesByCell
                    .computeIfAbsent(range.distribution(), _ -> new HashMap<>())
                    .computeIfAbsent(cell, _ -> new ArrayList<>())
                    .add(new Wish(HistogramBuckets.low(bucket), counter));
        }
    }

    /**
     * Counts single values until there are too many to list. From then on a value may stand for others of its piece.
     */
    private static final class Counter {
        private final DistributionValueRange range;
        private final TreeMap<Long, Long> counts = new TreeMap<>();
        private final long[] restByPiece = new long[RangeSplit.WAYS];

        Counter(DistributionValueRange range) {
            this.range = range;
        }

        void add(long value, long count) {
            if (value < range.low() || value > range.high()) {
                return;
            }
            if (counts.size() <= RangeSplit.WAYS) {
                counts.merge(value, count, Long::sum);
            } else {
                restByPiece[(int) ((value - range.low()) / RangeSplit.pieceWidth(range))] += count;
            }
        }

        RangeSplit split() {
            var all = new TreeMap<>(counts);
            for (int piece = 0; piece < RangeSplit.WAYS; piece++) {
                if (restByPiece[piece] > 0) {
                    all.merge(range.low() + piece * RangeSplit.pieceWidth(range), restByPiece[piece], Long::sum);
                }
            }
            return RangeSplit.of(range, all);
        }
    }
}
