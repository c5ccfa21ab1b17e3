package skycube.site.views;

import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.cube.aggregate.Chunk;
import skycube.site.Cube;

/** Merges the chunks of one attempt at a read, and hands the totals to an overflow each time that they outgrow its limit. */
final class BoundedTotals {
    /** Fails the read with a {@link TooCostlyException}. */
    record Refusal(long maxBytes) implements Cube.Overflow {
        static final Refusal NEVER = new Refusal(Long.MAX_VALUE);

        @Override
        public void take(Partial totals) {
            throw new TooCostlyException(totals.size());
        }

        @Override
        public void startOver() {}
    }

    /** A slice of a flood has more, and one of 50,000 regular domains less. */
    private static final int LARGE_CHUNK_BYTES = 400_000;

    private final DecodedChunks decoded;
    private final Shape shape;
    private final Cube.Overflow overflow;
    private Partial totals;

    BoundedTotals(Shape shape, Cube.Overflow overflow, DecodedChunks decoded) {
        this.decoded = decoded;
        this.shape = shape;
        this.overflow = overflow;
        totals = Partial.empty(shape);
        overflow.startOver();
    }

    void add(Chunk chunk) {
        if (chunk.totals().length >= LARGE_CHUNK_BYTES
                && overflow.takeLargeChunk(() -> decoded.totalsOf(chunk, shape))) {
            return;
        }
        Chunk.addTotals(chunk.totals(), totals);
        if (totals.memoryBytes() > overflow.maxBytes()) {
            overflow.take(totals);
            totals = Partial.empty(shape);
        }
    }

    /** What has not gone to the overflow. */
    Partial rest() {
        return totals;
    }
}
