package skycube.site.views;

import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.function.LongFunction;
import skycube.cube.aggregate.Aggregator;

/**
 * What a cube may use.
 *
 * @param memoryBytes about how much heap it may hold, apart from the totals that it hands out
 * @param threads how many loads, or scans of the records, run side by side
 * @param rollsUp whether it keeps the long-term roll-up. Only measurements do without.
 * @param spill gives so many bytes off the heap, if there is room, for the totals of slices that stay open for long
 */
public record CubeSettings(
        long memoryBytes, int threads, boolean rollsUp, LongFunction<Optional<MemorySegment>> spill) {
    /** A quarter of the heap, up to four threads, and no spill. */
    public static CubeSettings defaults() {
        Runtime runtime = Runtime.getRuntime();
        return new CubeSettings(
                runtime.maxMemory() / 4, Math.min(4, runtime.availableProcessors()), true, _ -> Optional.empty());
    }

    public CubeSettings withoutRollUp() {
        return new CubeSettings(memoryBytes, threads, false, spill);
    }

    public CubeSettings withLimits(long memoryBytes, int threads) {
        return new CubeSettings(memoryBytes, threads, rollsUp, spill);
    }

    public CubeSettings withSpill(LongFunction<Optional<MemorySegment>> room) {
        return new CubeSettings(memoryBytes, threads, rollsUp, room);
    }

    /** For batches that wait their turn. Beyond it, the log's thread has to help. */
    long queueBytes() {
        return memoryBytes / 8;
    }

    /** For batches that wait to be totalled together, live or in one scan. */
    long gatheredBytes() {
        return Math.min(Aggregator.MAX_GATHERED_BYTES, memoryBytes / 64);
    }

    /** The memory for the accumulators of the newest records. Beyond it, they are encoded early. */
    long accumulatorBytes() {
        return memoryBytes / 4;
    }

    /** For the increments that wait for a cut. Beyond it they spill, or else are dropped, and the views lose their continuity. */
    long incrementBytes() {
        return memoryBytes / 2;
    }

    /** For the coded totals of open slices. Beyond it they spill, or else are left to be computed again. */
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

    /** For the values of expressions that have been worked out. */
    long scalarBytes() {
        return memoryBytes / 16;
    }
}
