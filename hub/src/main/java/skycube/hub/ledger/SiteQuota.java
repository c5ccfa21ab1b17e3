package skycube.hub.ledger;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import skycube.hub.model.HeapShare;
import skycube.hub.model.Store;

/**
 * Counts what each site's totals take, and says when one site has so much that the hub would soon stop. A site that heeds the
 * {@link WindowTotalsBudget} comes near that only on a hub that is far too small. Safe for any thread.
 */
final class SiteQuota {
    /** The disk is nearly full once only this fraction is left of the most room that it has had since the hub started. */
    private static final long FULL_DIVISOR = 16;

    /** A site is then refused if its totals are this many times the room that is left. The store compresses them. */
    private static final long DISK_FACTOR = 8;

    /**
     * The store copies up to this much when it merges its files, and fails if there is no room for that. So a small disk whose
     * room is half gone takes no more from a site whose totals would not fit into the rest.
     */
    private static final long MERGE_BYTES = 512 << 20;

    /** A smaller heap is given its limit as if it were this large. */
    private static final long LEAST_HEAP_BYTES = 16 << 20;

    /** A site that takes no more than this is not why a disk is full. */
    private static final long SMALL_BYTES = 64 << 20;

    private static final String REMEDY =
            ". Give the hub more, or delete queries. If its nodes did not send that much, its key is stolen";

    /** @param heapBytes only what stays in the heap however short that is */
    record Usage(long diskBytes, long heapBytes) {
        static final Usage NONE = new Usage(0, 0);

        Usage plus(Usage more) {
            return new Usage(diskBytes + more.diskBytes, heapBytes + more.heapBytes);
        }

        Usage minus(Usage less) {
            return new Usage(diskBytes - less.diskBytes, heapBytes - less.heapBytes);
        }
    }

    private final long maxHeapBytes;
    private final Map<String, Usage> usages = new ConcurrentHashMap<>();
    private final Store store;
    private final AtomicLong mostFreeBytes = new AtomicLong();

    SiteQuota(long heapBytes, Store store) {
        this.store = store;
        maxHeapBytes = HeapShare.WINDOW_TOTALS.of(Math.max(heapBytes, LEAST_HEAP_BYTES));
    }

    void add(String site, Usage more) {
        usages.merge(site, more, Usage::plus);
    }

    /** Forgets all usage, so that it can be counted anew. */
    void clear() {
        usages.clear();
    }

    Optional<String> excessOf(String site, long coverageBytes) {
        long freeBytes = store.freeBytes();
        long mostFree = mostFreeBytes.accumulateAndGet(freeBytes, Math::max);
        Usage usage = usages.getOrDefault(site, Usage.NONE);
        if (usage.heapBytes + coverageBytes > maxHeapBytes) {
            return Optional.of("its windows that are not final take half of this hub's heap" + REMEDY);
        }
        boolean fillsDisk = freeBytes < mostFree / FULL_DIVISOR && usage.diskBytes / DISK_FACTOR > freeBytes;
        boolean blocksMerges = freeBytes < Math.min(mostFree / 2, MERGE_BYTES) && usage.diskBytes > freeBytes;
        return usage.diskBytes > SMALL_BYTES && (fillsDisk || blocksMerges)
                ? Optional.of("its windows that are not final take most of the room on this hub's disk" + REMEDY)
                : Optional.empty();
    }
}
