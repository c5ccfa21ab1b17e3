package skycube.wire;

import java.util.BitSet;
import java.util.stream.IntStream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.HistogramBuckets;

/**
 * The buckets of one group's histograms that cross one by one, because its percentiles lie there. Each gap between them
 * crosses as one {@linkplain BucketRangeNumbering run}.
 *
 * @param buckets never changed
 */
public record PercentileBands(BitSet buckets) {
    public static final PercentileBands NONE = new PercentileBands(new BitSet());
    public static final PercentileBands ALL = between(0, HistogramBuckets.COUNT);

    /** Both ends are included, and may lie beyond the buckets. */
    public static PercentileBands between(int first, int last) {
        var buckets = new BitSet();
        int from = Math.clamp(first, 0, HistogramBuckets.COUNT);
        buckets.set(from, Math.clamp(last + 1L, from, HistogramBuckets.COUNT));
        return new PercentileBands(buckets);
    }

    public PercentileBands with(PercentileBands other) {
        var both = (BitSet) buckets.clone();
        both.or(other.buckets);
        return new PercentileBands(both);
    }

    public boolean includes(PercentileBands other) {
        return with(other).equals(this);
    }

    public int size() {
        return buckets.cardinality();
    }

    /** Returns the run in which that bucket crosses. */
    public int runOf(int bucket) {
        if (buckets.get(bucket)) {
            return bucket;
        }
        int next = buckets.nextSetBit(bucket);
        return BucketRangeNumbering.of(
                buckets.previousSetBit(bucket) + 1, (next < 0 ? HistogramBuckets.COUNT : next) - 1);
    }

    /** Returns the runs that all the buckets fall into, ascending. */
    public IntStream runs() {
        return IntStream.iterate(
                        0,
                        bucket -> bucket < HistogramBuckets.COUNT,
                        bucket -> BucketRangeNumbering.last(runOf(bucket)) + 1)
                .map(this::runOf);
    }

    /** Writes each band's length and the gap before it, and then 0. */
    void write(ByteWriter out) {
        for (int end = 0, first = buckets.nextSetBit(0); first >= 0; first = buckets.nextSetBit(end)) {
            out.varint(buckets.nextClearBit(first) - first).varint(first - end);
            end = buckets.nextClearBit(first);
        }
        out.varint(0);
    }

    static PercentileBands read(ByteReader in) {
        var buckets = new BitSet();
        for (int end = 0, length; (length = in.below(HistogramBuckets.COUNT + 1 - end)) > 0; ) {
            end += length + in.below(HistogramBuckets.COUNT + 1 - end - length);
            buckets.set(end - length, end);
        }
        return new PercentileBands(buckets);
    }
}
