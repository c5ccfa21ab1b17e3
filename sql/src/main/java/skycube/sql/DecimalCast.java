package skycube.sql;

import java.math.BigInteger;

/** Turns a decimal into a double with the same last bit as DuckDB, and bounds the result. */
final class DecimalCast {
    /** Up to this size, a decimal is one exact integer divided by its unit, which keeps order. */
    private static final double SMALL = 0x1p52;

    /** More than the relative error of the few roundings that a larger one takes. */
    private static final double SLACK = 0x1p-49;

    private DecimalCast() {}

    /** DuckDB converts the whole part and the fraction apart, once a double cannot hold all the digits. */
    static double toDouble(BigInteger digits, double unit) {
        if (digits.abs().bitLength() <= Double.PRECISION) {
            return digits.doubleValue() / unit;
        }
        BigInteger[] parts = digits.divideAndRemainder(BigInteger.TEN.pow((int) Math.round(Math.log10(unit))));
        return DuckDbRounding.toDouble(parts[0]) + DuckDbRounding.toDouble(parts[1]) / unit;
    }

    /** From bounds on the digits. */
    static Interval bound(Interval digits, double unit) {
        return digits.isNull()
                ? digits
                : digits.set(
                        least(digits.low, unit), -least(-digits.high, unit), digits.estimate / unit, digits.nullable);
    }

    /** It never falls as the digits rise, so narrower bounds stay narrower. */
    private static double least(double digits, double unit) {
        if (Math.abs(digits) <= SMALL) {
            return digits / unit;
        }
        return digits < 0 ? digits / unit * (1 + SLACK) : Math.max(SMALL / unit, digits / unit * (1 - SLACK));
    }
}
