package skycube.site.uplink;

import skycube.cube.Now;
import skycube.cube.Span;

/**
 * When a view that lists records reads its open windows. Such a view has no increments, so each reading starts the windows over and sends
 * all their lines. A question is answered by one reading, so the next comes only when the last is about to be too old to be shown.
 */
final class RecordListingSchedule {
    /** Longer than a question usually waits, and short of the 15 s after which an open answer names the site as missing. */
    private static final long RENEWAL_MILLIS = 12_000;

    /** A window that ends within this time is read once it is sealed, so that its lines cross once and are final. */
    private static final long SOON_MILLIS = 3_000;

    /** A seal that has not come this long after the window's end is being held, and is not waited for. */
    private static final long SEAL_MILLIS = 4_000;

    private long readAt = Now.LONG_AGO;

    /** Whether to start the open windows over now. If so, it notes that they are. */
    boolean takeTurn(WindowAskHandler windows, long sealedBefore, Now now) {
        boolean isBusy =
                windows.outboxes().isLoading() || windows.outboxes().open().anyMatch(outbox -> outbox.backlog() > 0);
        boolean isWanted = windows.follower().lacksSeries(sealedBefore) || now.since(readAt) >= RENEWAL_MILLIS;
        if (isBusy
                || !isWanted
                || windows.follower().firstUnsealed(sealedBefore).anyMatch(window -> isAboutToBeSealed(window, now))) {
            return false;
        }
        readAt = now.elapsed();
        return true;
    }

    private static boolean isAboutToBeSealed(Span window, Now now) {
        return window.end() - SOON_MILLIS <= now.wall() && now.wall() < window.end() + SEAL_MILLIS;
    }
}
