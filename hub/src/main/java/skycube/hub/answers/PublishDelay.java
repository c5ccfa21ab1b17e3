package skycube.hub.answers;

import skycube.cube.Now;
import skycube.hub.asks.DecidingGroups.Blur;
import skycube.wire.FreshnessBudget;

/**
 * How long a blurred answer is kept back for the sites' replies, which usually sharpen it. Readers have the answer
 * before it meanwhile, so freshness pays for the wait.
 */
final class PublishDelay {
    private static final long ROUND_TRIP_MILLIS = 900;
    /** Bounds wider than promised are worth a longer wait, until a batch has gone uncovered for this long. */
    private static final long STALEST_MILLIS = 13_500;
    /** A backlog is a sign of busy nodes as well, which need more slack. */
    private static final long STALEST_BEHIND_BACKLOG_MILLIS = 12_500;
    /** A refresh of 5 s and its replies have usually made the next answer by now. */
    private static final long OVERDUE_MILLIS = 7_000;

    private final long since;
    private final long staleSince;
    private long advancedAt;
    private Blur blur = Blur.NONE;
    private boolean behindBacklog;

    /** @param staleSince that of the answer that readers have; now, if it lacks only what is under no time limit */
    PublishDelay(long staleSince, Now now) {
        this.staleSince = staleSince;
        since = advancedAt = now.elapsed();
    }

    /** Whether the next answer is overdue behind a backlog, but there is still time to wait for one that is not wide. */
    static boolean isRunningOut(long staleSince, Now now) {
        return now.since(staleSince) >= OVERDUE_MILLIS && now.since(staleSince) < STALEST_BEHIND_BACKLOG_MILLIS;
    }

    /**
     * @param advances whether it covers more than the evaluation before it
     * @param isBehindBacklog replies then wait for the frames before them, on the site's link and again on the relay
     */
    void onEvaluated(Blur found, boolean advances, boolean isBehindBacklog, Now now) {
        blur = found;
        behindBacklog = isBehindBacklog;
        advancedAt = advances ? now.elapsed() : advancedAt;
    }

    /** Whether readers who have asked should now have the answer before this one. */
    boolean hasWaited(Now now) {
        return now.since(since) >= FreshnessBudget.HOLD_MILLIS
                || (!behindBacklog && now.since(advancedAt) >= ROUND_TRIP_MILLIS);
    }

    /** Whether the answer that readers have lacks a batch that is about to miss the 15 s, or has missed them. */
    boolean isOutOfTime(Now now) {
        return now.since(staleSince) >= STALEST_MILLIS;
    }

    /** Not even the shortest wait goes on once the time is out, unless the 15 s had been missed before it began. */
    boolean isOver(Now now) {
        if (isOutOfTime(now) && since - staleSince < FreshnessBudget.LIMIT_MILLIS) {
            return true;
        }
        return switch (blur) {
            case NONE -> true;
            case SLIGHT -> hasWaited(now);
            case WIDE ->
                hasWaited(now)
                        && now.since(staleSince) >= (behindBacklog ? STALEST_BEHIND_BACKLOG_MILLIS : STALEST_MILLIS);
        };
    }
}
