package skycube.wire.codec;

import java.util.Arrays;

/** One table's cells in the order of their slots. An encoder fills it beforehand, and a decoder as it reads. */
final class TableCellBuffer {
    private static final long[] NO_VALUES = {};

    /** The arrays have room for one cell more than there are, so that a key can be tried in the next place. */
    int[] slots = {};

    /** By measure, then by cell. A table without measures has the column of its records all the same, with zeros. */
    final long[][] columns;

    int size;

    /** The cells from this one on have keys that are new to the lane. */
    int firstNew;

    TableCellBuffer(int width) {
        columns = new long[Math.max(1, width)][];
        Arrays.fill(columns, NO_VALUES);
    }

    /** At a decoder, makes room for the slots and records of so many cells. An encoder has filled them in. */
    void reserve(RangeCoder coder, int cells) {
        if (slots.length <= cells && coder instanceof RangeDecoder) {
            reserve(Math.max(cells, 2 * slots.length));
        }
    }

    void reserve(int cells) {
        slots = Arrays.copyOf(slots, cells + 1);
        columns[0] = Arrays.copyOf(columns[0], slots.length);
    }

    /** How many cells from that one on make a batch. Those of new keys begin small, since each teaches what to expect of the next. */
    int batchFrom(int cell) {
        return Math.min(
                ValueBatch.CAPACITY, cell < firstNew ? firstNew - cell : Math.min(size - cell, cell - firstNew + 1));
    }

    boolean hasRecordsInAll() {
        int cell = 0;
        while (cell < size && columns[0][cell] != 0) {
            cell++;
        }
        return cell == size;
    }

    /** Whether these are its records, by slot, with none for a key that it does not list. */
    boolean hasCounts(long[] bySlot) {
        long[] own = new long[bySlot.length];
        for (int cell = 0; cell < size; cell++) {
            own[slots[cell]] = columns[0][cell];
        }
        return Arrays.equals(own, bySlot);
    }

    /** The values of a measure. Call it once the size is known. */
    long[] column(int measure) {
        if (columns[measure].length < size) {
            columns[measure] = new long[size];
        }
        return columns[measure];
    }
}
