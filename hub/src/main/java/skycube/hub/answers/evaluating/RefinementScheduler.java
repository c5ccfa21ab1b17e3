package skycube.hub.answers.evaluating;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.answers.copying.FinalsCopier;
import skycube.hub.answers.copying.SiteTotalsCopier;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.policy.ShowPolicy;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.answers.windows.SiteAsks;
import skycube.hub.asks.SiteOrderBatcher;
import skycube.hub.asks.SiteOrders;
import skycube.hub.ledger.SiteTotals;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.ledger.WindowId;
import skycube.hub.links.SiteStanding;
import skycube.hub.model.WorkerPool;
import skycube.wire.OrderMessage.Ask;

/**
 * Decides when a pending answer's asks go out to the sites. It first lets the other hub make them needless, by asking
 * for both hubs or by supplying the final answer.
 */
public final class RefinementScheduler {
    /**
     * Both hubs read the same frames and want the same things, so the one that does not lead waits for the other to
     * ask.
     */
    private static final long PATIENCE_MILLIS = 4_000;

    private static final long REPEAT_MILLIS = SiteOrderBatcher.MEMORY_MILLIS + 1_000;
    /** Of one plan's windows, how many a site is asked about at a time. The newest go first. As many older ones go on with their rank searches. */
    private static final int WINDOWS_AT_ONCE = 12;
    /** A window that is not final this long after its end has met a fault, which the other hub may have been spared. */
    private static final long OVERDUE_MILLIS = 30_000;

    private final SiteOrders orders;
    private final SyncedWindows ledger;
    private final FinalsCopier copier;
    private final SiteTotalsCopier totalsCopier;
    private final WorkerPool workerPool;

    public RefinementScheduler(
            SiteOrders orders,
            SyncedWindows ledger,
            FinalsCopier copier,
            SiteTotalsCopier totalsCopier,
            WorkerPool workerPool) {
        this.workerPool = workerPool;
        this.orders = orders;
        this.ledger = ledger;
        this.copier = copier;
        this.totalsCopier = totalsCopier;
    }

    /**
     * When the plan must be visited again, even if nothing happens to it.
     *
     * @param isUnfinished whether an ask or a copy is due and has yet to go
     * @param copyDueAt the elapsed time at which the next copy is due
     */
    public record NextVisit(boolean isUnfinished, long copyDueAt) {}

    public NextVisit chase(SharedPlan sharedPlan, HubKnowledge hub) {
        var inWork = new HashMap<String, Integer>();
        boolean isUnfinished = false;
        long nextCopyAt = Long.MAX_VALUE;
        for (PendingAnswer pending : sharedPlan.pendingAnswers().descendingMap().values()) {
            long copyDueAt = copyDueAt(pending, hub);
            boolean isCopyDue = copyDueAt <= hub.now().elapsed();
            nextCopyAt = isCopyDue ? nextCopyAt : Math.min(nextCopyAt, copyDueAt);
            var _ = workerPool.succeeds(pending.window(), () -> chase(pending, isCopyDue, inWork, hub));
            isUnfinished = isUnfinished || isUnfinished(pending, hub);
        }
        if (inWork.values().stream().anyMatch(windows -> windows > WINDOWS_AT_ONCE)) {
            continueOldestSearches(sharedPlan, hub);
        }
        return new NextVisit(isUnfinished, nextCopyAt);
    }

    /** Otherwise newer windows would displace every search that takes long, and none would end while there is traffic. */
    private void continueOldestSearches(SharedPlan sharedPlan, HubKnowledge hub) {
        var inWork = new HashMap<String, Integer>();
        for (PendingAnswer pending : sharedPlan.pendingAnswers().values()) {
            var _ = workerPool.succeeds(
                    pending.window(), () -> sendAsks(pending, ask -> ask.ranks().size() > 1, inWork, hub));
        }
    }

    /** Whether the other hub is due to be asked about the window, or must reply before the window can go on. */
    public static boolean needsOtherHub(PendingAnswer pending, HubKnowledge hub) {
        return pending.inquiry().isAwaited()
                || !pending.missedFrames().bySite(hub.now()).isEmpty()
                || copyDueAt(pending, hub) <= hub.now().elapsed();
    }

    private static boolean isUnfinished(PendingAnswer pending, HubKnowledge hub) {
        return !pending.missedFrames().bySite(hub.now()).isEmpty()
                || (hub.isOtherHubUp() && copyDueAt(pending, hub) <= hub.now().elapsed())
                || (maySendAsks(pending, hub)
                        && pending.asks().bySite().keySet().stream()
                                .anyMatch(site -> hub.sites().get(site).isSpeaking()));
    }

    /** The elapsed time from which the other hub should be asked for the final answer. */
    private static long copyDueAt(PendingAnswer pending, HubKnowledge hub) {
        boolean isAwaited = pending.inquiry().isAwaited()
                || ShowPolicy.mayHaveMissedFinal(pending, hub)
                || (pending.answer().isKeptBack() && ShowPolicy.mayHaveFinalOfLostRecords(pending, hub));
        long overdueAt = hub.now().elapsed() + pending.window().end() + OVERDUE_MILLIS + 1 - hub.time();
        long dueAt = Math.max(pending.inquiry().askAt(), isAwaited ? Now.LONG_AGO : overdueAt);
        return Math.min(dueAt, pending.inquiry().askForReaderAt());
    }

    private static boolean maySendAsks(PendingAnswer pending, HubKnowledge hub) {
        return hub.time() >= pending.window().end() || pending.missedFrames().isSharpened(hub.now());
    }

