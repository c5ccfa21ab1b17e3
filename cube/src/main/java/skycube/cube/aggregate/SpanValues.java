package skycube.cube.aggregate;

import java.util.function.BiConsumer;
import java.util.function.Supplier;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.ViewShape;

/** The exact values behind one view's histograms over a sealed span. They can be read any number of times. */
public interface SpanValues {
    /** Hears of the values cell by cell, in no order. One group and bucket may have several cells. */
    interface Reader {
        /** Returns whether it wants that cell's values. The group's key is at the start of the array. */
        boolean enter(int distribution, byte[] key, int keyLength, int bucket);

        void add(long value, long count);
    }

    /**
     * Returns something that has been given the second part of each {@linkplain EncodedTotals chunk}.
     *
     * @param empty is called again if a read fails halfway, and has to begin anew from other files
     */
    <T> T gather(Supplier<T> empty, BiConsumer<T, byte[]> add);

    /** As {@link #gather}, value by value. */
    default <T extends Reader> T read(ViewShape shape, Supplier<T> empty) {
        return gather(
                empty,
                (reader, values) -> EncodedTotals.readValues(values, (distribution, key, runs) -> {
                    int keyLength = GroupKeyBuilder.skip(shape.keys(), key);
                    int bucket = (int) GroupKeyBuilder.integerAt(key, keyLength);
                    if (reader.enter(distribution, key, keyLength, bucket)) {
                        for (var cursor = new BucketValueRuns.Cursor(runs); cursor.hasRun(); ) {
                            long offset = cursor.offset();
                            reader.add(HistogramBuckets.low(bucket) + offset, cursor.take(offset));
                        }
                    }
                }));
    }
}
