package skycube.site.uplink;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Cells;
import skycube.cube.Coarsener;
import skycube.cube.Fold;
import skycube.cube.Key;
import skycube.cube.Keys;
import skycube.cube.Shape;
import skycube.wire.Report.Coarse;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/**
 * Bounds on a window's withheld totals, from one pass over them. Taking groups out keeps the caps true, if not tight,
 * and the totals are kept exact as they go, so a backlog of millions need not be passed over for each frame.
 */
final class WithheldBounds {
    /** Enough to name a flood's victims. */
    private static final int COARSE_GROUPS = 16;

    private final Shape shape;
    private final Cells cells;
    private final Coarsener coarsener;
    private final long[] caps;
    private final long[] totals;
    private final int groups;
    private boolean saturated;
    private @Nullable Coarse coarse;

    WithheldBounds(Shape shape, Cells cells, int groups, Coarsener coarsener) {
        this.shape = shape;
        this.cells = cells;
        this.groups = groups;
        this.coarsener = coarsener;
        caps = shape.identities();
        IntStream.range(0, cells.size()).forEach(row -> raise(caps, cells, row));
        totals = Outbox.totalsOf(cells, shape);
        saturated = isSaturated(totals, shape);
    }

    static boolean isSaturated(long[] totals, Shape shape) {
        return IntStream.range(0, totals.length)
                .anyMatch(measure -> shape.folds().get(measure) == Fold.SUM && totals[measure] == Fold.UNBOUNDED);
    }

    /** That row of another table is being merged in. The caps hold again once {@link #raiseCapsTo} has been told where. */
    void add(Cells other, int row) {
        coarse = null;
        for (int measure = 0; measure < totals.length; measure++) {
            Fold fold = shape.folds().get(measure);
            totals[measure] = fold.merge(totals[measure], other.get(row, measure));
            saturated |= fold == Fold.SUM && totals[measure] == Fold.UNBOUNDED;
        }
    }

    void raiseCapsTo(BitSet rows) {
        rows.stream().forEach(row -> raise(caps, cells, row));
    }

    /** Whether it is worth keeping now that only so many groups are left. A saturated sum cannot be subtracted from. */
    boolean serves(int groupsLeft) {
        return groupsLeft > groups / 2 && !saturated;
    }

    /** Comes before the row is cleared. Minima and maxima stay: they are still of the window's records. */
    void subtract(int row) {
        int parent = Keys.ABSENT;
        if (coarse != null) {
            Key key = coarsener.of(cells.keys(), row);
            parent = coarse.cells().keys().find(key.bytes(), 0, key.length());
        }
        for (int measure = 0; measure < totals.length; measure++) {
            long taken = shape.folds().get(measure).isAdditive() ? cells.get(row, measure) : 0;
            totals[measure] -= taken;
            if (coarse != null && parent != Keys.ABSENT) {
                coarse.cells().set(parent, measure, coarse.cells().get(parent, measure) - taken);
            }
        }
    }

    Withheld bounds(boolean pressed, boolean withCoarse) {
        if (!withCoarse || !coarsener.coarsens() || saturated) {
            return new Withheld(caps.clone(), totals.clone(), pressed, null);
        }
        coarse = coarse != null ? coarse : largestCoarse();
        var copy = new Cells(shape.folds());
        copy.addAll(coarse.cells());
        boolean fits = copy.memoryBytes() <= Status.MAX_DETAIL_BYTES / 4;
        return new Withheld(caps.clone(), totals.clone(), pressed, fits ? new Coarse(copy, coarse.caps()) : null);
    }

    private Coarse largestCoarse() {
        var all = new Cells(shape.folds());
        for (int row = 0; row < cells.size(); row++) {
            if (cells.get(row, 0) > 0) {
                all.merge(all.row(coarsener.of(cells.keys(), row)), cells, row);
            }
        }
        var unlisted = new BitSet();
        unlisted.set(0, all.size());
        var largest = new Coarse(new Cells(shape.folds()), shape.identities());
        for (int row : Ranking.largest(unlisted, COARSE_GROUPS, parent -> all.get(parent, 0))) {
            largest.cells().add(all, row);
            unlisted.clear(row);
        }
        unlisted.stream().forEach(row -> raise(largest.caps(), all, row));
        return largest;
    }

    private void raise(long[] bounds, Cells table, int row) {
        for (int measure = 0; measure < bounds.length; measure++) {
            bounds[measure] = shape.folds().get(measure).furthest(bounds[measure], table.get(row, measure));
        }
    }
}
