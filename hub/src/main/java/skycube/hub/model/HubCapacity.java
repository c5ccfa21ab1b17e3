package skycube.hub.model;

import java.time.Duration;

/**
 * What a hub can take, whatever the links can carry.
 *
 * @param keysPerWindow how many groups one window of a view may have before the rest must lie on disk
 * @param backlogBytesPerSecond the most from all sites together, however well the hub keeps up
 * @param heapBytes what the windows' totals, and the answers that are made from them, have their shares of
 * @param archiveEveryMillis how often finals are moved into archives. The simulator shortens it, so that its faults meet that work
 */
public record HubCapacity(int keysPerWindow, long backlogBytesPerSecond, long heapBytes, long archiveEveryMillis) {
    /** A window of three sites' floods, which takes 600 MB. */
    public static final HubCapacity USUAL = new HubCapacity(6_000_000, Long.MAX_VALUE);

    /** An hour of 10,000 groups by the minute. A larger archive would make the reader of one window wait longer. */
    private static final long MAX_ARCHIVE_BYTES = 64 << 20;

    /** They fit the smallest heap in which a hub starts. */
    private static final long LEAST_SLIDING_WINDOWS = 4_096;

    /** Each open window also costs time in a hub's turns, and heap at every site. */
    private static final long MOST_SLIDING_WINDOWS = 200_000;

    public HubCapacity(int keysPerWindow, long backlogBytesPerSecond, long heapBytes) {
        this(
                keysPerWindow,
                backlogBytesPerSecond,
                heapBytes,
                Duration.ofHours(1).toMillis());
    }

    /** With a heap of any size. */
    public HubCapacity(int keysPerWindow, long backlogBytesPerSecond) {
        this(keysPerWindow, backlogBytesPerSecond, Long.MAX_VALUE);
    }

    /**
     * The highest pace for open windows, whose groups all stay in memory. A second's worth of new names, at 8 bytes each, is a
     * sixteenth of {@link #keysPerWindow}, so a window grows little between being full and the sites' hearing of it.
     */
    public long openBytesPerSecond() {
        return keysPerWindow / 2;
    }

    /** A group takes some 100 bytes in its window's totals, and several times that in the answers that are made from it. */
    public HubCapacity within(long heap) {
        return new HubCapacity(
                (int) Math.min(keysPerWindow, heap / 1_000), backlogBytesPerSecond, heap, archiveEveryMillis);
    }

    /** How many open windows one owner's sliding queries may have. Each takes 2 to 3 kB, and that is a quarter of the heap. */
    public long slidingWindows() {
        return Math.clamp(heapBytes / (12 << 10), LEAST_SLIDING_WINDOWS, MOST_SLIDING_WINDOWS);
    }

    public HubCapacity archivingEvery(long millis) {
        return new HubCapacity(keysPerWindow, backlogBytesPerSecond, heapBytes, millis);
    }

    /** What the rows of one archive of finals may take while they are sorted, and what decoded archives are kept in. */
    public long archiveBytes() {
        return Math.min(MAX_ARCHIVE_BYTES, HeapShare.STORE_WRITE.of(heapBytes));
    }
}
