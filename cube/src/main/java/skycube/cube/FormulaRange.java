package skycube.cube;

/**
 * All values that a {@link Formula} can have, whatever the records are. It decides how many totals a sum needs, and so is part of a
 * view's meaning: a release may not narrow or widen it.
 *
 * <p>The ends are worked out by the formula's own operations on doubles. Rounding keeps order, so they hold without slack.
 *
 * @param least no value but zero is smaller in size
 * @param unit each value is a whole multiple of two to this power
 */
public record FormulaRange(boolean isDouble, double low, double high, double least, int unit) {
    /** An integer whose range reaches this may overflow, and is then null. */
    public static final double BEYOND_LONGS = 0x1p63;

    /** From here on, doubles skip integers. */
    public static final double INEXACT = 0x1p53;

    /** Within these, no double overflows or underflows, and nor does a sum of their squares. */
    private static final double MOST = 0x1p128;

    private static final int FINEST_UNIT = -192;

    public FormulaRange {
        unit = isDouble ? Math.max(unit, Math.getExponent(least) - (Double.PRECISION - 1)) : 0;
        least = Math.max(least, Math.scalb(1.0, unit));
    }

    /** The ends may have been rounded to the nearest double. */
    static FormulaRange ofIntegers(double low, double high, double least) {
        return new FormulaRange(
                false,
                Math.abs(low) < INEXACT ? low : Math.nextDown(low),
                Math.min(BEYOND_LONGS, Math.abs(high) < INEXACT ? high : Math.nextUp(high)),
                Math.min(least, INEXACT / 2),
                0);
    }

    static FormulaRange ofInteger(long value) {
        return ofIntegers(value, value, Math.abs((double) value));
    }

    static FormulaRange ofDouble(double value) {
        int zeros = Long.numberOfTrailingZeros(Double.doubleToLongBits(value) | 1L << (Double.PRECISION - 1));
        int unit = value == 0 ? 0 : Math.getExponent(value) - (Double.PRECISION - 1) + zeros;
        return new FormulaRange(true, value, value, Math.abs(value), unit);
    }

    /** The greatest size of a value. */
    public double most() {
        return Math.max(-low, high);
    }

    /** Whether sites can work with such values. */
    public boolean isSupported() {
        return isDouble ? most() <= MOST && unit >= FINEST_UNIT : low > -BEYOND_LONGS;
    }

    FormulaRange negated() {
        return new FormulaRange(isDouble, -high, -low, least, unit);
    }

    FormulaRange plus(FormulaRange other) {
        boolean mayCancel = (low < 0 && other.high > 0) || (high > 0 && other.low < 0);
        return like(
                low + other.low,
                high + other.high,
                mayCancel ? 0 : Math.min(least, other.least),
                Math.min(unit, other.unit));
    }

    FormulaRange times(FormulaRange other) {
        double a = low * other.low;
        double b = low * other.high;
        double c = high * other.low;
        double d = high * other.high;
        return like(
                Math.min(Math.min(a, b), Math.min(c, d)),
                Math.max(Math.max(a, b), Math.max(c, d)),
                least * other.least,
                unit + other.unit);
    }

    FormulaRange over(FormulaRange divisor) {
        boolean mayBeNegative = (low < 0 && divisor.high > 0) || (high > 0 && divisor.low < 0);
        double size = most() / divisor.least;
        return like(
                mayBeNegative ? Math.floor(-size) : 0,
                Math.ceil(size),
                isDouble ? least / Math.max(divisor.least, divisor.most()) : 1,
                Double.MIN_EXPONENT);
    }

    /** For a value that is one of the two, and lies between those ends. */
    FormulaRange either(FormulaRange other, double from, double to) {
        return like(from, to, Math.min(least, other.least), Math.min(unit, other.unit));
    }

    FormulaRange like(double from, double to, double smallest, int finest) {
        return isDouble ? new FormulaRange(true, from, to, smallest, finest) : ofIntegers(from, to, smallest);
    }
}
