package skycube.site.uplink;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Coarsener;
import skycube.cube.Fold;
import skycube.cube.KeyedTotals;
import skycube.cube.ViewShape;
import skycube.wire.Report.Withheld;

/**
 * Bounds a window's withheld totals, from one pass over them. When groups are taken out, the caps stay true though
 * loose, and the totals are kept exact. So a backlog of millions needs no new pass for each frame.
 */
final class WithheldBounds {

    private final ViewShape shape;
    private final KeyedTotals cells;
    private final ColdGroups cold;
    private final Coarsener coarsener;
    private final long[] caps;
    private final long[] totals;
    private final int groups;
    private boolean saturated;
    private @Nullable CoarseTotals coarse;

    /** @param groups how many of the cells withhold something */
    WithheldBounds(ViewShape shape, KeyedTotals cells, int groups, ColdGroups cold, Coarsener coarsener) {
        this.cold = cold;
        this.shape = shape;
        this.cells = cells;
        this.groups = groups;
        this.coarsener = coarsener;
        caps = shape.identities();
        totals = shape.identities();
        cells.survey(cells.allRows(), caps, totals);
        saturated = isSaturated(totals, shape);
    }

    static boolean isSaturated(long[] totals, ViewShape shape) {
        return IntStream.range(0, totals.length)
                .anyMatch(measure -> shape.folds().get(measure) == Fold.SUM && totals[measure] == Fold.UNBOUNDED);
    }

    /** That row of another table is being merged in. The caps hold again once {@link #raiseCapsTo} has been told where. */
    void add(KeyedTotals other, int row) {
        coarse = null;
        for (int measure = 0; measure < totals.length; measure++) {
            Fold fold = shape.folds().get(measure);
            totals[measure] = fold.merge(totals[measure], other.get(row, measure));
            saturated |= fold == Fold.SUM && totals[measure] == Fold.UNBOUNDED;
        }
    }

    void raiseCapsTo(BitSet rows) {
        cells.survey(rows, caps, shape.identities());
    }

    void onColdGroupsAdded() {
        coarse = null;
    }

    /** Whether it is worth keeping now that only so many groups are left. A saturated sum cannot be subtracted from. */
    boolean serves(int groupsLeft) {
        return groupsLeft > groups / 2 && !saturated;
    }

    /** Comes before the row is cleared. Minima and maxima stay: they are still of the window's records. */
    void subtract(int row) {
        if (coarse != null) {
            coarse.subtract(cells, row);
        }
        for (int measure = 0; measure < totals.length; measure++) {
            totals[measure] -= shape.folds().get(measure).isAdditive() ? cells.get(row, measure) : 0;
        }
    }

    Withheld bounds(boolean pressed, boolean withCoarse) {
        long[] allCaps = caps.clone();
        long[] allTotals = totals.clone();
        cold.addBoundsTo(allCaps, allTotals);
        if (!withCoarse || !coarsener.coarsens() || saturated || isSaturated(allTotals, shape)) {
            return new Withheld(allCaps, allTotals, pressed, null);
        }
        coarse = coarse != null ? coarse : largestCoarse();
        return new Withheld(allCaps, allTotals, pressed, coarse.forReport());
    }

    private CoarseTotals largestCoarse() {
        var all = new CoarseTotals(shape, coarsener);
        for (int row = 0; row < cells.size(); row++) {
            if (cells.get(row, 0) > 0) {
                all.add(cells, row);
            }
        }
        all.addAll(cold.coarse());
        return all.largest();
    }
}
