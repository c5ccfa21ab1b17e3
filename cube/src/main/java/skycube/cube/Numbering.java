package skycube.cube;

import java.security.SecureRandom;

/** Numbers non-negative longs from 0 in the order of their arrival: {@link Keys} for keys that are numbers already. */
public final class Numbering {
    private static final long MULTIPLIER = new SecureRandom().nextLong() | 1;

    /** Up to so many values are searched one by one, and have no slots. */
    private static final int FEW = 8;

    /** It stays empty for as long as each value is its own row, as is usual among a few. */
    private Slab values = Slab.EMPTY;

    private boolean isIdentity = true;
    /** Open addressing, two slots to a word. A used slot holds the row plus one. */
    private Slab slots = Slab.EMPTY;

    private int slotBits;
    private int size;

    public int size() {
        return size;
    }

    public long memoryBytes() {
        return values.size() + slots.size();
    }

    /** What it takes of the heap at present. The rest has spilled. */
    public long heapBytes() {
        return values.heapBytes() + slots.heapBytes();
    }

    public long get(int row) {
        return isIdentity ? row : values.word(row);
    }

    /** The value's row, or {@link Keys#ABSENT}. */
    public int find(long value) {
        if (slotBits > 0) {
            return rowAt(slotOf(value));
        }
        int row = size - 1;
        while (row != Keys.ABSENT && get(row) != value) {
            row--;
        }
        return row;
    }

    /** The value's row, which is {@code size()} if it is new. */
    public int add(long value) {
        int row = find(value);
        if (row != Keys.ABSENT) {
            return row;
        }
        if (isIdentity && value == size && size < FEW) {
            return size++;
        }
        grow(size + 1);
        values.setWord(size, value);
        if (slotBits > 0) {
            occupy(slotOf(value), size);
        }
        return size++;
    }

    /** Makes room for so many values in all, which spares it growing step by step. */
    public void reserve(int count) {
        if (count > FEW) {
            grow(count);
        }
    }

    private void grow(int count) {
        values = values.atLeast(8L * count);
        for (int row = 0; isIdentity && row < size; row++) {
            values.setWord(row, row);
        }
        isIdentity = false;
        if (count > FEW && 2L * count > 1L << slotBits) {
            slotBits = 33 - Integer.numberOfLeadingZeros(count - 1);
            slots = new Slab(4L << slotBits);
            for (int row = 0; row < size; row++) {
                occupy(slotOf(get(row)), row);
            }
        }
    }

    private long slotOf(long value) {
        long mixed = value * MULTIPLIER;
        long slot = (mixed ^ mixed >>> 32) * MULTIPLIER >>> -slotBits;
        for (int row = rowAt(slot); row != Keys.ABSENT && get(row) != value; row = rowAt(slot)) {
            slot = (slot + 1) & ((1L << slotBits) - 1);
        }
        return slot;
    }

    private int rowAt(long slot) {
        return (int) (slots.word(slot >>> 1) >>> (32 * (slot & 1))) - 1;
    }

    private void occupy(long slot, int row) {
        slots.setWord(slot >>> 1, slots.word(slot >>> 1) | (row + 1L) << (32 * (slot & 1)));
    }
}
