package skycube.cube.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import skycube.cube.Buckets;
import skycube.cube.Cells;
import skycube.cube.Key;
import skycube.cube.Keys;

/**
 * One distribution of a tally. Each value is counted in its histogram cell at once, so that a cut has nothing to do, and
 * is appended to a list, which is put in order only when the tally is coded.
 */
final class Samples {
    /** A value's distance from the low end of its bucket is at most 2^40 / 40. */
    private static final int OFFSET_BITS = 35;

    private final Keys groups;
    private final Cells histogram;
    private final Long2IntOpenHashMap cellOfGroupAndBucket = new Long2IntOpenHashMap();
    private final IntArrayList bucketOfCell = new IntArrayList();
    private final Key key = new Key();

    /** Each value as its cell, then its offset. */
    private final LongArrayList values = new LongArrayList();

    Samples(Keys groups, Cells histogram) {
        this.groups = groups;
        this.histogram = histogram;
        cellOfGroupAndBucket.defaultReturnValue(Keys.ABSENT);
    }

    long memoryBytes() {
        return histogram.memoryBytes() + 32L * histogram.size() + 8L * values.elements().length;
    }

    /** The rows and the values are by record. */
    void add(Selection selection, int[] rows, long[] column) {
        for (int i = 0; i < selection.size; i++) {
            int record = selection.records[i];
            int bucket = Buckets.of(column[record]);
            int cell = cellOf(rows[record], bucket);
            histogram.set(cell, 0, histogram.get(cell, 0) + 1);
            values.add((long) cell << OFFSET_BITS | column[record] - Buckets.low(bucket));
        }
    }

    /** For each cell of the histogram, its {@link Runs}. */
    List<byte[]> toRuns() {
        int[] ends = new int[histogram.size()];
        for (int cell = 1; cell < ends.length; cell++) {
            ends[cell] = ends[cell - 1] + (int) histogram.get(cell - 1, 0);
        }
        long[] offsets = new long[values.size()];
        for (int i = 0; i < offsets.length; i++) {
            long value = values.getLong(i);
            offsets[ends[(int) (value >>> OFFSET_BITS)]++] = value & (1L << OFFSET_BITS) - 1;
        }
        var runs = new ArrayList<byte[]>(ends.length);
        for (int cell = 0; cell < ends.length; cell++) {
            int bucket = bucketOfCell.getInt(cell);
            runs.add(Runs.of(
                    offsets,
                    cell == 0 ? 0 : ends[cell - 1],
                    ends[cell],
                    Buckets.high(bucket) - Buckets.low(bucket) + 1));
        }
        return runs;
    }

    private int cellOf(int group, int bucket) {
        long both = (long) group * Buckets.COUNT + bucket;
        int cell = cellOfGroupAndBucket.get(both);
        if (cell == Keys.ABSENT) {
            cell = histogram.row(key.clear().encoded(groups, group).integer(bucket));
            cellOfGroupAndBucket.put(both, cell);
            bucketOfCell.add(bucket);
        }
        return cell;
    }
}
