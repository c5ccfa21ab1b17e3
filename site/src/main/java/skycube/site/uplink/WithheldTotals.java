package skycube.site.uplink;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Coarsener;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.RelativeCap;
import skycube.wire.Report.Withheld;
import skycube.wire.SendThreshold;

/**
 * The totals of one window that the hub has not been sent. Each group is either in its table or among its {@link ColdGroups}.
 * In a sliding window it is in its table or in its {@link WindowSlides}. It may have further parts among the {@link DeferredGroups}. Taking a group out leaves it in the table, with no records.
 */
final class WithheldTotals {

    /** Even a window that will be flooded sends its first few groups whole. */
    private static final int FEW_SENT_CELLS = 1_000;

    private static final int ROWS_PER_TIME_CHECK = 1_024;

    /** The places of the withheld groups. They take over 2 kB even while they are empty. */
    private final class Tables {
        IndexedPartial unsent = new IndexedPartial(PartialTotals.empty(shape), shape);
        WithheldToSizeRatios sizes = new WithheldToSizeRatios(shape, unsent);
        ColdGroups cold = new ColdGroups(shape, coarsener, WithheldTotals.this::merge);
        final DeferredGroups deferred = new DeferredGroups(shape);

        /** The rows that have been added to since the last {@link WithheldTotals#bounds}. */
        final BitSet grown = new BitSet();

        long memoryBytes() {
            return unsent.memoryBytes() + sizes.memoryBytes() + cold.memoryBytes() + deferred.memoryBytes();
        }
    }

    private final ViewShape shape;
    private final Coarsener coarsener;

    /** Most windows pass on all that they get. So these are made at their first use, and dropped when the last group has left. */
    private @Nullable Tables tables;

    /** What has crossed. Beyond {@link #FEW_SENT_CELLS} it is kept only while something is withheld, so it may lack some. */
    private @Nullable PartialTotals sent;

    /** Null unless the window slides, and once it is summarized. */
    private @Nullable WindowSlides slides;

    private boolean isSpillShort;
    private @Nullable WithheldBounds withheldBounds;

    private int groups;
    private boolean namesVictims;

    /** Once present, any other group loses its histograms, unless it has {@link #recordsForHistograms}. */
    private @Nullable Set<GroupKey> withHistograms;

    private long recordsForHistograms;
    /** Once present, all that is withheld is only in here, and no group can be taken out. */
    private @Nullable WithheldSummary summary;

    WithheldTotals(ViewShape shape, Coarsener coarsener) {
        this.shape = shape;
        this.coarsener = coarsener;
    }

    private Tables madeTables() {
        if (tables == null) {
            tables = new Tables();
        }
        return tables;
    }

    boolean hasTables() {
        return tables != null;
    }

    /** Its table, for reading. A row that counts no records withholds nothing. */
    KeyedTotals cells() {
        return madeTables().unsent.groups();
    }

    /** It must have no groups yet, and then gets them only through those slides. */
    void join(SharedSlides shared, Span window) {
        slides = shared.join(window, this::merge);
    }

    Optional<WindowSlides> slides() {
        return Optional.ofNullable(slides);
    }

    /** Drops the groups that it has in slides. */
    void leaveSlides() {
        slides().ifPresent(own -> own.slides().leave(own));
        slides = null;
    }

    /** Removes the names of the groups that withhold something. It must have no cold, deferred or waiting groups. */
    void removeWithheld(Collection<GroupKey> names) {
        slides().ifPresent(own -> own.removeOwn(names)); // It comes first, since it may release some of them.
        if (groups > 0) {
            names.removeIf(name -> {
                int row = cells().keys().find(name.bytes());
                return row != NumberedKeySet.ABSENT && cells().get(row, 0) > 0;
            });
        }
    }

    /** From now on its bounds have the largest coarse groups, even while the link has room. */
    void nameVictims() {
        namesVictims = true;
    }

