package skycube.hub.answers.copying;

import skycube.cube.Now;

/**
 * Says when the other hub has made no progress for so long that requests to it may be lost. The time of this hub's own long turns does not
 * count. Each timeout doubles the next, so a hub that is only slow is not asked again and again for the same.
 */
final class ProgressTimer {
    /** A longer gap between two polls counts as only this much. */
    private static final long LONG_TURN_MILLIS = 500;

    private static final int MOST_DOUBLINGS = 4;

    private final long firstMillis;
    private long polledAt = Now.LONG_AGO;
    private long waitedMillis;
    private int timeouts;

    ProgressTimer(long firstMillis) {
        this.firstMillis = firstMillis;
    }

    void onProgress() {
        waitedMillis = 0;
        timeouts = 0;
    }

    /** Call it in each turn. It is true once for each timeout. */
    boolean poll(boolean isWaiting, Now now) {
        waitedMillis = isWaiting ? waitedMillis + Math.min(now.since(polledAt), LONG_TURN_MILLIS) : 0;
        polledAt = now.elapsed();
        boolean hasTimedOut = waitedMillis > firstMillis << Math.min(timeouts, MOST_DOUBLINGS);
        if (hasTimedOut) {
            waitedMillis = 0;
            timeouts++;
        }
        return hasTimedOut;
    }
}
