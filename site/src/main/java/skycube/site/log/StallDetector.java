package skycube.site.log;

import java.time.Duration;

/**
 * Notices an index of the log that takes too long to reach its goal. It counts polls, not time, so that a pause of the
 * whole process is not taken for that. One thread polls it.
 */
final class StallDetector {
    private final long stalledPolls;
    private long awaited = Long.MIN_VALUE;
    private long polls;

    /** @param interval how often it is polled */
    StallDetector(Duration limit, Duration interval) {
        stalledPolls = limit.dividedBy(interval);
    }

    /**
     * Returns whether the index has failed for the limit to reach what was then its goal.
     *
     * @param goal it may fall, as when the log is cut back
     */
    boolean poll(long index, long goal) {
        if (index >= Math.min(awaited, goal)) {
            awaited = goal;
            polls = 0;
        } else {
            polls++;
        }
        return polls >= stalledPolls;
    }
}
