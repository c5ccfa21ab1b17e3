package skycube.site.uplink;

import java.util.BitSet;
import skycube.cube.Fold;
import skycube.cube.ViewShape;

/** The rows of one increment that are among a window's {@link ColdGroups}, or among its {@link DeferredGroups}. */
final class ColdGroupRows {
    private final ViewShape shape;
    private final IndexedPartial table;
    private final BitSet rows;
    private final WithheldToSizeRatios sizes;

    /** They may be those of rows that have left. */
    private long[] caps;

    /** The totals of additive measures are exact. */
    private long[] totals;

    /** @param rows their sums must not saturate */
    ColdGroupRows(ViewShape shape, IndexedPartial table, BitSet rows) {
        this.shape = shape;
        this.table = table;
        this.rows = rows;
        sizes = new WithheldToSizeRatios(shape, table);
        survey();
    }

    IndexedPartial table() {
        return table;
    }

    /** For reading. */
    BitSet rows() {
        return rows;
    }

    WithheldToSizeRatios sizes() {
        return sizes;
    }

    /** Whether its caps leave it open that some group withholds more than that. */
    boolean mayExceed(int measure, long amount) {
        return measure < shape.width()
                ? caps[measure] > amount || shape.folds().get(measure) == Fold.MIN
                : caps[0] > amount;
    }

    /** Widens the bounds of some other groups, so that they hold for these too. */
    void addBoundsTo(long[] otherCaps, long[] otherTotals) {
        for (int measure = 0; measure < caps.length; measure++) {
            Fold fold = shape.folds().get(measure);
            otherCaps[measure] = fold.furthest(otherCaps[measure], caps[measure]);
            otherTotals[measure] = fold.merge(otherTotals[measure], totals[measure]);
        }
    }

    void remove(int row) {
        rows.clear(row);
        sizes.forgetOffsets();
        for (int measure = 0; measure < totals.length; measure++) {
            totals[measure] -=
                    shape.folds().get(measure).isAdditive() ? table.groups().get(row, measure) : 0;
        }
    }

    /** Makes its caps tight. */
    void survey() {
        caps = shape.identities();
        totals = shape.identities();
        table.groups().survey(rows, caps, totals);
    }
}
