package skycube.site.log.state;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import java.util.Arrays;
import skycube.cube.PositionedBatch;
import skycube.cube.Span;

/**
 * Where a batch's records are booked.
 *
 * @param slices the starts of the slices that hold any, ascending
 * @param late how many are late, all of which are booked in the first slice
 */
public record BatchSlices(long[] slices, int late) {
    public static BatchSlices of(PositionedBatch booked) {
        var slices = new LongAVLTreeSet();
        long[] times = booked.batch().times();
        int late = 0;
        // Nearly every record falls into one of the two slices seen last, which saves a division and a lookup.
        long recent = Long.MIN_VALUE;
        long other = Long.MIN_VALUE;
        for (int record = 0; record < booked.batch().size(); record++) {
            late += times[record] < booked.sealedBefore() ? 1 : 0;
            long time = booked.time(record);
            if (!holds(recent, time) & !holds(other, time)) {
                other = recent;
                recent = Span.sliceOf(time);
                slices.add(recent);
            }
        }
        return new BatchSlices(slices.toLongArray(), late);
    }

    public boolean touches(Span span) {
        return Arrays.stream(slices).anyMatch(span::contains);
    }

    private static boolean holds(long slice, long time) {
        return Long.compareUnsigned(time - slice, Span.SLICE_MILLIS) < 0;
    }
}
