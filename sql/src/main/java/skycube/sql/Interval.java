package skycube.sql;

import skycube.cube.Fold;

/**
 * What is known of a number: it is null, or lies between the ends. Narrower operands never give a wider result.
 *
 * <p>The truth of a floating operation is itself rounded, and rounding keeps order, so its ends need no slack. Those of
 * an exact operation are moved {@link #outward} once a double cannot hold them. It is mutable, so that a scan of
 * millions of groups allocates nothing.
 */
final class Interval {
    static final double NO_LIMIT = Double.POSITIVE_INFINITY;

    /** From here on, doubles skip integers. */
    static final double INEXACT = 0x1p53;

    double low;
    double high;
    /** Between the ends, or NaN for null. */
    double estimate;

    boolean nullable;

    /** Whether it is surely null. */
    boolean isNull() {
        return low > high;
    }

    boolean isExact() {
        return isNull() || (low == high && !nullable);
    }

    Interval setNull() {
        return set(NO_LIMIT, -NO_LIMIT, Double.NaN, true);
    }

    Interval set(double value) {
        return set(value, value, value, false);
    }

    Interval set(double low, double high, double estimate, boolean nullable) {
        this.low = low;
        this.high = high;
        this.estimate = low == high && !nullable ? low : Math.min(Math.max(estimate, low), high);
        this.nullable = nullable;
        return this;
    }

    /** From totals, where {@link Fold#UNBOUNDED} is no limit. */
    Interval setTotals(long low, long high, double estimate, boolean nullable) {
        return set(low, high == Fold.UNBOUNDED ? NO_LIMIT : high, estimate, nullable)
                .outward();
    }

    Interval outward() {
        if (!isNull()) {
            low = Math.abs(low) < INEXACT ? low : Math.nextDown(low);
            high = Math.abs(high) < INEXACT ? high : Math.nextUp(high);
        }
        return this;
    }

    /** For any operator but division. */
    Interval apply(ArithmeticOperator operator, Interval right) {
        if (isNull() || right.isNull()) {
            return setNull();
        }
        double guess = operator.apply(estimate, right.estimate);
        boolean mayBeNull = nullable || right.nullable;
        return switch (operator) {
            case ADD -> set(low + right.low, high + right.high, guess, mayBeNull);
            case SUBTRACT -> set(low - right.high, high - right.low, guess, mayBeNull);
            default ->
                setCorners(low * right.low, low * right.high, high * right.low, high * right.high, guess, mayBeNull);
        };
    }

    /** @param least no divisor but zero is smaller in size */
    Interval divide(Interval divisor, double least) {
        if (isNull() || divisor.isNull() || (divisor.low == 0 && divisor.high == 0)) {
            return setNull();
        }
        double guess = ArithmeticOperator.DIVIDE.apply(estimate, divisor.estimate);
        boolean mayBeNull = nullable || divisor.nullable || (divisor.low <= 0 && 0 <= divisor.high);
        boolean eitherSign = divisor.low < 0 && 0 < divisor.high;
        double from = eitherSign ? -least : divisor.low == 0 ? least : divisor.low;
        double to = eitherSign ? least : divisor.high == 0 ? -least : divisor.high;
        return setCorners(low / from, low / to, high / from, high / to, guess, mayBeNull);
    }

    /** Makes it hold another too. It keeps its own estimate, if it has one. */
    Interval setEither(Interval other, boolean mayBeNull) {
        double guess = Double.isNaN(estimate) ? other.estimate : estimate;
        include(other);
        return isNull() ? setNull() : set(low, high, guess, mayBeNull);
    }

    /** Widens it to hold another too. */
    void include(Interval other) {
        low = Math.min(low, other.low);
        high = Math.max(high, other.high);
    }

    private Interval setCorners(double a, double b, double c, double d, double guess, boolean mayBeNull) {
        double least = Math.min(Math.min(corner(a), corner(b)), Math.min(corner(c), corner(d)));
        double most = Math.max(Math.max(corner(a), corner(b)), Math.max(corner(c), corner(d)));
        return set(least, most, guess, mayBeNull);
    }

    /** Zero times no limit is zero. No limit over no limit comes as near to zero as one likes. */
    private static double corner(double value) {
        return Double.isNaN(value) ? 0 : value;
    }
}
