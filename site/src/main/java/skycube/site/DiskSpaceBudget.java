package skycube.site;

import java.nio.file.Files;
import java.nio.file.Path;

/** How a site node shares out its disk. What can be computed again gives way before the reserve is reached. */
public final class DiskSpaceBudget {
    private static final long LOG_ENTRIES_BYTES = 1 << 19;

    private final Path folder;
    private final long reserveBytes;

    /** @param folder any folder on that disk */
    public DiskSpaceBudget(Path folder) {
        this.folder = folder;
        reserveBytes = Math.clamp(folder.toFile().getTotalSpace() / 20, 64 << 20, 1 << 30);
    }

    /** Whether it is down to the reserve that seals, checkpoints and repairs need. */
    public boolean isFull() {
        return freeBytes() < reserveBytes && Files.exists(folder);
    }

    /** How much more the spill may take. */
    public long bytesForSpill() {
        return Math.max(0, freeBytes() - reserveBytes * 5 / 4);
    }

    /**
     * How much more the panes may take. Records expire only once their panes are written, so those get nearly all of the reserve.
     * The log needs room for its next checkpoint, and for the entries that expire the records.
     */
    public long bytesForPanes(long checkpointBytes) {
        return bytesForPanes(freeBytes(), checkpointBytes);
    }

    static long bytesForPanes(long freeBytes, long checkpointBytes) {
        return Math.max(0, freeBytes - checkpointBytes - LOG_ENTRIES_BYTES);
    }

    /** How much of the views' panes should go, so that half as much as the reserve stays free beside it. */
    public long bytesToFree() {
        return Math.max(0, reserveBytes * 3 / 2 - freeBytes());
    }

    private long freeBytes() {
        return folder.toFile().getUsableSpace();
    }
}
