package skycube.hub.ledger;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.WindowSeries;
import skycube.hub.model.SiteNumbers;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WorkerPool;

/**
 * Holds the {@link SiteViewCoverage} of every view at every site. A frame moves thousands of views to a few new coverages, so the table is stored
 * in pages, each for one site and a run of views:
 *
 * <pre>
 * key    the table's byte, the site, the page's number
 * value  the page's distinct coverages; for each place, 0 or else one more than the index of its coverage and then the view's id
 * </pre>
 */
final class CoverageTable {
    private static final StoreTable PAGES = StoreTable.COVERAGE_PAGES;
    private static final int PAGE_VIEWS = SiteCoveragePages.PAGE_VIEWS;
    private static final long MARK_BYTES = 200;

    /** All else that a hub keeps for a view of one site, if no other site has that view: its row, shape and meters. */
    private static final long VIEW_BYTES = 1_600;

    private static final ViewCoverage UNREPORTED = new ViewCoverage(0, -1, List.of());

    private final SiteNumbers siteNumbers;
    private final Map<String, Long> heardSeals = new HashMap<>();
    private final Long2ObjectOpenHashMap<ViewCoverage> byView = new Long2ObjectOpenHashMap<>();
    private final List<@Nullable ViewCoverage> byNumber = new ArrayList<>();
    private final BitSet usedNumbers = new BitSet();
    private final List<SiteCoveragePages> sites = new ArrayList<>();

    CoverageTable(Store store, SiteNumbers siteNumbers, Consumer<Store.Change> migration) {
        this.siteNumbers = siteNumbers;
        store.scan(PAGES.prefix(), this::readPage);
        sites.forEach(site -> site.takeUnsaved(_ -> {}));
        // Earlier releases stored one entry for each view and site.
        store.scan(StoreTable.COVERAGE.prefix(), (key, value) -> {
            var in = new ByteReader(key);
            in.oneByte();
            long view = in.fixed();
            int site = siteNumbers.of(in.text());
            set(rowFor(view, site), site, SiteViewCoverage.read(new ByteReader(value)));
        });
        if (sites.stream().anyMatch(SiteCoveragePages::hasUnsaved)) {
            migration.accept(new Store.Delete(StoreTable.COVERAGE.prefix()));
            save(migration);
        }
    }

    /** For reading only. */
    ViewCoverage of(long view) {
        return byView.getOrDefault(view, UNREPORTED);
    }

    void onSealHeard(String site, long sealedBefore) {
        heardSeals.put(site, sealedBefore);
    }

    /** How far the site had sealed by its last frame since the hub started, or the greatest long if there was none. */
    long heardSealOf(String site) {
        return heardSeals.getOrDefault(site, Long.MAX_VALUE);
    }

    /** The view's row, made ready for that site. */
    ViewCoverage rowFor(long view, int site) {
        return prepare(
                byView.get(view) instanceof ViewCoverage row ? row : add(view, usedNumbers.nextClearBit(0)), site);
    }

    /** Once their rows are ready, different sites may be set and saved at the same time. */
    void set(ViewCoverage row, int site, @Nullable SiteViewCoverage next) {
        if (next != null || site < sites.size()) {
            sites.get(site).set(row.number, next);
        }
        if (next != null && next.hasUnreportedMarks() && !row.hasUnreportedMarks) {
            row.hasUnreportedMarks = true;
        }
    }

    void copyRow(long fromView, long toView) {
        ViewCoverage source = of(fromView);
        for (int site = 0; site < source.siteLimit(); site++) {
            if (source.of(site) instanceof SiteViewCoverage known) {
                set(rowFor(toView, site), site, known);
            }
        }
    }

    void drop(String site) {
        rows().forEach(row -> set(row, siteNumbers.of(site), null));
    }

    /** At most what the table takes, if no views were in step. */
    long heapBytes() {
        return VIEW_BYTES * byView.size()
                + MARK_BYTES
                        * sites.stream().mapToLong(SiteCoveragePages::marks).sum();
    }

    /** At most what it would take for that site alone. */
    long heapBytesOf(String name) {
        int number = siteNumbers.find(name);
        return number < 0 || number >= sites.size()
                ? 0
                : VIEW_BYTES * sites.get(number).views()
                        + MARK_BYTES * sites.get(number).marks();
    }

