package skycube.site.log.state;

import skycube.cube.Booked;
import skycube.site.Horizon;
import skycube.site.Records;

/** The writing side of {@link Records}. One thread writes, by rising position. */
public interface Archive extends Records {
    void add(Booked batch, byte[] encoded);

    /** No time is ever less than in the call before. With the same sealed time again, only the horizon moves. */
    void seal(long position, long sealedBefore, Horizon horizon);
}
