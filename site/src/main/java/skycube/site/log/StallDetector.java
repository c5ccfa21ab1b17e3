package skycube.site.log;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Notices an index of the log that stands still while later entries wait. It counts polls, not time, so that a pause of the
 * whole process is not taken for that. One thread polls it.
 */
final class StallDetector {
    private final long stalledPolls;
    private OptionalLong lastIndex = OptionalLong.empty();
    private long polls;

    /** @param interval how often it is polled */
    StallDetector(Duration limit, Duration interval) {
        stalledPolls = limit.dividedBy(interval);
    }

    /**
     * Returns whether the index has stood still for the limit.
     *
     * @param index empty while no entry waits
     */
    boolean poll(OptionalLong index) {
        polls = index.isPresent() && index.equals(lastIndex) ? polls + 1 : 0;
        lastIndex = index;
        return polls >= stalledPolls;
    }
}
