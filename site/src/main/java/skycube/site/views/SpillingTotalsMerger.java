package skycube.site.views;

import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.Cube;

/** Merges the chunks of one attempt at a read, and hands the totals to an overflow each time that they outgrow its limit. */
final class SpillingTotalsMerger {
    /** Fails the read with a {@link TooCostlyException}. */
    record Refusal(long maxBytes) implements Cube.Overflow {
        static final Refusal NEVER = new Refusal(Long.MAX_VALUE);

        @Override
        public void take(PartialTotals totals) {
            throw new TooCostlyException(totals.size());
        }

        @Override
        public void startOver() {}
    }

    /** A slice of a flood has more, and one of 50,000 regular domains less. */
    private static final int LARGE_CHUNK_BYTES = 400_000;

    private final DecodedChunks decoded;
    private final ViewShape shape;
    private final Cube.Overflow overflow;
    private PartialTotals totals;

    SpillingTotalsMerger(ViewShape shape, Cube.Overflow overflow, DecodedChunks decoded) {
        this.decoded = decoded;
        this.shape = shape;
        this.overflow = overflow;
        totals = PartialTotals.empty(shape);
        overflow.startOver();
    }

    void add(EncodedTotals chunk) {
        if (chunk.totals().length >= LARGE_CHUNK_BYTES
                && overflow.takeLargeChunk(() -> decoded.totalsOf(chunk, shape))) {
            return;
        }
        EncodedTotals.addTotals(chunk.totals(), totals);
        if (totals.memoryBytes() > overflow.maxBytes()) {
            overflow.take(totals);
            totals = PartialTotals.empty(shape);
        }
    }

    /** What has not gone to the overflow. */
    PartialTotals rest() {
        return totals;
    }
}
