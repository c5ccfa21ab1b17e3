package skycube.app;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import skycube.cube.SpillChecks;
import skycube.cube.SpillFiles;

/**
 * Triggers garbage collections, so that unused slabs give back their room on the disk. They are old objects, which a
 * node that is idle or has stepped aside might never collect by itself.
 */
public final class SpillGcTrigger {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
    /** While the disk has plenty of room, a collection is forced only at every so many checks. */
    private static final int CHECKS_PER_COLLECTION = 12;
    /** Mappings end on another thread, shortly after the collection. */
    private static final Duration UNMAPPING_TIME = Duration.ofMillis(100);

    private SpillGcTrigger() {}

    /** Has this process spill into a node's data folder, up to that many bytes more. */
    public static SpillFiles start(Path data, LongSupplier spareBytes) throws IOException {
        var spill = new SpillFiles(Files.createDirectories(data.resolve("spill")), spareBytes, SpillGcTrigger::collect);
        spill.install();
        SpillDamageGuard.start(spill);
        Thread.ofPlatform().name("spill").daemon().start(() -> {
            for (long check = 1; ; check++) {
                LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
                if (spill.isCrowded() || (!spill.isEmpty() && check % CHECKS_PER_COLLECTION == 0)) {
                    collect();
                }
            }
        });
        return spill;
    }

    private static void collect() {
        SpillChecks.beforeOutput(); // It holds on to the slabs that it has yet to check.
        System.gc();
        LockSupport.parkNanos(UNMAPPING_TIME.toNanos());
    }
}
