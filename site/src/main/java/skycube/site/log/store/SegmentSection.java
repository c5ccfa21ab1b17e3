package skycube.site.log.store;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import skycube.cube.PositionedBatch;

/** Some batches that lie together in a {@link SegmentFile}, and whose heads have been read. */
sealed interface SegmentSection permits PlainBatch, SortedBatchGroup {
    /** Where its first batch begins in the plain form. */
    long plainStart();

    long plainEnd();

    List<BatchHeader> headers();

    /** Reads and checks all the bytes that are needed before it returns, so damage never leaves a reader with half of a section. */
    Stream<PositionedBatch> records(SegmentScanRequest scan) throws IOException;

    /** How many late records the scan's span has in it. */
    default long late(SegmentScanRequest scan) {
        long late = 0;
        long offset = plainStart();
        for (BatchHeader header : headers()) {
            late += scan.admits(header, offset) && scan.span().contains(header.sealedBefore()) ? header.late() : 0;
            offset += header.bytes();
        }
        return late;
    }

    void verify() throws IOException;

    SegmentSection next() throws IOException;
}
