package skycube.site.views;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.cube.aggregate.Aggregator.Tallies;
import skycube.cube.aggregate.EncodedTotals;
import skycube.cube.aggregate.SliceAccumulator;

/**
 * The totals of some of one slice's records, for some {@link LiveViewGeneration}s. It takes over their accumulators
 * without copying, and encodes them when first asked, which shrinks them several times. Once encoded, they can move off
 * the heap. Safe for any thread.
 */
final class SliceLayer {
    private static final long CHUNK_OVERHEAD_BYTES = 96;

    private static final long SPILLED_BYTES = 300;

    private final Long2ObjectOpenHashMap<EncodedTotals> chunks = new Long2ObjectOpenHashMap<>();
    private final List<LiveViewGeneration> generations;
    private @Nullable Tallies tallies;
    private volatile @Nullable SpilledChunks spilled;
    private volatile long codedBytes;

    /** @param generations in the order of the accumulators */
    SliceLayer(List<LiveViewGeneration> generations, Tallies tallies) {
        this.generations = generations;
        this.tallies = tallies;
    }

    /** What it takes of the heap once it is coded, and zero until then. */
    long codedBytes() {
        return codedBytes;
    }

    synchronized Optional<EncodedTotals> chunk(LiveViewGeneration generation) {
        code();
        return spilled instanceof SpilledChunks moved
                ? moved.find(generation.serial())
                : Optional.ofNullable(chunks.get(generation.serial()));
    }

    boolean canSpill() {
        return spilled == null && codedBytes > SPILLED_BYTES;
    }

    /** Moves the chunks to the start of that room, which has at least its {@link #codedBytes}. Returns the rest of the room. */
    synchronized MemorySegment spillInto(MemorySegment room) {
        long size = SpilledChunks.bytesOf(chunks);
        SpilledChunks moved = SpilledChunks.write(chunks, room.asSlice(0, size));
        spilled = moved;
        chunks.clear();
        chunks.trim();
        codedBytes = SPILLED_BYTES + moved.bytes().heapBytes();
        return room.asSlice(size);
    }

    synchronized void code() {
        if (tallies == null) {
            return;
        }
        for (int view = 0; view < generations.size(); view++) {
            SliceAccumulator accumulator = tallies.byView()[view];
            if (accumulator != null) {
                chunks.put(generations.get(view).serial(), accumulator.toChunk());
            }
        }
        codedBytes = chunks.values().stream()
                .mapToLong(chunk -> CHUNK_OVERHEAD_BYTES + chunk.size())
                .sum();
        tallies = null;
    }
}
