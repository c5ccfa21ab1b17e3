package skycube.sql;

import org.jspecify.annotations.Nullable;
import skycube.cube.Keys;

/**
 * What is known of a query's groups. Each has a closed interval for each <em>slot</em>: the view's measures, then the
 * plan's percentiles. The true total lies in it, where the total of no records is the fold's
 * {@link Fold#identity}. {@link Fold#UNBOUNDED} means no limit. A percentile's slot says nothing if its counter is 0.
 *
 * @param keys by {@link Plan#groupBy}; may be a {@link Keys#snapshot}
 * @param low by slot, then by row of {@code keys}. A row whose {@code low[0]} is 0 is not known to have records: it is
 *     skipped, and {@code unseen} speaks for it.
 * @param high likewise; a slot that is exact in all rows may share its array with {@code low}
 * @param unseen bounds every group that has records but is no row here; null if there is none
 */
public record Groups(
        Keys keys, long[][] low, long[][] high, @Nullable Bounds unseen) {
    /** One group's intervals, by slot. */
    public record Bounds(long[] low, long[] high) {}
}
