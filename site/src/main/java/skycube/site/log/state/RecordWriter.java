package skycube.site.log.state;

import skycube.cube.PositionedBatch;
import skycube.site.CommittedRecords;
import skycube.site.RetentionHorizon;

/** The writing side of {@link CommittedRecords}. One thread writes, by rising position. */
public interface RecordWriter extends CommittedRecords {
    void add(PositionedBatch batch, byte[] encoded);

    /**
     * Has the next batch begin a new file. Two histories of a log part only where an epoch begins, so with a new file for each epoch
     * no file is ever continued in two ways. That lets a finished file be replaced by one that cannot be added to.
     */
    default void endSegment() {}

    /** Hands the batches that were added to the file system, without syncing them. Any thread may call it. */
    default void flush() {}

    /** No time is ever less than in the call before. With the same sealed time again, only the horizon moves. */
    void seal(long position, long sealedBefore, RetentionHorizon horizon);
}
