package skycube.hub.answers.windows;

import java.util.function.LongSupplier;
import skycube.cube.Now;
import skycube.hub.asks.DecidingGroups.Blur;
import skycube.wire.FreshnessBudget;

/**
 * Decides how long an answer with loose bounds is kept back for the sites' replies, which usually tighten them. Readers
 * get the previous answer meanwhile, so the wait costs freshness.
 */
public final class PublishDelay {
    private static final long ROUND_TRIP_MILLIS = 900;
    /** Bounds wider than promised are worth a longer wait, until a batch has gone uncovered for this long. */
    private static final long STALEST_MILLIS = 13_500;
    /** A backlog is a sign of busy nodes as well, which need more slack. */
    private static final long STALEST_BEHIND_BACKLOG_MILLIS = 12_500;
    /** Those two are for a failure or a full link. Without either, the wait ends a round of replies after the second refresh. */
    private static final long STALEST_WITHOUT_FAILURE_MILLIS = 11_500;

    /** By then a site that is well has sent that refresh, or a reply, within this time. */
    private static final long HEARD_MILLIS = 2_500;

    /** A refresh of 5 s and its replies have usually made the next answer by now. */
    private static final long OVERDUE_MILLIS = 7_000;

    /**
     * What the sites' replies have to get through.
     *
     * @param hasBacklog replies then wait for the frames before them, on the site's link and again on the relay
     * @param isPressed a site has found no room for groups of this window that are wanted
     * @param allHeardSince gives a time since which every site in reach has sent a frame. It is long ago if one has just changed its chain or hub.
     */
    public record LinkConditions(boolean hasBacklog, boolean isPressed, LongSupplier allHeardSince) {
        public static final LinkConditions UNKNOWN = new LinkConditions(false, false, () -> Now.LONG_AGO);
    }

    private final long since;
    private final long staleSince;
    private long advancedAt;
    private Blur blur = Blur.NONE;
    private boolean wasPressed;
    private long firstAnswerDueAt = Long.MAX_VALUE;
    private boolean awaitsWaking;
    private LinkConditions links = LinkConditions.UNKNOWN;

    /** @param staleSince that of the answer that readers have; now, if it lacks only what is under no time limit */
    PublishDelay(long staleSince, Now now) {
        this.staleSince = staleSince;
        since = advancedAt = now.elapsed();
    }

    /** Whether the next answer is overdue behind a backlog, but there is still time to wait for one that is not wide. */
    static boolean isRunningOut(long staleSince, Now now) {
        return now.since(staleSince) >= OVERDUE_MILLIS && now.since(staleSince) < STALEST_BEHIND_BACKLOG_MILLIS;
    }

    /** Whether a client that has an answer which is that stale would miss the 15 s through even the shortest wait. */
    static boolean leavesNoTimeToWait(long staleSince, Now now) {
        long leftMillis = FreshnessBudget.LIMIT_MILLIS - now.since(staleSince);
        return leftMillis > 0 && leftMillis <= FreshnessBudget.HOLD_MILLIS;
    }

    /** The elapsed time by which any hold ends, if the answer that readers have is that stale. */
    static long lastMomentFor(long staleSince) {
        return staleSince + STALEST_MILLIS;
    }

    /** @param advances whether it covers more than the evaluation before it */
    void onEvaluated(Blur found, boolean advances, LinkConditions conditions, Now now) {
        blur = found;
        links = conditions;
        wasPressed |= conditions.isPressed();
        advancedAt = advances ? now.elapsed() : advancedAt;
    }

    /**
     * The answer is the first after a time without readers, so the wait ends by that elapsed time.
     *
     * @param awaitsSites whether it goes on until then, unless a later evaluation says otherwise
     */
    void onFirstReaders(long dueAt, boolean awaitsSites) {
        firstAnswerDueAt = dueAt;
        awaitsWaking = awaitsSites;
    }

    boolean awaitsWaking() {
        return awaitsWaking;
    }

    /** Whether readers who have asked should now have the answer before this one. */
    boolean hasWaited(Now now) {
        if (awaitsWaking) {
            return isOver(now);
        }
        return now.since(since) >= FreshnessBudget.HOLD_MILLIS
                || (!links.hasBacklog() && now.since(advancedAt) >= ROUND_TRIP_MILLIS);
    }

    /** Whether the answer that readers have lacks a batch that is about to miss the 15 s, or has missed them. */
    boolean isOutOfTime(Now now) {
        return now.since(staleSince) >= STALEST_MILLIS;
    }

    /** Not even the shortest wait goes on once the time is out, unless the 15 s had been missed before it began. */
    boolean isOver(Now now) {
        if (awaitsWaking || now.elapsed() >= firstAnswerDueAt) {
            return now.elapsed() >= firstAnswerDueAt;
        }
        if (isOutOfTime(now) && since - staleSince < FreshnessBudget.LIMIT_MILLIS) {
            return true;
        }
        return switch (blur) {
            case NONE -> true;
            case SLIGHT -> hasWaited(now);
            case WIDE -> hasWaited(now) && now.since(staleSince) >= stalestMillis(now);
        };
    }

    private long stalestMillis(Now now) {
        if (!wasPressed && now.since(links.allHeardSince().getAsLong()) <= HEARD_MILLIS) {
            return STALEST_WITHOUT_FAILURE_MILLIS;
        }
        return links.hasBacklog() ? STALEST_BEHIND_BACKLOG_MILLIS : STALEST_MILLIS;
    }
}
