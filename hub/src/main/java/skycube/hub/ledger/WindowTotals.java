package skycube.hub.ledger;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.hub.ledger.WindowSiteTotalsTable.Sum;
import skycube.hub.ledger.WindowTotalsFormat.Entry;
import skycube.hub.model.Store;
import skycube.hub.model.WorkerPool;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/**
 * All sites' totals for one window of one view, over one set of keys, so that merging them is arithmetic on arrays.
 *
 * <p>On disk it is its {@link WindowTotalsFormat}, and replaying them gives what it holds in memory. A body is its {@link Kind}, and what that names.
 */
final class WindowTotals {
    enum Kind {
        /** A {@link PendingUpdate}. */
        POSTING,
        /** A whole {@link SiteTotals}. These replace the entries so far, once they have grown long. */
        SITE_TOTALS,
        /** Earlier releases wrote these, and nothing reads them. */
        TAIL,
        /** Totals that were copied from the other hub, as an {@link IncomingSiteTotals}. */
        LESSON,
        /** A {@link PendingUpdate} whose cells are {@link StoredCells#PACKED}. */
        PACKED_POSTING;

        ByteWriter body() {
            return body(64);
        }

        ByteWriter body(int expectedBytes) {
            return new ByteWriter(expectedBytes).oneByte(ordinal());
        }
    }

    /** Too few to be worth handing to other threads. */
    private static final long FEW_CELLS = 20_000;

    private static final long EMPTY_BYTES = 600;

    private final WindowId id;
    private final ViewShape shape;
    private final NumberedKeySet keys = new NumberedKeySet();
    private final WindowGroupFinder groups;
    private final StoredCells form;
    private final WindowTotalsFormat entries;
    private final WindowSiteTotalsTable bySite = new WindowSiteTotalsTable();
    private final MergedTotals merged;

    private long bytesWhenLastGrown;

    /**
     * A site's totals are touched about once a second, so each of their objects is a cache miss. A short loop over the sites first lets those
     * overlap. Java has no prefetch, so the words are summed into a field to keep the reads.
     */
    @SuppressWarnings("unused")
    private long fetched;

    /** For a window that shares no numbers with others. */
    WindowTotals(WindowId id, ViewShape shape) {
        this(id, shape, StoredCells.PLAIN, ViewKeyNumbers::new);
    }

    /** @param form for the entries that it adds. It cannot change while the window is in memory, since packed entries refer to earlier ones. */
    WindowTotals(WindowId id, ViewShape shape, StoredCells form, Supplier<ViewKeyNumbers> numbersOfView) {
        this.form = form;
        groups = new WindowGroupFinder(keys, shape, numbersOfView);
        this.id = id;
        this.shape = shape;
        merged = new MergedTotals(shape);
        entries = new WindowTotalsFormat(id, keys);
    }

    WindowId id() {
        return id;
    }

    ViewShape shape() {
        return shape;
    }

    NumberedKeySet keys() {
        return keys;
    }

    Optional<ViewKeyNumbers> keyNumbers() {
        return groups.numbers();
    }

    @Nullable
    SiteTotals siteTotals(String site) {
        return bySite.find(site);
    }

    /** Each group counts once for each site that has it. */
    long groupsOfAllSites() {
        return bySite.get(Sum.GROUPS);
    }

    boolean isPressed() {
        return bySite.get(Sum.PRESSED_SITES) > 0;
    }

    boolean withholds() {
        return bySite.get(Sum.WITHHOLDING_SITES) > 0;
    }

    /** How many sites have sealed it. */
    int sealedSites() {
        return bySite.size() - (int) bySite.get(Sum.OPEN_SITES);
    }

    /** Whether some site that has reported the window has yet to seal it. */
    boolean isOpen() {
        return bySite.get(Sum.OPEN_SITES) > 0;
    }

    /**
     * Whether the window may come to have more keys than that. Ask only of a large window, which is a flood's: there,
     * each withheld record may be a group of its own.
     */
    boolean outgrows(long mostKeys) {
        List<Withheld> held = withheld();
        double records =
                held.stream().mapToDouble(withheld -> withheld.totals()[0]).sum();
        long pressed = held.stream().filter(Withheld::pressed).count();
        return keys.size() + records * Math.max(1, pressed / 8.0) > mostKeys;
    }

    long memoryBytes() {
        return keys.memoryBytes() + bySite.get(Sum.MEMORY_BYTES);
    }

