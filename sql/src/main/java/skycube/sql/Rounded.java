package skycube.sql;

import static skycube.cube.FormulaOperator.halfAwayFromZero;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.FormulaEncoding;

/** A number rounded as DuckDB rounds it, or put through another rule that keeps order. So the rule's results at the ends of its bounds bound the result. */
record Rounded(NumericTerm operand, Rule rule) implements NumericTerm {
    sealed interface Rule {
        /** From and to a BigInteger or a Double, as {@link NumericTerm#exact} has them. */
        Number apply(Number value);
    }

    /** Drops the last digits of an exact number. */
    record DropDigits(int digits, RoundingMode mode) implements Rule {
        @Override
        public Number apply(Number value) {
            BigDecimal exact =
                    value instanceof BigInteger whole ? new BigDecimal(whole) : new BigDecimal(value.doubleValue());
            return exact.movePointLeft(digits).setScale(0, mode).toBigInteger();
        }
    }

    /** Rounds a double to that many places, which may be negative, and halves away from zero. */
    record ToPlaces(int places) implements Rule {
        @Override
        public Number apply(Number value) {
            double unit = powerOfTen(Math.abs(places));
            double number = value.doubleValue();
            double rounded =
                    places < 0 ? halfAwayFromZero(number / unit) * unit : halfAwayFromZero(number * unit) / unit;
            return Double.isFinite(rounded) ? rounded : number;
        }
    }

    /** Rounds a double up or down to a whole one. */
    record ToWhole(boolean isUp) implements Rule {
        @Override
        public Number apply(Number value) {
            return isUp ? Math.ceil(value.doubleValue()) : Math.floor(value.doubleValue());
        }
    }

    /** Rounds a double to the nearest FLOAT. */
    record ToSingle() implements Rule {
        @Override
        public Number apply(Number value) {
            return (double) Math.clamp(value.floatValue(), -Float.MAX_VALUE, Float.MAX_VALUE);
        }
    }

    /** Makes an integer of a double, whose halves go to the even neighbour. */
    record ToInteger() implements Rule {
        @Override
        public Number apply(Number value) {
            return new BigDecimal(Math.rint(value.doubleValue())).toBigInteger();
        }
    }

    /** Makes the digits of a decimal with that many places of a double, whose halves go away from zero. */
    record ToDecimal(int places) implements Rule {
        @Override
        public Number apply(Number value) {
            double digits = halfAwayFromZero(value.doubleValue() * powerOfTen(places));
            return new BigDecimal(Math.clamp(digits, -Double.MAX_VALUE, Double.MAX_VALUE)).toBigInteger();
        }
    }

    /** Rounds an integer of any size to the nearest double. */
    record ToDouble() implements Rule {
        @Override
        public Number apply(Number value) {
            return value.doubleValue();
        }
    }

    /** For a double that is never negative. */
    record SquareRoot() implements Rule {
        @Override
        public Number apply(Number value) {
            return Math.sqrt(value.doubleValue());
        }
    }

    /** Gives the double whose ordinal is so much above that of 0. */
    record FromOrdinal(FormulaEncoding.Ordinal ordinal) implements Rule {
        @Override
        public Number apply(Number steps) {
            return ordinal.doubleAt(steps.longValue());
        }
    }

    @Override
    public Interval bound(GroupEvaluationCursor group, int depth) {
        Interval it = operand.bound(group, depth);
        if (it.isNull()) {
            return it;
        }
        it.set(round(it.low), round(it.high), round(it.estimate), it.nullable);
        return rule instanceof DropDigits ? it.outward() : it;
    }

    @Override
    public @Nullable Number exact(GroupEvaluationCursor group) {
        return operand.exact(group) instanceof Number value ? rule.apply(value) : null;
    }

    @Override
    public boolean isSettled(GroupEvaluationCursor group) {
        return operand.isSettled(group);
    }

    @Override
    public List<NumericTerm> operands() {
        return List.of(operand);
    }

    @Override
    public String canonical() {
        String name = switch (rule) {
            case DropDigits(int digits, RoundingMode mode) -> "DROP " + digits + " " + mode;
            case ToPlaces(int places) -> "ROUND " + places;
            case ToWhole(boolean isUp) -> isUp ? "CEIL" : "FLOOR";
            case ToSingle() -> "FLOAT";
            case ToInteger() -> "INTEGER";
            case ToDecimal(int places) -> "DECIMAL " + places;
            case ToDouble() -> "NEAREST";
            case SquareRoot() -> "SQRT";
            case FromOrdinal _ -> "DOUBLE AT";
        };
        return name + "(" + operand.canonical() + ")";
    }

    private double round(double value) {
        return Double.isFinite(value) ? rule.apply(value).doubleValue() : value;
    }

    private static double powerOfTen(int exponent) {
        return BigDecimal.TEN.pow(exponent).doubleValue();
    }
}
