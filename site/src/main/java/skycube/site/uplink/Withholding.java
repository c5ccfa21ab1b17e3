package skycube.site.uplink;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Cells;
import skycube.cube.Coarsener;
import skycube.cube.Keys;
import skycube.cube.Name;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.wire.RelativeCap;
import skycube.wire.Report.Withheld;
import skycube.wire.SendThreshold;

/** The totals of one window that the hub has not been sent. Taking a group out leaves it with none. */
final class Withholding {
    /** So many are merged between two looks at the time. */
    private static final int STEP_ROWS = 2_048;

    /** Each group that is taken out is looked for in all of them. It takes minutes without spare time to gather so many. */
    private static final int MOST_DEFERRED_INCREMENTS = 128;

    private final Shape shape;
    private final Coarsener coarsener;
    private IndexedPartial unsent;
    private GroupSizes sizes;
    private DeferredGroups deferred;
    private @Nullable WithheldBounds survey;
    /** The rows that have been added to since the last {@link #bounds}. */
    private final BitSet grown = new BitSet();

    private int groups;
    private boolean namesVictims;
    /** Once present, all that is withheld is only in here, and no group can be taken out. */
    private @Nullable WithheldSummary summary;

    Withholding(Shape shape, Coarsener coarsener) {
        this.shape = shape;
        this.coarsener = coarsener;
        this.unsent = new IndexedPartial(Partial.empty(shape), shape);
        this.sizes = new GroupSizes(shape, unsent);
        this.deferred = new DeferredGroups(shape);
    }

    /** For reading. A row that counts no records withholds nothing, unless it {@link #hasDeferred}. */
    Cells cells() {
        return unsent.groups();
    }

    /** From now on its bounds have the largest coarse groups, even while the link has room. */
    void nameVictims() {
        namesVictims = true;
    }

    GroupSizes sizes() {
        return sizes;
    }

    /** Adds to its bounds a cap for each of those thresholds that is relative. */
    @Nullable
    Withheld withRelativeCaps(@Nullable Withheld bounds, List<SendThreshold> thresholds) {
        if (bounds == null || isSummarized() || thresholds.stream().noneMatch(SendThreshold::isRelative)) {
            return bounds;
        }
        var unmerged = new WithheldSummary(shape);
        deferred.addBoundsTo(unmerged);
        long[] beyond = unmerged.bounds() instanceof Withheld more ? more.caps() : shape.identities();
        List<RelativeCap> caps = thresholds.stream()
                .flatMap(threshold -> sizes.capLike(threshold, beyond).stream())
                .distinct()
                .limit(RelativeCap.MAX_COUNT)
                .toList();
        if (bounds.pressed()) {
            sizes.forgetOffsets(); // They must fall as the groups that found no room are sent.
        }
        return bounds.with(caps);
    }

    /** For reading. */
    BitSet grownRows() {
        return grown;
    }

    /** How many of the groups that it keeps withhold something. Those that are deferred may count several times. */
    int groups() {
        return groups + deferred.size();
    }

    /** Whether some totals have yet to be merged into {@link #cells}. */
    boolean hasDeferred() {
        return deferred.size() > 0;
    }

    /** How many cells a group brings along, with its histograms and a long name. */
    double cellsPerGroup() {
        return Math.max(1, (double) SizeEstimator.cellsOf(unsent.partial()) / Math.max(1, cells().size()));
    }

    /** About how many cells that group would bring along. A long name counts only until it has crossed. */
    double cellsOf(Name group) {
        long nameCells = SizeEstimator.cellsOfNames(1, group.bytes().length);
        return Math.max(1, (double) unsent.partial().size() / Math.max(1, cells().size()))
                + (nameCells == 0 || hasBeenTaken(group) ? 0 : nameCells);
    }

    long memoryBytes() {
        return isSummarized() ? 0 : unsent.memoryBytes() + sizes.memoryBytes() + deferred.memoryBytes();
    }

    boolean isSummarized() {
        return summary != null;
    }

    /** It must be summarized. */
    void addToSummary(Withheld more) {
        requireNonNull(summary).add(more.caps(), more.totals());
    }

    /** Drops the groups, now and from now on, and keeps only bounds on them. */
    void summarize() {
        if (summary == null) {
            summary = new WithheldSummary(shape);
            summary.add(cells());
            deferred.addBoundsTo(summary);
            clear();
        }
    }

    /** Once the time is up, it merges only the large groups, and defers the rest. */
    void add(IndexedPartial more, BooleanSupplier hasTime) {
        if (deferred.increments() >= MOST_DEFERRED_INCREMENTS) {
            summarize();
        }
        if (summary != null) {
            summary.add(more.groups());
            return;
        }
        Cells added = more.groups();
        int row = 0;
        while (row < added.size() && (row % STEP_ROWS != 0 || added.size() <= STEP_ROWS || hasTime.getAsBoolean())) {
            merge(more, row++);
        }
        if (row < added.size()) {
            deferSmall(more, row);
        }
    }

    /** Merges the deferred groups while there is time, and at least a few. */
    void mergeDeferred(BooleanSupplier hasTime) {
        do {
            deferred.takeOldest(STEP_ROWS, this::merge);
        } while (hasDeferred() && hasTime.getAsBoolean());
    }

