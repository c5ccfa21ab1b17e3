package skycube.cube;

import java.security.SecureRandom;

/** Numbers non-negative longs from 0 in the order of their arrival: {@link Keys} for keys that are numbers already. */
public final class Numbering {
    private static final long MULTIPLIER = new SecureRandom().nextLong() | 1;

    private Slab values = new Slab(32);
    /** Open addressing, two slots to a word. A used slot holds the row plus one. */
    private Slab slots = new Slab(32);

    private int slotBits = 3;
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
        return values.word(row);
    }

    /** The value's row, or {@link Keys#ABSENT}. */
    public int find(long value) {
        return rowAt(slotOf(value));
    }

    /** The value's row, which is {@code size()} if it is new. */
    public int add(long value) {
        long slot = slotOf(value);
        if (rowAt(slot) != Keys.ABSENT) {
            return rowAt(slot);
        }
        values = values.atLeast(8L * (size + 1));
        values.setWord(size, value);
        occupy(slot, size++);
        reserve(size);
        return size - 1;
    }

    /** Makes room for so many values in all, which spares it growing step by step. */
    public void reserve(int count) {
        values = values.atLeast(8L * count);
        if (count > 1L << (slotBits - 1)) {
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
