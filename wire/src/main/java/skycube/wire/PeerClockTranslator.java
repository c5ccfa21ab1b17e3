package skycube.wire;

import skycube.cube.Now;

/**
 * Translates this end's elapsed times into those of the other end of a connection. A reading of the other end's time was made
 * before it arrived, so a translated time is never too late, however long messages wait. It is too early by as long as
 * the quickest of the recent readings took to cross. Neither machine's wall clock has a part in it.
 */
final class PeerClockTranslator {
    static final long READING_GAP_MILLIS = 5_000;

    /** Two machines' clocks drift apart by less than this from one reading to the next. */
    private static final long DRIFT_MILLIS = 5;

    /** The other end's time is ahead of this end's by at least this much. */
    private long offset = Now.LONG_AGO;

    void onReading(long theirs, long arrivedBy) {
        offset = Math.max(offset - DRIFT_MILLIS, theirs - arrivedBy);
    }

    /** Returns {@link Now#LONG_AGO} for that value, and until a reading has come. */
    long translate(long own) {
        return own == Now.LONG_AGO || offset == Now.LONG_AGO ? Now.LONG_AGO : own + offset;
    }
}
