package skycube.sql;

import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * A number with its SQL type. As in DuckDB, integers and decimals stay exact under {@code + - *}, and whatever meets
 * {@code /} or a double is a double.
 *
 * @param scale an exact quantity is its term over ten to this power; {@link #FLOATING} for a double, and {@link #SINGLE} for a FLOAT
 * @param top the term's size is at most two to this power
 * @param grain the term is a whole multiple of two to minus this power
 */
record TypedNumber(NumericTerm term, int scale, int top, int grain) implements Expression {
    private static final int FLOATING = -1;
    private static final int SINGLE = -2;
    private static final int SINGLE_TOP = 128;
    private static final int SINGLE_GRAIN = 149;
    private static final int MAX_EXPONENT = 1_000;
    private static final int MAX_SCALE = 38;

    /** Fewer than 2^63 records of at most 2^40 each. */
    private static final int SUM_BITS = 103;

    static TypedNumber integer(NumericTerm term) {
        return new TypedNumber(term, 0, Long.SIZE, 0);
    }

    static TypedNumber sum(AggregateTerm.Sum term) {
        return new TypedNumber(term, 0, SUM_BITS, 0);
    }

    static TypedNumber ofDouble(NumericTerm term, int top, int grain) {
        return new TypedNumber(term, FLOATING, top, grain);
    }

    static TypedNumber average(Average term) {
        return new TypedNumber(term, FLOATING, Long.SIZE, Long.SIZE + Double.PRECISION);
    }

    /** Its weights are multiples of the last bit of a fraction with 15 places. */
    static TypedNumber interpolation(ContinuousPercentile term) {
        return new TypedNumber(term, FLOATING, Long.SIZE, 2 * Double.PRECISION);
    }

    static TypedNumber constant(BigDecimal value, boolean floating) {
        if (floating) {
            int exponent = value.signum() == 0 ? 0 : Math.getExponent(value.doubleValue());
            return new TypedNumber(
                    new NumericTerm.Constant(value.doubleValue()),
                    FLOATING,
                    Math.max(0, exponent + 1),
                    Math.max(0, Double.PRECISION - exponent));
        }
        return new TypedNumber(
                new NumericTerm.Constant(value.unscaledValue()),
                value.scale(),
                value.unscaledValue().bitLength(),
                0);
    }

    boolean isFloating() {
        return scale < 0;
    }

    boolean isSingle() {
        return scale == SINGLE;
    }

    /** As a FLOAT. Rounding a double's sum, product or quotient of two gives what FLOAT's own arithmetic does. */
    TypedNumber single() {
        if (isSingle()) {
            return this;
        }
        if (scale > 0 && !(term instanceof NumericTerm.Constant && top <= Float.PRECISION && scale <= 10)) {
            throw new SqlException("cast a long decimal to DOUBLE, not to FLOAT", 1, 1);
        }
        TypedNumber wide = floating();
        return new TypedNumber(
                new Rounded(wide.term, new Rounded.ToSingle()),
                SINGLE,
                Math.min(SINGLE_TOP, wide.top + 1),
                Math.min(SINGLE_GRAIN, wide.grain));
    }

    /** As in DuckDB, a FLOAT and an exact number give a FLOAT. */
    private boolean givesSingleWith(TypedNumber other) {
        return (isSingle() || other.isSingle()) && scale != FLOATING && other.scale != FLOATING;
    }

    /**
     * Whether no totals can make it overflow or underflow. Plans have no others, so infinity only ever means "no
     * limit".
     */
    boolean staysFinite() {
        return top <= MAX_EXPONENT && grain <= MAX_EXPONENT && scale <= MAX_SCALE;
    }

    TypedNumber apply(ArithmeticOperator operator, TypedNumber other) {
        if (givesSingleWith(other)) {
            return single().floating()
                    .apply(operator, other.single().floating())
                    .single();
        }
        if (operator == ArithmeticOperator.DIVIDE) {
            return floating().dividedBy(other.floating());
        }
        boolean floating = isFloating() || other.isFloating();
        boolean product = operator == ArithmeticOperator.MULTIPLY;
        TypedNumber left = product && !floating ? this : like(other);
        TypedNumber right = product && !floating ? other : other.like(this);
        var result = new NumericTerm.Arithmetic(operator, left.term, right.term, floating);
        return product
                ? new TypedNumber(
                        result,
                        floating ? FLOATING : scale + other.scale,
                        left.top + right.top,
                        left.grain + right.grain)
                : new TypedNumber(
                        result, left.scale, Math.max(left.top, right.top) + 1, Math.max(left.grain, right.grain));
    }

    HavingCondition compare(Comparison comparison, TypedNumber other) {
        return new HavingCondition.Compare(comparison, like(other).term, other.like(this).term);
    }

    /** A value of its term, as answers show it: a Long, a BigInteger or a Double. */
    Number shown(Number value) {
        if (isSingle()) {
            return Double.parseDouble(Float.toString(value.floatValue())) + 0.0;
        }
        if (isFloating()) {
            return value.doubleValue() + 0.0;
        }
        if (scale != 0) {
            var unscaled =
                    value instanceof BigInteger exact ? new BigDecimal(exact) : new BigDecimal(value.doubleValue());
            return unscaled.scaleByPowerOfTen(-scale).doubleValue();
        }
        BigInteger whole =
                value instanceof BigInteger exact ? exact : new BigDecimal(value.doubleValue()).toBigInteger();
        return whole.bitLength() < Long.SIZE ? Long.valueOf(whole.longValue()) : whole;
    }

    @Override
    public String canonical() {
        return term.canonical() + "e" + scale;
    }

    private TypedNumber dividedBy(TypedNumber divisor) {
        var quotient = new NumericTerm.Quotient(term, divisor.term, Math.scalb(1.0, -divisor.grain));
        return new TypedNumber(quotient, FLOATING, top + divisor.grain, grain + divisor.top + Double.PRECISION);
    }

    /** In the type that it has in common with the other. */
    TypedNumber like(TypedNumber other) {
        if (isFloating() || other.isFloating()) {
            return givesSingleWith(other) ? single() : floating();
        }
        int places = other.scale - scale;
        return places <= 0
                ? this
                : apply(ArithmeticOperator.MULTIPLY, constant(BigDecimal.ONE.setScale(places), false));
    }

    TypedNumber floating() {
        if (isFloating()) {
            return new TypedNumber(term, FLOATING, top, grain);
        }
        return new TypedNumber(
                new NumericTerm.Floating(term, BigDecimal.TEN.pow(scale).doubleValue()),
                FLOATING,
                top,
                scale == 0 ? 0 : 4 * scale + Double.PRECISION);
    }
}
