package skycube.wire;

import skycube.cube.HistogramBuckets;

/**
 * Numbers the runs of neighbouring {@link HistogramBuckets}. On the link, a histogram's cell counts the values in one run. A run of one bucket has that
 * bucket's number. One window's runs may overlap, and each then counts at least some of the values that lie in it.
 */
public final class BucketRangeNumbering {
    /** The low bits of a run's number hold its first bucket, and the rest how many more it has. */
    public static final int BUCKET_BITS = 32 - Integer.numberOfLeadingZeros(HistogramBuckets.COUNT);

    private BucketRangeNumbering() {}

    public static int of(int first, int last) {
        return (last - first) << BUCKET_BITS | first;
    }

    public static int first(int run) {
        return run & ((1 << BUCKET_BITS) - 1);
    }

    public static int last(int run) {
        return first(run) + (run >>> BUCKET_BITS);
    }

    public static boolean isSingle(long run) {
        return run >>> BUCKET_BITS == 0;
    }

    public static boolean isValid(long run) {
        return run >>> (2 * BUCKET_BITS) == 0 && last((int) run) < HistogramBuckets.COUNT;
    }
}
