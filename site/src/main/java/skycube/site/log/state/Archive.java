package skycube.site.log.state;

import skycube.cube.Booked;
import skycube.site.Horizon;
import skycube.site.Records;

/** The writing side of {@link Records}. One thread writes, by rising position. */
public interface Archive extends Records {
    void add(Booked batch, byte[] encoded);

    /**
     * Has the next batch begin a new file. Two histories of a log part only where an epoch begins, so with a new file for each epoch
     * no file is ever continued in two ways. That lets a finished file be replaced by one that cannot be added to.
     */
    default void endSegment() {}

    /** Hands the batches that were added to the file system, without syncing them. Any thread may call it. */
    default void flush() {}

    /** No time is ever less than in the call before. With the same sealed time again, only the horizon moves. */
    void seal(long position, long sealedBefore, Horizon horizon);
}
