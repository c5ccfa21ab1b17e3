package skycube.site;

import java.util.List;
import java.util.function.Consumer;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.PositionedBatch;
import skycube.cube.Span;
import skycube.cube.View;

/**
 * The committed records on this node's disk, and the log's seals. The cube is computed from these. Safe for any thread.
 */
public interface CommittedRecords {
    /**
     * Hands over, by rising position, each batch up to that position that has a record booked in the span. A batch
     * comes whole, so it may have others too. The position must be one that a {@link SiteLog.Listener} was told of.
     *
     * @throws LostRecordsException if one of them has been given up
     */
    void scan(Span span, long throughPosition, Consumer<PositionedBatch> reader);

    /** A part of a scan, which any thread may read. */
    interface Piece {
        void scan(Consumer<PositionedBatch> reader);
    }

    /**
     * What a reader needs to whom the order of the records does not matter.
     *
     * @param filter records that fail it may be left out
     * @param needsTimes if not, a record's time may be given as the start of the slice in which it is booked
     * @param needsOrigins whether a batch that is not one of the log must have its {@link PositionedBatch#origins}
     */
    record Interest(Filter filter, boolean needsTimes, boolean needsOrigins) {
        public Interest(Filter filter, boolean needsTimes) {
            this(filter, needsTimes, false);
        }

        public static Interest ofLines(Filter filter) {
            return new Interest(filter, false, true);
        }

        public static Interest of(List<View> views) {
            return new Interest(
                    new Filter.Or(views.stream().map(View::filter).toList()),
                    views.stream()
                            .flatMap(View::columns)
                            .anyMatch(column -> column instanceof Column.Time time && !time.isSameThroughoutSlice()));
        }
    }

    /**
     * The records that {@link #scan} hands over, in pieces that can be read side by side. They may come in any order and in other
     * batches, whose positions then mean nothing.
     */
    default List<Piece> pieces(Span span, long throughPosition, Interest interest) {
        return List.of(reader -> scan(span, throughPosition, reader));
    }

    /** Times in the span, ascending, that cut it into stripes which are each cheap to scan by themselves. They are starts of slices. */
    default long[] stripeStarts(Span span) {
        return slices(span);
    }

    /** The position of the first seal at or beyond that time, which must have been sealed. The same on every node.
     * It is right only for the times that the {@link #horizon} knows. */
    long sealPosition(long millis);

    /** How many late records are booked in the span, in batches up to that position. It is right only if the {@link #horizon} knows both ends. */
    long late(Span span, long throughPosition);

    /** The starts of the slices in the span that hold records, ascending. */
    long[] slices(Span span);

    /**
     * Likewise for a span that was sealed by that position, so that no slice of it can pass for empty.
     *
     * @throws RecordsBehindException as do the other methods that are given a position or a sealed time
     */
    default long[] sealedSlices(Span span, long position) {
        return slices(span);
    }

    RetentionHorizon horizon();

    /** Records booked before this time may have been deleted. */
    default long keptFrom() {
        return horizon().recordsFrom();
    }
}