    /** Drops the marks that say nothing of any unfinished window, and the views that no query needs and a site has abandoned. */
    void tidy(LongFunction<List<WindowSeries>> unfinished, WorkerPool workerPool) {
        var byNeed = new LinkedHashMap<List<WindowSeries>, List<ViewCoverage>>();
        for (ViewCoverage row : rows().toList()) {
            List<WindowSeries> needed = unfinished.apply(row.view);
            if (row.hasUnreportedMarks || needed.isEmpty()) {
                row.hasUnreportedMarks = false;
                byNeed.computeIfAbsent(needed, _ -> new ArrayList<>()).add(row);
            }
        }
        workerPool.forEach(
                IntStream.range(0, byNeed.isEmpty() ? 0 : sites.size()).boxed().toList(),
                site -> byNeed.forEach((needed, rows) -> tidy(site, rows, needed)));
        for (ViewCoverage row : rows().filter(ViewCoverage::isEmpty).toList()) {
            byView.remove(row.view);
            byNumber.set(row.number, null);
            usedNumbers.clear(row.number);
        }
    }

    /** Hands over the pages that have changed. */
    void save(Consumer<Store.Change> changes) {
        for (int site = 0; site < sites.size(); site++) {
            save(site, changes);
        }
    }

    void save(int site, Consumer<Store.Change> changes) {
        if (site < sites.size()) {
            sites.get(site).takeUnsaved(page -> changes.accept(writePage(site, page)));
        }
    }

    /** Views that are in step share a coverage, so that is tidied once, and they go on sharing it. */
    private void tidy(int site, List<ViewCoverage> rows, List<WindowSeries> needed) {
        long sealedBefore = needed.isEmpty() ? heardSealOf(siteNumbers.nameOf(site)) : Long.MAX_VALUE;
        var tidied = new IdentityHashMap<SiteViewCoverage, @Nullable SiteViewCoverage>(4);
        for (ViewCoverage row : rows) {
            if (row.of(site) instanceof SiteViewCoverage old) {
                set(row, site, tidied.computeIfAbsent(old, _ -> {
                    SiteViewCoverage pruned = old.hasUnreportedMarks() ? old.pruned(needed) : old;
                    return sealedBefore == Long.MAX_VALUE ? pruned : pruned.unlessAbandoned(sealedBefore);
                }));
            }
        }
    }

    private Stream<ViewCoverage> rows() {
        return usedNumbers.stream().mapToObj(number -> requireNonNull(byNumber.get(number)));
    }

    private ViewCoverage prepare(ViewCoverage row, int site) {
        while (sites.size() <= site) {
            sites.add(new SiteCoveragePages());
        }
        return row;
    }

    private ViewCoverage add(long view, int number) {
        var row = new ViewCoverage(view, number, sites);
        while (byNumber.size() <= number) {
            byNumber.add(null);
        }
        byNumber.set(number, row);
        usedNumbers.set(number);
        byView.put(view, row);
        return row;
    }

    @SuppressWarnings("ReferenceEquality")
    private Store.Change writePage(int site, int page) {
        var indexes = new IdentityHashMap<SiteViewCoverage, Integer>();
        var distinct = new ArrayList<SiteViewCoverage>();
        var places = new ByteWriter(10 * PAGE_VIEWS);
        SiteViewCoverage last = null;
        int index = 0;
        for (int number = page * PAGE_VIEWS; number < Math.min(byNumber.size(), (page + 1) * PAGE_VIEWS); number++) {
            if (sites.get(site).get(number) instanceof SiteViewCoverage coverage) {
                index = coverage == last ? index : indexes.computeIfAbsent(coverage, _ -> distinct.size());
                last = coverage;
                if (index == distinct.size()) {
                    distinct.add(coverage);
                }
                places.varint(1 + index).fixed(requireNonNull(byNumber.get(number)).view);
            } else {
                places.varint(0);
            }
        }
        byte[] key = PAGES.key().text(siteNumbers.nameOf(site)).fixed(page).toArray();
        var out = new ByteWriter();
        out.list(distinct, coverage -> coverage.write(out)).raw(places.buffer(), 0, places.size());
        return distinct.isEmpty() ? new Store.Delete(key) : new Store.Put(key, out.toArray());
    }

    private void readPage(byte[] key, byte[] value) {
        var name = new ByteReader(key);
        name.oneByte();
        int site = siteNumbers.of(name.text());
        var in = new ByteReader(value);
        List<SiteViewCoverage> distinct = in.list(() -> SiteViewCoverage.read(in));
        for (int number = Math.toIntExact(name.fixed() * PAGE_VIEWS); in.remaining() > 0; number++) {
            int index = in.below(distinct.size() + 1);
            if (index > 0) {
                long view = in.fixed();
                set(
                        prepare(byView.get(view) instanceof ViewCoverage row ? row : add(view, number), site),
                        site,
                        distinct.get(index - 1));
            }
        }
    }
}