    /** From now on only those groups have histograms, and any other that comes or leaves with at least so many records. */
    void dropHistogramsExcept(Collection<GroupKey> names, long records) {
        withHistograms = new HashSet<>(names);
        recordsForHistograms = records;
    }

    private boolean hasHistograms(int row, long records) {
        return withHistograms == null
                || records >= recordsForHistograms
                || withHistograms.contains(new GroupKey(cells().keys().get(row)));
    }

    ColdGroups cold() {
        return madeTables().cold;
    }

    int deferredGroups() {
        return tables == null ? 0 : tables.deferred.size();
    }

    /** The lots of its cold and deferred groups, for reading. */
    Stream<ColdGroupRows> lots() {
        return tables == null
                ? Stream.empty()
                : Stream.concat(cold().lots(), madeTables().deferred.lots());
    }

    /** Its table and its lots, for reading. */
    Stream<ColdGroupRows> tables() {
        return Stream.concat(Stream.of(new ColdGroupRows(shape, madeTables().unsent, cells().allRows())), lots());
    }

    WithheldToSizeRatios sizes() {
        return madeTables().sizes;
    }

    /** Adds to its bounds a cap for each of those thresholds that is relative. */
    @Nullable
    Withheld withRelativeCaps(@Nullable Withheld bounds, List<SendThreshold> thresholds) {
        if (bounds == null
                || hasSummedCaps()
                || withHistograms != null
                || thresholds.stream().noneMatch(SendThreshold::isRelative)) {
            return bounds;
        }

        List<RelativeCap> caps = thresholds.stream()
                .flatMap(threshold -> capLike(threshold).stream())
                .distinct()
                .limit(RelativeCap.MAX_COUNT)
                .toList();
        if (bounds.pressed()) {
            sizes().forgetOffsets(); // They must fall as the groups that found no room are sent.
        }
        return bounds.with(caps);
    }

    /** Shows the key of each group that withholds something, at least once. The reader must not keep it. */
    void forEachKey(Consumer<GroupKeyBuilder> reader) {
        var key = new GroupKeyBuilder();
        cells().allRows().stream()
                .filter(row -> cells().get(row, 0) > 0)
                .forEach(row -> reader.accept(key.clear().encoded(cells().keys(), row)));
        lots().forEach(coldRows -> coldRows.rows().stream()
                .forEach(row -> reader.accept(
                        key.clear().encoded(coldRows.table().groups().keys(), row))));
        slides().ifPresent(own -> own.forEachKey(reader));
    }

    /** For reading. */
    BitSet grownRows() {
        return madeTables().grown;
    }

    /** How many of the groups that it keeps withhold something. A deferred one may count several times, and those in slides are overestimated. */
    int groups() {
        return groups + (tables == null ? 0 : cold().size()) + deferredGroups() + groupsInSlides();
    }

    /** How many of them are in its table. */
    int mergedGroups() {
        return groups;
    }

    /** How many cells a group brings along, with its histograms and a long name. */
    double cellsPerGroup() {
        PartialTotals crossing = recordsForHistograms < Long.MAX_VALUE
                ? madeTables().unsent.partial()
                : new PartialTotals(cells(), List.of());
        return Math.max(1, (double) SizeEstimator.cellsOf(crossing) / Math.max(1, cells().size()));
    }

    /** About how many cells that group would bring along. A long name counts only until it has crossed. */
    double cellsOf(GroupKey group) {
        long nameCells = SizeEstimator.cellsOfNames(1, group.bytes().length);
        return Math.max(1, (double) madeTables().unsent.partial().size() / Math.max(1, cells().size()))
                + (nameCells == 0 || hasBeenTaken(group) ? 0 : nameCells);
    }

    long memoryBytes() {
        return isSummarized()
                ? 0
                : (tables == null ? 0 : tables.memoryBytes())
                        + (sent == null ? 0 : sent.memoryBytes())
                        + (slides == null ? 0 : slides.memoryBytes());
    }

