package skycube.site.uplink;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.Now;
import skycube.cube.ReportPace;
import skycube.cube.ViewDemand;
import skycube.wire.FreshnessBudget;
import skycube.wire.OrderMessage.Steer;

/**
 * Decides when a view's next report is due. On a congested link, reporting less often is the first thing that a view
 * gives up. A view that nobody watches has a slower {@link ReportPace}. Once one of its windows has ended, it still looks for the
 * seal at the moments of its refresh, so its final answers come as early.
 */
final class ReportSchedule {
    /** Leaves half of the promised 15 s for a failover. */
    private static final long LONGEST_MILLIS = FreshnessBudget.REPORT_GAP_MILLIS;
    /**
     * All sites report together, just before a slice ends. A report that spans a window's end needs a block for each
     * side, and two half blocks cost far more than a full one and a tiny one. In return, a seal waits some seconds for
     * its report.
     */
    private static final long PHASE_MILLIS = 4_850;

    /** The interval on a congested link. With the wait in the link's queue it should stay under 10 s. */
    private static final long PRESSED_MILLIS = 6_250;

    /** A view is slowed so that its refreshes take no more than this fraction of the uplink's time. */
    private static final long WORK_DIVISOR = 4;
    /** A costly view is slowed to no more than the usual refresh interval. */
    private static final long COSTLY_MILLIS = 5_000;

    /** A report that waited this long for room shows that the link is congested, before any totals are left over. */
    private static final long HELD_UP_MILLIS = 3_000;

    /** All sites report at the same moment, so frames wait this long even at a hub that has time to spare. */
    private static final long USUAL_HUB_WAIT_MILLIS = 400;

    /** For so many cells in its report, a view's interval grows by as much as frames wait longer than that. */
    private static final long CELLS_PER_HUB_WAIT = 2_000;

    private static final long JITTER_MILLIS = 100;

    /** A seal usually comes 2 s after its window's end, which is in time for the usual beat and for two before it. */
    private static final int MOST_SEAL_BEATS = 3;

    /** Views that are reported together cost fewer bytes, so up to this many share a beat. */
    private static final int VIEWS_IN_BEAT = 400;

    /** By the length of the windows, when a hub last said that it awaits replies. */
    private final Map<Long, Long> awaitedAt = new HashMap<>();

    private long refreshMillis = LONGEST_MILLIS;
    private ReportPace pace = ReportPace.AT_REFRESH;
    private int watchedDemands;
    private int unwatchedDemands;

    /** The shortest refresh of all demands, watched or not. */
    private long sealCheckMillis;

    /** Whether a demand has gained a reader since the last report. The hubs take the next one for the reply, if it is not slowed. */
    private boolean isWoken;

    private boolean isSlowed;
    private long intervalMillis;

    /** The end of the next window to be sealed, and the elapsed time at which an unwatched view looks whether it has been. */
    private long nextEnd = Long.MIN_VALUE;

    private long sealCheckAt = Long.MAX_VALUE;

    /** An unwatched view counts its intervals from the last check that found a seal, so that a seal costs no report of its own. */
    private long unwatchedPhaseMillis = PHASE_MILLIS;

    /** How long before the moments of its refresh it also looks for a seal. See {@link #spread}. */
    private long sealLeadMillis;

    /** Whether it is a part of a query whose other parts must be reported from the same cut. */
    private boolean hasSiblings;

    private long lastWorkMillis;
    /** The shortest interval that its work allows, in whole seconds. */
    private long affordableMillis;

    /** The shortest interval that the hubs keep up with, in whole seconds. */
    private long bearableMillis;

    private long dueAt = Now.LONG_AGO;
    /** When the cut was taken that it last reported. That may be seconds before the report. */
    private long cutAt = Now.LONG_AGO;

    /** Returns whether one of the demands has gained a reader. A report is then due at once. */
    boolean demand(List<ViewDemand> demands) {
        List<ViewDemand> watched = demands.stream()
                .filter(demand -> demand.pace() == ReportPace.AT_REFRESH)
                .toList();
        int unwatched = demands.size() - watched.size();
        boolean wakes =
                watched.size() > watchedDemands && (unwatched < unwatchedDemands || pace != ReportPace.AT_REFRESH);
        watchedDemands = watched.size();
        unwatchedDemands = unwatched;
        pace = Collections.min(demands.stream().map(ViewDemand::pace).toList());
        sealCheckMillis = shortestRefreshOf(demands);
        hasSiblings = demands.stream().anyMatch(demand -> demand.partOf().isPresent());
        refreshEvery(shortestRefreshOf(watched));
        if (wakes) {
            isWoken = true;
            intervalMillis = 0;
            hurry();
        }
        return wakes;
    }

    private static long shortestRefreshOf(List<ViewDemand> demands) {
        return demands.stream()
                .mapToLong(ViewDemand::refreshMillis)
                .reduce(FreshnessBudget.SLOWEST_REFRESH_MILLIS, Math::min);
    }

    /** Whether its open windows are reported only together with a seal. */
    boolean waitsForSeals() {
        return pace.compareTo(ReportPace.AT_SEALS) >= 0;
    }

    /** Whether the refresh that is due only has to move the cube's increments into the outboxes. */
    boolean needsNoReport(long sealedBefore) {
        return waitsForSeals() && isSlowed && dueAt != Now.LONG_AGO && sealedBefore < nextEnd;
    }

