package skycube.sql;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import skycube.cube.LargeSumConverter;

/** One value of SELECT. */
record OutputColumn(String name, Expression value) {
    String canonical() {
        return name.length() + ":" + name + "=" + value.canonical();
    }

    boolean isExact(GroupEvaluationCursor group) {
        return !(value instanceof TypedNumber(var term, var _, var _, var _))
                || term.isSettled(group)
                || term.bound(group, 0).isExact();
    }

    Row.Value of(GroupEvaluationCursor group) {
        return switch (value) {
            case Expression.KeyColumn(var column) -> new Row.Exact(group.value(column));
            case TypedNumber quantity -> of(quantity, group);
        };
    }

    private static Row.Value of(TypedNumber quantity, GroupEvaluationCursor group) {
        NumericTerm term = quantity.term();
        if (term.isSettled(group)) {
            return new Row.Exact(term.exact(group) instanceof Number exact ? quantity.shown(exact) : null);
        }
        Interval interval = term.bound(group, 0);
        if (interval.isExact()) {
            return new Row.Exact(shown(quantity, interval.low));
        }
        if (term instanceof AggregateTerm.Sum(int slot, var _)) {
            // Not through a double, or a large sum's lower bound could fall from what an exact row once showed.
            Number low = quantity.shown(group.lowSum(slot));
            BigInteger high = group.highSum(slot);
            return new Row.Bounded(low, low, LargeSumConverter.isFinite(high) ? quantity.shown(high) : null);
        }
        return bounded(quantity, interval);
    }

    static Row.Bounded bounded(TypedNumber quantity, Interval interval) {
        return new Row.Bounded(
                shown(quantity, interval.estimate), shown(quantity, interval.low), shown(quantity, interval.high));
    }

    private static @Nullable Number shown(TypedNumber quantity, double value) {
        return Double.isFinite(value) ? quantity.shown(value) : null;
    }
}
