package skycube.hub.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.NumberedKeySet;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.hub.model.HeapShare;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.SiteNumbers;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WorkerPool;
import skycube.wire.FleetSite;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.LogHistory;
import skycube.wire.Report;

/** Holds every site's totals. Reports take effect in memory and reach the disk in one step, {@link #commit}. */
public final class WindowStore {
    /** The other hub may still be asking about a window that is final here. */
    public static final long LINGER_MILLIS = 20_000;

    /** A smaller heap is given its limits as if it were this large, since a few windows would exceed them. */
    private static final long LEAST_HEAP_BYTES = 64 << 20;

    /**
     * @param log the history that the chain comes from, in its first frame
     * @param cutAt by position, when the site is last known to have had no later batch, by this hub's elapsed time
     */
    public record Arrival(
            String site,
            FrameChainId chain,
            long number,
            FrameMessage.Progress progress,
            Optional<LogHistory> log,
            LongUnaryOperator cutAt,
            Frame frame) {}

    /**
     * Which of a view's windows have changed for some sites: those named, and all that start at {@code grownFrom} or later.
     *
     * @param sites by their {@link #siteNumbers}
     * @param unfinished whether more of them is on its way
     * @param hasStatuses false if no window has begun, been sealed, or had anything withheld
     * @param mostKeys no named window has more keys than this
     */
    public record News(
            long view,
            BitSet sites,
            Set<Span> named,
            boolean unfinished,
            long grownFrom,
            boolean hasStatuses,
            int mostKeys) {}

    private final Store store;
    private final WorkerPool workerPool;

    private final WindowCache windowCache;
    private final WindowTotalsBudget budget;
    private final SiteQuota quota;
    private final long heapBytes;
    private final SiteNumbers siteNumbers = new SiteNumbers();

    private final CoverageTable coverage;
    private final LogProgressStore logs;

    public WindowStore(Store store, WorkerPool workerPool, HubCapacity capacity, Now now) {
        this.store = store;
        this.workerPool = workerPool;
        heapBytes = Math.max(LEAST_HEAP_BYTES, capacity.heapBytes());
        AtomicWrite.recover(store);
        windowCache = new WindowCache(store, workerPool, heapBytes, now);
        quota = new SiteQuota(capacity.heapBytes(), store);
        budget = new WindowTotalsBudget(capacity, store, windowCache);
        AtomicWrite migration = newWrite();
        coverage = new CoverageTable(store, siteNumbers, migration);
        migration.commit();
        logs = new LogProgressStore(store);
    }

    /** The numbers by which all parts of the hub know the sites. */
    public SiteNumbers siteNumbers() {
        return siteNumbers;
    }

    public CountedLogPrefix knownLog(String site) {
        return logs.of(site);
    }

    /** Forgets all totals of the site if it has lost data since they came. Returns whether it did. */
    public boolean applyLosses(FleetSite site) {
        String name = site.name();
        if (site.losses().isEmpty()
                || site.losses().getLast().epoch() == knownLog(name).lossEpoch()) {
            return false;
        }
        // The coverage marks go first: with a coverage mark, a window without the site's totals would count as empty
        // after a crash.
        dropCoverageMarks(name);
        windowCache.forEach(windowTotals -> removeSiteTotals(windowTotals, name));
        recountQuota();
        store.write(logs.onLoss(name, site.losses().getLast()));
        store.sync();
        return true;
    }

    /** How many series the site's coverage marks of that view have. Each report of the view goes through them. */
    public int markedSeries(String site, long view) {
        return coverage.of(view).of(siteNumbers.find(site)) instanceof SiteViewCoverage known
                ? known.marks().size()
                : 0;
    }

    public long freeDiskBytes() {
        return store.freeBytes();
    }

    /** Why the hub has no room for more of that site's totals, if it has none. */
    public Optional<String> excessOf(String site) {
        return quota.excessOf(site, coverage.heapBytesOf(site));
    }

    /** The site's present chain must be dropped too, since its next report would claim every window of its series. */
    public void dropCoverageMarks(String site) {
        coverage.drop(site);
        AtomicWrite changes = newWrite();
        coverage.save(changes);
        changes.commit();
    }

    public @Nullable WindowTotals totalsOf(WindowId id) {
        return windowCache.find(id);
    }

    /** Whether {@link #totalsOf} would return it without reading the disk. Those in use are. */
    public boolean isInMemory(WindowId id) {
        return windowCache.isInMemory(id);
    }

