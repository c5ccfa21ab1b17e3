package skycube.site;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import skycube.cube.DistributionValueRange;
import skycube.cube.PartialTotals;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.EncodedTotals;
import skycube.cube.aggregate.ExactPercentileView;
import skycube.cube.aggregate.RangeSplitter;
import skycube.cube.aggregate.SpanValues;
import skycube.wire.FlowMessage;

/**
 * The totals of the standing queries' views, as the uplink sees them. Every node keeps them, so that any can take over
 * in seconds, but only the leader takes cuts. One thread makes these calls, and none of them takes long.
 */
public interface Cube {
    /**
     * The cube at one position of the log.
     *
     * @param increments for each view that is ready, by {@link View#id}: by the start of their slice, the totals of the
     *     records since the cut before. A large slice may come in parts, under its next milliseconds. For a view that was not in that cut they mean nothing. Nobody may write to
     *     them. A view that drops out of a cut has lost its continuity.
     * @param behind the views that must not be reported at this position, since their expressions are still being worked out.
     *     A later cut brings the increments that they lack
     */
    record Cut(
            long position, long sealedBefore, Map<Long, SortedMap<Long, PartialTotals>> increments, Set<Long> behind) {
        public Cut(long position, long sealedBefore, Map<Long, SortedMap<Long, PartialTotals>> increments) {
            this(position, sealedBefore, increments, Set.of());
        }
    }

    /** Takes the totals of a load each time that they outgrow its limit. One thread at a time calls it, but any. */
    interface Overflow {
        long maxBytes();

        void take(PartialTotals totals);

        /**
         * Returns whether it takes the totals of one large chunk by themselves. If not, they are merged with the rest. Other loads
         * may share them, so nobody may write to them.
         */
        default boolean takeLargeChunk(Supplier<PartialTotals> totals) {
            return false;
        }

        /**
         * The load has proved large, and may have to wait for others.
         *
         * @param boundsReader any thread may call it, to begin a far quicker read of bounds on each part of the same totals
         */
        default void onLarge(Supplier<CompletableFuture<List<EncodedTotals.Bounds>>> boundsReader) {}

        /** The load begins anew, so all that it has handed over is void. */
        void startOver();
    }

    /** From now on, keeps exactly these views. A new one is ready once it has caught up with the open slices. */
    void keep(Set<View> views);

    Cut cut();

    /** Whether that view would still be {@linkplain Cut#behind behind} in a cut that is taken now. */
    default boolean isCatchingUp(long view) {
        return false;
    }

    /** Whether another node is known to lead. */
    default boolean isFollowing() {
        return false;
    }

    /** A follower totals no view, and so has none in its cuts, unless it is kept awake. */
    default void keepAwake(boolean isWanted) {}

    /** The newest position that the log has told. On a busy node a cut is behind it. */
    long logPosition();

    /** Stops collecting increments until the next cut, in which every view is then as if new. */
    void stopCutting();

    /**
     * The totals of a span as of the latest cut, which the caller then owns. The span must be sealed by that cut, or
     * the view be in it. Spans that are open go first. Cancelling the future saves the work; it fails if records have
     * expired.
     */
    CompletableFuture<PartialTotals> load(View view, Span span);

    /** The same, but the result lacks the totals that went to the overflow. */
    default CompletableFuture<PartialTotals> load(View view, Span span, Overflow overflow) {
        return load(view, span);
    }

    /** As {@link #load}, but the view's {@link ExactPercentileView}. The span must be sealed by the latest cut. */
    CompletableFuture<PartialTotals> loadValues(View view, Span span);

    /** Has another thread do that work on the view's exact values. The span must be sealed by the latest cut. */
    <T> CompletableFuture<T> withValues(View view, Span span, Function<SpanValues, T> work);

    /** One {@link RangeSplit#of} for each range, in their order. The span must be sealed by the latest cut. */
    default CompletableFuture<List<RangeSplit>> split(View view, Span span, List<DistributionValueRange> ranges) {
        return withValues(
                view,
                span,
                values -> values.gather(() -> new RangeSplitter(ranges), RangeSplitter::add)
                        .splits());
    }

    /** Runs slow work on a sealed window where large ones are loaded, so that the caller need not wait. */
    default CompletableFuture<PartialTotals> runAsLoad(Supplier<PartialTotals> work) {
        return CompletableFuture.completedFuture(work.get());
    }

    /** As of the latest cut, the starts of the slices that are not sealed and hold records, ascending. */
    long[] openSlices();

    /** See {@link CommittedRecords#sealPosition}. */
    long sealPosition(long millis);

    /** How many late records are booked in the span, as of the latest cut. */
    long late(Span span);

    /** How many records the site has lately saved, up to that time at most, once that is known. */
    default Optional<FlowMessage.RecordRate> recordRate(long time) {
        return Optional.empty();
    }

    /** The site's silent producers, as of the latest cut or later. */
    default SilentProducers silence() {
        return SilentProducers.NONE;
    }
}
