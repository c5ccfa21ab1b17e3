package skycube.sql;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Fold;
import skycube.cube.LargeSumConverter;

/** {@code avg}, which rounds as {@link DuckDbRounding#mean} does. That keeps order, so its ends need no slack. */
record Average(AggregateTerm.Sum sum) implements NumericTerm {
    @Override
    public Interval bound(GroupEvaluationCursor group, int depth) {
        long fewest = sum.values().fewest(group);
        long most = Math.min(sum.values().most(group), records().high(group));
        if (most == 0) {
            return group.register(depth).setNull();
        }
        double estimate = fewest == 0 ? Double.NaN : lowSumOver(fewest, group);
        if (isSettled(group)) {
            return group.register(depth).set(estimate);
        }
        double low = most == Fold.UNBOUNDED ? 0 : lowSumOver(most, group);
        return group.register(depth).set(low, highSumOver(Math.max(1, fewest), group), estimate, fewest == 0);
    }

    @Override
    public @Nullable Number exact(GroupEvaluationCursor group) {
        long records = sum.values().fewest(group);
        return records == 0 ? null : Double.valueOf(lowSumOver(records, group));
    }

    @Override
    public boolean isSettled(GroupEvaluationCursor group) {
        return sum.isSettled(group) && sum.values().isExact(group);
    }

    @Override
    public List<NumericTerm> operands() {
        return List.of(sum, records());
    }

    @Override
    public String canonical() {
        return "AVG(" + sum.canonical() + ", " + records().canonical() + ")";
    }

    private AggregateTerm.Count records() {
        return new AggregateTerm.Count(sum.values().records());
    }

    private double lowSumOver(long records, GroupEvaluationCursor group) {
        long word = group.low(sum.slot());
        return word == Fold.UNBOUNDED
                ? DuckDbRounding.mean(group.lowSum(sum.slot()), records)
                : DuckDbRounding.mean(word, records);
    }

    private double highSumOver(long records, GroupEvaluationCursor group) {
        long word = group.high(sum.slot());
        if (word != Fold.UNBOUNDED) {
            return DuckDbRounding.mean(word, records);
        }
        BigInteger high = group.highSum(sum.slot());
        return LargeSumConverter.isFinite(high) ? DuckDbRounding.mean(high, records) : Interval.NO_LIMIT;
    }
}
