package skycube.wire;

import skycube.cube.Now;

/** Admits a burst of events at once, and then one in each interval. Not safe for several threads. */
public final class RateLimit {
    private final long burstMillis;
    private final long intervalMillis;
    /** When all that was admitted would have passed, had it kept the interval. */
    private long busyUntil = Now.LONG_AGO;

    public RateLimit(int burst, long intervalMillis) {
        this.burstMillis = burst * intervalMillis;
        this.intervalMillis = intervalMillis;
    }

    /** Returns whether the event may happen now, and counts it if so. */
    public boolean admits(Now now) {
        long next = Math.max(busyUntil, now.elapsed()) + intervalMillis;
        boolean isAdmitted = next - now.elapsed() <= burstMillis;
        busyUntil = isAdmitted ? next : busyUntil;
        return isAdmitted;
    }
}
