package skycube.cube;

import java.math.BigInteger;

/**
 * Converts between the two forms of a sum. Its <em>word</em> is a long that stops at {@link Fold#UNBOUNDED}, which is
 * enough to rank groups and to cap them. A sum whose word has stopped is <em>large</em>, and is also kept in full.
 */
public final class LargeSumConverter {
    /** Every true sum is below 2^103, since there are fewer than 2^63 records of at most 2^40 each. */
    public static final int BITS = 120;

    /** This, or anything greater, is an upper bound that sets no limit. */
    public static final BigInteger NO_LIMIT = BigInteger.ONE.shiftLeft(BITS);

    private LargeSumConverter() {}

    /** A word that has stopped says nothing of how large the sum is, so it becomes {@link #NO_LIMIT}. */
    public static BigInteger of(long word) {
        return word == Fold.UNBOUNDED || word < 0 ? NO_LIMIT : BigInteger.valueOf(word);
    }

    public static long wordOf(BigInteger sum) {
        return sum.bitLength() < Long.SIZE ? sum.longValue() : Fold.UNBOUNDED;
    }

    public static boolean isFinite(BigInteger sum) {
        return sum.bitLength() <= BITS;
    }

    /** Writes the length, and then the bytes from the highest down. */
    public static void write(BigInteger sum, ByteWriter out) {
        out.bytes(sum.toByteArray());
    }

    public static BigInteger read(ByteReader in) {
        return new BigInteger(1, in.bytes()).min(NO_LIMIT);
    }
}
