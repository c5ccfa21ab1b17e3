package skycube.hub.answers;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.asks.SiteOrderBatcher;
import skycube.hub.ledger.SiteTotals;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.ledger.WindowId;
import skycube.hub.links.LinkState;
import skycube.hub.links.SiteReceiver;
import skycube.hub.model.WorkerPool;
import skycube.wire.OrderMessage.Ask;

/**
 * Decides when a pending answer's asks go out to the sites. It first lets the other hub make them needless, by asking
 * for both hubs or by supplying the final answer.
 */
final class RefinementScheduler {
    /**
     * Both hubs read the same frames and want the same things, so the one that does not lead waits for the other to
     * ask.
     */
    private static final long PATIENCE_MILLIS = 4_000;

    private static final long REPEAT_MILLIS = SiteOrderBatcher.MEMORY_MILLIS + 1_000;
    /** Of one plan's windows, how many a site is asked about at a time. The newest go first. */
    private static final int WINDOWS_AT_ONCE = 12;
    /** A window that is not final this long after its end has met a fault, which the other hub may have been spared. */
    private static final long OVERDUE_MILLIS = 30_000;

    private final LinkState links;
    private final SyncedWindows ledger;
    private final FinalsCopier copier;
    private final SiteTotalsCopier totalsCopier;
    private final CatchUpAnswerGate gate;
    private final WorkerPool workerPool;

    RefinementScheduler(
            LinkState links,
            SyncedWindows ledger,
            FinalsCopier copier,
            SiteTotalsCopier totalsCopier,
            CatchUpAnswerGate gate,
            WorkerPool workerPool) {
        this.workerPool = workerPool;
        this.links = links;
        this.ledger = ledger;
        this.copier = copier;
        this.totalsCopier = totalsCopier;
        this.gate = gate;
    }

    /** Returns whether it must be called again although nothing happens to the plan, since an ask or a copy has yet to go. */
    boolean chase(SharedPlan sharedPlan, long time, Now now) {
        var inWork = new HashMap<String, Integer>();
        boolean isUnfinished = false;
        for (PendingAnswer pending : sharedPlan.pendingAnswers().descendingMap().values()) {
            var _ = workerPool.succeeds(pending.window(), () -> chase(pending, inWork, time, now));
            isUnfinished = isUnfinished || isUnfinished(pending, time, now);
        }
        return isUnfinished;
    }

    private boolean isUnfinished(PendingAnswer pending, long time, Now now) {
        return !pending.missedFrames().bySite(now).isEmpty()
                || (links.peer().isUp() && copyDueAt(pending, time, now) <= now.elapsed())
                || (maySendAsks(pending, time, now)
                        && pending.asks().bySite().keySet().stream()
                                .anyMatch(site -> links.sites().get(site).isSpeaking(now)));
    }

    /** The elapsed time from which the other hub should be asked for the final answer. */
    private long copyDueAt(PendingAnswer pending, long time, Now now) {
        boolean isAwaited = pending.inquiry().isAwaited() || gate.awaitsPeer(pending);
        long overdueAt = now.elapsed() + pending.window().end() + OVERDUE_MILLIS + 1 - time;
        return Math.max(pending.inquiry().askAt(), isAwaited ? Now.LONG_AGO : overdueAt);
    }

    private static boolean maySendAsks(PendingAnswer pending, long time, Now now) {
        return time >= pending.window().end() || pending.missedFrames().isSharpened(now);
    }

