package skycube.hub.answers.policy;

import java.util.function.BooleanSupplier;
import skycube.cube.Now;

/**
 * When this hub was last away, after a start, a pause or a removal, and how far it has caught up since.
 *
 * @param isCatchingUp whether it has yet to hear those who are in reach
 * @param isAwaitingNews true from a start or a pause until no open window waits for news of that time
 * @param caughtUpAt an elapsed time
 * @param until the cluster's time when it last caught up
 * @param removedAt when it last learnt that it was removed. It may have discarded the finals that it had shown by then.
 */
public record HubAbsence(boolean isCatchingUp, boolean isAwaitingNews, long caughtUpAt, long until, long removedAt) {
    static final HubAbsence AT_START = new HubAbsence(true, true, 0, Long.MIN_VALUE, Long.MIN_VALUE);

    /** A site that is in reach reports every open window within this time. After it, the site is named as missing. */
    private static final long REPORT_MILLIS = 8_000;

    HubAbsence resumed() {
        return new HubAbsence(true, true, caughtUpAt, until, removedAt);
    }

    HubAbsence caughtUp(long time, Now now) {
        return new HubAbsence(false, isAwaitingNews, now.elapsed(), time, removedAt);
    }

    /** The time at which the hub caught up was read from a wrong clock. */
    HubAbsence corrected(long time) {
        return new HubAbsence(isCatchingUp, isAwaitingNews, caughtUpAt, time, removedAt);
    }

    /** A hub that ran on while it was removed was away until then, although it never catches up. */
    HubAbsence removed(long time) {
        return new HubAbsence(isCatchingUp, isAwaitingNews, caughtUpAt, Math.max(until, time), time);
    }

    /** Ends the wait for news once no window needs any, or once the sites have had time enough to send it. */
    HubAbsence reviewed(BooleanSupplier isNewsNeeded, Now now) {
        boolean goesOn = !isAwaitingNews
                || isCatchingUp
                || (now.since(caughtUpAt) < REPORT_MILLIS && isNewsNeeded.getAsBoolean());
        return goesOn ? this : new HubAbsence(false, false, caughtUpAt, until, removedAt);
    }
}
