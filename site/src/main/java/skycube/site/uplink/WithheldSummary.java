package skycube.site.uplink;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Cells;
import skycube.cube.Fold;
import skycube.cube.Shape;
import skycube.wire.Report.Withheld;

/**
 * Bounds on withheld groups that lie in several tables, or that there is no room to keep. Its caps are those of each table that it was given, merged as if
 * one group had been the largest in them all. So they are wide, but true.
 */
final class WithheldSummary {
    private final List<Fold> folds;
    private final long[] caps;
    private final long[] totals;

    WithheldSummary(Shape shape) {
        folds = shape.folds();
        caps = shape.identities();
        totals = shape.identities();
    }

    void add(Cells groups) {
        for (int measure = 0; measure < caps.length; measure++) {
            Fold fold = folds.get(measure);
            long cap = fold.identity();
            for (int row = 0; row < groups.size(); row++) {
                cap = fold.furthest(cap, groups.get(row, measure));
                totals[measure] = fold.merge(totals[measure], groups.get(row, measure));
            }
            caps[measure] = fold.merge(caps[measure], cap);
        }
    }

    /** Adds a table by its bounds. */
    void add(long[] tableCaps, long[] tableTotals) {
        for (int measure = 0; measure < caps.length; measure++) {
            caps[measure] = folds.get(measure).merge(caps[measure], tableCaps[measure]);
            totals[measure] = folds.get(measure).merge(totals[measure], tableTotals[measure]);
        }
    }

    /** Null if nothing is withheld. */
    @Nullable
    Withheld bounds() {
        return totals[0] == 0 ? null : new Withheld(caps.clone(), totals.clone(), true, null);
    }
}
