package skycube.site.views;

import java.util.Optional;
import java.util.TreeMap;
import skycube.cube.Span;
import skycube.wire.FlowMessage.RecordRate;
import skycube.wire.OverdueProducers;

/**
 * Counts the records that this node has heard of in the last hour, or since its first record if that is more recent. A batch counts in the
 * slice of its first record. Safe for any thread.
 */
final class RecordRateMeter {
    /** A site's first seconds are no measure of it, since its producers have yet to connect. */
    private static final long LEAST_MILLIS = 20_000;

    private final TreeMap<Long, Long> bySlice = new TreeMap<>();
    /** The first seal that it has heard of. It may lack records of earlier slices. */
    private long countsFrom = Long.MAX_VALUE;

    private long firstSlice = Long.MAX_VALUE;
    private long sealedBefore;

    synchronized void reset() {
        bySlice.clear();
        countsFrom = Long.MAX_VALUE;
        firstSlice = Long.MAX_VALUE;
    }

    synchronized void onBatch(long slice, long records) {
        bySlice.merge(slice, records, Long::sum);
        firstSlice = Math.min(firstSlice, slice);
    }

    synchronized void onSeal(long before) {
        sealedBefore = before;
        countsFrom = Math.min(countsFrom, before);
        // A seal may lie days ahead, so the newest records say what is old.
        long newest = bySlice.isEmpty() ? before : Math.min(before, bySlice.lastKey());
        bySlice.headMap(newest - RecordRate.HOUR_MILLIS).clear();
    }

    /** It ends at the newest seal or at that time, whichever is earlier, and is empty until it has counted for long enough. */
    synchronized Optional<RecordRate> rate(long time) {
        long through = Math.min(sealedBefore, Span.sliceOf(time));
        long began = firstSlice < through ? Math.max(countsFrom, firstSlice) : countsFrom;
        long from = Math.max(began, through - RecordRate.HOUR_MILLIS);
        if (from > through - LEAST_MILLIS) {
            return Optional.empty();
        }
        double records = bySlice.subMap(from, through).values().stream()
                .mapToLong(Long::longValue)
                .sum();
        return Optional.of(new RecordRate(
                through,
                through - from,
                Math.round(records * RecordRate.HOUR_MILLIS / (through - from)),
                OverdueProducers.NONE));
    }
}
