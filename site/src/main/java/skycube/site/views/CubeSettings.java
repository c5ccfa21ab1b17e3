package skycube.site.views;

import java.time.Duration;
import skycube.cube.aggregate.Aggregator;

/**
 * What a cube may use.
 *
 * @param memoryBytes about how much heap it may hold, apart from the totals that it hands out
 * @param threads how many loads, or scans of the records, run side by side
 * @param rollUpDelay how long after its seal a minute joins the standing roll-up. The records answer until then, and
 *     cannot expire, so it should be well under their retention. It moves the work, and saves none.
 * @param minutes how long the standing roll-up keeps its minutes
 * @param hours how long it keeps its hours. With both at zero it is not made.
 */
public record CubeSettings(long memoryBytes, int threads, Duration rollUpDelay, Duration minutes, Duration hours) {
    /** A quarter of the heap, and up to four threads. */
    public static CubeSettings defaults() {
        Runtime runtime = Runtime.getRuntime();
        return new CubeSettings(
                runtime.maxMemory() / 4,
                Math.min(4, runtime.availableProcessors()),
                Duration.ofHours(12),
                Duration.ofDays(7),
                Duration.ofDays(400));
    }

    public CubeSettings withRetention(Duration minutes, Duration hours) {
        return new CubeSettings(memoryBytes, threads, rollUpDelay, minutes, hours);
    }

    public CubeSettings withRollUpDelay(Duration rollUpDelay) {
        return new CubeSettings(memoryBytes, threads, rollUpDelay, minutes, hours);
    }

    public CubeSettings withLimits(long memoryBytes, int threads) {
        return new CubeSettings(memoryBytes, threads, rollUpDelay, minutes, hours);
    }

    /** For batches that wait their turn. Beyond it, the log's thread has to help. */
    long queueBytes() {
        return memoryBytes / 8;
    }

    /** For batches that wait to be totalled together, live or in one scan. */
    long gatheredBytes() {
        return Math.min(Aggregator.MAX_GATHERED_BYTES, memoryBytes / 64);
    }

    /** For the tallies of the newest records. Beyond it, they are coded early. */
    long tallyBytes() {
        return memoryBytes / 4;
    }

    /** For the increments that wait for a cut. Beyond it, they are dropped and the views lose their continuity. */
    long incrementBytes() {
        return memoryBytes / 2;
    }

    /** For the coded totals of open slices. Beyond it, the latest slices are left to be computed again. */
    long heldBytes() {
        return memoryBytes / 4;
    }

    /** For one scan or one merge. Beyond it, that writes a chunk and starts another. */
    long scratchBytes() {
        return memoryBytes / 8;
    }

    /**
     * For the totals of one look at the past: about a million groups in a 2 GB heap, and never too few to be of use.
     */
    long lookBytes() {
        return Math.max(4 << 20, memoryBytes / 4);
    }

    /** For the directories of the panes that were read last. */
    long directoryBytes() {
        return memoryBytes / 32;
    }
}
