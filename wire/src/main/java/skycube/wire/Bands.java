package skycube.wire;

import java.util.BitSet;
import java.util.stream.IntStream;
import skycube.cube.Buckets;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * The buckets of one group's histograms that cross one by one, because its percentiles lie there. Each gap between them crosses as one {@link BucketRun}.
 *
 * @param buckets never changed
 */
public record Bands(BitSet buckets) {
    public static final Bands NONE = new Bands(new BitSet());
    public static final Bands ALL = between(0, Buckets.COUNT);

    /** Both ends are included, and may lie beyond the buckets. */
    public static Bands between(int first, int last) {
        var buckets = new BitSet();
        int from = Math.clamp(first, 0, Buckets.COUNT);
        buckets.set(from, Math.clamp(last + 1L, from, Buckets.COUNT));
        return new Bands(buckets);
    }

    public Bands with(Bands other) {
        var both = (BitSet) buckets.clone();
        both.or(other.buckets);
        return new Bands(both);
    }

    public boolean includes(Bands other) {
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
        return BucketRun.of(buckets.previousSetBit(bucket) + 1, (next < 0 ? Buckets.COUNT : next) - 1);
    }

    /** Returns the runs that all the buckets fall into, ascending. */
    public IntStream runs() {
        return IntStream.iterate(0, bucket -> bucket < Buckets.COUNT, bucket -> BucketRun.last(runOf(bucket)) + 1)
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

    static Bands read(ByteReader in) {
        var buckets = new BitSet();
        for (int end = 0, length; (length = in.below(Buckets.COUNT + 1 - end)) > 0; ) {
            end += length + in.below(Buckets.COUNT + 1 - end - length);
            buckets.set(end - length, end);
        }
        return new Bands(buckets);
    }
}
