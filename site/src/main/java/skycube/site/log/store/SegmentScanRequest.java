package skycube.site.log.store;

import java.util.Optional;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.site.CommittedRecords.Interest;

/**
 * What a reader wants of one segment.
 *
 * @param interest empty if it needs whole batches in their order
 * @param from batches before this offset of the plain form have been handed over already
 * @param to batches from this offset on are not the log's, though a file that was restored from a backup may have them
 */
record SegmentScanRequest(
        Schema schema, Span span, long throughPosition, Optional<Interest> interest, long from, long to) {
    SegmentScanRequest resumedAt(long offset) {
        return new SegmentScanRequest(schema, span, throughPosition, interest, offset, to);
    }

    /** Whether the batch at that offset may be handed over. */
    boolean admits(BatchHeader header, long offset) {
        return offset >= from && offset < to && header.position() <= throughPosition;
    }

    boolean wants(BatchHeader header, long offset) {
        return admits(header, offset) && header.mayTouch(span);
    }
}