    /** Whether those keys, or a snapshot of them, belong to that window as it is in memory. */
    public boolean sharesKeys(WindowId id, NumberedKeySet keys) {
        return windowCache
                .ifInMemory(id)
                .filter(windowTotals -> windowTotals.keys().lineage() == keys.lineage())
                .isPresent();
    }

    /** Whether some site holds back part of that window. */
    public boolean withholds(WindowId id) {
        WindowTotals windowTotals = windowCache.find(id);
        return windowTotals != null && windowTotals.withholds();
    }

    /** Looks up once what all sites share of that window. Any thread may use the result until the next commit or tidying. */
    public SiteContributionReader reader(WindowId id, @Nullable WindowTotals windowTotals) {
        return new SiteContributionReader(
                id.window(), windowTotals, coverage.of(id.view()), windowCache.wasCleared(id), siteNumbers, logs);
    }

    public Optional<SiteContribution> contribution(
            SiteLocation place, WindowId id, @Nullable WindowTotals windowTotals) {
        return reader(id, windowTotals).contribution(place);
    }

    public boolean isFollowed(String site, FrameChainId chain, WindowId id) {
        return reader(id, null).isFollowed(site, chain);
    }

    /** The windows that have, or are bound to get, more groups than one may hold. */
    public Set<WindowId> full() {
        return budget.full();
    }

    /** How far the site had sealed by the last frame that is stored, or the greatest long if that is not known. */
    public long newestSealOf(String site) {
        return logs.newestSealOf(site);
    }

    /** How far the hub has heard the site seal in any history whose loss was accepted, or 0. */
    public long lostSealOf(String site) {
        return logs.lostSealOf(site);
    }

    public void markFull(WindowId id) {
        budget.markFull(id);
    }

    /**
     * Whether a failure has cost that window totals which answers may have shown. It fills again as the sites repeat the
     * window, but only a final answer is sure not to regress from those.
     */
    public boolean hasLostTotals(WindowId id) {
        return windowCache.hasLostTotals(id);
    }

    /** Migrates the totals of a release without nulls. Call it at the start, once the views are known. */
    public void addNullCounts(LongFunction<Optional<ViewShape>> shapeOfView) {
        windowCache.addNullCounts(shapeOfView);
    }

    /** Gives a view that no site has reported yet the totals and the coverage of another. Call it at the start, before {@link #addNullCounts}. */
    public void copyView(long from, long to, LegacyTotalsMapping mapping) {
        copyUnlessReported(from, to);
        windowCache.rearrange(to, mapping);
    }

    private void copyUnlessReported(long from, long to) {
        if (from == to || !coverage.of(to).isEmpty()) {
            return;
        }
        AtomicWrite changes = newWrite();
        for (StoreTable table : List.of(StoreTable.WINDOW_INDEX, StoreTable.WINDOW_ENTRIES)) {
            byte[] prefix = table.key().fixed(from).toArray();
            store.scan(prefix, (key, value) -> {
                byte[] copy = key.clone();
                System.arraycopy(table.key().fixed(to).toArray(), 0, copy, 0, prefix.length);
                changes.accept(new Store.Put(copy, value));
            });
        }
        coverage.copyRow(from, to);
        coverage.save(changes);
        changes.commit();
        windowCache.readIndex(StoreTable.WINDOW_INDEX.key().fixed(to).toArray());
    }

    /** Notes that answers for those windows were shown from totals which they no longer have. */
    public void markLost(Stream<WindowId> ids) {
        AtomicWrite changes = newWrite();
        ids.forEach(id -> windowCache.discardAsLost(id, changes));
        changes.commit();
    }

    /**
     * One site's totals, for the other hub to {@link #learnFrom}. Empty if there are none, or if without their keys they take more of the
     * heap than an evaluation may, so that no reader can have seen them.
     */
    public Optional<OutgoingSiteTotals> copyOf(WindowId id, String site) {
        return Optional.ofNullable(windowCache.find(id))
                .flatMap(windowTotals -> windowTotals.copyOf(site, HeapShare.EVALUATIONS.of(heapBytes)));
    }

    /** Syncs what it has learned. Empty if the copy is ahead of this hub's totals, and must be offered again later. */
    public Optional<News> learnFrom(WindowId id, String site, IncomingSiteTotals copy) {
        AtomicWrite changes = newWrite();
        if (!(windowCache.find(id) instanceof WindowTotals windowTotals
                && windowTotals.learnFrom(site, copy, changes))) {
            return Optional.empty();
        }
        changes.commit();
        store.sync();
        windowCache.onChanged(windowTotals);
        return Optional.of(new News(
                id.view(),
                siteNumbers.setOf(Stream.of(site)),
                Set.of(id.window()),
                false,
                Long.MAX_VALUE,
                true,
                windowTotals.keys().size()));
    }

