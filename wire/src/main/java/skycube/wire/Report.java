package skycube.wire;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;

/**
 * News of one view. A site never approximates, it withholds: blocks carry exact totals of records that were not sent
 * before, and a status bounds what is still held back.
 *
 * @param view the {@link View#id}
 * @param position the place in the site's log that all of this is true for. It never falls within a chain.
 * @param series the windows that this report speaks for, even without naming them: one of them that it does not name
 *     has gained no record since the last report. It rarely changes.
 * @param slowed whether the site reports less often than was asked
 * @param statuses at most one for a window, in ascending order. A window that has blocks but no status withholds
 *     nothing, and is otherwise as it was.
 */
public record Report(
        long view,
        ViewShape shape,
        long position,
        List<WindowSeries> series,
        boolean slowed,
        List<Block> blocks,
        List<Status> statuses) {
    /** For a report, and each window that it names: the objects here, and those of a hub that sorts it by window. */
    private static final long ITEM_BYTES = 500;

    long heapBytes() {
        long bytes = ITEM_BYTES;
        for (Block block : blocks) {
            bytes += block.content.heapBytes() + ITEM_BYTES * block.windows.size();
        }
        for (Status status : statuses) {
            bytes += ITEM_BYTES + status.detailBytes();
        }
        return bytes;
    }

    /**
     * Totals to add to each of some windows, in ascending order. Overlapping windows share one block. A group may be
     * listed with no records, which says that none of it is withheld. The order of cells means nothing.
     */
    public record Block(List<Span> windows, BlockTotals content) {
        public Block(List<Span> windows, PartialTotals totals) {
            this(windows, new BlockTotals.Named(totals));
        }

        /** For a block that a hub has decoded, each call builds the tables anew. */
        public PartialTotals totals() {
            return content.byName();
        }
    }

    /**
     * @param fresh whether the window starts over, from nothing, before this report's blocks are added
     * @param sealedAt the position of the seal that closed the window, or {@link #OPEN}
     * @param late how many late records are booked in the window
     * @param silentProducers the most leases that any seal of the window's slices has passed over, at most {@link
     *     #MAX_SILENT_PRODUCERS}
     * @param withheld null if the hub now has every record's totals
     */
    public record Status(
            Span window,
            boolean fresh,
            long sealedAt,
            long late,
            int silentProducers,
            @Nullable Withheld withheld,
            List<RangeSplit> splits,
            List<RankReply> ranks) {
        public static final long OPEN = -1;

        public static final int MAX_SILENT_PRODUCERS = 1 << 20;

        /** A hub stores a status in one piece, and refuses one with more {@link #detailBytes}. */
        public static final long MAX_DETAIL_BYTES = 4 << 20;

        public Status(
                Span window,
                boolean fresh,
                long sealedAt,
                long late,
                @Nullable Withheld withheld,
                List<RangeSplit> splits) {
            this(window, fresh, sealedAt, late, 0, withheld, splits);
        }

        public Status(
                Span window,
                boolean fresh,
                long sealedAt,
                long late,
                int silentProducers,
                @Nullable Withheld withheld,
                List<RangeSplit> splits) {
            this(window, fresh, sealedAt, late, silentProducers, withheld, splits, List.of());
        }

        /** Whether it has anything of percentiles. */
        public boolean hasReplies() {
            return !splits.isEmpty() || !ranks.isEmpty();
        }

        /** About what its replies, coarse groups and filter take. */
        public long detailBytes() {
            return (splits.isEmpty()
                            ? 0
                            : splits.stream().mapToLong(RangeSplit::bytes).sum())
                    + (ranks.isEmpty()
                            ? 0
                            : ranks.stream().mapToLong(RankReply::heapBytes).sum())
                    + (withheld == null || withheld.coarse == null ? 0 : withheld.coarse.cells.memoryBytes())
                    + (withheld == null || withheld.keys == null ? 0 : withheld.keys.memoryBytes());
        }
    }

    /**
     * Bounds on what a window still withholds. The groups in this report's blocks withhold nothing.
     *
     * @param caps for each measure, the {@link Fold#furthest} total that any one group withholds
     * @param totals for each measure, all groups' withheld records together
     * @param pressed whether the link, rather than the hub's wish, set the limit
     * @param coarse the withheld records by the coarser levels of their keys, if that is worth its bytes
     * @param relativeCaps one for each relative {@link SendThreshold}
     * @param keys passes every group that withholds something; only sent when a hub asks
     */
    public record Withheld(
            long[] caps,
            long[] totals,
            boolean pressed,
            @Nullable Coarse coarse,
            List<RelativeCap> relativeCaps,
            @Nullable KeyBloomFilter keys) {
        public Withheld(long[] caps, long[] totals, boolean pressed, @Nullable Coarse coarse) {
            this(caps, totals, pressed, coarse, List.of(), null);
        }

        public Withheld with(List<RelativeCap> others) {
            return new Withheld(caps, totals, pressed, coarse, others, keys);
        }

        /** Returns the same bounds, for keys that also pass that filter. */
        public Withheld within(@Nullable KeyBloomFilter filter) {
            return filter == null
                    ? this
                    : new Withheld(
                            caps, totals, pressed, coarse, relativeCaps, keys == null ? filter : keys.and(filter));
        }

        /** Returns the cap on a group of which this chain has delivered that much. */
        public long capOf(int measure, long delivered) {
            long cap = caps[measure];
            for (RelativeCap relative : relativeCaps) {
                if (relative.measure() == measure && relative.limitsGrowth()) {
                    cap = Math.min(cap, relative.of(delivered));
                }
            }
            return cap;
        }

        /** As {@link #capOf}, for many groups. */
        public LongUnaryOperator capByDelivered(int measure) {
            RelativeCap[] onGrowth = relativeCaps.stream()
                    .filter(relative -> relative.measure() == measure && relative.limitsGrowth())
                    .toArray(RelativeCap[]::new);
            return delivered -> {
                long cap = caps[measure];
                for (RelativeCap relative : onGrowth) {
                    cap = Math.min(cap, relative.of(delivered));
                }
                return cap;
            };
        }

        /** Returns the caps on a group that has never crossed. If there is one, it has a record. */
        public long[] capsOfUnnamed() {
            return relativeCaps.isEmpty()
                    ? caps
                    : IntStream.range(0, caps.length)
                            .mapToLong(measure -> measure == 0 ? Math.max(1, capOf(0, 0)) : capOf(measure, 0))
                            .toArray();
        }
    }

    /** The largest coarse groups of the withheld records, and the caps on any other. */
    public record Coarse(KeyedTotals cells, long[] caps) {}
}
