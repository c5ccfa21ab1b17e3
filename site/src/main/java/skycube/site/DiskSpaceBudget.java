package skycube.site;

import java.nio.file.Files;
import java.nio.file.Path;

/** How a site node shares out its disk. What can be computed again gives way before the reserve is reached. */
public final class DiskSpaceBudget {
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

    /** How much more the panes may take. Those that let records expire need the reserve, but the log must have room to expire them. */
    public long bytesForPanes() {
        return Math.max(0, freeBytes() - reserveBytes / 4);
    }

    /** How much of the views' panes should go, so that half as much as the reserve stays free beside it. */
    public long bytesToFree() {
        return Math.max(0, reserveBytes * 3 / 2 - freeBytes());
    }

    private long freeBytes() {
        return folder.toFile().getUsableSpace();
    }
}