    /** @param inWork by site, about how many of the plan's windows it has been asked so far */
    private void chase(PendingAnswer pending, Map<String, Integer> inWork, long time, Now now) {
        SharedPlan sharedPlan = pending.sharedPlan();
        boolean overdue = time - pending.window().end() > OVERDUE_MILLIS;
        long copyDueAt = copyDueAt(pending, time, now);
        if (copyDueAt > now.elapsed()) {
            sharedPlan.wakeAt(copyDueAt);
        } else if (copier.begin(sharedPlan, pending.window(), urgencyOf(pending), now)) {
            pending.inquiry().onTried(now);
        }
        makeUpForLacks(pending, now);
        if (!maySendAsks(pending, time, now) || copier.isCopying(sharedPlan, pending.window())) {
            return;
        }

        pending.asks().bySite().forEach((site, want) -> {
            SiteReceiver receiver = links.sites().get(site);
            if (receiver.isSpeaking(now)
                    && (want.ask.restart() || want.ask.hasItems())
                    && isWorthAsking(receiver, want.ask)
                    && inWork.merge(site, 1, Integer::sum) <= WINDOWS_AT_ONCE) {
                send(
                        receiver,
                        pending,
                        want,
                        overdue && !pending.inquiry().wasTried() && links.peer().isUp(),
                        now);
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
    private void makeUpForLacks(PendingAnswer pending, Now now) {
        pending.missedFrames().bySite(now).entrySet().removeIf(lack -> {
            SiteReceiver receiver = links.sites().get(lack.getKey());
            SiteTotals siteTotals = siteTotalsOf(receiver, pending.windowId());
            if (siteTotals != null
                    && lack.getValue().stream().allMatch(source -> siteTotals.getsTo(source, receiver.chain()))) {
                return true;
            }
            if (siteTotals == null || !totalsCopier.fetch(pending.windowId(), lack.getKey(), now)) {
                pending.sharpen(now);
            }
            return false;
        });
    }

    /**
     * A site is asked to load a window only if it has sealed it and is not about to report it anyway. Nor may it have
     * just done so: the ask dates from the last evaluation, and would make the site send the whole window again.
     */
    private boolean isWorthAsking(SiteReceiver receiver, Ask ask) {
        return !ask.restart()
                || (receiver.progress().sealedBefore() >= ask.window().end()
                        && !ledger.isFollowed(receiver.site().name(), receiver.chain(), windowIdOf(ask))
                        && !hasSeal(receiver, windowIdOf(ask)));
    }

    /** A seal that has just come is in memory. The disk has thousands of windows for a site that was long away. */
    private boolean hasSeal(SiteReceiver receiver, WindowId windowId) {
        SiteTotals siteTotals = ledger.isInMemory(windowId) ? siteTotalsOf(receiver, windowId) : null;
        return siteTotals != null && siteTotals.isComplete() && siteTotals.follows(receiver.chain());
    }

    private static WindowId windowIdOf(Ask ask) {
        return new WindowId(ask.view(), ask.window());
    }

    private @Nullable SiteTotals siteTotalsOf(SiteReceiver receiver, WindowId id) {
        return ledger.snapshotOf(id).siteTotals(receiver.site().name());
    }

    /** Whether this hub wants what the other has no reason to ask for: more for a reader, or what it missed while away. */
    private boolean isOwnNeed(PendingAnswer pending, Now now) {
        return pending.missedFrames().isSharpened(now)
                || (gate.awaitsReports(pending) && pending.inquiry().wasDenied());
    }

    private void send(
            SiteReceiver receiver, PendingAnswer pending, SiteAsks.TimedAsk want, boolean mayBeCopied, Now now) {
        long waited = now.since(Math.max(want.since, receiver.chainBeganAt()));
        boolean waits = mayBeCopied
                ? waited < 2 * PATIENCE_MILLIS && !receiver.leads()
                : !receiver.leads() && !isOwnNeed(pending, now) && waited < PATIENCE_MILLIS;
        if (waits || now.since(want.sentAt) < REPEAT_MILLIS) {
            return;
        }
        Ask ask = want.ask;
        SiteTotals siteTotals = ask.restart() ? null : siteTotalsOf(receiver, windowIdOf(ask));
        boolean canGoOn = siteTotals != null && siteTotals.follows(receiver.chain());
        receiver.orders().ask(ask.withRestart(!canGoOn), now);
        want.sentAt = now.elapsed();
    }
}
