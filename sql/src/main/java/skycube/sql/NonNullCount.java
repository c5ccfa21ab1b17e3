package skycube.sql;

import java.util.function.IntToLongFunction;
import skycube.cube.Fold;

/**
 * How many values an aggregate is over: its records, less those in which its column is null.
 *
 * @param records the measure that counts the records
 * @param nulls the measure that counts the nulls, or {@link #NO_NULLS}
 */
public record NonNullCount(int records, int nulls) {
    public static final int NO_NULLS = -1;

    /** From a group's exact totals, by measure. */
    public long of(IntToLongFunction totals) {
        return less(totals.applyAsLong(records), nulls == NO_NULLS ? 0 : totals.applyAsLong(nulls));
    }

    /** From bounds by measure, and then by row. */
    public long most(long[][] low, long[][] high, int row) {
        return less(high[records][row], nulls == NO_NULLS ? 0 : low[nulls][row]);
    }

    long most(GroupEvaluationCursor group) {
        return less(group.high(records), nulls == NO_NULLS ? 0 : group.low(nulls));
    }

    long fewest(GroupEvaluationCursor group) {
        return less(group.low(records), nulls == NO_NULLS ? 0 : group.high(nulls));
    }

    boolean isExact(GroupEvaluationCursor group) {
        return fewest(group) == most(group) && most(group) != Fold.UNBOUNDED;
    }

    private static long less(long records, long nulls) {
        return records == Fold.UNBOUNDED ? records : Math.max(0, records - nulls);
    }
}
