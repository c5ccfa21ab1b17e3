package skycube.app.link;

import skycube.cube.Now;
import skycube.wire.Moment;

/**
 * Notices when the threads that read the links do not run, as when the process is stopped, collects garbage or gets no CPU. What they read
 * just afterwards may have arrived at any time since. One such thread ticks it, and any may ask.
 */
final class StandstillWatch {
    static final long TICK_MILLIS = 50;

    /** What has waited in the kernel, or at the sender for want of room there, is read within this time. */
    static final long DRAIN_MILLIS = 400;

    private long tickedAt;
    private long stoodFrom = Now.LONG_AGO;
    private long stoodUntil = Now.LONG_AGO;

    StandstillWatch(long elapsed) {
        tickedAt = elapsed;
    }

    synchronized void tick(long elapsed) {
        if (isTickOverdue(elapsed)) {
            stoodFrom = tickedAt;
            stoodUntil = elapsed;
        }
        tickedAt = elapsed;
    }

    /** When a message arrived whose last byte was read at that time. */
    synchronized Moment arrivalOf(long readAt) {
        long earliest = isTickOverdue(readAt) ? tickedAt : readAt - stoodUntil < DRAIN_MILLIS ? stoodFrom : readAt;
        return new Moment(Math.min(earliest, readAt), readAt);
    }

    private boolean isTickOverdue(long elapsed) {
        return elapsed - tickedAt > 3 * TICK_MILLIS;
    }
}
