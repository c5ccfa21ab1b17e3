package skycube.hub.links;

import java.util.function.LongSupplier;
import skycube.cube.Now;
import skycube.hub.model.HubCapacity;

/**
 * Sets the rate at which all sites together may send backlog in their frames. The rate grows while such frames reach
 * the disk promptly, as far as the heap and the free disk allow. It halves each second once they do not.
 */
final class BacklogPace {
    /** New names at this rate keep a core and a half busy. On a slower hub, each site's own credit is the limit. */
    private static final long FIRST_BYTES_PER_SECOND = 2_000_000;

    /** Refreshes wait behind the backlog for as long. */
    private static final long PROMPT_MILLIS = 1_500;

    /** A frame decodes to some fifty times its size, so a second's worth takes a fifth of the heap. */
    private static final long HEAP_DIVISOR = 256;

    /** A frame takes some thirty times its size on disk, so a minute's worth would fill the disk. */
    private static final long DISK_DIVISOR = 2_000;

    private final HubCapacity capacity;
    private final LongSupplier freeDiskBytes;
    private long bytesPerSecond = FIRST_BYTES_PER_SECOND;
    private long promptBytes;
    private long reviewedAt = Now.LONG_AGO;

    BacklogPace(HubCapacity capacity, LongSupplier freeDiskBytes) {
        this.capacity = capacity;
        this.freeDiskBytes = freeDiskBytes;
    }

    /** A frame of a site with a backlog is on disk, that long after it came. */
    void onStored(long bytes, long waitedMillis) {
        promptBytes += waitedMillis <= PROMPT_MILLIS ? bytes : 0;
    }

    /** It moves by factors of two, so that it is seldom news to the sites. */
    long bytesPerSecond(Now now) {
        if (now.since(reviewedAt) >= 1_000) {
            long room = Math.min(
                    capacity.heapBytes() / HEAP_DIVISOR,
                    promptBytes == 0 ? 0 : freeDiskBytes.getAsLong() / DISK_DIVISOR);
            long credit = Math.min(room, 4 * 1_000 * promptBytes / now.since(reviewedAt));
            bytesPerSecond = credit >= 2 * bytesPerSecond
                    ? 2 * bytesPerSecond
                    : credit >= bytesPerSecond ? bytesPerSecond : Math.max(FIRST_BYTES_PER_SECOND, bytesPerSecond / 2);
            promptBytes = 0;
            reviewedAt = now.elapsed();
        }
        return Math.min(bytesPerSecond, capacity.backlogBytesPerSecond());
    }
}
