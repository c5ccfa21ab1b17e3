package skycube.cube;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Says how the values in a range fall into narrower pieces. One split divides a range by {@value #WAYS}, so a few
 * rounds lead from a bucket to the exact value at a rank, and the rest of the bucket is never sent.
 *
 * @param pieces those that hold values, ascending
 */
public record RangeSplit(DistributionValueRange range, List<Piece> pieces) {
    public static final int WAYS = 32;

    private static final long OBJECT_BYTES = 40;

    public record Piece(long low, long high, long count) {}

    /**
     * Pieces are single values if there are no more than {@value #WAYS}; otherwise they are {@link #pieceWidth} wide
     * and aligned to the range's low end, the last cut off at its high end.
     *
     * @param counts how often each value in the range occurs
     */
    public static RangeSplit of(DistributionValueRange range, SortedMap<Long, Long> counts) {
        long width = counts.size() <= WAYS ? 1 : pieceWidth(range);
        var byLow = new TreeMap<Long, Long>();
        counts.forEach((value, count) -> byLow.merge(value - (value - range.low()) % width, count, Long::sum));
        var pieces = new ArrayList<Piece>();
        byLow.forEach((low, count) -> pieces.add(new Piece(low, Math.min(range.high(), low + width - 1), count)));
        return new RangeSplit(range, pieces);
    }

    public static long pieceWidth(DistributionValueRange range) {
        return Math.ceilDiv(range.high() - range.low() + 1, WAYS);
    }

    /** About what it takes of the heap. */
    public long bytes() {
        return OBJECT_BYTES * (4L + pieces.size()) + range.group().bytes().length;
    }
}
