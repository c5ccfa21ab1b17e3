package skycube.site.uplink;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import skycube.cube.HashOrderedKeys;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;

/**
 * An increment that is added to several windows, with the results that each of them would otherwise compute from it.
 * Nobody writes to its totals.
 */
final class SharedTotalsDelta {
    /** However few records an increment has, a group is small if it has no more than so many average ones. */
    private static final int SMALL_RECORDS = 8;

    private final ViewShape shape;
    private final IndexedPartial table;
    private long @Nullable [] totals;
    private @Nullable HashOrderedKeys hashedKeys;
    private @Nullable BitSet smallRows;
    private @Nullable Long2LongMap floodSample;

    SharedTotalsDelta(PartialTotals partial, ViewShape shape) {
        this(new IndexedPartial(partial, shape), shape);
    }

    SharedTotalsDelta(IndexedPartial table, ViewShape shape) {
        this.shape = shape;
        this.table = table;
    }

    IndexedPartial table() {
        return table;
    }

    KeyedTotals groups() {
        return table.groups();
    }

    /** By measure, over all its groups. */
    long[] totals() {
        if (totals == null) {
            totals = shape.identities();
            groups().survey(groups().allRows(), shape.identities(), totals);
        }
        return totals;
    }

    Long2LongMap floodSample() {
        floodSample = floodSample != null ? floodSample : FloodDetector.sampleOf(groups());
        return floodSample;
    }

    HashOrderedKeys hashedKeys() {
        hashedKeys = hashedKeys != null ? hashedKeys : new HashOrderedKeys(groups().keys());
        return hashedKeys;
    }

    /** The groups that have records, but no heavy share of any total. There are none if a sum has saturated. */
    BitSet smallRows() {
        smallRows = smallRows != null ? smallRows : findSmallRows();
        return smallRows;
    }

    private BitSet findSmallRows() {
        KeyedTotals groups = groups();
        var small = new BitSet();
        small.set(0, WithheldBounds.isSaturated(totals(), shape) ? 0 : groups.size());
        long divisor = Math.clamp(totals()[0] / SMALL_RECORDS, 1, Math.round(1 / WindowOutbox.HEAVY_SHARE));
        for (int measure = 0; measure < shape.width(); measure++) {
            long least = measure == 0 ? 1 : 0;
            long most = totals()[measure] / divisor;
            int rows = shape.folds().get(measure).isAdditive() ? groups.size() : 0;
            for (int row = 0; row < rows; row++) {
                long total = groups.get(row, measure);
                if (total < least || total > most) {
                    small.clear(row);
                }
            }
        }
        return small;
    }
}
