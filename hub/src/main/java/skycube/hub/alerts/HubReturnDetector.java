package skycube.hub.alerts;

import skycube.cube.Now;
import skycube.hub.model.HubStatus;
import skycube.hub.model.SiteStatus;

/** Notices when this hub comes back from an absence: a start, a long pause, or a time in which it heard nobody. */
final class HubReturnDetector {
    /** The other nodes take a hub for gone after this long. */
    private static final long ABSENCE_MILLIS = 15_000;

    /** A site that is well reconnects within this time of a hub's return. */
    private static final long RECONNECT_MILLIS = 15_000;

    /** If the other hub runs, it says within this time of a return since when it has judged the rules. */
    private static final long TWIN_GREETING_MILLIS = 5_000;

    private long presentAt = Now.LONG_AGO;
    private long returnedAtElapsed = Now.LONG_AGO;
    private long returnedAt = Long.MIN_VALUE;
    private volatile boolean hasServed;
    private volatile long servedAt = Now.LONG_AGO;
    private volatile long awaitsTwinUntil = Now.LONG_AGO;

    /** Takes the status of a hub that serves. Returns whether it has just come back. */
    boolean onStatus(HubStatus status, long time, Now now) {
        boolean hearsAnybody = status.peerReachable() || status.sites().stream().anyMatch(SiteStatus::reachable);
        boolean isBack = now.since(hearsAnybody ? presentAt : servedAt) > ABSENCE_MILLIS;
        // At its start, a hub has waited for the other before it serves.
        if (isBack && hasServed && status.peer().isPresent()) {
            awaitsTwinUntil = now.elapsed() + TWIN_GREETING_MILLIS;
        }
        servedAt = now.elapsed();
        hasServed = true;
        presentAt = hearsAnybody ? now.elapsed() : Now.LONG_AGO;
        if (isBack) {
            returnedAtElapsed = now.elapsed();
            returnedAt = time;
        }
        return isBack;
    }

    /** Whether it has been away, and has yet to learn whether the other hub paged meanwhile. Any thread may ask. */
    boolean isUnsureWhatItMissed(long twinPresentSince, Now now) {
        return (hasServed && now.since(servedAt) > ABSENCE_MILLIS)
                || (now.elapsed() < awaitsTwinUntil && twinPresentSince == Long.MAX_VALUE);
    }

    boolean hasJustReturned(Now now) {
        return now.since(returnedAtElapsed) < RECONNECT_MILLIS;
    }

    /** When it last came back, by the cluster's time. */
    long returnedAt() {
        return returnedAt;
    }

    /** See {@link AnswerFeed#setPresentSince}. */
    long presentSince() {
        return presentAt == Now.LONG_AGO ? Long.MAX_VALUE : returnedAt;
    }
}
