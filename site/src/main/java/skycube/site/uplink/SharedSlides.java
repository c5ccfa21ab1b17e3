package skycube.site.uplink;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import skycube.cube.GroupKey;
import skycube.cube.HistogramBuckets;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.site.uplink.UnmergedLots.Lot;

/**
 * Keeps, once for all the windows of a sliding series, the totals that they withhold. Those are merged by slide into {@link
 * SlideTable}s, and each window has a view of them, its {@link WindowSlides}. Totals first wait as <em>lots</em>, and {@link
 * #catchUp} merges them in steps, so the caller decides how long one turn takes. Most small groups stay in {@link UnmergedLots}.
 *
 * <p>Slides are numbered from the start of the series' first window. A window may join only if none of its slides has totals yet.
 */
final class SharedSlides {
    /** So many rows are merged or reviewed between two looks at the clock. */
    private static final int ROWS_PER_STEP = 2_048;

    /** A turn has at least so many rows, so a small view is never left behind. */
    private static final int LEAST_ROWS = 4 * ROWS_PER_STEP;

    private record Release(WindowSlides window, GroupKey name) {}

    private final WindowSeries series;
    private final ViewShape shape;
    private final long slidesPerWindow;
    /** By their first slides, the youngest first. */
    private final NavigableMap<Long, WindowSlides> windows = new TreeMap<>(Comparator.reverseOrder());
    /** By their first slides. */
    private final NavigableMap<Long, SlideTable> tables = new TreeMap<>();

    /** Stands in for a table that is not there. Nothing is added to it. */
    private final SlideTable blankTable;

    private final Deque<Lot> waiting = new ArrayDeque<>();
    private long waitingRows;
    private final UnmergedLots unmerged;
    private final List<Release> releases = new ArrayList<>();

    /** By slide, what has crossed in blocks that all its windows shared. A new chain withholds that again. */
    private final NavigableMap<Long, PartialTotals> sent = new TreeMap<>();

    /** The tables that the running review has yet to finish, by their first slides, and its next row in the first of them. */
    private final Deque<Long> unreviewed = new ArrayDeque<>();

    private int nextReviewedRow;

    SharedSlides(WindowSeries series, ViewShape shape) {
        this.series = series;
        this.shape = shape;
        slidesPerWindow = series.length() / series.slide();
        unmerged = new UnmergedLots(shape);
        blankTable = new SlideTable(shape, 0);
    }

    boolean suits(WindowSeries other) {
        return series.hasSameRhythm(other);
    }

    boolean hasWindows() {
        return !windows.isEmpty();
    }

    /** @param releaser merges a row into the window's own table */
    WindowSlides join(Span window, ObjIntConsumer<IndexedPartial> releaser) {
        long first = slideAt(window.start());
        var joined = new WindowSlides(this, shape, first, first + slidesPerWindow, releaser);
        windows.put(first, joined);
        return joined;
    }

    /** Drops all that only that window needed. */
    void leave(WindowSlides window) {
        windows.remove(window.firstSlide());
        if (tables.keySet()
                .removeIf(first -> overlapping(first, first + slidesPerWindow).isEmpty())) {
            unmerged.retainGathered(windows.values().stream().map(WindowSlides::released));
        }
        unmerged.retain(slide -> !containing(slide).isEmpty());
        sent.keySet().removeIf(slide -> containing(slide).isEmpty());
        if (windows.isEmpty()) {
            waiting.clear();
            waitingRows = 0;
        }
    }

    /** What it holds for the windows that end by that time, and for no later one. */
    long memoryBytesBefore(long time) {
        long end = time == Long.MIN_VALUE ? time : slideAt(time) - 2 * slidesPerWindow;
        return tables.headMap(end).values().stream()
                .mapToLong(SlideTable::memoryBytes)
                .sum();
    }

    long memoryBytes() {
        return tables.values().stream().mapToLong(SlideTable::memoryBytes).sum()
                + waiting.stream().mapToLong(lot -> lot.table.memoryBytes()).sum()
                + unmerged.memoryBytes()
                + sent.values().stream().mapToLong(PartialTotals::memoryBytes).sum();
    }

    /** Withholds those rows in all windows that contain that time. It keeps the set, and nobody may write to the table. */
    void add(long time, IndexedPartial table, BitSet rows) {
        var lot = new Lot(slideAt(time), table, rows, shape);
        containing(lot.slide).forEach(window -> window.onWithheld(lot.totals));
        unmerged.takeSmallRowsOf(lot);
        enqueue(lot);
    }

