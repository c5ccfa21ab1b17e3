package skycube.site.uplink;

import java.util.HashMap;
import java.util.Map;
import skycube.cube.Now;
import skycube.wire.Message.Steer;

/** When a view's next report is due. Reporting less often is the first thing that a pressed view gives up. */
final class Cadence {
    /** Leaves half of the promised 15 s for a failover. */
    private static final long LONGEST_MILLIS = 7_500;
    /**
     * Just before a slice ends, at all sites together. A report that spans a window's end needs a block for each side,
     * and two halves cost far more than a whole and a sliver. The price is that a seal waits some seconds for its
     * report.
     */
    private static final long PHASE_MILLIS = 4_850;

    /** A pressed link has a queue as well, and the two together should stay under 10 s. */
    private static final long PRESSED_MILLIS = 6_250;

    /** The usual refresh. A view that wants a shorter one would take all the uplink's time in a flood. */
    private static final long COSTLY_MILLIS = 5_000;

    /** A report that had to wait this long for room on the link is as sure a sign as a leftover, and an earlier one. */
    private static final long HELD_UP_MILLIS = 3_000;

    private static final long JITTER_MILLIS = 100;

    /** By the length of the windows, when a hub last said that it awaits replies. */
    private final Map<Long, Long> awaitedAt = new HashMap<>();

    private long refreshMillis = LONGEST_MILLIS;
    private long intervalMillis;
    private long dueAt = Now.LONG_AGO;
    private long reportedAt = Now.LONG_AGO;

    void refreshEvery(long millis) {
        refreshMillis = Math.min(millis, LONGEST_MILLIS);
    }

    void hurry() {
        dueAt = Now.LONG_AGO;
    }

    void onSteer(Steer steer, Now now) {
        awaitedAt.compute(steer.length(), (_, _) -> steer.awaited() ? now.elapsed() : null);
    }

    boolean isAwaited(Now now) {
        return awaitedAt.values().stream().anyMatch(at -> now.since(at) < Steer.AWAITED_MILLIS);
    }

    /** Each report brings newcomers that the hub must ask about, so it waits a little while replies are awaited. */
    boolean isDue(Now now) {
        return now.elapsed() >= dueAt
                && (dueAt == Now.LONG_AGO || now.since(reportedAt) >= LONGEST_MILLIS || !isAwaited(now));
    }

    boolean isSlowed() {
        return intervalMillis > refreshMillis;
    }

    /**
     * @param pressed whether the link has not even carried what the report before this one left over
     * @param isCostly whether the report must go through so many withheld groups that other views wait for it
     */
    void onReport(boolean pressed, boolean isCostly, Now now) {
        boolean heldUp = dueAt != Now.LONG_AGO && now.since(dueAt) > Math.max(refreshMillis, HELD_UP_MILLIS);
        intervalMillis = pressed || heldUp
                ? Math.clamp(2 * intervalMillis, refreshMillis, Math.max(refreshMillis, PRESSED_MILLIS))
                : refreshMillis;
        intervalMillis = Math.max(intervalMillis, isCostly ? COSTLY_MILLIS : 0);
        long sincePhase = Math.floorMod(now.wall() - PHASE_MILLIS + JITTER_MILLIS, intervalMillis) - JITTER_MILLIS;
        dueAt = now.elapsed() + intervalMillis - sincePhase;
        reportedAt = now.elapsed();
    }
}
