package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.hub.ledger.SiteQuota.Usage;
import skycube.hub.ledger.WindowStore.Arrival;
import skycube.hub.ledger.WindowStore.News;
import skycube.hub.model.HeapShare;
import skycube.hub.model.Store;
import skycube.hub.model.WorkerPool;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;

/**
 * Applies one view's reports within a commit. Views share no coverage marks and no windows, so they are applied side by side. It holds one window at a time
 * and none of the changes, so the heap that it takes does not grow with the windows that its reports name.
 */
final class ViewReportApplier {
    /** Windows in which a site's totals are larger are rewritten one after the other. */
    private static final long SMALL_SITE_TOTALS_BYTES = 1 << 20;

    private static final long FEW_CELLS = 100;

    /** What all views' parts of one commit share. */
    record Shared(
            WindowCache windowCache,
            WindowTotalsBudget budget,
            SiteQuota quota,
            WorkerPool workerPool,
            long heapBytes,
            Consumer<Store.Change> changes) {}

    private record Pending(ReportInCommit report, WindowUpdate update, ViewShape shape) {}

    /** What the {@link News} of several sites can have in common. */
    private record Gist(List<Span> named, boolean unfinished, long grownFrom) {}

    private final long view;
    private final Shared shared;
    private final List<ReportInCommit> reports = new ArrayList<>();
    private final Map<Span, List<Pending>> byWindow = new LinkedHashMap<>();
    private final Set<Span> pressed = new HashSet<>();

    private final List<WindowId> grown = new ArrayList<>();
    private boolean isSmall = true;
    private boolean hasStatuses;
    private int mostKeys;

    ViewReportApplier(long view, Shared shared) {
        this.view = view;
        this.shared = shared;
    }

    void add(ReportInCommit report) {
        if (reports.isEmpty() && !report.report().blocks().isEmpty()) {
            isSmall = report.report().blocks().getFirst().content().cells() <= FEW_CELLS;
        }
        reports.add(report);
    }

    /** It goes by the first report alone. */
    boolean isSmall() {
        return isSmall;
    }

    List<News> apply() {
        return shared.workerPool.cpu().charge(view, isSmall, this::applyReports);
    }

    private List<News> applyReports() {
        var sitesByGist = new LinkedHashMap<Gist, BitSet>();
        for (ReportInCommit filed : reports) {
            sitesByGist.computeIfAbsent(sortByWindow(filed), _ -> new BitSet()).set(filed.site());
        }
        byWindow.forEach((window, pending) -> apply(new WindowId(view, window), pending));
        var news = new ArrayList<News>(sitesByGist.size());
        sitesByGist.forEach((gist, sites) -> news.add(newsOf(gist, sites)));
        return news;
    }

    /** The windows that it has changed, and that are {@linkplain WindowTotalsBudget#isWorthLimiting worth limiting}. */
    List<WindowId> grown() {
        return grown;
    }

    private Gist sortByWindow(ReportInCommit filed) {
        Report report = filed.report();
        var named = new ArrayList<Span>(2);
        boolean isAllPressed = !report.statuses().isEmpty();
        for (Status status : report.statuses()) {
            hasStatuses = true;
            updateOf(filed, status.window(), status, named);
            isAllPressed &= status.withheld() != null && status.withheld().pressed();
        }
        for (Block block : report.blocks()) {
            for (Span window : block.windows()) {
                updateOf(filed, window, null, named).blocks().add(block.content());
            }
        }
        return new Gist(
                named,
                isAllPressed && named.size() == report.statuses().size(),
                filed.step().grownFrom());
    }

    /** The report's update of that window. If it is the first that the report says of the window, the window is added to those named. */
    @SuppressWarnings("ReferenceEquality")
    private WindowUpdate updateOf(ReportInCommit filed, Span window, @Nullable Status status, List<Span> named) {
        List<Pending> pending = byWindow.computeIfAbsent(window, _ -> new ArrayList<>(1));
        if (pending.isEmpty() || pending.getLast().report != filed) {
            long through = status != null && status.sealedAt() != Status.OPEN
                    ? status.sealedAt()
                    : filed.report().position();
            boolean advances = filed.step().advances(window, through);
            Arrival arrival = filed.arrival();
            var update = new WindowUpdate(
                    arrival.site(), arrival.chain(), arrival.number(), advances, status, new ArrayList<>(1));
            pending.add(new Pending(filed, update, filed.report().shape()));
            named.add(window);
        }
        return pending.getLast().update;
    }

    /**
     * Two shapes can meet only if a site has lied about a view before the hub knew it. The window then starts over, and its
     * sites are asked again, since none must count as empty because its totals were dropped.
     */
    private void apply(WindowId id, List<Pending> pending) {
        WindowTotals windowTotals = shared.windowCache.findOrAdd(id, pending.getFirst().shape, shared.changes);
        var updates = new ArrayList<WindowUpdate>();
        for (Pending next : pending) {
            if (!windowTotals.shape().equals(next.shape)) {
                updates.clear();
                shared.windowCache.discardAsLost(id, shared.changes);
                windowTotals = shared.windowCache.findOrAdd(id, next.shape, shared.changes);
            }

            updates.add(next.update);
        }
        applyAndCharge(windowTotals, updates);
        mostKeys = Math.max(mostKeys, windowTotals.keys().size());
        if (windowTotals.isPressed()) {
            pressed.add(id.window());
        }
        if (shared.budget.isWorthLimiting(windowTotals)) {
            grown.add(id);
        }
        shared.windowCache.onChanged(windowTotals);
    }

    /**
     * A failure leaves the totals half changed, so the sites must send the window again. A failing disk stops the hub
     * instead: nothing of these frames has taken effect there, so the next start finds the window as it was shown.
     */
    private void applyAndCharge(WindowTotals windowTotals, List<WindowUpdate> updates) {
        long bytesBefore = windowTotals.diskBytes();
        if (!shared.workerPool.succeeds(windowTotals.id().window(), () -> applyAndRewrite(windowTotals, updates))) {
            shared.windowCache.discardAsLost(windowTotals.id(), shared.changes);
        }
        WindowCostAttribution charge = shared.windowCache.chargeOf(windowTotals.id());
        shared.quota.add(charge.site(), Usage.NONE.minus(charge.usage()));
        charge.onApplied(
                Collections.max(updates, Comparator.comparingLong(WindowUpdate::bytes))
                        .site(),
                bytesBefore,
                windowTotals.diskBytes(),
                windowTotals.objectBytes() > shared.heapBytes / 8 ? 2 * windowTotals.objectBytes() : 0);
        shared.quota.add(charge.site(), charge.usage());
    }

    private void applyAndRewrite(WindowTotals windowTotals, List<WindowUpdate> updates) {
        windowTotals.apply(updates, shared.workerPool, shared.changes);
        windowTotals.rewriteIfLong(SMALL_SITE_TOTALS_BYTES, shared.changes);
        if (windowTotals.isLong()) {
            synchronized (shared) {
                windowTotals.rewriteIfLong(HeapShare.WINDOW_STEP.of(shared.heapBytes), shared.changes);
            }
        }
    }

    /** That one site has finished a window changes little while another is still pressed for room. */
    private News newsOf(Gist gist, BitSet sites) {

        boolean unfinished = gist.unfinished || (!gist.named.isEmpty() && pressed.containsAll(gist.named));
        return new News(view, sites, new TreeSet<>(gist.named), unfinished, gist.grownFrom, hasStatuses, mostKeys);
    }
}
