package skycube.site.ingest;

import java.util.stream.LongStream;

/** Reads up to eight decimal digits at once, so that the processor need not predict a branch on a number's length. */
final class DigitParser {
    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(Long.BYTES + 1).toArray();

    private DigitParser() {}

    /** How many of a little-endian word's first bytes are digits. */
    static int leading(long word) {
        long values = word ^ ('0' * EACH_BYTE);
        long aboveNine = (values | (values + 0x76 * EACH_BYTE)) & (EACH_BYTE << 7);
        return Long.numberOfTrailingZeros(aboveNine) >>> 3;
    }

    /** The number, with that many of the word's first digits written after it. */
    static long append(long number, long word, int count) {
        int halfShift = 4 * (Long.BYTES - count); // Java cannot shift by all 64 bits at once.
        long ones = (word & (0x0f * EACH_BYTE)) << halfShift << halfShift;
        long pairs = (ones * 10 + (ones >>> 8)) & 0x00ff_00ff_00ff_00ffL;
        long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000_ffff_0000_ffffL;
        return number * POWERS_OF_TEN[count] + ((fours * 10_000 + (fours >>> 32)) & 0xffff_ffffL);
    }
}