    /** Whether its memory has grown by an eighth since this last said so. */
    boolean hasGrownSinceLastAsked() {
        boolean hasGrown = memoryBytes() > bytesWhenLastGrown + bytesWhenLastGrown / 8;
        bytesWhenLastGrown = hasGrown ? memoryBytes() : bytesWhenLastGrown;
        return hasGrown;
    }

    /** About what it takes of the heap at present. Its larger tables may have spilled. */
    long heapBytes() {
        return EMPTY_BYTES
                + keys.heapBytes()
                + groups.heapBytes()
                + merged.heapBytes(keys.size())
                + bySite.get(Sum.HEAP_BYTES);
    }

    /** The part of that which can never spill. */
    long objectBytes() {
        return bySite.get(Sum.OBJECT_BYTES);
    }

    /** What it has stored, before the store compresses that, and without its tails. */
    long diskBytes() {
        return entries.bytes();
    }

    boolean hasSiteTotals() {
        return bySite.size() > 0;
    }

    void load(Store store) {
        entries.load(store, this::replay);
        bySite.all().forEach(SiteTotals::forgetKeyNumbers);
    }

    long storedValues() {
        return entries.values();
    }

    /**
     * Applies the updates.
     *
     * @param changes takes what must be written for them to last
     */
    void apply(List<WindowUpdate> updates, WorkerPool workerPool, Consumer<Store.Change> changes) {
        long words = 0;
        for (WindowUpdate update : updates) {
            words += siteTotals(update.site()) instanceof SiteTotals known ? known.fetchAhead() : 0;
        }
        fetched = words;
        for (List<WindowUpdate> wave : inWaves(updates)) {
            record(wave.stream().filter(this::hasBeginningOf).toList(), workerPool, changes);
        }
    }

    /** Without the window's beginning in the update's chain, its increments would mean nothing. */
    private boolean hasBeginningOf(WindowUpdate update) {
        return (update.status() instanceof Status status && status.fresh())
                || (siteTotals(update.site()) instanceof SiteTotals known && known.follows(update.chain()));
    }

    /** Whether its entries are far longer than the totals that they give. */
    boolean isLong() {
        return entries.bytes() > 4 * memoryBytes() + 2 * bySite.get(Sum.OBJECT_BYTES) + 100_000L * bySite.size();
    }

    /** Replaces the entries by the sites' totals, unless one site's are too large to write in one piece. */
    void rewriteIfLong(long maxSiteTotalsBytes, Consumer<Store.Change> changes) {
        if (isLong() && bySite.all().allMatch(site -> site.fitsIn(maxSiteTotalsBytes))) {
            rewrite(changes);
        }
    }

    /** Replaces the entries by the same totals with counts of nulls. Returns false if that shape differs otherwise, or they are too large. */
    boolean rewriteAs(TotalsMapping mapping, long maxSiteTotalsBytes, Consumer<Store.Change> changes) {
        if (!mapping.fits(shape) || !bySite.all().allMatch(site -> site.fitsIn(maxSiteTotalsBytes))) {
            return false;
        }
        var copy = new WindowTotals(id, mapping.shape());
        for (int row = 0; row < keys.size(); row++) {
            copy.keys.add(keys.get(row));
        }
        bySite.sites().forEach(site -> copy.findOrAdd(site).widenFrom(findOrAdd(site), mapping));
        copy.rewrite(changes);
        return true;
    }

    /** The most groups that it can come to have, if each record that the sites' totals lack is one. */
    long mostGroups() {
        return keys.size()
                + withheld().stream()
                        .mapToLong(withheld -> withheld.totals()[0])
                        .sum();
    }

    private List<Withheld> withheld() {
        return bySite.all().map(SiteTotals::withheld).filter(Objects::nonNull).toList();
    }

    /** Empty if the site has no totals here, or if they do not fit in that many bytes without their keys. */
    Optional<OutgoingSiteTotals> copyOf(String site, long mostBytes) {
        return Optional.ofNullable(siteTotals(site))
                .filter(siteTotals -> siteTotals.fitsIn(mostBytes))
                .map(siteTotals -> new OutgoingSiteTotals(siteTotals, shape, keys));
    }

    /** Returns false if the copy is about records that have yet to come here. */
    boolean learnFrom(String site, IncomingSiteTotals copy, Consumer<Store.Change> changes) {
        ByteWriter body = Kind.LESSON.body();
        boolean learns =
                siteTotals(site) instanceof SiteTotals siteTotals && copy.writeLesson(siteTotals, shape, keys, body);
        if (learns) {
            enter(site, body, changes);
        }
        return learns;
    }

