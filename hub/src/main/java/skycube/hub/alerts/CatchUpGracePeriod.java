package skycube.hub.alerts;

import skycube.cube.Now;

/**
 * The time in which a hub that may be behind neither renews nor ends an alert. It is limited, so that a hub which never
 * catches up still keeps its alerts firing.
 */
final class CatchUpGracePeriod {
    /** After it serves again, a hub has current answers within this time. */
    static final long CATCH_UP_MILLIS = 15_000;

    /** A hub that has started or been paused is given this long to serve. */
    static final long LONGEST_MILLIS = 60_000;

    /** It is asked every second at least, so a longer gap means that the process did not run. */
    private static final long PAUSE_MILLIS = 10_000;

    private long endsAt;
    private long askedAt;
    private boolean awaitsServing = true;

    CatchUpGracePeriod(Now start) {
        askedAt = start.elapsed();
        endsAt = start.elapsed() + LONGEST_MILLIS;
    }

    void onServing(boolean isBackFromAbsence, Now now) {
        noticePause(now);
        if (awaitsServing || isBackFromAbsence) {
            awaitsServing = false;
            endsAt = now.elapsed() + CATCH_UP_MILLIS;
        }
    }

    boolean isOver(Now now) {
        noticePause(now);
        return now.elapsed() >= endsAt;
    }

    private void noticePause(Now now) {
        if (now.since(askedAt) > PAUSE_MILLIS) {
            awaitsServing = true;
            endsAt = now.elapsed() + LONGEST_MILLIS;
        }
        askedAt = Math.max(askedAt, now.elapsed());
    }
}
