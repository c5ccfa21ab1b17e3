package skycube.sql;

import java.math.BigInteger;

/** Turns integers into doubles with the same last bit as DuckDB on x86-64, so that HAVING picks the same rows. */
final class DuckDbRounding {
    /** The precision of x86's {@code long double}. */
    private static final int EXTENDED_BITS = 64;

    /** Any sum but zero, shifted by this and divided by any count, keeps more than {@link #EXTENDED_BITS} + 2 bits. */
    private static final int FRACTION_BITS = 130;

    /** In last places of a double. A quotient nearer than this to a double rounds to it, in one step or in two. */
    private static final double CLEAR_OF_A_TIE = 0.499;

    private DuckDbRounding() {}

    /**
     * DuckDB divides in extended precision, and then rounds to a double. A mean of integers that doubles can hold thus
     * never leaves their range, as it may if the sum is first rounded to a double.
     */
    static double mean(long sum, long count) {
        if (sum < Interval.INEXACT && count < Interval.INEXACT) {
            double quotient = (double) sum / count;
            double remainder = Math.fma(-quotient, (double) count, (double) sum);
            if (Math.abs(remainder) <= CLEAR_OF_A_TIE * count * Math.ulp(quotient)) {
                return quotient;
            }
        }
        return mean(BigInteger.valueOf(sum), count);
    }

    static double mean(BigInteger sum, long count) {
        BigInteger[] division = extended(sum).shiftLeft(FRACTION_BITS).divideAndRemainder(BigInteger.valueOf(count));
        // The lowest bit stands for the remainder, so that a quotient just above a tie is not taken for one.
        BigInteger quotient = division[1].signum() == 0 ? division[0] : division[0].setBit(0);
        return Math.scalb(extended(quotient).doubleValue(), -FRACTION_BITS);
    }

    /**
     * DuckDB rounds the two halves of a 128-bit integer apart, and adds them. The result is one of the two doubles
     * next to the integer, so it lies within {@linkplain Interval#outward outward} bounds.
     */
    static double toDouble(BigInteger whole) {
        if (whole.bitLength() <= Long.SIZE || whole.bitLength() > Long.SIZE + Double.PRECISION) {
            return whole.doubleValue();
        }
        BigInteger upper = whole.shiftRight(Long.SIZE).shiftLeft(Long.SIZE);
        return upper.doubleValue() + whole.subtract(upper).doubleValue();
    }

    /** Rounds to {@link #EXTENDED_BITS} bits, and a tie to the even neighbour. */
    private static BigInteger extended(BigInteger value) {
        int dropped = value.bitLength() - EXTENDED_BITS;
        if (dropped <= 0) {
            return value;
        }
        BigInteger kept = value.shiftRight(dropped);
        boolean roundsUp = value.testBit(dropped - 1) && (value.getLowestSetBit() < dropped - 1 || kept.testBit(0));
        return (roundsUp ? kept.add(BigInteger.ONE) : kept).shiftLeft(dropped);
    }
}
