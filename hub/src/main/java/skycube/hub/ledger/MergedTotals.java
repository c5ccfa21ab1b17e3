package skycube.hub.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Fold;
import skycube.cube.Totals;
import skycube.cube.ViewShape;
import skycube.wire.NumberedCells;

/**
 * Adds up what the sites have delivered of one window. Once the sum over all the window's sites has been asked for,
 * each update is merged into it on arrival, so the next evaluation need not read any site's totals. Any other change
 * discards the sum.
 */
public final class MergedTotals {
    /** The sum cannot spill, so a larger one is not kept. */
    private static final long MAX_KEPT_TOTALS = 1 << 19;

    private final ViewShape shape;
    private final Totals blank;
    private int sites;
    /** By measure, then by the window's row. */
    private long @Nullable [][] kept;

    MergedTotals(ViewShape shape) {
        this.shape = shape;
        blank = Totals.narrow(shape.folds());
    }

    /** A table without rows, after which those of the window's sites are made. */
    Totals blank() {
        return blank;
    }

    /**
     * Sets the columns to what those sites have delivered. Several threads may do so at once.
     *
     * @param sites of one window
     * @param columns by measure, then by the window's row; they hold the totals of no records
     */
    public static void addUp(List<SiteTotals> sites, long[][] columns) {
        if (!sites.isEmpty()) {
            sites.getFirst().merged().fill(sites, columns);
        }
    }

    void onSitesChanged(int count) {
        kept = count < sites ? null : kept;
        sites = count;
    }

    void forget() {
        kept = null;
    }

    /** What it may come to take, for a window with so many keys. */
    long heapBytes(int keys) {
        return Long.BYTES * Math.min(MAX_KEPT_TOTALS, (long) keys * shape.width());
    }

    /**
     * @param places by cell, its row in the window's keys
     * @param keys how many the window has
     */
    void onPosted(SiteTotalsByRow groups, NumberedCells cells, long[] places, int keys) {
        // What a new chain delivers does not add to what it has inherited.
        if (groups.hasInherited()) {
            kept = null;
        }
        if (kept != null && kept[0].length < keys) {
            grow(kept, keys + keys / 8 + 8);
        }
        for (int measure = 0; kept != null && measure < kept.length; measure++) {
            Fold fold = groups.fold(measure);
            long[] column = kept[measure];
            long[] added = cells.columns()[measure];
            for (int cell = 0; cell < places.length; cell++) {
                int group = (int) places[cell];
                column[group] = fold.merge(column[group], added[cell]);
            }
        }
    }

    private void grow(long[][] columns, int length) {
        for (int measure = 0; measure < columns.length; measure++) {
            int old = columns[measure].length;
            columns[measure] = Arrays.copyOf(columns[measure], length);
            Arrays.fill(
                    columns[measure], old, length, shape.folds().get(measure).identity());
        }
        kept = (long) length * columns.length > MAX_KEPT_TOTALS ? null : columns;
    }

    private void fill(List<SiteTotals> some, long[][] columns) {
        if (some.size() == sites && (long) columns[0].length * shape.width() <= MAX_KEPT_TOTALS) {
            fillFromKept(some, columns);
        } else {
            some.forEach(site -> site.groups().addKnownTo(columns));
        }
    }

    private synchronized void fillFromKept(List<SiteTotals> all, long[][] columns) {
        if (kept == null) {
            all.forEach(site -> site.groups().addKnownTo(columns));
            kept = Stream.of(columns).limit(shape.width()).map(long[]::clone).toArray(long[][]::new);
            return;
        }
        for (int measure = 0; measure < kept.length; measure++) {
            System.arraycopy(
                    kept[measure], 0, columns[measure], 0, Math.min(kept[measure].length, columns[measure].length));
        }
    }
}
