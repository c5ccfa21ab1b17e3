package skycube.cube;

import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a new {@link Slab} lies. As a rule, small ones go on the heap. Large ones go into the {@link
 * SpillFiles}, and so do medium ones once the heap is half full, or has under 4 GB left if it is large. If neither has room, it throws a {@link
 * SpillFiles.NoRoomException}. The table that wanted the slab is then half changed, and must be thrown away.
 */
public final class SlabPlacement {
    interface HeapUsage {
        boolean isFullerThan(double share, long moreBytes);
    }

    private static final long MAX_HEAP_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 64, 1 << 20, 1 << 28);
    /** Below this, a mapping would cost more than it saves. */
    private static final long SMALL_BYTES = 1 << 18;

    /** Thousands of small tables fill a heap too. So on one that is full, small slabs spill if they are above this. */
    private static final long TINY_BYTES = 1 << 14;

    private static final long MAX_ARRAY_BYTES = 1 << 30;

    /** A larger heap needs no more room to spare than one of this size. */
    private static final double AMPLE_HEAP_BYTES = 8L << 30;

    private static final double SPARED_PART =
            Math.min(1, AMPLE_HEAP_BYTES / Runtime.getRuntime().maxMemory());

    /** With more of the heap in use, middling slabs spill. */
    private static final double TIGHT_SHARE = 1 - SPARED_PART / 2;
    /** With more in use, a slab that cannot spill is refused. The figure counts old garbage, so what is truly free is more. */
    private static final double FULL_SHARE = 1 - SPARED_PART / 3;

    private static final SlabPlacement USUAL =
            new SlabPlacement(bytes -> mapIfLarge(bytes, SpillFiles.inUse(), SlabPlacement::isHeapFullerThan));
    private static final ScopedValue<SlabPlacement> CURRENT = ScopedValue.newInstance();

    private final LongFunction<@Nullable MemorySegment> mapper;

    /** @param mapper gives so many zeroed bytes off the heap, or null for a slab that goes on the heap */
    public SlabPlacement(LongFunction<@Nullable MemorySegment> mapper) {
        this.mapper = mapper;
    }

    /** The one that holds on this thread. */
    public static SlabPlacement current() {
        return CURRENT.orElse(USUAL);
    }

    /**
     * The same, but what would be refused goes on the heap. It is for work that has a share of the heap and keeps to it. The
     * refusal of all other work leaves that room.
     */
    public SlabPlacement withoutRefusals() {
        return new SlabPlacement(bytes -> {
            try {
                return map(bytes);
            } catch (SpillFiles.NoRoomException e) {
                if (bytes > MAX_ARRAY_BYTES) {
                    throw e;
                }
                return null;
            }
        });
    }

    /** Does the work, and places the slabs that it makes on this thread. */
    public <T> T during(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    /** As {@link #during}, for work without a result. */
    public void run(Runnable work) {
        ScopedValue.where(CURRENT, this).run(work);
    }

    /** Has that executor's tasks place their slabs in the same way. */
    public Executor on(Executor threads) {
        return task -> threads.execute(() -> run(task));
    }

    /** Null for a slab that goes on the heap. */
    @Nullable
    MemorySegment map(long bytes) {
        return mapper.apply(bytes);
    }

    static @Nullable MemorySegment mapIfLarge(long bytes, SpillFiles spill, HeapUsage heap) {
        if (bytes <= SMALL_BYTES) {
            return bytes > TINY_BYTES && heap.isFullerThan(FULL_SHARE, 0) ? spill.mapIfEasy(bytes) : null;
        }
        if (bytes <= MAX_HEAP_BYTES && !heap.isFullerThan(TIGHT_SHARE, 0)) {
            return null;
        }
        // A full spill waits for a collection. A window's load makes hundreds of slabs, and would wait for each.
        if (bytes <= MAX_ARRAY_BYTES && !spill.hasRoomFor(bytes) && !heap.isFullerThan(FULL_SHARE, bytes)) {
            return null;
        }
        try {
            return spill.map(bytes);
        } catch (SpillFiles.NoRoomException e) {
            if (heap.isFullerThan(FULL_SHARE, bytes)) {
                spill.collect(); // What fills it may be garbage.
            }
            if (bytes > MAX_ARRAY_BYTES || heap.isFullerThan(FULL_SHARE, bytes)) {
                throw e;
            }
            return null;
        }
    }

    /**
     * Whether, with so many bytes more, that share of the heap was still in use after the latest collection, or old and large
     * objects take a third of the rest too by now. Many tables may all double before the next collection.
     */
    private static boolean isHeapFullerThan(double share, long moreBytes) {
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
        return live > heap * share || old > heap * (share + (1 - share) / 3);
    }
}
