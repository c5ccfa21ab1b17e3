package skycube.cube;

import java.security.SecureRandom;

/**
 * Numbers non-negative longs from 0 in the order of their arrival: {@link NumberedKeySet} for keys that are numbers already. A hub has millions of
 * these, so values and rows take no more bytes than the greatest needs, and values that lie close together are their own slots.
 */
public final class LongNumbering {
    private static final long MULTIPLIER = new SecureRandom().nextLong() | 1;

    /** Up to so many values are searched one by one, and have no slots. */
    private static final int FEW = 8;

    private Slab values = Slab.EMPTY;
    /** Open addressing. A used slot holds the row plus one. */
    private Slab slots = Slab.EMPTY;

    /** The length of the greatest value. */
    private byte valueBits;
    /** The bits that each value takes. It is 0 for as long as each value is its own row, as is usual among a few. */
    private byte valueWidth;

    private byte slotBits;
    /** The bits that each slot takes, or 0 without slots. */
    private byte slotWidth;

    /** Whether each value is its own slot. */
    private boolean isDirect;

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
        return valueWidth == 0 ? row : values.packed(row, valueWidth);
    }

    /** Notes the value of each of those rows. A row that is {@link NumberedKeySet#ABSENT} has that for its value. */
    public void getAll(int[] rows, long[] target) {
        for (int i = 0; i < rows.length; i++) {
            // There is no branch on the row, since nothing predicts which are absent.
            target[i] = size == 0 ? NumberedKeySet.ABSENT : get(Math.max(0, rows[i])) | rows[i] >> 31;
        }
    }

    /** The value's row, or {@link NumberedKeySet#ABSENT}. */
    public int find(long value) {
        if (slotWidth > 0) {
            return isDirect && value >>> slotBits != 0 ? NumberedKeySet.ABSENT : rowAt(slotOf(value));
        }
        int row = size - 1;
        while (row != NumberedKeySet.ABSENT && get(row) != value) {
            row--;
        }
        return row;
    }

    /** The value's row, which is {@code size()} if it is new. */
    public int add(long value) {
        int row = find(value);
        if (row != NumberedKeySet.ABSENT) {
            return row;
        }

        valueBits = (byte) Math.max(valueBits, bitsOf(value));
        if (valueWidth == 0 && value == size && size < FEW) {
            return size++;
        }
        widenValues();
        values = values.atLeast(bytesOf(size + 1L, valueWidth));
        values.setPacked(size, valueWidth, value);
        if (size >= FEW) {
            fitSlots();
            slots.setPacked(slotOf(value), slotWidth, size + 1L);
        }
        return size++;
    }

    /** Makes room for so many values in all, which are expected below the limit. That spares it growing step by step. */
    public void reserve(int count, long limit) {
        if (count > Math.max(FEW, size)) {
            valueBits = (byte) Math.max(valueBits, bitsOf(limit));
            widenValues();
            values = values.toFit(bytesOf(count, valueWidth));
        }
    }

    private void widenValues() {
        if (valueBits > valueWidth) {
            byte width = widthOf(valueBits);
            var wider = new Slab(bytesOf(capacity(), width));
            for (int row = 0; row < size; row++) {
                wider.setPacked(row, width, get(row));
            }
            values = wider;
            valueWidth = width;
        }
    }

    /** Makes the slots fit one more value. */
    private void fitSlots() {
        boolean hasRoom = isDirect ? valueBits <= slotBits : 2L * size < 1L << slotBits;
        if (!hasRoom || bitsOf(size + 1L) > slotWidth) {
            slotBits = (byte) Math.min(valueBits, bitsOf(Math.max(size, capacity() * 7 / 8 - 1)) + 1);
            isDirect = slotBits == valueBits;
            slotWidth = widthOf(bitsOf(capacity()));
            slots = new Slab(bytesOf(1L << slotBits, slotWidth));
            for (int row = 0; row < size; row++) {
                slots.setPacked(slotOf(get(row)), slotWidth, row + 1L);
            }
        }
    }

    private long capacity() {
        return valueWidth == 0 ? size : values.size() * Byte.SIZE / valueWidth;
    }

    private long slotOf(long value) {
        if (isDirect) {
            return value;
        }
        long mixed = value * MULTIPLIER;
        long slot = (mixed ^ mixed >>> 32) * MULTIPLIER >>> -slotBits;
        for (int row = rowAt(slot); row != NumberedKeySet.ABSENT && get(row) != value; row = rowAt(slot)) {
            slot = (slot + 1) & ((1L << slotBits) - 1);
        }
        return slot;
    }

    private int rowAt(long slot) {
        return (int) slots.packed(slot, slotWidth) - 1;
    }

    private static int bitsOf(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value | 1);
    }

    private static byte widthOf(int bits) {
        return (byte) Math.max(Byte.SIZE, Integer.highestOneBit(2 * bits - 1));
    }

    private static long bytesOf(long count, int width) {
        return (count * width + Long.SIZE - 1) / Long.SIZE * Long.BYTES;
    }
}