    /** Call it after {@link #onReport}, with the end of the next window to be sealed. */
    void awaitSeal(long end, Now now) {
        nextEnd = end;
        sealCheckAt = Long.MAX_VALUE;
        if (unwatchedDemands > 0 && end < now.wall() + intervalMillis) {
            long waitMillis = Math.max(0, end - now.wall());
            long everyMillis = Math.max(sealCheckMillis, Math.max(affordableMillis, bearableMillis));
            var ended = new Now(now.elapsed() + waitMillis, now.wall() + waitMillis);
            sealCheckAt = Math.min(
                    nextBeat(everyMillis, PHASE_MILLIS, ended),
                    nextBeat(everyMillis, PHASE_MILLIS - sealLeadMillis, ended));
        }
    }

    /**
     * Keeps thousands of unwatched views from being reported in the same second, which would hold up the watched ones at the hubs. Some
     * look for their seals a second or two early, and count their intervals from there. A view has the same beat at all sites.
     *
     * @param views how many the site has
     */
    void spread(long view, int views) {
        int beats = isWatched() || hasSiblings ? 1 : Math.clamp(Math.ceilDiv(views, VIEWS_IN_BEAT), 1, MOST_SEAL_BEATS);
        sealLeadMillis = 1_000L * Math.floorMod(view, beats);
    }

    /** Makes a report due if the awaited seal has come. Call it with every cut. */
    void checkForSeal(long sealedBefore, Now now) {
        if (now.elapsed() >= sealCheckAt) {
            if (sealedBefore >= nextEnd) {
                dueAt = Math.min(dueAt, now.elapsed());
                unwatchedPhaseMillis = now.wall() - now.since(sealCheckAt);
            } else {
                awaitSeal(nextEnd, now);
            }
        }
    }

    void refreshEvery(long millis) {
        refreshMillis = Math.min(millis, FreshnessBudget.SLOWEST_REFRESH_MILLIS);
    }

    void hurry() {
        dueAt = Now.LONG_AGO;
    }

    void onSteer(Steer steer, Now now) {
        awaitedAt.compute(steer.length(), (_, _) -> steer.awaited() ? now.elapsed() : null);
    }

    boolean isAwaited(Now now) {
        return !awaitedAt.isEmpty() && awaitedAt.values().stream().anyMatch(at -> now.since(at) < Steer.AWAITED_MILLIS);
    }

    /** Each report brings new groups that the hub must ask about, so it waits a little while the hub awaits replies. */
    boolean isDue(Now now) {
        return dueAt == Now.LONG_AGO
                || !canWait(0, now)
                || (now.elapsed() >= Math.min(dueAt, sealCheckAt) && !isAwaited(now));
    }

    /** The elapsed time from which it {@link #isDue}, unless replies are awaited. */
    long dueAt() {
        return Math.min(Math.min(dueAt, sealCheckAt), cutAt + LONGEST_MILLIS);
    }

    /** Whether a cut that is so much later would still do. */
    boolean canWait(long millis, Now now) {
        return now.since(cutAt) + millis < LONGEST_MILLIS;
    }

    /** Notes how long a refresh took. A single slow one may only have met a garbage collection. */
    void onWork(long millis) {
        affordableMillis =
                Math.min(COSTLY_MILLIS, Math.ceilDiv(WORK_DIVISOR * Math.min(millis, lastWorkMillis), 1_000) * 1_000);
        lastWorkMillis = millis;
    }

    /**
     * Reports that come more often than frames wait at the hubs make no answer fresher, and keep the hubs from catching up. Large ones
     * give way first, so that the others need not.
     *
     * @param cells those of the last refresh
     */
    void onHubWait(long millis, long cells) {
        long forSize = Math.max(0, millis - USUAL_HUB_WAIT_MILLIS) * cells / CELLS_PER_HUB_WAIT;
        bearableMillis = Math.min(COSTLY_MILLIS, Math.round((millis + forSize) / 1e3) * 1_000);
    }

    long cutAt() {
        return cutAt;
    }

    boolean isWatched() {
        return pace == ReportPace.AT_REFRESH;
    }

    boolean isSlowed() {
        return isSlowed;
    }

    /** @param pressed whether the link has not even carried what the report before this one left over */
    void onReport(boolean pressed, long reportedCutAt, Now now) {
        boolean heldUp = dueAt != Now.LONG_AGO && now.since(dueAt) > Math.max(refreshMillis, HELD_UP_MILLIS);
        intervalMillis = pressed || heldUp
                ? Math.clamp(2 * intervalMillis, refreshMillis, Math.max(refreshMillis, PRESSED_MILLIS))
                : refreshMillis;
        intervalMillis = Math.max(intervalMillis, Math.max(affordableMillis, bearableMillis));
        isSlowed = !isWoken && (intervalMillis > refreshMillis || pace != ReportPace.AT_REFRESH);
        isWoken = false;
        dueAt = nextBeat(intervalMillis, pace == ReportPace.AT_REFRESH ? PHASE_MILLIS : unwatchedPhaseMillis, now);
        sealCheckAt = Long.MAX_VALUE;
        cutAt = reportedCutAt;
    }

    /** The elapsed time after that moment at which all sites that keep that interval report next. */
    private static long nextBeat(long everyMillis, long phaseMillis, Now moment) {
        long sincePhase = Math.floorMod(moment.wall() - phaseMillis + JITTER_MILLIS, everyMillis) - JITTER_MILLIS;
        return moment.elapsed() + everyMillis - sincePhase;
    }
}
