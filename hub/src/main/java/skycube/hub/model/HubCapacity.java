package skycube.hub.model;

/**
 * What a hub can take, whatever the links can carry.
 *
 * @param keysPerWindow how many groups one window of a view may have before the rest must lie on disk
 * @param backlogBytesPerSecond the most from all sites together, however well the hub keeps up
 * @param heapBytes what the windows' totals, and the answers that are made from them, have their shares of
 */
public record HubCapacity(int keysPerWindow, long backlogBytesPerSecond, long heapBytes) {
    /** A window of three sites' floods, which takes 600 MB. */
    public static final HubCapacity USUAL = new HubCapacity(6_000_000, Long.MAX_VALUE);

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
        return new HubCapacity((int) Math.min(keysPerWindow, heap / 1_000), backlogBytesPerSecond, heap);
    }
}
