package skycube.cube;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A fixed run of zeroed bytes, on the heap or in a mapped file, as the {@link SlabPlacement} decides. So no number of keys can
 * fill the heap, and the operating system keeps in memory only what it has room for.
 */
public final class Slab {
    private static final long OBJECT_BYTES = 48;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    /** Which of a word's two ints has its lower bits. */
    private static final int FIRST_HALF = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN ? 0 : 1;

    private static final SpilledBytes NOT_SPILLED = new SpilledBytes(MemorySegment.NULL);

    static final Slab EMPTY = new Slab(0);

    private final byte @Nullable [] heap;
    /** It is empty for a slab on the heap. */
    private final SpilledBytes spilled;

    Slab(long bytes) {
        MemorySegment mapped = SlabPlacement.current().map(bytes);
        byte[] array = mapped == null ? new byte[(int) bytes] : null;
        heap = array;
        spilled = mapped != null ? new SpilledBytes(mapped) : NOT_SPILLED;
    }

    private Slab(SpilledBytes spilled) {
        heap = null;
        this.spilled = spilled;
    }

    /** The slab that takes the place of this one, whose bytes have been copied from the heap to that mapping. */
    Slab movedTo(MemorySegment mapped) {
        return new Slab(new SpilledBytes(mapped, MemorySegment.ofArray(requireNonNull(heap))));
    }

    long size() {
        return heap != null ? heap.length : spilled.size();
    }

    /** What it takes of the heap, with its objects. */
    long heapBytes() {
        return OBJECT_BYTES + (heap != null ? heap.length : spilled.heapBytes());
    }

    long word(long index) {
        return heap != null ? (long) LONGS.get(heap, (int) index << 3) : spilled.word(index);
    }

    byte byteAt(long at) {
        if (heap != null) {
            return heap[(int) at];
        }
        byte value = spilled.unchecked().get(ValueLayout.JAVA_BYTE, at);
        spilled.noteUse(at, at + 1);
        return value;
    }

    void setWord(long index, long value) {
        if (heap != null) {
            LONGS.set(heap, (int) index << 3, value);
        } else {
            spilled.setWord(index, value);
        }
    }

    /** Reads the slab as an array of unsigned numbers, each of so many bits: 8, 16, 32 or 64. */
    long packed(long index, int bits) {
        return word(index * bits >>> 6) >>> (index * bits) & -1L >>> -bits;
    }

    /** Sets one of the {@link #packed} numbers. */
    void setPacked(long index, int bits, long value) {
        setWord(index * bits >>> 6, word(index * bits >>> 6) ^ (packed(index, bits) ^ value) << (index * bits));
    }

    /**
     * Adds each value to the {@link #packed} number at {@code rows[i] * width + column}, in a loop that is short enough for its cache misses
     * to overlap. It stops before a sum that needs more than 32 bits, or than 62 if the numbers have 64.
     *
     * @return how many it has added, which is none if the slab has spilled
     */
    int addEach(int[] rows, int width, int column, long[] values, int bits) {
        byte[] array = heap;
        int done = 0;
        for (; array != null && bits == Integer.SIZE && done < rows.length; done++) {
            int at = (rows[done] * width + column ^ FIRST_HALF) << 2;
            long sum = Integer.toUnsignedLong((int) INTS.get(array, at)) + values[done];
            if ((sum | values[done]) >>> Integer.SIZE != 0) {
                break;
            }
            INTS.set(array, at, (int) sum);
        }
        for (; array != null && bits == Long.SIZE && done < rows.length; done++) {
            int at = (rows[done] * width + column) << 3;
            long sum = (long) LONGS.get(array, at) + values[done];
            if ((sum | values[done]) >>> (Long.SIZE - 2) != 0) {
                break;
            }
            LONGS.set(array, at, sum);
        }
        return done;
    }

    void write(long at, byte[] source, int from, int length) {
        if (heap != null) {
            System.arraycopy(source, from, heap, (int) at, length);
        } else {
            spilled.write(at, MemorySegment.ofArray(source), from, length);
        }
    }

    void read(long at, byte[] target, int from, int length) {
        if (heap != null) {
            System.arraycopy(heap, (int) at, target, from, length);
        } else {
            MemorySegment.copy(spilled.unchecked(), ValueLayout.JAVA_BYTE, at, target, from, length);
            spilled.noteUse(at, at + length);
        }
    }

    boolean matches(long at, byte[] other, int from, int length) {
        if (heap != null) {
            return Arrays.equals(heap, (int) at, (int) at + length, other, from, from + length);
        }
        long mismatch = MemorySegment.mismatch(
                spilled.unchecked(), at, at + length, MemorySegment.ofArray(other), from, from + length);
        spilled.noteUse(at, at + length);
        return mismatch < 0;
    }

    /** Compares two ranges as unsigned bytes. */
    int compare(long from, long to, long otherFrom, long otherTo) {
        if (heap != null) {
            return Arrays.compareUnsigned(heap, (int) from, (int) to, heap, (int) otherFrom, (int) otherTo);
        }
        int order = compare(spilled.unchecked(), from, to, otherFrom, otherTo);
        spilled.noteUse(from, to);
        spilled.noteUse(otherFrom, otherTo);
        return order;
    }

    private static int compare(MemorySegment segment, long from, long to, long otherFrom, long otherTo) {
        long at = MemorySegment.mismatch(segment, from, to, segment, otherFrom, otherTo);
        if (at < 0 || from + at == to || otherFrom + at == otherTo) {
            return Long.compare(to - from, otherTo - otherFrom);
        }
        return Byte.compareUnsigned(
                segment.get(ValueLayout.JAVA_BYTE, from + at), segment.get(ValueLayout.JAVA_BYTE, otherFrom + at));
    }

    /** Null if it has spilled. */
    byte @Nullable [] array() {
        return heap;
    }

    /** This slab if it is large enough, or else a copy of at least twice the size. The original stays readable. */
    Slab atLeast(long bytes) {
        return bytes <= size() ? this : copy(Math.max(bytes, 2 * size()));
    }

    /** As {@link #atLeast}, but with only an eighth to spare. One that has spilled still doubles, since its file is slow to go. */
    Slab toFit(long bytes) {
        return bytes <= size() || heap == null ? atLeast(bytes) : copy(bytes + bytes / 64 * 8);
    }

    private Slab copy(long bytes) {
        var larger = new Slab(bytes);
        if (heap != null) {
            larger.write(0, heap, 0, heap.length);
        } else if (larger.heap != null) {
            read(0, larger.heap, 0, (int) size());
        } else {
            larger.spilled.write(0, spilled.unchecked(), 0, size());
            spilled.noteUse(0, size());
        }
        return larger;
    }
}
