package skycube.app.hub;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pauses a hub just before its disk is full, because a write that has failed cannot safely be tried again. To the other
 * nodes this is a pause like any other. Safe for any thread.
 */
final class FullDiskGuard {
    /** This is room for all of the store's write buffers, which are at their smallest by then. A small disk keeps an eighth of its size instead. */
    private static final long MAX_RESERVE_BYTES = 64 << 20;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);
    private static final Logger LOG = LoggerFactory.getLogger(FullDiskGuard.class);

    private final LongSupplier freeBytes;
    private final long reserveBytes;
    private final long resumeBytes;
    private final String complaint;
    private boolean isShort;

    FullDiskGuard(Path folder, long reserveBytes, LongSupplier freeBytes) {
        this.freeBytes = freeBytes;
        this.reserveBytes = reserveBytes;
        this.resumeBytes = reserveBytes + reserveBytes / 2;
        this.complaint =
                "the disk of %s is full, so this hub is paused until %s MiB are free; use the other hub meanwhile"
                        .formatted(folder, Math.ceilDiv(resumeBytes, 1 << 20));
    }

    static FullDiskGuard of(Path folder) {
        var disk = folder.toFile();
        return new FullDiskGuard(folder, Math.min(MAX_RESERVE_BYTES, disk.getTotalSpace() / 8), disk::getUsableSpace);
    }

    /** Says why the hub is paused. The result is empty while there is room. */
    synchronized Optional<String> shortage() {
        boolean wasShort = isShort;
        isShort = freeBytes.getAsLong() < (wasShort ? resumeBytes : reserveBytes);
        if (isShort && !wasShort) {
            LOG.error("Pausing: {}", complaint);
        } else if (wasShort && !isShort) {
            LOG.info("The disk has room again, so this hub goes on");
        }
        return isShort ? Optional.of(complaint) : Optional.empty();
    }

    /** How much more may be written before the hub pauses. */
    long spareBytes() {
        return Math.max(0, freeBytes.getAsLong() - reserveBytes);
    }

    void awaitRoom() {
        while (shortage().isPresent()) {
            LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
        }
    }
}
