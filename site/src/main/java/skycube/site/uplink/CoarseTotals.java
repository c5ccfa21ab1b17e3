package skycube.site.uplink;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import skycube.cube.Coarsener;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.wire.Report.Coarse;
import skycube.wire.Report.Status;

/** Withheld groups, totalled by the coarser levels of their keys. The largest of these name a flood's victims. */
final class CoarseTotals {
    private static final int LISTED_GROUPS = 16;

    private final ViewShape shape;
    private final Coarsener coarsener;
    private final KeyedTotals parents;

    /** On the coarse groups that {@link #largest} has left out. */
    private final long[] caps;

    CoarseTotals(ViewShape shape, Coarsener coarsener) {
        this.shape = shape;
        this.coarsener = coarsener;
        parents = new KeyedTotals(shape.folds());
        caps = shape.identities();
    }

    long memoryBytes() {
        return parents.memoryBytes();
    }

    void add(KeyedTotals groups, int row) {
        parents.merge(parents.row(coarsener.of(groups.keys(), row)), groups, row);
    }

    void addAll(CoarseTotals other) {
        for (int parent = 0; parent < other.parents.size(); parent++) {
            if (other.parents.get(parent, 0) > 0) {
                parents.add(other.parents, parent);
            }
        }
    }

    /** Minima and maxima stay: they are still of the window's records. */
    void subtract(KeyedTotals groups, int row) {
        GroupKeyBuilder key = coarsener.of(groups.keys(), row);
        int parent = parents.keys().find(key.bytes(), 0, key.length());
        for (int measure = 0; parent != NumberedKeySet.ABSENT && measure < shape.width(); measure++) {
            if (parents.isLargeSum(parent, measure)) {
                parents.addToSum(parent, measure, groups.sum(row, measure).negate());
            } else if (shape.folds().get(measure).isAdditive()) {
                parents.set(parent, measure, parents.get(parent, measure) - groups.get(row, measure));
            }
        }
    }

    CoarseTotals largest() {
        var largest = new CoarseTotals(shape, coarsener);
        BitSet unlisted = parents.allRows();
        for (int parent : RowsByWeight.largest(unlisted, LISTED_GROUPS, row -> parents.get(row, 0))) {
            largest.parents.add(parents, parent);
            unlisted.clear(parent);
        }
        parents.survey(unlisted, largest.caps, shape.identities());
        return largest;
    }

    /** Null if the names are too long for a status. */
    @Nullable
    Coarse forReport() {
        var copy = new KeyedTotals(shape.folds());
        copy.addAll(parents);
        return copy.memoryBytes() <= Status.MAX_DETAIL_BYTES / 4 ? new Coarse(copy, caps) : null;
    }
}