    /** Drops the site's totals. */
    void remove(String site, Consumer<Store.Change> changes) {
        if (bySite.find(site) != null) {
            bySite.remove(site);
            merged.onSitesChanged(bySite.size());
            rewrite(changes);
        }
    }

    /** Each site's first update, then each one's second, and so on. */
    private static List<List<WindowUpdate>> inWaves(List<WindowUpdate> updates) {
        var waves = new ArrayList<List<WindowUpdate>>();
        var counts = new Object2IntOpenHashMap<String>(updates.size());
        for (WindowUpdate update : updates) {
            int wave = counts.addTo(update.site(), 1);
            if (wave == waves.size()) {
                waves.add(new ArrayList<>());
            }
            waves.get(wave).add(update);
        }
        return waves;
    }

    /** The sites' totals share only the keys and their sum, so all else is done side by side. */
    private void record(List<WindowUpdate> wave, WorkerPool workerPool, Consumer<Store.Change> changes) {
        if (wave.isEmpty()) {
            return;
        }
        long cells = 0;
        for (WindowUpdate update : wave) {
            findOrAdd(update.site());
            cells += update.cells();
        }
        WorkerPool hands = cells > FEW_CELLS ? workerPool : WorkerPool.NONE;
        List<PendingUpdate> postings = addToWindow(wave, hands);
        entries.add(
                hands.map(postings, posting -> {
                    posting.addToSite(keys.size());
                    return posting.piece(0, form);
                }),
                changes);
        for (PendingUpdate posting : postings) {
            for (int piece = 1; piece < posting.pieces(); piece++) {
                entries.add(List.of(posting.piece(piece, form)), changes);
            }
            if (!posting.onlyAdds()) {
                bySite.update(posting.site());
            }
        }
    }

    /** Only one thread can add keys. So a few sites go first while those are mostly new, and the others then find them side by side. */
    private List<PendingUpdate> addToWindow(List<WindowUpdate> wave, WorkerPool hands) {
        var postings = new ArrayList<PendingUpdate>(wave.size());
        for (int lot = keys.size() < wave.getFirst().cells() ? 1 : wave.size();
                postings.size() < wave.size();
                lot *= 4) {
            List<PendingUpdate> next = hands.map(
                    wave.subList(postings.size(), Math.min(wave.size(), postings.size() + lot)),
                    update -> new PendingUpdate(update, shape, requireNonNull(siteTotals(update.site())), groups));
            next.forEach(posting -> posting.addToWindow(groups, merged));
            postings.addAll(next);
        }
        return postings;
    }

    private void rewrite(Consumer<Store.Change> changes) {
        changes.accept(entries.clear());
        bySite.all().forEach(SiteTotals::forgetKeyNumbers);
        bySite.sites().forEach(site -> {
            ByteWriter body = Kind.SITE_TOTALS.body();
            findOrAdd(site).write(body);
            entries.add(List.of(new Entry(site, body)), changes);
        });
    }

    private void enter(String site, ByteWriter body, Consumer<Store.Change> changes) {
        var entry = new Entry(site, body);
        replay(site, new ByteReader(body.toArray()));
        entries.add(List.of(entry), changes);
    }

    private void replay(String site, ByteReader body) {
        merged.forget();
        replayOn(findOrAdd(site), body);
        bySite.update(site);
    }

    private void replayOn(SiteTotals siteTotals, ByteReader body) {
        switch (Kind.values()[body.below(Kind.values().length)]) {
            case POSTING -> PendingUpdate.replay(StoredCells.PLAIN, body, siteTotals, shape, keys);
            case PACKED_POSTING -> PendingUpdate.replay(StoredCells.PACKED, body, siteTotals, shape, keys);
            case SITE_TOTALS -> siteTotals.read(body);
            case TAIL -> {}
            case LESSON -> IncomingSiteTotals.replayLesson(body, siteTotals, new SiteTotals(shape, id.window()), keys);
        }
    }

    private SiteTotals findOrAdd(String site) {
        if (bySite.find(site) instanceof SiteTotals known) {
            return known;
        }
        var added = new SiteTotals(shape, id.window(), merged);
        bySite.add(site, added);
        merged.onSitesChanged(bySite.size());
        return added;
    }
}
