package skycube.wire.codec;

import java.util.Arrays;

/** One table's cells in the order of their slots. An encoder fills it beforehand, and a decoder as it reads. */
final class CellListing {
    private final int width;
    private int size;
    private int[] slots;
    private long[] values;

    CellListing(int width, int capacity) {
        this.width = width;
        slots = new int[capacity + 1];
        values = new long[Math.multiplyExact(slots.length, width)];
    }

    int size() {
        return size;
    }

    /** The slot of a cell, or -1 beyond the last. */
    int slot(int cell) {
        return cell < size ? slots[cell] : -1;
    }

    long value(int cell, int measure) {
        return values[cell * width + measure];
    }

    long records(int cell) {
        return width == 0 ? 0 : value(cell, 0);
    }

    /** Sets the slot of a cell, which may be the next new one. */
    void place(int cell, int slot) {
        if (cell == slots.length) {
            slots = Arrays.copyOf(slots, 2 * cell);
            values = Arrays.copyOf(values, Math.multiplyExact(slots.length, width));
        }
        slots[cell] = slot;
        size = Math.max(size, cell + 1);
    }

    void set(int cell, int measure, long value) {
        values[cell * width + measure] = value;
    }
}