    boolean isSummarized() {
        return summary != null;
    }

    /** Whether its caps are sums over several tables, which sending the largest groups cannot bring down to a threshold. */
    boolean hasSummedCaps() {
        return isSummarized() || deferredGroups() > 0 || (slides != null && slides.isBehind());
    }

    /** It must be summarized. */
    private void addToSummary(Withheld more) {
        requireNonNull(summary).add(more.caps(), more.totals());
    }

    /** Drops the groups, now and from now on, and keeps only bounds on them. */
    void summarize() {
        if (summary == null) {
            summary = new WithheldSummary(shape);
            addToSummary(tightBounds());
            summary.noteSent(takeSent().groups());
            leaveSlides();
            clear();
        }
    }

    /** @param isCrowded whether the window has so many groups that the small new ones should stay cold */
    void add(SharedTotalsDelta more, boolean isCrowded) {
        add(more, isCrowded, () -> true);
    }

    /** The same, but once the time is up, the remaining small groups are deferred. */
    void add(SharedTotalsDelta more, boolean isCrowded, BooleanSupplier hasTime) {
        if (madeTables().deferred.isFull()) {
            summarize();
        }
        if (summary != null) {
            summary.add(more.groups());
            return;
        }
        if (!cold().spillOldLots() || !madeTables().deferred.spillOldLots()) {
            isSpillShort = true;
            releaseAll();
        }
        addRows(more, more.groups().allRows(), isCrowded, isSpillShort ? () -> true : hasTime);
    }

    /** Merges deferred groups until the time is up. */
    void mergeDeferred(boolean isCrowded, BooleanSupplier hasTime) {
        while (deferredGroups() > 0 && hasTime.getAsBoolean()) {
            ColdGroupRows lot = madeTables().deferred.takeLot();
            addRows(new SharedTotalsDelta(lot.table(), shape), lot.rows(), isCrowded, hasTime);
        }
    }

    /** Moves all cold and deferred groups into the table, and those in slides unless some wait. */
    void releaseAll() {
        cold().releaseAbove(0, 0, coldRows -> coldRows.rows().stream());
        madeTables().cold = new ColdGroups(shape, coarsener, this::merge);
        mergeDeferred(false, () -> true);
        slides().filter(own -> !own.hasWaitingLots()).ifPresent(WindowSlides::releaseAll);
        withheldBounds = null;
    }

    /** Takes that table over without copying it. There must have been no groups so far. */
    void beginWith(IndexedPartial table) {
        madeTables().unsent = table;
        madeTables().sizes = new WithheldToSizeRatios(shape, madeTables().unsent);
        groups = table.groups().size();
        madeTables().grown.set(0, groups);
    }

    /** Adds all that the other withholds. The other must not be used afterwards. */
    void addAll(WithheldTotals other, BooleanSupplier hasTime) {
        if (summary == null && other.summary == null) {
            add(new SharedTotalsDelta(other.madeTables().unsent, shape), false, hasTime);
            other.lots().forEach(lot -> madeTables().deferred.add(lot.table(), lot.rows()));
            mergeDeferred(false, hasTime);
            return;
        }
        summarize();
        if (other.quickBounds() instanceof Withheld bounds) {
            addToSummary(bounds);
        }
    }

    /** Takes out those rows, and names the other groups too, with whatever they withhold. */
    PartialTotals take(int[] rows, Collection<GroupKey> named) {
        slides().ifPresent(own -> own.release(named));
        if (cold().size() > 0) {
            cold().release(named);
        }
        if (deferredGroups() > 0) {
            Arrays.stream(rows)
                    .forEach(row -> madeTables().deferred.release(cells().keys().get(row), this::merge));
            named.forEach(name -> madeTables().deferred.release(name.bytes(), this::merge));
        }
        PartialTotals taken = PartialTotals.empty(shape);
        Arrays.stream(rows).forEach(row -> move(row, taken));
        for (GroupKey name : groups() == 0 ? List.<GroupKey>of() : named) {
            int row = cells().keys().find(name.bytes());
            if (row == NumberedKeySet.ABSENT) {
                taken.groups().row(name.bytes(), 0, name.bytes().length);
                cells().row(name.bytes(), 0, name.bytes().length);
            } else {
                move(row, taken);
            }
        }
        if (groups() == 0) {
            clear();
        }
        noteSent(taken);
        return taken;
    }

