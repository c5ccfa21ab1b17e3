package skycube.sql;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One of two numbers, by a rule that passes over a null. It is null only if both are. */
record NullSkippingTerm(Rule rule, NumericTerm left, NumericTerm right) implements NumericTerm {
    enum Rule {
        COALESCE,
        GREATEST,
        LEAST
    }

    @Override
    public Interval bound(GroupEvaluationCursor group, int depth) {
        Interval first = left.bound(group, depth);
        Interval second = right.bound(group, depth + 1);
        if (second.isNull() || (rule == Rule.COALESCE && !first.nullable)) {
            return first;
        }
        if (rule == Rule.COALESCE || first.isNull()) {
            return first.setEither(second, second.nullable);
        }
        // A number that is surely there bounds the result on its side.
        double low = rule == Rule.GREATEST ? Math.max(sureLow(first), sureLow(second)) : -Interval.NO_LIMIT;
        double high = rule == Rule.LEAST ? Math.min(sureHigh(first), sureHigh(second)) : Interval.NO_LIMIT;
        boolean prefersSecond =
                rule == Rule.GREATEST ? second.estimate > first.estimate : second.estimate < first.estimate;
        first.setEither(second, first.nullable && second.nullable);
        return first.set(
                Math.max(first.low, low),
                Math.min(first.high, high),
                prefersSecond ? second.estimate : first.estimate,
                first.nullable);
    }

    @Override
    public @Nullable Number exact(GroupEvaluationCursor group) {
        Number first = left.exact(group);
        Number second = right.exact(group);
        if (first == null || second == null || rule == Rule.COALESCE) {
            return first == null ? second : first;
        }
        int order = first instanceof BigInteger whole
                ? whole.compareTo((BigInteger) second)
                : Double.compare(first.doubleValue(), second.doubleValue());
        return (order >= 0) == (rule == Rule.GREATEST) ? first : second;
    }

    @Override
    public boolean isSettled(GroupEvaluationCursor group) {
        return left.isSettled(group) && right.isSettled(group);
    }

    @Override
    public List<NumericTerm> operands() {
        return List.of(left, right);
    }

    @Override
    public String canonical() {
        return rule + "(" + left.canonical() + ", " + right.canonical() + ")";
    }

    private static double sureLow(Interval interval) {
        return interval.nullable ? -Interval.NO_LIMIT : interval.low;
    }

    private static double sureHigh(Interval interval) {
        return interval.nullable ? Interval.NO_LIMIT : interval.high;
    }
}
