package skycube.cube.aggregate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skycube.cube.Buckets;
import skycube.cube.Column;
import skycube.cube.Key;
import skycube.cube.Name;
import skycube.cube.Range;
import skycube.cube.Split;

/**
 * Gathers the values in some ranges from the chunks of one view, and splits each range as {@link Split#of} does. A
 * range takes the same memory however many values it holds.
 */
public final class Splitter {
    private record Wish(long bucketLow, Counter counter) {}

    private final List<Counter> counters;
    private final Map<Integer, Map<Name, List<Wish>>> wishesByCell = new HashMap<>();

    public Splitter(List<Range> ranges) {
        counters = ranges.stream().map(Counter::new).toList();
        counters.forEach(this::wishForBuckets);
    }

    /** Takes the second part of a chunk. */
    public void add(byte[] values) {
        Chunk.readValues(values, (distribution, key, runs) -> {
            for (Wish wish : wishesByCell.getOrDefault(distribution, Map.of()).getOrDefault(new Name(key), List.of())) {
                for (var cursor = new Runs.Cursor(runs); cursor.hasRun(); ) {
                    long offset = cursor.offset();
                    wish.counter.add(wish.bucketLow + offset, cursor.take(offset));
                }
            }
        });
    }

    /** In the order of the ranges. */
    public List<Split> splits() {
        return counters.stream().map(Counter::split).toList();
    }

    private void wishForBuckets(Counter counter) {
        Range range = counter.range;
        byte[] group = range.group().bytes();
        int last = Buckets.of(Math.clamp(range.high(), 0, Column.MAX_INTEGER));
        for (int bucket = Buckets.of(Math.clamp(range.low(), 0, Column.MAX_INTEGER)); bucket <= last; bucket++) {
            var cell = new Name(
                    new Key().encoded(group, 0, group.length).integer(bucket).toArray());
            wishesByCell
                    .computeIfAbsent(range.distribution(), _ -> new HashMap<>())
                    .computeIfAbsent(cell, _ -> new ArrayList<>())
                    .add(new Wish(Buckets.low(bucket), counter));
        }
    }

    /**
     * Counts single values until there are too many to list. From then on a value may stand for others of its piece.
     */
    private static final class Counter {
        private final Range range;
        private final TreeMap<Long, Long> counts = new TreeMap<>();
        private final long[] restByPiece = new long[Split.WAYS];

        Counter(Range range) {
            this.range = range;
        }

        void add(long value, long count) {
            if (value < range.low() || value > range.high()) {
                return;
            }
            if (counts.size() <= Split.WAYS) {
                counts.merge(value, count, Long::sum);
            } else {
                restByPiece[(int) ((value - range.low()) / Split.pieceWidth(range))] += count;
            }
        }

        Split split() {
            var all = new TreeMap<>(counts);
            for (int piece = 0; piece < Split.WAYS; piece++) {
                if (restByPiece[piece] > 0) {
                    all.merge(range.low() + piece * Split.pieceWidth(range), restByPiece[piece], Long::sum);
                }
            }
            return Split.of(range, all);
        }
    }
}
