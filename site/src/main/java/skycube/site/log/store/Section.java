package skycube.site.log.store;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import skycube.cube.Booked;

/** Some batches that lie together in a {@link SegmentFile}, and whose heads have been read. */
sealed interface Section permits PlainBatch, SortedGroup {
    /** Where its first batch begins in the plain form. */
    long plainStart();

    long plainEnd();

    List<BatchFrame> frames();

    /** Reads and checks all the bytes that are needed before it returns, so damage never leaves a reader with half of a section. */
    Stream<Booked> records(SegmentScan scan) throws IOException;

    /** How many late records the scan's span has in it. */
    default long late(SegmentScan scan) {
        long late = 0;
        long offset = plainStart();
        for (BatchFrame frame : frames()) {
            late += scan.admits(frame, offset) && scan.span().contains(frame.sealedBefore()) ? frame.late() : 0;
            offset += frame.bytes();
        }
        return late;
    }

    void verify() throws IOException;

    Section next() throws IOException;
}
