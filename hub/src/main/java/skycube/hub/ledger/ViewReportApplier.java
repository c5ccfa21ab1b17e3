package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.cube.Span;
import skycube.hub.ledger.SiteQuota.Usage;
import skycube.hub.ledger.WindowStore.Arrival;
import skycube.hub.ledger.WindowStore.News;
import skycube.hub.model.SiteNumbers;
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

    /** What all views' parts of one commit share. */
    record Shared(
            SiteNumbers siteNumbers,
            WindowCache windowCache,
            WindowTotalsBudget budget,
            SiteQuota quota,
            WorkerPool workerPool,
            long heapBytes,
            Consumer<Store.Change> changes) {}

    private record Filed(Arrival arrival, Report report) {}

    /** @param changed the windows that its report has changed, to which its own may be added */
    private record Pending(Update update, Shape shape, Set<Span> changed) {}

    private final long view;
    private final SortedMap<String, CoverageTracker> coverageTracker;
    private final Shared shared;
    private final List<Filed> reports = new ArrayList<>();
    private final Map<Span, List<Pending>> byWindow = new LinkedHashMap<>();
    private final Set<String> movedSites = new TreeSet<>();
    private final Set<Span> pressed = new HashSet<>();
    private final List<WindowId> grown = new ArrayList<>();

    /** @param coverageMarks the view's, by site */
    ViewReportApplier(long view, SortedMap<String, CoverageTracker> coverageTracker, Shared shared) {
        this.view = view;
        this.coverageTracker = coverageTracker;
        this.shared = shared;
    }

    void add(Arrival arrival, Report report) {
        reports.add(new Filed(arrival, report));
    }

    List<News> apply() {
        List<News> news =
                reports.stream().map(filed -> sort(filed.arrival, filed.report)).toList();
        coverageTracker.forEach((site, marks) -> {
            if (movedSites.contains(site)) {
                shared.changes.accept(marks.save(view, site));
            }
        });
        byWindow.forEach((window, pending) -> apply(new WindowId(view, window), pending));
        return news.stream().map(this::inLightOfPressure).toList();
    }

    /** The windows that it has changed, and that are {@linkplain WindowTotalsBudget#isWorthLimiting worth limiting}. */
    List<WindowId> grown() {
        return grown;
    }

    /** Sorts a report's contents by window, and moves the site's coverage marks. Its news names windows only once those are applied. */
    private News sort(Arrival arrival, Report report) {
        long marksBytes = coverageTracker.get(arrival.site()) instanceof CoverageTracker old ? old.heapBytes() : 0;
        CoverageTracker marks = coverageTracker.computeIfAbsent(arrival.site(), _ -> new CoverageTracker());
        var statuses = new TreeMap<Span, Status>();
        report.statuses().forEach(status -> statuses.put(status.window(), status));
        SortedMap<Span, List<Partial>> blocks = blocksByWindow(report);
        var changed = new TreeSet<Span>();
        blocks.forEach((window, partials) -> {
            Status status = statuses.get(window);
            long through = status != null && status.sealedAt() != Status.OPEN ? status.sealedAt() : report.position();
            boolean advances = through > marks.through(window).orElse(-1);
            var update = new Update(arrival.site(), arrival.chain(), arrival.number(), advances, status, partials);
            byWindow.computeIfAbsent(window, _ -> new ArrayList<>(1)).add(new Pending(update, report.shape(), changed));
        });
        long grownFrom = marks.advance(arrival.chain(), report, arrival.cutAt().applyAsLong(report.position()));
        shared.quota.addCoverageMarks(arrival.site(), marks.heapBytes() - marksBytes);
        if (grownFrom != Long.MAX_VALUE || !statuses.isEmpty()) {
            movedSites.add(arrival.site());
        }
        boolean unfinished = !statuses.isEmpty()
                && statuses.size() == blocks.size()
                && report.statuses().stream()
                        .allMatch(status ->
                                status.withheld() != null && status.withheld().pressed());
        return new News(view, shared.siteNumbers.setOf(Stream.of(arrival.site())), changed, unfinished, grownFrom);
    }

    /** It has every window that the report names. */
    private static SortedMap<Span, List<Partial>> blocksByWindow(Report report) {
        var blocks = new TreeMap<Span, List<Partial>>();
        report.statuses().forEach(status -> blocks.put(status.window(), new ArrayList<>(1)));
        for (Block block : report.blocks()) {
            block.windows()
                    .forEach(window -> blocks.computeIfAbsent(window, _ -> new ArrayList<>(1))
                            .add(block.totals()));
        }
        return blocks;
    }

    /**
     * Two shapes can meet only if a site has lied about a view before the hub knew it. The window then starts over, and its
     * sites are asked again, since none must count as empty because its totals were dropped.
     */
    private void apply(WindowId id, List<Pending> pending) {
        WindowTotals windowTotals = shared.windowCache.findOrAdd(id, pending.getFirst().shape, shared.changes);
        var updates = new ArrayList<Update>();
        for (Pending next : pending) {
            if (!windowTotals.shape().equals(next.shape)) {
                updates.clear();
                shared.windowCache.discardAsLost(id, shared.changes);
                windowTotals = shared.windowCache.findOrAdd(id, next.shape, shared.changes);
            }
            if (!windowTotals.onlyLengthensTail(next.update)) {
                next.changed.add(id.window());
            }
            updates.add(next.update);
        }
        applyAndCharge(windowTotals, updates);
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
    private void applyAndCharge(WindowTotals windowTotals, List<Update> updates) {
        long bytesBefore = windowTotals.diskBytes();
        Optional<Long> tailBytes =
                shared.workerPool.attempt(windowTotals.id().window(), () -> applyAndRewrite(windowTotals, updates));
        if (tailBytes.isEmpty()) {
            shared.windowCache.discardAsLost(windowTotals.id(), shared.changes);
        }
        WindowTotalsCharge charge = shared.windowCache.chargeOf(windowTotals.id());
        shared.quota.add(charge.site(), Usage.NONE.minus(charge.usage()));
        charge.onApplied(
                Collections.max(updates, Comparator.comparingLong(Update::bytes))
                        .site(),
                bytesBefore,
                windowTotals.diskBytes(),
                tailBytes.orElse(0L),
                windowTotals.objectBytes() > shared.heapBytes / 8 ? 2 * windowTotals.objectBytes() : 0);
        shared.quota.add(charge.site(), charge.usage());
    }

    private long applyAndRewrite(WindowTotals windowTotals, List<Update> updates) {
        long tailBytes = windowTotals.apply(
                updates, shared.budget.full().contains(windowTotals.id()), shared.workerPool, shared.changes);
        windowTotals.rewriteIfLong(SMALL_SITE_TOTALS_BYTES, shared.changes);
        if (windowTotals.isLong()) {
            synchronized (shared) {
                windowTotals.rewriteIfLong(shared.heapBytes / 16, shared.changes);
            }
        }
        return tailBytes;
    }

    /** That one site has finished a window changes little while another is still pressed for room. */
    private News inLightOfPressure(News news) {
        boolean unfinished = news.unfinished() || (!news.named().isEmpty() && pressed.containsAll(news.named()));
        return new News(view, news.sites(), news.named(), unfinished, news.grownFrom());
    }
}
