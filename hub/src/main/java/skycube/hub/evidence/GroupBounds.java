package skycube.hub.evidence;

import java.util.Arrays;
import java.util.BitSet;
import skycube.cube.Fold;
import skycube.cube.SiteLocation;
import skycube.cube.ViewShape;
import skycube.sql.LargeSumBounds;

/** The lower and upper bounds of all groups, by slot and row, over the sites of one panel of a {@link BoundsMerger}. */
record GroupBounds(SiteLocation place, long[][] low, long[][] high, LargeSumBounds large) {
    /** For each measure, rows that hold the total of no records. */
    static long[][] empty(ViewShape shape, int slots, int rows) {
        long[][] totals = new long[slots][rows];
        for (int measure = 0; measure < shape.width(); measure++) {
            if (!shape.folds().get(measure).isAdditive()) {
                Arrays.fill(totals[measure], shape.folds().get(measure).identity());
            }
        }
        return totals;
    }

    /**
     * @param known the totals of the records that were delivered
     * @param furthest how far the rest could move them, which for a minimum is down
     */
    static GroupBounds between(
            SiteLocation place, ViewShape shape, long[][] known, long[][] furthest, LargeSumBounds large) {
        var intervals = new GroupBounds(place, known.clone(), furthest.clone(), large);
        for (int measure = 0; measure < shape.width(); measure++) {
            if (shape.folds().get(measure) == Fold.MIN) {
                intervals.low[measure] = furthest[measure];
                intervals.high[measure] = known[measure];
            }
        }
        return intervals;
    }

    /** Merges the cap into every row but the exempt ones. */
    static void widen(long[] column, Fold fold, long cap, BitSet exempt) {
        for (int row = exempt.nextClearBit(0); row < column.length; row = exempt.nextClearBit(row + 1)) {
            column[row] = fold.merge(column[row], cap);
        }
    }
}
