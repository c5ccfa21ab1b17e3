package skycube.site.log;

import skycube.cube.Now;
import skycube.site.log.store.SegmentSorter.Step;

/** Decides which segments are due to be sorted, and whether this node does it or waits to copy them. Not safe for several threads. */
final class SegmentSortPolicy {
    /**
     * Exports need records in the order of the log, and mostly ask for the newest. So a busy site keeps those
     * plain, which also keeps this work out of the first minutes of a surge.
     */
    static final long BUSY_DELAY_MILLIS = Long.getLong("skycube.log.sortDelayMillis", 600_000);

    /** The node whose task it is may be away, or unable. */
    static final long PATIENCE_MILLIS = 60_000;

    /** About 25,000 usual records. A site that saves less has CPU to spare for reading in any order. */
    private static final long QUIET_BYTES_PER_SECOND = 500_000;

    private static final long SAMPLE_MILLIS = 3_000;

    private long sampledAt = Now.LONG_AGO;
    private long sampledBytes;
    private boolean isQuiet;
    private long waitsSince = Long.MAX_VALUE;

    /** @param appliedBytes how much of the log this node has applied in all */
    long dueIfEndedBy(long sealedBefore, long appliedBytes, Now now) {
        if (now.since(sampledAt) >= SAMPLE_MILLIS) {
            isQuiet = sampledAt != Now.LONG_AGO
                    && 1_000 * (appliedBytes - sampledBytes) / now.since(sampledAt) < QUIET_BYTES_PER_SECOND;
            sampledAt = now.elapsed();
            sampledBytes = appliedBytes;
        }
        return isQuiet ? sealedBefore : sealedBefore - BUSY_DELAY_MILLIS;
    }

    /** It stays true until a peer has a file to copy again. */
    boolean hasWaitedTooLong(Now now) {
        return waitsSince <= now.elapsed() - PATIENCE_MILLIS;
    }

    void onStep(Step step, Now now) {
        if (step == Step.AWAITS_PEER) {
            waitsSince = Math.min(waitsSince, now.elapsed());
        } else if (step == Step.COPIED) {
            waitsSince = Long.MAX_VALUE;
        }
    }
}
