package skycube.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A continuous percentile: a weighted mean of the two values around its place, rounded as in DuckDB. For a known count
 * that keeps order, so the ends need no slack. For any other count it lies between the two values, but for the rounding.
 */
record ContinuousPercentile(AggregateTerm.Percentile before, AggregateTerm.Percentile after, double fraction)
        implements NumericTerm {
    /** More than the share by which the four roundings of a weighted mean can move it. */
    private static final double ROUNDING = 0x1p-50;

    @Override
    public Interval bound(GroupEvaluationCursor group, int depth) {
        Interval first = before.bound(group, depth);
        Interval second = after.bound(group, depth + 1);
        if (first.isNull()) {
            return first;
        }
        long count = before.values().fewest(group);
        double estimate = weigh(count, first.estimate, second.estimate);
        if (before.values().isExact(group)) {
            return first.set(
                    weigh(count, first.low, second.low), weigh(count, first.high, second.high), estimate, false);
        }
        first.include(second);
        return first.set(first.low * (1 - ROUNDING), first.high * (1 + ROUNDING), estimate, count == 0);
    }

    @Override
    public @Nullable Number exact(GroupEvaluationCursor group) {
        long count = before.values().fewest(group);
        return count == 0 ? null : Double.valueOf(weigh(count, group.low(before.slot()), group.low(after.slot())));
    }

    @Override
    public boolean isSettled(GroupEvaluationCursor group) {
        return before.values().isExact(group) && before.isSettled(group) && after.isSettled(group);
    }

    @Override
    public List<NumericTerm> operands() {
        return List.of(before, after);
    }

    @Override
    public String canonical() {
        return "INTERPOLATE(" + before.canonical() + ", " + after.canonical() + ")";
    }

    private double weigh(long count, double first, double second) {
        double place = Plan.Percentile.place(fraction, count);
        double weight = place - Math.floor(place);
        return weight == 0 ? first : first * (1 - weight) + second * weight;
    }
}
