package skycube.sql;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;

/**
 * A number computed from a group. It can be bounded quickly, or computed slowly and exactly if its totals are known.
 */
sealed interface NumericTerm
        permits AggregateTerm,
                Average,
                ContinuousPercentile,
                Rounded,
                Statistic,
                ConditionalTerm,
                ConditionalTerm.Null,
                NullSkippingTerm,
                IntegerDivision,
                NumericTerm.Constant,
                NumericTerm.KeyValue,
                NumericTerm.Floating,
                NumericTerm.Arithmetic,
                NumericTerm.Quotient {
    /** Sets and returns the group's {@link GroupEvaluationCursor#register} of that depth, and may use deeper ones. */
    Interval bound(GroupEvaluationCursor group, int depth);

    /** A BigInteger or a Double; null is SQL's. Only for a group in which it {@link #isSettled}. */
    @Nullable
    Number exact(GroupEvaluationCursor group);

    String canonical();

    default List<NumericTerm> operands() {
        return List.of();
    }

    /** Whether all that it is computed from is exact. */
    default boolean isSettled(GroupEvaluationCursor group) {
        return true;
    }

    default boolean usesPercentile() {
        return this instanceof AggregateTerm.Percentile || operands().stream().anyMatch(NumericTerm::usesPercentile);
    }

    default boolean needsOnly(List<Column> keys) {
        return operands().stream().allMatch(operand -> operand.needsOnly(keys));
    }

    /** As {@link #bound}, with no slack left from rounding along the way if the group is settled. */
    default Interval tightBound(GroupEvaluationCursor group) {
        Interval interval = bound(group, 0);
        if (interval.isExact() || !isSettled(group)) {
            return interval;
        }
        Number value = exact(group);
        return value == null ? interval.setNull() : Constant.bound(value, interval);
    }

    record Constant(Number value) implements NumericTerm {
        private static Interval bound(Number value, Interval into) {
            into.set(value.doubleValue());
            return value instanceof BigInteger ? into.outward() : into;
        }

        @Override
        public Interval bound(GroupEvaluationCursor group, int depth) {
            return bound(value, group.register(depth));
        }

        @Override
        public Number exact(GroupEvaluationCursor group) {
            return value;
        }

        @Override
        public String canonical() {
            return value.toString();
        }
    }

    /** An integer column of GROUP BY. */
    record KeyValue(Column column) implements NumericTerm {
        @Override
        public Interval bound(GroupEvaluationCursor group, int depth) {
            if (!group.hasKey()) {
                return group.register(depth).set(0, Interval.NO_LIMIT, 0, column.canBeNull());
            }
            return group.isNull(column)
                    ? group.register(depth).setNull()
                    : group.register(depth).set(group.integer(column));
        }

        @Override
        public @Nullable Number exact(GroupEvaluationCursor group) {
            return group.isNull(column) ? null : BigInteger.valueOf(group.integer(column));
        }

        @Override
        public boolean isSettled(GroupEvaluationCursor group) {
            return group.hasKey();
        }

        @Override
        public boolean needsOnly(List<Column> keys) {
            return keys.contains(column);
        }

        @Override
        public String canonical() {
            return column.name();
        }
    }

    /** An exact number as a double. */
    record Floating(NumericTerm whole, double divisor) implements NumericTerm {
        @Override
        public Interval bound(GroupEvaluationCursor group, int depth) {
            Interval it = whole.bound(group, depth);
            return divisor == 1 ? it : DecimalCast.bound(it, divisor);
        }

        @Override
        public @Nullable Number exact(GroupEvaluationCursor group) {
            return whole.exact(group) instanceof BigInteger value
                    ? Double.valueOf(DecimalCast.toDouble(value, divisor))
                    : null;
        }

        @Override
        public boolean isSettled(GroupEvaluationCursor group) {
            return whole.isSettled(group);
        }

        @Override
        public List<NumericTerm> operands() {
            return List.of(whole);
        }

        @Override
        public String canonical() {
            return "DOUBLE(" + whole.canonical() + ", " + divisor + ")";
        }
    }

    record Arithmetic(ArithmeticOperator operator, NumericTerm left, NumericTerm right, boolean floating)
            implements NumericTerm {
        @Override
        public Interval bound(GroupEvaluationCursor group, int depth) {
            Interval result = left.bound(group, depth).apply(operator, right.bound(group, depth + 1));
            return floating ? result : result.outward();
        }

        @Override
        public @Nullable Number exact(GroupEvaluationCursor group) {
            if (!(left.exact(group) instanceof Number a && right.exact(group) instanceof Number b)) {
                return null;
            }
            return floating
                    ? Double.valueOf(operator.apply(a.doubleValue(), b.doubleValue()))
                    : operator.apply((BigInteger) a, (BigInteger) b);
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
            return operator + "(" + left.canonical() + ", " + right.canonical() + ")";
        }
    }

    /** @param least no divisor but zero is smaller in size */
    record Quotient(NumericTerm dividend, NumericTerm divisor, double least, double ceiling) implements NumericTerm {
        Quotient(NumericTerm dividend, NumericTerm divisor, double least) {
            this(dividend, divisor, least, ceiling(dividend, divisor));
        }

        /** Intervals forget that a part is no greater than its whole, so a share or a percentage is capped here. */
        private static double ceiling(NumericTerm dividend, NumericTerm divisor) {
            if (dividend instanceof Floating(var part, double unit)
                    && divisor instanceof Floating(AggregateTerm.Count(int slot), var _)
                    && slot == 0) {
                double most = multipleOfCount(part) / unit;
                return most == Math.rint(most) && most <= 1_000_000 && unit <= 100 ? most : Interval.NO_LIMIT;
            }
            return Interval.NO_LIMIT;
        }

        private static double multipleOfCount(NumericTerm term) {
            return switch (term) {
                case AggregateTerm.Count _ -> 1;
                case Arithmetic(var operator, Constant(var factor), AggregateTerm.Count _, var _)
                when operator == ArithmeticOperator.MULTIPLY -> Math.abs(factor.doubleValue());
                case Arithmetic(var operator, AggregateTerm.Count _, Constant(var factor), var _)
                when operator == ArithmeticOperator.MULTIPLY -> Math.abs(factor.doubleValue());
                default -> Interval.NO_LIMIT;
            };
        }

        @Override
        public Interval bound(GroupEvaluationCursor group, int depth) {
            Interval it = dividend.bound(group, depth).divide(divisor.bound(group, depth + 1), least);
            return it.high > ceiling ? it.set(Math.min(it.low, ceiling), ceiling, it.estimate, it.nullable) : it;
        }

        @Override
        public @Nullable Number exact(GroupEvaluationCursor group) {
            if (dividend.exact(group) instanceof Double a && divisor.exact(group) instanceof Double b && b != 0) {
                return a / b;
            }
            return null;
        }

        @Override
        public boolean isSettled(GroupEvaluationCursor group) {
            return dividend.isSettled(group) && divisor.isSettled(group);
        }

        @Override
        public List<NumericTerm> operands() {
            return List.of(dividend, divisor);
        }

        @Override
        public String canonical() {
            return "DIVIDE(" + dividend.canonical() + ", " + divisor.canonical() + ")";
        }
    }
}