    /** @param inWork by site, about how many of the plan's windows it has been asked so far */
    private void chase(PendingAnswer pending, boolean isCopyDue, Map<String, Integer> inWork, HubKnowledge hub) {
        SharedPlan sharedPlan = pending.sharedPlan();
        if (isCopyDue && copier.begin(sharedPlan, pending.window(), urgencyOf(pending), hub.now())) {
            pending.inquiry().onTried(hub.now());
        }
        makeUpForLacks(pending, hub);
        sendAsks(pending, ask -> ask.restart() || ask.hasItems(), inWork, hub);
    }

    private void sendAsks(
            PendingAnswer pending, Predicate<Ask> isMeant, Map<String, Integer> inWork, HubKnowledge hub) {
        if (!maySendAsks(pending, hub) || copier.isCopying(pending.sharedPlan(), pending.window())) {
            return;
        }
        boolean overdue = hub.time() - pending.window().end() > OVERDUE_MILLIS;
        pending.asks().bySite().forEach((site, want) -> {
            SiteStanding standing = hub.sites().get(site);
            if (standing.isSpeaking()
                    && isMeant.test(want.ask)
                    && isWorthAsking(standing, want.ask)
                    && inWork.merge(site, 1, Integer::sum) <= WINDOWS_AT_ONCE) {
                send(standing, pending, want, overdue && !pending.inquiry().wasTried() && hub.isOtherHubUp(), hub);
            }
        });
    }

    private static FinalsCopier.Urgency urgencyOf(PendingAnswer pending) {
        return pending.answer().hasReaders() ? FinalsCopier.Urgency.READER : FinalsCopier.Urgency.OPEN_WINDOW;
    }

    /**
     * Gets what a reader waits for from frames that this hub has missed. The other hub supplies it, or else the sites
     * must send all.
     */
    private void makeUpForLacks(PendingAnswer pending, HubKnowledge hub) {
        pending.missedFrames().bySite(hub.now()).entrySet().removeIf(lack -> {
            SiteStanding standing = hub.sites().get(lack.getKey());
            SiteTotals siteTotals = siteTotalsOf(standing, pending.windowId());
            if (siteTotals != null
                    && lack.getValue().stream()
                            .allMatch(source ->
                                    siteTotals.getsTo(source, standing.chain().id()))) {
                return true;
            }
            if (siteTotals == null || !totalsCopier.fetch(pending.windowId(), lack.getKey(), hub.now())) {
                pending.sharpen(hub.now());
            }
            return false;
        });
    }

    /**
     * A site is asked to load a window only if it has sealed it and is not about to report it anyway. Nor may it have
     * just done so: the ask dates from the last evaluation, and would make the site send the whole window again.
     */
    private boolean isWorthAsking(SiteStanding standing, Ask ask) {
        return !ask.restart()
                || (standing.progress().sealedBefore() >= ask.window().end()
                        && !ledger.isFollowed(standing.name(), standing.chain().id(), windowIdOf(ask))
                        && !hasSeal(standing, windowIdOf(ask)));
    }

    /** A seal that has just come is in memory. The disk has thousands of windows for a site that was long away. */
    private boolean hasSeal(SiteStanding standing, WindowId windowId) {
        SiteTotals siteTotals = ledger.isInMemory(windowId) ? siteTotalsOf(standing, windowId) : null;
        return siteTotals != null
                && siteTotals.isComplete()
                && siteTotals.follows(standing.chain().id());
    }

    private static WindowId windowIdOf(Ask ask) {
        return new WindowId(ask.view(), ask.window());
    }

    private @Nullable SiteTotals siteTotalsOf(SiteStanding standing, WindowId id) {
        return ledger.snapshotOf(id).siteTotals(standing.name());
    }

    /** Whether this hub wants what the other has no reason to ask for: more for a reader, or what it missed while away. */
    private static boolean isOwnNeed(PendingAnswer pending, HubKnowledge hub) {
        return pending.missedFrames().isSharpened(hub.now())
                || (ShowPolicy.mayHaveMissedReports(pending, hub)
                        && pending.inquiry().wasDenied());
    }

    private void send(
            SiteStanding standing,
            PendingAnswer pending,
            SiteAsks.TimedAsk want,
            boolean mayBeCopied,
            HubKnowledge hub) {
        long waited = hub.now().since(Math.max(want.since, standing.chain().beganAt()));
        boolean waits = mayBeCopied
                ? waited < 2 * PATIENCE_MILLIS && !standing.leads()
                : !standing.leads() && !isOwnNeed(pending, hub) && waited < PATIENCE_MILLIS;
        if (waits || hub.now().since(want.sentAt) < REPEAT_MILLIS) {
            return;
        }
        Ask ask = want.ask;
        SiteTotals siteTotals = ask.restart() ? null : siteTotalsOf(standing, windowIdOf(ask));
        boolean canGoOn =
                siteTotals != null && siteTotals.follows(standing.chain().id());
        // A site that has followed the search so far needs only its newest order. One that does not reply gets them
        // all.
        if (canGoOn
                && want.sentAt == Now.LONG_AGO
                && ask.ranks().size() > 1
                && pending.rankSearches().goesOnAt(standing.name())) {
            ask = ask.withRanks(List.of(ask.ranks().getLast()));
        }
        orders.to(standing.name()).ask(ask.withRestart(!canGoOn), hub.now());
        want.sentAt = hub.now().elapsed();
    }
}
