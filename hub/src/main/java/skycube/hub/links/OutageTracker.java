package skycube.hub.links;

import skycube.cube.Now;
import skycube.cube.Span;

/**
 * Finds the windows that one site had sealed when it came back from an outage. An outage is a time in which the hub listened
 * and nothing at all came from the site. A site that stays connected has none, however late its reports are.
 */
final class OutageTracker {
    private final long leastMillis;
    private boolean isListening;
    private long contactAt = Now.LONG_AGO;
    /** When the newest outage ended, until a frame has come that the site built after that. */
    private long endedAt = Now.LONG_AGO;

    private long backlogBefore = Long.MIN_VALUE;

    /** @param leastMillis a shorter silence is no outage */
    OutageTracker(long leastMillis) {
        this.leastMillis = leastMillis;
    }

    /** The hub has caught up, so silence from now on is the site's. */
    void onListening(Now now) {
        contactAt = isListening ? contactAt : now.elapsed();
        isListening = true;
    }

    void onHubPaused() {
        isListening = false;
    }

    /** Something came from the site at that elapsed time, directly or by way of the other hub. */
    void onContact(long at) {
        if (isListening && at - contactAt >= leastMillis) {
            endedAt = at;
        }
        contactAt = Math.max(contactAt, at);
    }

    /** A frame that was built long after the return tells of later seals too, and those windows are no backlog. */
    void onFrame(long sealedBefore, long builtBy) {
        if (endedAt != Now.LONG_AGO && sealedBefore != Long.MIN_VALUE) {
            backlogBefore = sealedBefore - Span.sliceOf(Math.max(0, builtBy - endedAt));
            endedAt = builtBy >= endedAt ? Now.LONG_AGO : endedAt;
        }
    }

    /** The windows that end by this time are the backlog. */
    long backlogBefore() {
        return backlogBefore;
    }
}