    /** As {@link #add}, for one of many lots. It is cheaper to look at their groups once, after all have been merged. */
    void addInBulk(long time, IndexedPartial table, BitSet rows) {
        containing(slideAt(time)).forEach(WindowSlides::requireReview);
        add(time, table, rows);
    }

    /** Those totals have crossed for all windows that contain that time. */
    void noteSent(long time, PartialTotals totals) {
        sent.computeIfAbsent(slideAt(time), _ -> PartialTotals.empty(shape)).addAll(totals);
    }

    /** Withholds again all that was {@linkplain #noteSent noted as sent}. */
    void takeBackSent() {
        sent.forEach((slide, totals) -> add(
                series.first() + slide * series.slide(),
                new IndexedPartial(totals, shape),
                totals.groups().allRows()));
        sent.clear();
    }

    /** Merges the lots that wait, and then does the reviews that are due, until the time is up. */
    void catchUp(BooleanSupplier hasTime) {
        for (long rows = 0; rows < LEAST_ROWS || hasTime.getAsBoolean(); ) {
            if (!waiting.isEmpty()) {
                rows += mergeSome(waiting.element());
            } else if (!unreviewed.isEmpty()) {
                rows += reviewSome();
            } else if (!endReviewAndBeginNext()) {
                if (!narrowOneLot() && !unmerged.tidyOne(this::enqueue)) {
                    return;
                }
                rows += ROWS_PER_STEP;
            }
            finishReleases();
        }
    }

    UnmergedLots unmerged() {
        return unmerged;
    }

    /** Has that window release that group at the end of the present step, once its parts have been gathered. */
    void releaseSoon(WindowSlides window, GroupKey name) {
        releases.add(new Release(window, name));
    }

    /** Merges all that the unmerged lots have of those groups. */
    void gather(Collection<GroupKey> names) {
        List<GroupKey> fresh = unmerged.all().isEmpty()
                ? List.of()
                : names.stream()
                        .filter(name -> !unmerged.isGathered(name.bytes(), name.bytes().length))
                        .distinct()
                        .toList();
        if (fresh.isEmpty()) {
            return;
        }
        fresh.forEach(name -> unmerged.markGathered(name.bytes(), name.bytes().length));
        int[] places = newPlaces();
        for (Lot lot : unmerged.all()) {
            GroupHistory group = beginMerging(lot.slide);
            for (GroupKey name : fresh) {
                int row = lot.table.groups().keys().find(name.bytes());
                if (row != NumberedKeySet.ABSENT && lot.rows.get(row)) {
                    lot.rows.clear(row);
                    group.add(lot.slide, lot.table, row, places);
                }
            }
        }
        for (long first : tables.keySet()) {
            GroupHistory group = historyAt(first);
            SlideCapUpdater updater = updaterOf(overlapping(first, first + slidesPerWindow));
            fresh.stream().filter(name -> group.moveTo(name.bytes())).forEach(_ -> updater.review(group));
        }
        windows.values().forEach(WindowSlides::tightenCaps);
    }

    /** No fewer than the window has here. */
    long groupsAround(WindowSlides window) {
        long groups = window.hasWaitingLots() ? waitingRows : 0;
        groups += unmerged.all().isEmpty()
                ? 0
                : unmerged.of(window)
                        .mapToLong(lot -> lot.table.groups().size())
                        .sum();
        for (SlideTable table : tablesOf(window).values()) {
            groups += table.groups().size();
        }
        return Math.min(groups, Integer.MAX_VALUE / 2);
    }

    /** One for each table that the window overlaps. */
    List<GroupHistory> historiesOf(WindowSlides window) {
        return tablesOf(window).keySet().stream().map(this::historyAt).toList();
    }

    /** Its middle table has that slide. It is valid until a table is added. */
    GroupHistory historyAt(long slide) {
        long first = tableStart(slide);
        List<SlideTable> around = Stream.of(first - slidesPerWindow, first, first + slidesPerWindow)
                .map(start -> tables.getOrDefault(start, blankTable))
                .toList();
        return new GroupHistory(around.get(0), around.get(1), around.get(2));
    }

    private void enqueue(Lot lot) {
        if (lot.totals[0] > 0) {
            waiting.add(lot);
            waitingRows += lot.rows.cardinality();
            containing(lot.slide).forEach(window -> window.onWaiting(lot.caps));
        }
    }

