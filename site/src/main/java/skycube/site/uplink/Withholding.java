package skycube.site.uplink;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Cells;
import skycube.cube.Coarsener;
import skycube.cube.Fold;
import skycube.cube.Key;
import skycube.cube.Keys;
import skycube.cube.Name;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.wire.Report.Coarse;
import skycube.wire.Report.Withheld;

/** The totals of one window that the hub has not been sent. Taking a group out leaves it with none. */
final class Withholding {
    /** Enough to name a flood's victims. */
    private static final int COARSE_GROUPS = 16;

    private final Shape shape;
    private final Coarsener coarsener;
    private Partial unsent;
    /** The same by coarser keys, kept only once the link has pressed. Its minima and maxima include sent records. */
    private @Nullable Cells coarse;

    private int groups;

    Withholding(Shape shape, Coarsener coarsener) {
        this.shape = shape;
        this.coarsener = coarsener;
        this.unsent = Partial.empty(shape);
    }

    /** For reading. A row that counts no records withholds nothing. */
    Cells cells() {
        return unsent.groups();
    }

    /** How many groups withhold something. */
    int groups() {
        return groups;
    }

    /** How many cells a group brings along, with its histograms and a long name. */
    double cellsPerGroup() {
        return Math.max(1, (double) Price.cellsOf(unsent) / Math.max(1, cells().size()));
    }

    long memoryBytes() {
        return unsent.memoryBytes();
    }

    void add(Partial more) {
        Cells added = more.groups();
        for (int from = 0; from < added.size(); from++) {
            int row = cells().row(added.keys(), from);
            groups += cells().get(row, 0) == 0 && added.get(from, 0) > 0 ? 1 : 0;
            cells().merge(row, added, from);
            if (coarse != null) {
                coarse.merge(coarse.row(coarsener.of(added.keys(), from)), added, from);
            }
        }
        for (int i = 0; i < shape.distributions(); i++) {
            unsent.histograms().get(i).addAll(more.histograms().get(i));
        }
    }

    /** As {@link #add}, but without copying what may be millions of groups: the partial becomes this object's own. */
    void adopt(Partial loaded) {
        Partial earlier = unsent;
        unsent = loaded;
        groups = loaded.groups().size();
        coarse = null;
        add(earlier);
    }

    /** Takes out those rows, and names the other groups too, with whatever they withhold. */
    Partial take(BitSet rows, Collection<Name> named) {
        Partial taken = Partial.empty(shape);
        rows.stream().forEach(row -> move(row, taken.groups()));
        for (Name name : groups == 0 ? List.<Name>of() : named) {
            int row = cells().keys().find(name.bytes());
            if (row == Keys.ABSENT) {
                taken.groups().row(name.bytes(), 0, name.bytes().length);
            } else {
                move(row, taken.groups());
            }
        }
        for (int i = 0; i < shape.distributions(); i++) {
            moveBuckets(
                    unsent.histograms().get(i),
                    taken.groups().keys(),
                    taken.histograms().get(i));
        }
        if (groups == 0) {
            unsent = Partial.empty(shape);
            coarse = null;
        }
        return taken;
    }

    /** Null if nothing is withheld. */
    @Nullable
    Withheld bounds(boolean pressed) {
        if (groups == 0) {
            return null;
        }
        long[] caps = shape.identities();
        long[] totals = shape.identities();
        for (int measure = 0; measure < shape.width(); measure++) {
            Fold fold = shape.folds().get(measure);
            for (int row = 0; row < cells().size(); row++) {
                caps[measure] = fold.furthest(caps[measure], cells().get(row, measure));
                totals[measure] = fold.merge(totals[measure], cells().get(row, measure));
            }
        }
        // A saturated sum cannot be subtracted from, so it has no coarse totals.
        boolean saturated = IntStream.range(0, totals.length)
                .anyMatch(m -> shape.folds().get(m) == Fold.SUM && totals[m] == Fold.UNBOUNDED);
        coarse = saturated ? null : coarse;
        return new Withheld(
                caps, totals, pressed, pressed && !saturated && coarsener.coarsens() ? largestCoarse() : null);
    }

    private void move(int row, Cells target) {
        target.add(cells(), row);
        if (cells().get(row, 0) == 0) {
            return;
        }
        if (coarse != null) {
            int parent = coarse.row(coarsener.of(cells().keys(), row));
            for (int measure = 0; measure < shape.width(); measure++) {
                if (shape.folds().get(measure).isAdditive()) {
                    coarse.set(parent, measure, coarse.get(parent, measure) - cells().get(row, measure));
                }
            }
        }
        cells().clear(row);
        groups--;
    }

    /** A histogram goes whole with its group: a cap on each of its buckets would ruin a p99. */
    private void moveBuckets(Cells histogram, Keys takenGroups, Cells target) {
        var key = new Key();
        for (int row = 0; row < histogram.size(); row++) {
            if (histogram.get(row, 0) > 0) {
                byte[] bytes = key.clear().encoded(histogram.keys(), row).bytes();
                if (takenGroups.find(bytes, 0, Key.skip(shape.keys(), bytes)) != Keys.ABSENT) {
                    target.add(histogram, row);
                    histogram.clear(row);
                }
            }
        }
    }

    private Coarse largestCoarse() {
        Cells all = coarse != null ? coarse : coarsen();
        coarse = all;
        var everyRow = new BitSet();
        everyRow.set(0, all.size());
        BitSet listed = Largest.of(everyRow, COARSE_GROUPS, row -> all.get(row, 0));
        var largest = new Cells(shape.folds());
        long[] caps = shape.identities();
        for (int row = 0; row < all.size(); row++) {
            if (listed.get(row) && all.get(row, 0) > 0) {
                largest.add(all, row);
                continue;
            }
            for (int measure = 0; measure < caps.length; measure++) {
                caps[measure] = shape.folds().get(measure).furthest(caps[measure], all.get(row, measure));
            }
        }
        return new Coarse(largest, caps);
    }

    private Cells coarsen() {
        var all = new Cells(shape.folds());
        for (int row = 0; row < cells().size(); row++) {
            if (cells().get(row, 0) > 0) {
                all.merge(all.row(coarsener.of(cells().keys(), row)), cells(), row);
            }
        }
        return all;
    }
}