    /** As {@link #add}, but without copying what may be millions of groups: the partial becomes this object's own. */
    void adopt(Partial loaded) {
        if (isSummarized()) {
            add(new IndexedPartial(loaded, shape), () -> true);
            return;
        }
        IndexedPartial earlier = unsent;
        unsent = new IndexedPartial(loaded, shape);
        sizes = new GroupSizes(shape, unsent);
        groups = loaded.groups().size();
        survey = null;
        grown.set(0, groups);
        add(earlier, () -> true);
    }

    /** Takes out those rows, and names the other groups too, with whatever they withhold. */
    Partial take(int[] rows, Collection<Name> named) {
        if (hasDeferred()) {
            // A hub takes a group that it is sent for whole.
            Arrays.stream(rows).forEach(row -> deferred.takeGroup(cells().keys().get(row), this::merge));
            named.forEach(name -> deferred.takeGroup(name.bytes(), this::merge));
        }
        Partial taken = Partial.empty(shape);
        Arrays.stream(rows).forEach(row -> move(row, taken));
        for (Name name : groups() == 0 ? List.<Name>of() : named) {
            int row = cells().keys().find(name.bytes());
            if (row == Keys.ABSENT) {
                taken.groups().row(name.bytes(), 0, name.bytes().length);
                cells().row(name.bytes(), 0, name.bytes().length);
            } else {
                move(row, taken);
            }
        }
        if (groups() == 0) {
            clear();
        }
        return taken;
    }

    /**
     * Null if nothing is withheld.
     *
     * @param mayBeLoose whether caps from before the last groups were taken out will do
     */
    @Nullable
    Withheld bounds(boolean pressed, boolean mayBeLoose) {
        return groups() == 0 || hasDeferred()
                ? quickBounds()
                : survey(mayBeLoose).bounds(pressed, pressed || namesVictims);
    }

    /** Loose and pressed {@link #bounds} without coarse groups, which seldom take a pass over all rows. */
    @Nullable
    Withheld quickBounds() {
        if (groups() == 0) {
            return summary == null ? null : summary.bounds();
        }
        Withheld merged = survey(true).bounds(false, false);
        var all = new WithheldSummary(shape);
        all.add(merged.caps(), merged.totals());
        deferred.addBoundsTo(all);
        return all.bounds();
    }

    /** Caps that a hub's send threshold waits for must be tight; those of a long backlog, or of a reply by name, need only be true. */
    private WithheldBounds survey(boolean mayBeLoose) {
        if (survey == null || !mayBeLoose || !survey.serves(groups)) {
            survey = new WithheldBounds(shape, cells(), groups, coarsener);
        } else {
            survey.raiseCapsTo(grown);
        }
        grown.clear();
        return survey;
    }

    private void merge(IndexedPartial more, int from) {
        Cells added = more.groups();
        int row = cells().row(added.keys(), from);
        groups += cells().get(row, 0) == 0 && added.get(from, 0) > 0 ? 1 : 0;
        cells().merge(row, added, from);
        unsent.mergeBuckets(row, more, from);
        grown.set(row);
        sizes.forgetOffsets();
        if (survey != null) {
            survey.add(added, from);
        }
    }

    /** Defers the small ones of the rows from that one on, and merges the others. */
    private void deferSmall(IndexedPartial more, int fromRow) {
        Cells added = more.groups();
        long[] totals = Outbox.totalsOf(added, shape);
        var small = new BitSet();
        small.set(fromRow, WithheldBounds.isSaturated(totals, shape) ? fromRow : added.size());
        // A small group has no heavy share of any total, or else no more than an average record.
        long divisor = Math.clamp(totals[0], 1, Math.round(1 / Outbox.HEAVY_SHARE));
        for (int measure = 0; measure < totals.length; measure++) {
            long most = shape.folds().get(measure).isAdditive() ? totals[measure] / divisor : Long.MAX_VALUE;
            for (int row = fromRow; row < added.size(); row++) {
                if (added.get(row, measure) > most || added.get(row, 0) == 0) {
                    small.clear(row);
                }
            }
        }
        for (int row = small.nextClearBit(fromRow); row < added.size(); row = small.nextClearBit(row + 1)) {
            merge(more, row);
        }
        if (!small.isEmpty()) {
            deferred.add(more, small);
        }
    }

    private boolean hasBeenTaken(Name group) {
        int row = cells().keys().find(group.bytes());
        return row != Keys.ABSENT && cells().get(row, 0) == 0;
    }

    private void clear() {
        unsent = new IndexedPartial(Partial.empty(shape), shape);
        sizes = new GroupSizes(shape, unsent);
        deferred = new DeferredGroups(shape);
        survey = null;
        grown.clear();
        groups = 0;
    }

    /** A histogram goes whole with its group: a cap on each of its buckets would ruin a p99. */
    private void move(int row, Partial target) {
        target.groups().add(cells(), row);
        unsent.moveBuckets(row, target);
        if (cells().get(row, 0) > 0) {
            if (survey != null) {
                survey.subtract(row);
            }
            sizes.onSending(row);
            cells().clear(row);
            groups--;
        }
    }
}
