package skycube.site.log;

import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import skycube.cube.Now;
import skycube.cube.SharedMemoryFolder;
import skycube.site.DiskSpaceBudget;

/**
 * What the log takes from its machine, which a fault test replaces.
 *
 * @param isDiskFull whether the folder's disk is down to the reserve that seals, checkpoints and repairs need
 * @param checkpointBytes how much log a restart may have to replay
 * @param maxWaitingBytes of batches on their way into the log; each is on the heap some four times over
 */
record LogEnvironment(
        LongSupplier wallMillis, BooleanSupplier isDiskFull, Path hints, long checkpointBytes, long maxWaitingBytes) {
    private static final long MEGABYTE = 1 << 20;

    static LogEnvironment real(Path folder) {

        return new LogEnvironment(
                System::currentTimeMillis,
                new DiskSpaceBudget(folder)::isFull,
                SharedMemoryFolder.usual(),
                32 * MEGABYTE,
                Math.min(64 * MEGABYTE, Runtime.getRuntime().maxMemory() / 32));
    }

    Now now() {
        return new Now(System.nanoTime() / 1_000_000, wallMillis.getAsLong());
    }
}