    void noteSent(PartialTotals totals) {
        if (totals.size() > 0 && (groups() > 0 || sentCells() + totals.size() <= FEW_SENT_CELLS)) {
            sent = takeSent();
            sent.addAll(totals);
        }
    }

    private long sentCells() {
        return sent == null ? 0 : sent.size();
    }

    private PartialTotals takeSent() {
        PartialTotals taken = sent == null ? PartialTotals.empty(shape) : sent;
        sent = null;
        return taken;
    }

    /** Withholds again what has been taken out, and returns whether it then has all of so many records. */
    boolean takeBackSent(long records) {
        if (summary != null) {
            return summary.takeBackSent(records);
        }
        add(new SharedTotalsDelta(takeSent(), shape), false);
        madeTables().sizes = new WithheldToSizeRatios(shape, madeTables().unsent);
        return groups() > 0 && tightBounds().totals()[0] == records;
    }

    /**
     * Null if nothing is withheld.
     *
     * @param mayBeLoose whether caps from before the last groups were taken out will do
     */
    @Nullable
    Withheld bounds(boolean pressed, boolean mayBeLoose) {
        boolean withCoarse = (pressed || namesVictims) && deferredGroups() + groupsInSlides() == 0;
        return groups() == 0 ? quickBounds() : widen(survey(mayBeLoose).bounds(pressed, withCoarse));
    }

    /** Loose and pressed {@link #bounds} without coarse groups, which seldom take a pass over all rows. */
    @Nullable
    Withheld quickBounds() {
        if (groups() == 0) {
            return summary == null ? null : summary.bounds();
        }
        return widen(survey(true).bounds(true, false));
    }

    /** Caps that a hub's send threshold waits for must be tight; those of a long backlog, or of a reply by name, need only be true. */
    private WithheldBounds survey(boolean mayBeLoose) {
        if (withheldBounds == null || !mayBeLoose || !withheldBounds.serves(groups)) {
            withheldBounds = new WithheldBounds(shape, cells(), groups, madeTables().cold, coarsener);
        } else {
            withheldBounds.raiseCapsTo(madeTables().grown);
        }
        madeTables().grown.clear();
        return withheldBounds;
    }

    private Withheld tightBounds() {
        return widen(survey(false).bounds(false, false));
    }

    /** Makes the bounds of the table and the cold groups hold for all groups. It may change their arrays. */
    private Withheld widen(Withheld bounds) {
        slides().ifPresent(own -> own.addBoundsTo(bounds.caps(), bounds.totals()));
        return madeTables().deferred.addTo(bounds);
    }

    private int groupsInSlides() {
        return slides == null ? 0 : slides.groups();
    }

    /** Puts each of those rows into the table, among the cold groups, or among the deferred ones. It keeps the set. */
    private void addRows(SharedTotalsDelta more, BitSet rows, boolean isCrowded, BooleanSupplier hasTime) {
        if (!hasTime.getAsBoolean()) {
            BitSet heavy = takeHeavy(more, rows);
            cold().release(heavy.stream()
                    .mapToObj(row -> new GroupKey(more.groups().keys().get(row)))
                    .toList());
            heavy.stream().forEach(row -> merge(more.table(), row));
        } else if ((isCrowded && !isSpillShort) || cold().size() > 0) {
            int[] known = more.hashedKeys().rowsIn(cells().keys());
            var unknown = new BitSet();
            rows.stream().filter(row -> known[row] == NumberedKeySet.ABSENT).forEach(unknown::set);
            rows.andNot(cold().add(more, unknown));
            if (withheldBounds != null) {
                withheldBounds.onColdGroupsAdded();
            }
            mergeInTime(more, rows, row -> known[row], hasTime);
        } else {
            mergeInTime(more, rows, _ -> NumberedKeySet.ABSENT, hasTime);
        }
        madeTables().deferred.add(more.table(), rows);
    }