    /**
     * Applies the frames and syncs them.
     *
     * @param copies how many copies of a window's totals the answers that rest on it hold
     */
    public List<News> commit(List<Arrival> arrivals, ToIntFunction<WindowId> copies) {
        AtomicWrite changes = newWrite();
        var shared = new ViewReportApplier.Shared(windowCache, budget, quota, workerPool, heapBytes, changes);
        List<ViewReportApplier> views = sortByView(arrivals, shared);
        arrivals.forEach(arrival -> logs.onArrival(arrival).forEach(changes));
        windowCache.leaveRoomFor(coverage.heapBytes()
                + arrivals.stream().mapToLong(one -> one.frame().heapBytes()).sum());
        List<List<News>> news = workerPool.map(views, ViewReportApplier::apply);
        windowCache.leaveRoomFor(coverage.heapBytes());
        budget.onGrown(views.stream().flatMap(view -> view.grown().stream()).toList(), copies);
        changes.commit();
        store.sync();
        return news.stream().flatMap(List::stream).toList();
    }

    /** Takes the sealed windows out of memory that no answer needs any more. */
    public void release(Predicate<WindowId> isNeeded) {
        windowCache.release(isNeeded);
    }

    /**
     * Throws away what no answer needs any more, and keeps memory within bounds.
     *
     * @param unfinished by view, each query's windows from the oldest that is not final on
     * @param hasLeftBy whether a site is retired or written off for a window, so that its coverage mark does not count there
     */
    public void tidy(
            Predicate<WindowId> isNeeded,
            LongFunction<List<WindowSeries>> unfinished,
            BiPredicate<String, Span> hasLeftBy,
            long memoryBytes,
            Now now) {
        windowCache.trim(memoryBytes, now);
        AtomicWrite changes = newWrite();
        coverage.tidy(unfinished, logs);
        coverage.save(changes);
        for (WindowId id : windowCache.unusedFor(LINGER_MILLIS, isNeeded)) {
            budget.onDiscarded(id);
            windowCache.discard(id, siteThatCovers(id, hasLeftBy), changes);
        }
        changes.commit();
        recountQuota();
    }

    private AtomicWrite newWrite() {
        return new AtomicWrite(store, HeapShare.STORE_WRITE.of(heapBytes));
    }

    /** A window that only this site had goes too. */
    private void removeSiteTotals(WindowTotals windowTotals, String site) {
        AtomicWrite changes = newWrite();
        windowTotals.remove(site, changes);
        if (!windowTotals.hasSiteTotals() && !windowCache.wasCleared(windowTotals.id())) {
            budget.onDiscarded(windowTotals.id());
            windowCache.discard(windowTotals.id(), Optional.empty(), changes);
        }
        changes.commit();
    }

    private void recountQuota() {
        quota.clear();
        windowCache.charges().forEach(charge -> quota.add(charge.site(), charge.usage()));
    }

    /** Moves each view's coverage, and hands its reports to the view's applier. */
    private List<ViewReportApplier> sortByView(List<Arrival> arrivals, ViewReportApplier.Shared shared) {
        var appliers = new Int2ObjectLinkedOpenHashMap<ViewReportApplier>();
        var bySite = new LinkedHashMap<Integer, List<ReportInCommit>>();
        for (Arrival arrival : arrivals) {
            int site = siteNumbers.of(arrival.site());
            List<ReportInCommit> ofSite = bySite.computeIfAbsent(site, _ -> new ArrayList<>());
            for (Report report : arrival.frame().reports()) {
                var filed = new ReportInCommit(arrival, site, report, coverage.rowFor(report.view(), site));
                ofSite.add(filed);
                appliers.computeIfAbsent(filed.row.number, _ -> new ViewReportApplier(report.view(), shared))
                        .add(filed);
            }
        }
        workerPool.forEach(List.copyOf(bySite.entrySet()), site -> {
            ReportInCommit.moveCoverage(site.getValue(), coverage);
            coverage.save(site.getKey(), shared.changes());
        });
        return List.copyOf(appliers.values());
    }

    private Optional<String> siteThatCovers(WindowId id, BiPredicate<String, Span> hasLeftBy) {
        ViewCoverage row = coverage.of(id.view());
        return IntStream.range(0, row.siteLimit())
                .filter(site -> row.of(site) instanceof SiteViewCoverage marks && marks.through(id.window()) >= 0)
                .mapToObj(siteNumbers::nameOf)
                .filter(site -> !hasLeftBy.test(site, id.window()))
                .findFirst();
    }
}
