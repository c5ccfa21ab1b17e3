package skycube.hub.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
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
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.hub.model.HeapShare;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.SiteNumbers;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WorkerPool;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.LogHistory;

/**
 * Holds every site's totals, and makes all changes to them. Reports take effect in memory first, and reach the disk as one
 * {@link Commit}. The totals can be read only through {@link #synced}.
 */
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
     * @param sites by their {@link SiteNumbers}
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
    private final SiteNumbers siteNumbers;

    private final CoverageTable coverage;
    private final SyncedWindows synced;

    public WindowStore(Store store, WorkerPool workerPool, HubCapacity capacity, Now now) {
        this.store = store;
        this.workerPool = workerPool;
        heapBytes = Math.max(LEAST_HEAP_BYTES, capacity.heapBytes());
        siteNumbers = new SiteNumbers(workerPool.hubThread());
        AtomicWrite.recover(store);
        windowCache = new WindowCache(store, workerPool, heapBytes, now);
        quota = new SiteQuota(capacity.heapBytes(), store);
        budget = new WindowTotalsBudget(capacity, store, windowCache);
        AtomicWrite migration = newWrite();
        coverage = new CoverageTable(store, siteNumbers, migration);
        migration.commit();
        synced = new SyncedWindows(
                windowCache,
                coverage,
                budget,
                siteNumbers,
                workerPool.hubThread(),
                HeapShare.EVALUATIONS.of(heapBytes),
                Commit.empty(store));
    }

    public SyncedWindows synced() {
        return synced;
    }

    /** See {@link skycube.wire.Feature#PACKED_WINDOW_ENTRIES}. */
    public void setPacking(boolean isAllowed) {
        windowCache.setForm(isAllowed ? StoredCells.PACKED : StoredCells.PLAIN);
    }

    /** Forgets all totals of a site that has lost data. */
    public void dropSite(String site) {
        // The coverage marks go first: with a coverage mark, a window without the site's totals would count as empty
        // after a crash.
        dropCoverageMarks(site);
        windowCache.forEach(windowTotals -> removeSiteTotals(windowTotals, site));
        recountQuota();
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
        AtomicWrite changes = beginDiscarding();
        coverage.drop(site);
        coverage.save(changes);
        changes.commit();
    }

    /** Migrates the totals of a release without nulls. Call it at the start, once the views are known. */
    public void addNullCounts(LongFunction<Optional<ViewShape>> shapeOfView) {
        windowCache.addNullCounts(shapeOfView);
    }

    /** Gives a view that no site has reported yet the totals and the coverage of another. Call it at the start, before {@link #addNullCounts}. */
    public void copyView(long from, long to, TotalsMapping mapping) {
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
        AtomicWrite changes = beginDiscarding();
        ids.forEach(id -> windowCache.discardAsLost(id, changes));
        changes.commit();
    }

    /** Syncs what it has learned. Empty if the copy is ahead of this hub's totals, and must be offered again later. */
    public Optional<News> learnFrom(WindowId id, String site, IncomingSiteTotals copy) {
        Commit commit = beginCommit();
        if (!(windowCache.find(id) instanceof WindowTotals windowTotals
                && windowTotals.learnFrom(site, copy, commit.changes()))) {
            commit.onNothingChanged();
            return Optional.empty();
        }
        var news = new News(
                id.view(),
                siteNumbers.setOf(Stream.of(site)),
                Set.of(id.window()),
                false,
                Long.MAX_VALUE,
                true,
                windowTotals.keys().size());
        List<News> learnt = commit.applied(List.of(news)).sync();
        windowCache.onChanged(windowTotals);
        return Optional.of(learnt.getFirst());
    }

    /**
     * Applies the frames in memory. Another thread may sync the result.
     *
     * @param alongside other changes, which reach the disk if and only if the frames do
     * @param copies how many copies of a window's totals the answers that rest on it hold
     */
    public Commit apply(List<Arrival> arrivals, List<Store.Change> alongside, ToIntFunction<WindowId> copies) {
        Commit commit = beginCommit();
        var shared = new ViewReportApplier.Shared(windowCache, budget, quota, workerPool, heapBytes, commit.changes());
        List<ViewReportApplier> views = sortByView(arrivals, shared);
        alongside.forEach(commit.changes());
        windowCache.leaveRoomFor(coverage.heapBytes()
                + arrivals.stream().mapToLong(one -> one.frame().heapBytes()).sum());
        List<List<News>> news = workerPool.map(views, ViewReportApplier::apply);
        windowCache.leaveRoomFor(coverage.heapBytes());
        budget.onGrown(views.stream().flatMap(view -> view.grown().stream()).toList(), copies);
        return commit.applied(news.stream().flatMap(List::stream).toList());
    }

    /** Applies the frames and syncs them, with no other changes. */
    public List<News> commit(List<Arrival> arrivals, ToIntFunction<WindowId> copies) {
        return apply(arrivals, List.of(), copies).sync();
    }

    /** Takes the sealed windows out of memory that no open answer needs. */
    public void release(Predicate<WindowId> isNeeded) {
        synced.onChanging(Commit.empty(store));
        windowCache.release(isNeeded);
    }

    /**
     * Leaves nothing in memory of the idle windows that wait for a site. Once no window on a shelf is needed, it takes them up again
     * for {@link #tidy} to throw away.
     *
     * @param unfinished by view, each query's windows from the oldest that is not final on
     * @param isAbsent whether a site is in service, but out of reach
     */
    public void shelve(
            Predicate<WindowId> isParked, LongFunction<List<WindowSeries>> unfinished, Predicate<String> isAbsent) {
        synced.onChanging(Commit.empty(store));
        windowCache.shelve(LINGER_MILLIS, isParked, isAbsent);
        windowCache.recallUnneeded(
                view -> unfinished.apply(view).stream()
                        .mapToLong(WindowSeries::first)
                        .reduce(Long.MAX_VALUE, Math::min),
                isAbsent);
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
        AtomicWrite changes = beginDiscarding();
        windowCache.trim(memoryBytes, now);
        coverage.tidy(unfinished, workerPool);
        coverage.save(changes);
        for (WindowId id : windowCache.unusedFor(LINGER_MILLIS, isNeeded)) {
            budget.onDiscarded(id);
            windowCache.discard(id, siteThatCovers(id, hasLeftBy), changes);
        }
        changes.commit();
        recountQuota();
    }

    private Commit beginCommit() {
        var commit = new Commit(store, newWrite());
        synced.onChanging(commit);
        return commit;
    }

    /** Changes that only take totals away need no sync. If a crash undoes them, the hub knows more and not less. */
    private AtomicWrite beginDiscarding() {
        synced.onChanging(Commit.empty(store));
        return newWrite();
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
        windowCache.forEachCharge(quota::add);
    }

    /** Moves each view's coverage, and hands its reports to the view's applier. */
    private List<ViewReportApplier> sortByView(List<Arrival> arrivals, ViewReportApplier.Shared shared) {
        var bySite = new LinkedHashMap<Integer, SiteReportsInCommit>();
        for (Arrival arrival : arrivals) {
            coverage.onSealHeard(arrival.site(), arrival.progress().sealedBefore());
            bySite.computeIfAbsent(siteNumbers.of(arrival.site()), SiteReportsInCommit::new)
                    .add(arrival);
        }
        List<SiteReportsInCommit> sites = List.copyOf(bySite.values());
        Iterator<LongList> newViews =
                workerPool.map(sites, site -> site.newViews(coverage)).iterator();
        sites.forEach(site -> newViews.next().forEach(view -> coverage.rowFor(view, site.site())));
        workerPool.forEach(sites, site -> {
            site.moveCoverage(coverage);
            coverage.save(site.site(), shared.changes());
        });
        var appliers = new Int2ObjectLinkedOpenHashMap<ViewReportApplier>();
        sites.forEach(site -> site.forEach((filed, view) -> appliers.computeIfAbsent(
                        view, _ -> new ViewReportApplier(filed.report().view(), shared))
                .add(filed)));
        // The largest begin first, so that no thread is left alone with one at the end.
        return appliers.values().stream()
                .sorted(Comparator.comparing(ViewReportApplier::isSmall))
                .toList();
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