    /**
     * Merges those rows, none of whose groups may be cold. It leaves in the set the small ones for which there was no time.
     *
     * @param knownRow gives the table's row for a row of the increment, if that has been looked up and found
     */
    private void mergeInTime(SharedTotalsDelta more, BitSet rows, IntUnaryOperator knownRow, BooleanSupplier hasTime) {
        int merged = 0;
        for (int from = rows.nextSetBit(0); from >= 0; from = rows.nextSetBit(from + 1)) {
            if (++merged % ROWS_PER_TIME_CHECK == 0 && !hasTime.getAsBoolean()) {
                rows.clear(0, from);
                takeHeavy(more, rows).stream().forEach(row -> merge(more.table(), row));
                return;
            }
            int row = knownRow.applyAsInt(from);
            mergeInto(row == NumberedKeySet.ABSENT ? cells().row(more.groups().keys(), from) : row, more.table(), from);
        }
        rows.clear();
    }

    /** Takes the rows that are not small out of that set. */
    private static BitSet takeHeavy(SharedTotalsDelta more, BitSet rows) {
        var heavy = (BitSet) rows.clone();
        heavy.andNot(more.smallRows());
        rows.andNot(heavy);
        return heavy;
    }

    private void merge(IndexedPartial more, int from) {
        mergeInto(cells().row(more.groups().keys(), from), more, from);
    }

    private void mergeInto(int row, IndexedPartial more, int from) {
        KeyedTotals added = more.groups();
        groups += cells().get(row, 0) == 0 && added.get(from, 0) > 0 ? 1 : 0;
        cells().merge(row, added, from);
        if (hasHistograms(row, added.get(from, 0))) {
            madeTables().unsent.mergeBuckets(row, more, from);
        }
        madeTables().grown.set(row);
        sizes().forgetOffsets();
        if (withheldBounds != null) {
            withheldBounds.add(added, from);
        }
    }

    /** The widest of the caps of the table, the slides and each lot, if they all have one. */
    private Optional<RelativeCap> capLike(SendThreshold threshold) {
        List<Optional<RelativeCap>> caps = Stream.of(
                        Stream.of(sizes().capLike(threshold, cells().allRows())),
                        slides().filter(own -> own.groups() > 0).map(own -> own.capLike(threshold)).stream(),
                        cold().lotsAbove(0, 0).map(coldRows -> coldRows.sizes().capLike(threshold, coldRows.rows())))
                .flatMap(some -> some)
                .toList();
        return caps.contains(Optional.empty())
                ? Optional.empty()
                : caps.stream()
                        .flatMap(Optional::stream)
                        .max(Comparator.comparingLong(cap -> cap.proportion().offset()));
    }

    private boolean hasBeenTaken(GroupKey group) {
        int row = cells().keys().find(group.bytes());
        return row != NumberedKeySet.ABSENT && cells().get(row, 0) == 0;
    }

    private void clear() {
        sent = sentCells() <= FEW_SENT_CELLS ? sent : null;
        tables = null;
        withheldBounds = null;
        groups = 0;
    }

    /** A histogram goes whole with its group: a cap on each of its buckets would ruin a p99. */
    private void move(int row, PartialTotals target) {
        target.groups().add(cells(), row);
        if (hasHistograms(row, cells().get(row, 0))) {
            madeTables().unsent.moveBuckets(row, target);
        }
        sizes().onSending(row);
        if (cells().get(row, 0) > 0) {
            if (withheldBounds != null) {
                withheldBounds.subtract(row);
            }
            cells().clear(row);
            groups--;
        }
    }
}
