package skycube.hub.ledger;

import skycube.wire.BucketRangeNumbering;

/** Packs a group and a run of a {@link BucketRangeNumbering} into the number of a histogram's cell. */
public final class HistogramCells {
    private static final int BUCKET_BITS = BucketRangeNumbering.BUCKET_BITS;

    private HistogramCells() {}

    /** The group's bits stand between the run's length and its first bucket. */
    public static long cellOf(int group, int run) {
        return ((long) (run >>> BUCKET_BITS) << Integer.SIZE | group) << BUCKET_BITS | BucketRangeNumbering.first(run);
    }

    public static int groupOf(long cell) {
        return (int) (cell >>> BUCKET_BITS);
    }

    public static int runOf(long cell) {
        return (int) (cell >>> (Integer.SIZE + BUCKET_BITS)) << BUCKET_BITS | BucketRangeNumbering.first((int) cell);
    }
}
