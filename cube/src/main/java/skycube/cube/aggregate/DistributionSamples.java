package skycube.cube.aggregate;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;

/**
 * One distribution of a {@link SliceAccumulator}. Each value is counted in its histogram at once, so that a cut has
 * nothing to do. It is also kept exactly, so that a bucket can be split later.
 */
final class DistributionSamples {
    private static final long CELL_OVERHEAD_BYTES = 100;
    /** Sorting a value takes about as long as looking at so many counters. */
    private static final long COUNTERS_PER_SORTED_VALUE = 16;

    private final NumberedKeySet groups;
    private final KeyedTotals histogram;
    private final Long2ObjectOpenHashMap<Cell> byGroupAndBucket = new Long2ObjectOpenHashMap<>();
    private final List<Cell> byRow = new ArrayList<>();
    /** The cells whose newest values the histogram lacks. */
    private final List<Cell> changed = new ArrayList<>();

    private final GroupKeyBuilder key = new GroupKeyBuilder();
    private long arrayBytes;

    DistributionSamples(NumberedKeySet groups, KeyedTotals histogram) {
        this.groups = groups;
        this.histogram = histogram;
    }

    long memoryBytes() {
        return histogram.memoryBytes() + CELL_OVERHEAD_BYTES * byRow.size() + arrayBytes;
    }

    /** The rows and the values are by record. */
    void add(SelectionVector selection, int[] rows, long[] column) {
        for (int i = 0; i < selection.size; i++) {
            int record = selection.records[i];
            int bucket = HistogramBuckets.of(column[record]);
            cellOf(rows[record], bucket).add(column[record] - HistogramBuckets.low(bucket));
        }
        changed.forEach(Cell::countInHistogram);
        changed.clear();
    }

    /** For each row of the histogram, its {@link BucketValueRuns}. */
    List<byte[]> toRuns() {
        return byRow.stream().map(Cell::toRuns).toList();
    }

    private Cell cellOf(int group, int bucket) {
        long both = (long) group * HistogramBuckets.COUNT + bucket;
        Cell cell = byGroupAndBucket.get(both);
        if (cell == null) {
            cell = new Cell(histogram.row(key.clear().encoded(groups, group).integer(bucket)), bucket);
            byGroupAndBucket.put(both, cell);
            byRow.add(cell);
        }
        return cell;
    }

    /**
     * A list of offsets until a counter for every possible one takes less room. From then on it cannot grow. The list is the quicker
     * to add to, because its end stays in the processor's cache.
     */
    private final class Cell {
        private final int row;
        private final int bucket;
        private long[] offsets = new long[2];
        private int @Nullable [] counts;
        private int size;
        private int counted;

        Cell(int row, int bucket) {
            this.row = row;
            this.bucket = bucket;
        }

        void add(long offset) {
            if (counts == null && size == offsets.length) {
                grow();
            }
            if (counts != null) {
                counts[(int) offset]++;
            } else {
                offsets[size] = offset;
            }
            if (size == counted) {
                changed.add(this);
            }
            size = Math.incrementExact(size);
        }

        void countInHistogram() {
            histogram.set(row, 0, size);
            counted = size;
        }

        byte[] toRuns() {
            if (counts != null) {
                return BucketValueRuns.ofCounts(counts);
            }
            return width() > COUNTERS_PER_SORTED_VALUE * size
                    ? BucketValueRuns.ofOffsets(offsets, size)
                    : BucketValueRuns.ofCounts(countOffsets());
        }

        private void grow() {
            if (width() > size) {
                offsets = Arrays.copyOf(offsets, 2 * size);
                arrayBytes += 8L * size;
                return;
            }
            counts = countOffsets();
            offsets = new long[0];
            arrayBytes += 4 * width() - 8L * size;
        }

        private int[] countOffsets() {
            int[] byOffset = new int[(int) width()];
            for (int i = 0; i < size; i++) {
                byOffset[(int) offsets[i]]++;
            }
            return byOffset;
        }

        private long width() {
            return HistogramBuckets.high(bucket) - HistogramBuckets.low(bucket) + 1;
        }
    }
}
