package skycube.cube;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A batch at its place in a site's log.
 *
 * @param origins if its records were taken from several batches and reordered, this may tell where they came from, at a cost
 */
public record PositionedBatch(
        long position,
        long sealedBefore,
        Batch batch,
        @Nullable Supplier<RecordOrigins> origins) {
    public PositionedBatch(long position, long sealedBefore, Batch batch) {
        this(position, sealedBefore, batch, null);
    }

    /** The time that decides a record's windows: its own, or for a late record the oldest time still open. */
    public long time(int record) {
        return Math.max(batch.times()[record], sealedBefore);
    }
}
