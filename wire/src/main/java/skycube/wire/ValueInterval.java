package skycube.wire;

import skycube.cube.HistogramBuckets;

/**
 * The values among which a {@linkplain RankOrder rank search} still looks for one percentile, both ends included. Hub and site halve it
 * alike, so an order need only say which half. The first cut is at the centre, and the next ones lie ever further from it, until the
 * interval has two ends. It is then halved by its {@link HistogramBuckets}, and within the last bucket by its values.
 *
 * @param centre a {@linkplain #gradeOf grade}, near which the percentile is expected
 */
public record ValueInterval(long low, long high, int centre) {
    /** The greatest value of a grade is about 1.5 times its least. */
    private static final int GRADE_BUCKETS = 16;

    private static final int LAST_BUCKET = HistogramBuckets.COUNT - 1;
    private static final long MAX_VALUE = HistogramBuckets.high(LAST_BUCKET);

    public static final int GRADES = gradeOf(LAST_BUCKET) + 1;

    public static int gradeOf(int bucket) {
        return bucket / GRADE_BUCKETS;
    }

    public static ValueInterval all(int centre) {
        return new ValueInterval(0, MAX_VALUE, centre);
    }

    public boolean isSingle() {
        return low == high;
    }

    public boolean contains(long value) {
        return low <= value && value <= high;
    }

    public boolean meets(int bucket) {
        return HistogramBuckets.low(bucket) <= high && HistogramBuckets.high(bucket) >= low;
    }

    public boolean isInOneBucket() {
        return HistogramBuckets.of(low) == HistogramBuckets.of(high);
    }

    /** A single value is both of its own halves. */
    public ValueInterval half(boolean isUpper) {
        if (isSingle()) {
            return this;
        }
        long cut = cut(low, high);
        return isUpper ? new ValueInterval(cut, high, centre) : new ValueInterval(low, cut - 1, centre);
    }

    /** One of the pieces that halving it so many times gives, which are numbered from the lowest. */
    public ValueInterval piece(int depth, int piece) {
        return depth == 0 ? this : half((piece >> depth - 1 & 1) != 0).piece(depth - 1, piece);
    }

    /** The number of the {@link #piece} that has that value. */
    public int pieceOf(int depth, long value) {
        long from = low;
        long to = high;
        int piece = 0;
        for (int level = 0; level < depth; level++) {
            long cut = from == to ? to + 1 : cut(from, to);
            piece = 2 * piece + (value >= cut ? 1 : 0);
            from = value >= cut ? cut : from;
            to = value >= cut ? to : cut - 1;
        }
        return piece;
    }

    /** A number below 16 that is equal for intervals whose values are likely to divide alike. */
    public int kind() {
        int first = HistogramBuckets.of(low);
        int last = HistogramBuckets.of(high);
        if (low == 0 && high == MAX_VALUE) {
            return 0;
        }
        if (low == 0 || high == MAX_VALUE) {
            int steps = Math.abs((low == 0 ? last + 1 : first) - centreBucket()) / (GRADE_BUCKETS / 2);
            return (low == 0 ? 1 : 5) + Math.min(3, bitsOf(steps));
        }
        return 9 + Math.min(6, bitsOf(last - first));
    }

    private static int bitsOf(int number) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(number);
    }

    private int centreBucket() {
        return centre * GRADE_BUCKETS + GRADE_BUCKETS / 2;
    }

    /** The least value of the upper half. */
    private long cut(long from, long to) {
        int first = HistogramBuckets.of(from);
        int last = HistogramBuckets.of(to);
        if (first == last) {
            return from + (to - from + 1) / 2;
        }
        int bucket = (first + last + 1) / 2;
        if (from == 0 && to == MAX_VALUE) {
            bucket = centreBucket();
        } else if (from == 0) {
            bucket = Math.max(bucket, 2 * (last + 1) - centreBucket() - GRADE_BUCKETS / 2);
        } else if (to == MAX_VALUE) {
            bucket = Math.min(bucket, 2 * first - centreBucket() + GRADE_BUCKETS / 2);
        }
        return HistogramBuckets.low(Math.clamp(bucket, first + 1, last));
    }
}
