package skycube.cube;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A fixed run of zeroed bytes. Small slabs live on the heap. Large ones spill, and so do middling ones once the heap is
 * half full: they map a file of the {@link Spill}, so no number of keys
 * can fill the heap, and the operating system keeps in memory only what it has room for.
 */
public final class Slab {

    private static final long MAX_HEAP_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 64, 1 << 20, 1 << 28);
    /** Below this, a mapping would cost more than it saves. */
    private static final long SMALL_BYTES = 1 << 18;

    private static final long MAX_ARRAY_BYTES = 1 << 30;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final byte @Nullable [] heap;
    private final MemorySegment segment;

    Slab(long bytes) {
        boolean prefersHeap = bytes <= SMALL_BYTES || (bytes <= MAX_HEAP_BYTES && !isHeapTight(0));
        MemorySegment mapped = prefersHeap ? null : spill(bytes);
        byte[] array = mapped == null ? new byte[(int) bytes] : null;
        heap = array;
        segment = mapped != null ? mapped : MemorySegment.ofArray(array);
    }

    long size() {
        return heap != null ? heap.length : segment.byteSize();
    }

    long word(long index) {
        return heap != null
                ? (long) LONGS.get(heap, (int) index << 3)
                : segment.getAtIndex(ValueLayout.JAVA_LONG, index);
    }

    void setWord(long index, long value) {
        if (heap != null) {
            LONGS.set(heap, (int) index << 3, value);
        } else {
            segment.setAtIndex(ValueLayout.JAVA_LONG, index, value);
        }
    }

    void write(long at, byte[] source, int from, int length) {
        if (heap != null) {
            System.arraycopy(source, from, heap, (int) at, length);
        } else {
            MemorySegment.copy(source, from, segment, ValueLayout.JAVA_BYTE, at, length);
        }
    }

    void read(long at, byte[] target, int from, int length) {
        if (heap != null) {
            System.arraycopy(heap, (int) at, target, from, length);
        } else {
            MemorySegment.copy(segment, ValueLayout.JAVA_BYTE, at, target, from, length);
        }
    }

    boolean matches(long at, byte[] other, int from, int length) {
        if (heap != null) {
            return Arrays.equals(heap, (int) at, (int) at + length, other, from, from + length);
        }
        return MemorySegment.mismatch(segment, at, at + length, MemorySegment.ofArray(other), from, from + length) < 0;
    }

    /** Compares two ranges as unsigned bytes. */
    int compare(long from, long to, long otherFrom, long otherTo) {
        if (heap != null) {
            return Arrays.compareUnsigned(heap, (int) from, (int) to, heap, (int) otherFrom, (int) otherTo);
        }
        long at = MemorySegment.mismatch(segment, from, to, segment, otherFrom, otherTo);
        if (at < 0 || from + at == to || otherFrom + at == otherTo) {
            return Long.compare(to - from, otherTo - otherFrom);
        }
        return Byte.compareUnsigned(
                segment.get(ValueLayout.JAVA_BYTE, from + at), segment.get(ValueLayout.JAVA_BYTE, otherFrom + at));
    }

    /** This slab if it is large enough, or else a larger copy. The original stays readable. */
    Slab atLeast(long bytes) {
        if (bytes <= size()) {
            return this;
        }
        var larger = new Slab(Math.max(bytes, 2 * size()));
        MemorySegment.copy(segment, 0, larger.segment, 0, size());
        return larger;
    }

    /**
     * Whether more than half of the heap was still in use after the latest collection, or old and large objects take two
     * thirds of it now. Many tables may all double before the next collection.
     */
    private static boolean isHeapTight(long moreBytes) {
        long live = moreBytes;
        long old = moreBytes;
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getType() == MemoryType.HEAP) {
                live += pool.getCollectionUsage() instanceof MemoryUsage usage ? usage.getUsed() : 0;
                // Only the pools that keep objects for long have a threshold.
                old += pool.isUsageThresholdSupported() ? pool.getUsage().getUsed() : 0;
            }
        }
        long heap = Runtime.getRuntime().maxMemory();
        return live > heap / 2 || old > heap / 3 * 2;
    }

    /** Null if the disk has no room and the heap has. */
    private static @Nullable MemorySegment spill(long bytes) {
        try {
            return Spill.inUse().map(bytes);
        } catch (Spill.NoRoomException e) {
            if (isHeapTight(bytes)) {
                Spill.inUse().collect(); // What fills it may be garbage.
            }
            if (bytes > MAX_ARRAY_BYTES || isHeapTight(bytes)) {
                throw e;
            }
            return null;
        }
    }
}
