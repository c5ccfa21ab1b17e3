package skycube.hub.answers;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.asks.OrderBook;
import skycube.hub.ledger.SiteTotals;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.ledger.WindowTotals;
import skycube.hub.links.LinkState;
import skycube.hub.links.SiteReceiver;
import skycube.hub.model.WorkerPool;
import skycube.wire.Message.Ask;
import skycube.wire.SendThreshold;

/** Decides when a question's asks go out, and gives the other hub the first chance to make them needless. */
final class RefinementScheduler {
    /**
     * Both hubs read the same frames and want the same things, so the one that does not lead waits for the other to
     * ask.
     */
    private static final long PATIENCE_MILLIS = 4_000;

    private static final long REPEAT_MILLIS = OrderBook.MEMORY_MILLIS + 1_000;
    /** Of one plan's windows, how many a site is asked about at a time. The newest go first. */
    private static final int WINDOWS_AT_ONCE = 12;
    /** A window that is not final this long after its end has met a fault, which the other hub may have been spared. */
    private static final long OVERDUE_MILLIS = 30_000;

    /** Tails wait this long after their window's end for a site that is missing, whose large groups would stay wide. */
    private static final long STRAGGLER_MILLIS = 60_000;

    /** Until this long after its end, the rankings on a full board have the replies to themselves. */
    private static final long RANKINGS_FIRST_MILLIS = 10_000;

    private final LinkState links;
    private final WindowStore windowStore;
    private final FinalsCopier copier;
    private final SiteTotalsCopier sheets;
    private final AnswerGate gate;
    private final WorkerPool workerPool;

    RefinementScheduler(
            LinkState links,
            WindowStore windowStore,
            FinalsCopier copier,
            SiteTotalsCopier sheets,
            AnswerGate gate,
            WorkerPool workerPool) {
        this.workerPool = workerPool;
        this.links = links;
        this.windowStore = windowStore;
        this.copier = copier;
        this.sheets = sheets;
        this.gate = gate;
    }

    void chase(SharedPlan sharedPlan, long time, Now now) {
        var inWork = new HashMap<String, Integer>();
        for (PendingAnswer question : sharedPlan.questions().descendingMap().values()) {
            var _ = workerPool.succeeds(question.window(), () -> chase(question, inWork, time, now));
        }
    }

    /** @param inWork by site, about how many of the plan's windows it has been asked so far */
    private void chase(PendingAnswer question, Map<String, Integer> inWork, long time, Now now) {
        SharedPlan sharedPlan = question.sharedPlan();
        boolean overdue = time - question.window().end() > OVERDUE_MILLIS;
        if (question.isCopyDue(now)
                && (overdue || question.awaitsPeer() || gate.awaitsPeer(question))
                && copier.begin(sharedPlan, question.window(), urgencyOf(question), now)) {
            question.onCopyTried(now);
        }
        makeUpForLacks(question, now);
        if ((time < question.window().end() && !question.isSharpened(now))
                || copier.isCopying(sharedPlan, question.window())) {
            return;
        }
        boolean tailsWait = doTailsWait(question, time);
        question.wants().bySite().forEach((site, want) -> {
            SiteReceiver line = links.sites().get(site);
            if (line.isSpeaking(now)
                    && !(tailsWait && !want.ask.restart() && want.ask.sieves().contains(SendThreshold.OPEN))
                    && isWorthAsking(line, want.ask)
                    && inWork.merge(site, 1, Integer::sum) <= WINDOWS_AT_ONCE) {
                send(
                        line,
                        question,
                        want,
                        overdue && !question.wasCopyTried() && links.peer().isUp(),
                        now);
            }
        });
    }

    private static FinalsCopier.Urgency urgencyOf(PendingAnswer question) {
        return question.hasReaders() ? FinalsCopier.Urgency.READER : FinalsCopier.Urgency.OPEN_WINDOW;
    }

    private boolean doTailsWait(PendingAnswer question, long time) {
        boolean hasStraggler = question.wants().bySite().values().stream()
                .anyMatch(want -> want.ask.restart()
                        && want.ask.view() == question.board().view());
        return windowStore.full().contains(question.board())
                && time - question.window().end() < (hasStraggler ? STRAGGLER_MILLIS : RANKINGS_FIRST_MILLIS);
    }

    /** Frames that a reader waits for, and that will not come: the other hub has them, or else the sites must send all. */
    private void makeUpForLacks(PendingAnswer question, Now now) {
        question.lacks(now).entrySet().removeIf(lack -> {
            SiteReceiver line = links.sites().get(lack.getKey());
            SiteTotals sheet = sheetOf(line, question.board());
            if (sheet != null && lack.getValue().stream().allMatch(source -> sheet.getsTo(source, line.chain()))) {
                return true;
            }
            if (sheet == null || !sheets.fetch(question.board(), lack.getKey(), now)) {
                question.sharpen(now);
            }
            return false;
        });
    }

    /**
     * To open a window, the site must have sealed it and must not be about to report it anyway. Nor may it have just
     * done so: the wish dates from the last evaluation, and would make the site send the whole window again.
     */
    private boolean isWorthAsking(SiteReceiver line, Ask ask) {
        return !ask.restart()
                || (line.progress().sealedBefore() >= ask.window().end()
                        && !windowStore.isFollowed(line.site().name(), line.chain(), boardOf(ask))
                        && !hasSeal(line, boardOf(ask)));
    }

    /** A seal that has just come is in memory. The disk has thousands of boards for a site that was long away. */
    private boolean hasSeal(SiteReceiver line, WindowId board) {
        SiteTotals sheet = windowStore.isInMemory(board) ? sheetOf(line, board) : null;
        return sheet != null && sheet.isComplete() && sheet.follows(line.chain());
    }

    private static WindowId boardOf(Ask ask) {
        return new WindowId(ask.view(), ask.window());
    }

    private @Nullable SiteTotals sheetOf(SiteReceiver line, WindowId id) {
        WindowTotals board = windowStore.board(id);
        return board == null ? null : board.sheet(line.site().name());
    }

    /** Whether this hub wants what the other has no reason to ask for: more for a reader, or what it missed while away. */
    private boolean isOwnNeed(PendingAnswer question, Now now) {
        return question.isSharpened(now) || (gate.awaitsReports(question) && question.wasDeniedByPeer());
    }

    private void send(SiteReceiver line, PendingAnswer question, Wants.Want want, boolean mayBeCopied, Now now) {
        long waited = now.since(Math.max(want.since, line.chainBeganAt()));
        boolean waits = mayBeCopied
                ? waited < 2 * PATIENCE_MILLIS && !line.leads()
                : !line.leads() && !isOwnNeed(question, now) && waited < PATIENCE_MILLIS;
        if (waits || now.since(want.sentAt) < REPEAT_MILLIS) {
            return;
        }
        Ask ask = want.ask;
        SiteTotals sheet = ask.restart() ? null : sheetOf(line, boardOf(ask));
        boolean canGoOn = sheet != null && sheet.follows(line.chain());
        line.orders().ask(new Ask(ask.view(), ask.window(), !canGoOn, ask.sieves(), ask.groups(), ask.ranges()), now);
        want.sentAt = now.elapsed();
    }
}
