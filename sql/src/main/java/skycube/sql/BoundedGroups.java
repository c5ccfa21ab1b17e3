package skycube.sql;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import skycube.cube.Fold;
import skycube.cube.LargeSumConverter;
import skycube.cube.NumberedKeySet;

/**
 * What is known of a query's groups. Each has a closed interval for each <em>slot</em>: the view's measures, then the
 * plan's percentiles. The true total lies in it, where the total of no records is the fold's
 * {@link Fold#identity}. {@link Fold#UNBOUNDED} means no limit. A percentile's slot says nothing if its counter is 0.
 *
 * @param keys by {@link Plan#groupBy}; may be a {@link NumberedKeySet#snapshot}
 * @param low by slot, then by row of {@code keys}. A row whose {@code low[0]} is 0 is not known to have records: it is
 *     skipped, and {@code unseen} speaks for it.
 * @param high likewise; a slot that is exact in all rows may share its array with {@code low}
 * @param large the ends in full of sums whose high end is {@link Fold#UNBOUNDED}. Such a sum that is not there has no
 *     upper limit.
 * @param unseen bounds every group that has records but is no row here; null if there is none
 * @param totals by measure, each count and sum over all records, whether or not their groups are known. Null if those are not known
 */
public record BoundedGroups(
        NumberedKeySet keys,
        long[][] low,
        long[][] high,
        LargeSumBounds large,
        @Nullable Bounds unseen,
        long @Nullable [] totals) {
    public BoundedGroups(
            NumberedKeySet keys, long[][] low, long[][] high, LargeSumBounds large, @Nullable Bounds unseen) {
        this(keys, low, high, large, unseen, null);
    }

    /** For groups without large sums. */
    public BoundedGroups(NumberedKeySet keys, long[][] low, long[][] high, @Nullable Bounds unseen) {
        this(keys, low, high, new LargeSumBounds(), unseen);
    }

    public BoundedGroups withTotals(long[] ofAllRecords) {
        return new BoundedGroups(keys, low, high, large, unseen, ofAllRecords);
    }

    /** The low end of a count or sum, rounded to the nearest double. */
    public double least(int slot, int row) {
        return largeSum(slot, row) instanceof LargeSumBounds.Ends ends
                ? ends.low().doubleValue()
                : (double) low[slot][row];
    }

    /** The high end of a count or sum, rounded to the nearest double. It is infinite if there is no limit. */
    public double most(int slot, int row) {
        if (high[slot][row] != Fold.UNBOUNDED) {
            return (double) high[slot][row];
        }
        return largeSum(slot, row) instanceof LargeSumBounds.Ends ends && LargeSumConverter.isFinite(ends.high())
                ? ends.high().doubleValue()
                : Interval.NO_LIMIT;
    }

    /** The low end of a sum, in full. */
    public BigInteger leastSum(int slot, int row) {
        return largeSum(slot, row) instanceof LargeSumBounds.Ends ends
                ? ends.low()
                : BigInteger.valueOf(low[slot][row]);
    }

    /** The high end of a sum, in full. */
    public BigInteger greatestSum(int slot, int row) {
        return largeSum(slot, row) instanceof LargeSumBounds.Ends ends
                ? ends.high()
                : LargeSumConverter.of(high[slot][row]);
    }

    LargeSumBounds.@Nullable Ends largeSum(int slot, int row) {
        return high[slot][row] == Fold.UNBOUNDED && large.has(row) ? large.get(slot, row) : null;
    }

    /** One group's intervals, by slot. */
    public record Bounds(long[] low, long[] high) {}
}