    private GroupHistory beginMerging(long slide) {
        tables.computeIfAbsent(tableStart(slide), first -> new SlideTable(shape, first));
        containing(slide).forEach(WindowSlides::onMerging);
        return historyAt(slide);
    }

    private SlideCapUpdater updaterOf(List<WindowSlides> some) {
        return new SlideCapUpdater(
                some.stream().filter(window -> !window.isReviewDue()).toList(), shape);
    }

    private int[] newPlaces() {
        return new int[shape.distributions() == 0 ? 0 : HistogramBuckets.COUNT];
    }

    private void finishReleases() {
        if (!releases.isEmpty()) {
            gather(releases.stream().map(Release::name).toList());
            releases.forEach(release -> release.window.release(List.of(release.name)));
            releases.clear();
        }
    }

    /** Returns whether some window's unmerged lots were too wide for it. */
    private boolean narrowOneLot() {
        Optional<Lot> taken = windows.values().stream()
                .flatMap(window -> window.takeRowsToMerge().stream())
                .findFirst();
        taken.ifPresent(this::enqueue);
        return taken.isPresent();
    }

    private int mergeSome(Lot lot) {
        List<WindowSlides> affected = containing(lot.slide);
        int merged = 0;
        if (!affected.isEmpty()) {
            GroupHistory group = beginMerging(lot.slide);
            SlideCapUpdater updater = updaterOf(affected);
            int[] places = newPlaces();
            int row = lot.rows.nextSetBit(0);
            for (; row >= 0 && merged < ROWS_PER_STEP; row = lot.rows.nextSetBit(row + 1), merged++) {
                if (lot.table.groups().get(row, 0) > 0) {
                    group.add(lot.slide, lot.table, row, places);
                    for (int at = group.isReleased() ? 0 : affected.size(); at < affected.size(); at++) {
                        affected.get(at).passOnIfReleased(group, lot.table, row);
                    }
                    updater.onAdded(group, lot.table, row);
                }
            }
            lot.rows.clear(0, row < 0 ? lot.rows.length() : row);
            waitingRows -= merged;
        }
        if (affected.isEmpty() || lot.rows.isEmpty()) {
            waitingRows -= waiting.remove().rows.cardinality();
            affected.forEach(WindowSlides::onLotMerged);
        }
        return merged;
    }

    /** Returns whether one has begun. */
    private boolean endReviewAndBeginNext() {
        List<WindowSlides> due = new ArrayList<>();
        for (WindowSlides window : windows.values()) {
            if (window.isInReview()) {
                window.onReviewEnded();
            } else if (window.isReviewDue()) {
                window.onReviewBegun();
                due.add(window);
            }
        }
        due.stream()
                .flatMap(window -> tablesOf(window).keySet().stream())
                .distinct()
                .forEach(unreviewed::add);
        return !due.isEmpty();
    }

    private int reviewSome() {
        long first = unreviewed.element();
        GroupHistory group = historyAt(first);
        var updater = new SlideCapUpdater(
                overlapping(first, first + slidesPerWindow).stream()
                        .filter(WindowSlides::isInReview)
                        .toList(),
                shape);
        int from = nextReviewedRow;
        int size = group.middle().groups().size();
        for (; nextReviewedRow < Math.min(size, from + ROWS_PER_STEP); nextReviewedRow++) {
            updater.review(group, nextReviewedRow);
        }
        int reviewed = nextReviewedRow - from;
        if (nextReviewedRow >= size) {
            unreviewed.remove();
            nextReviewedRow = 0;
        }
        return reviewed;
    }

    private List<WindowSlides> containing(long slide) {
        return overlapping(slide, slide + 1);
    }

    /** The windows that have any slide from the one up to but excluding the other, the youngest first. */
    private List<WindowSlides> overlapping(long firstSlide, long endSlide) {
        return List.copyOf(windows.subMap(endSlide, false, firstSlide - slidesPerWindow, false)
                .values());
    }

    private NavigableMap<Long, SlideTable> tablesOf(WindowSlides window) {
        return tables.subMap(tableStart(window.firstSlide()), true, window.endSlide(), false);
    }

    private long slideAt(long time) {
        return Math.floorDiv(time - series.first(), series.slide());
    }

    private long tableStart(long slide) {
        return slide - Math.floorMod(slide, slidesPerWindow);
    }
}
