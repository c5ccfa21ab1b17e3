package skycube.site.uplink;

import org.jspecify.annotations.Nullable;
import skycube.cube.KeyedTotals;
import skycube.cube.ViewShape;
import skycube.wire.Report.Withheld;

/**
 * Bounds withheld groups that lie in several tables, or that there is no room to keep. It merges the tables' caps as if
 * one group had been the largest in them all, so they are wide but true.
 */
final class WithheldSummary {
    private final ViewShape shape;
    private final long[] caps;
    private final long[] totals;

    /** Bounds on what had crossed before the groups were dropped. A new chain must count that as withheld too. */
    private @Nullable WithheldSummary sent;

    WithheldSummary(ViewShape shape) {
        this.shape = shape;
        caps = shape.identities();
        totals = shape.identities();
    }

    void add(KeyedTotals groups) {
        long[] tableCaps = shape.identities();
        long[] tableTotals = shape.identities();
        groups.survey(groups.allRows(), tableCaps, tableTotals);
        add(tableCaps, tableTotals);
    }

    /** Adds a table by its bounds. */
    void add(long[] tableCaps, long[] tableTotals) {
        for (int measure = 0; measure < caps.length; measure++) {
            caps[measure] = shape.folds().get(measure).merge(caps[measure], tableCaps[measure]);
            totals[measure] = shape.folds().get(measure).merge(totals[measure], tableTotals[measure]);
        }
    }

    void noteSent(KeyedTotals groups) {
        sent = new WithheldSummary(shape);
        sent.add(groups);
    }

    /** See {@link WithheldTotals#takeBackSent}. */
    boolean takeBackSent(long records) {
        if (sent != null) {
            add(sent.caps, sent.totals);
            sent = null;
        }
        return totals[0] == records;
    }

    /** Null if nothing is withheld. */
    @Nullable
    Withheld bounds() {
        return totals[0] == 0 ? null : new Withheld(caps.clone(), totals.clone(), true, null);
    }
}
