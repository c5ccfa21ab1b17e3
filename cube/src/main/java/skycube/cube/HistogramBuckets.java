package skycube.cube;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Logarithmic buckets over 0 to {@link Column#MAX_INTEGER}. The greatest value of a bucket is at most 2.5% above its
 * least, which keeps a percentile's bounds inside the promised 3%. Values below 40 have a bucket each.
 */
public final class HistogramBuckets {
    private static final long[] LOWS = LongStream.iterate(
                    0, low -> low <= Column.MAX_INTEGER, low -> low + low / 40 + 1)
            .toArray();

    public static final int COUNT = LOWS.length;

    /** For a value's length and leading bits, the first bucket that it can be in. */
    private static final short[] FIRST = firstBuckets();

    private HistogramBuckets() {}

    public static int of(long value) {
        int bucket = FIRST[leadingBits(value)];
        return bucket + (int) ((high(bucket) - value) >>> 63); // No predictor could guess a branch here.
    }

    public static long low(int bucket) {
        return LOWS[bucket];
    }

    public static long high(int bucket) {
        return LOWS[bucket] + LOWS[bucket] / 40;
    }

    /** Values that agree in these differ by under 1/64, so they span two buckets at most. */
    private static int leadingBits(long value) {
        int shift = Math.max(0, 57 - Long.numberOfLeadingZeros(value));
        return (shift << 6) + (int) (value >>> shift);
    }

    private static short[] firstBuckets() {
        short[] first = new short[leadingBits(high(COUNT - 1)) + 1];
        for (int bucket = COUNT - 1; bucket >= 0; bucket--) {
            Arrays.fill(first, leadingBits(low(bucket)), leadingBits(high(bucket)) + 1, (short) bucket);
        }
        return first;
    }
}
