package skycube.site.views;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.PositionedBatch;
import skycube.cube.Span;
import skycube.cube.aggregate.Aggregator;
import skycube.cube.aggregate.Aggregator.Tallies;

/**
 * The totals of the slices that have no panes yet. They are touched only through the {@link LiveEventQueue}.
 *
 * <p>Batches go into the aggregator's tallies. A cut, a seal or a lack of memory turns those into layers. A sealed
 * slice's layers are handed over to be written, and held until they are. New views are totalled live at once, while the
 * records that they missed are scanned beside; views that come during such a catch-up wait, and share the next.
 *
 * <p>A follower <em>rests</em>: it totals no view, and only notes which slices have records. On waking, all its views
 * are new. It rests only while that catch-up would be short.
 */
final class LiveTotals {
    /** Slow work, done elsewhere. Each job reports back, through the inbox, whether or not it succeeded. */
    interface Helpers {
        void code(SliceLayer layer);

        /**
         * Totals a slice's records through a position. It reports no layers at all if it could not.
         *
         * @param isUrgent whether it must not wait behind those that are not
         */
        void catchUp(
                long slice,
                long position,
                List<LiveViewGeneration> generations,
                boolean isUrgent,
                Consumer<Optional<List<SliceLayer>>> done);

        void writePane(long slice, LiveTotalsSnapshot snapshot, Runnable done);

        /** Gets the pane of a slice that was sealed during a rest. It does not report back. */
        void copyPane(long slice);

        void tidy(LiveTotalsSnapshot snapshot);
    }

    /** Two are open while seals are on time, and a third if some clocks are a little ahead. */
    private static final int MOST_OPEN_SLICES_AT_REST = 3;

    private final CubeSettings settings;
    private final Helpers helpers;
    private final TotalsSinceCut increments;
    private final LongSupplier serials;
    private final TreeMap<Long, InMemorySlice> slices = new TreeMap<>();
    private List<SiteSpecializedView> wanted = List.of();
    private boolean isWantedChanged;
    private boolean isFollowing;
    private boolean mayRest;
    private boolean isResting;
    private List<LiveViewGeneration> generations = List.of();
    private Map<Long, LiveViewGeneration> ready = Map.of();
    private Aggregator aggregator = new Aggregator(List.of(), Span.SLICE_MILLIS);
    private int slicesCatchingUp;
    private boolean isAbandoned;
    private long position;
    private long sealedBefore;
    private long handedOverBefore;
    private long presentMillis;
    private long codedBefore;

    /** @param from where the log stands, and which of its open slices hold records */
    LiveTotals(
            LiveTotalsSnapshot from,
            CubeSettings settings,
            Helpers helpers,
            TotalsSinceCut increments,
            LongSupplier serials) {
        this.settings = settings;
        this.helpers = helpers;
        this.increments = increments;
        this.serials = serials;
        position = from.position();
        sealedBefore = from.sealedBefore();
        handedOverBefore = sealedBefore;
        slices.putAll(from.slices());
    }

    void keep(List<SiteSpecializedView> views) {
        wanted = views;
        isWantedChanged = true;
        advance();
    }

    void follow(boolean hasLeader) {
        if (isFollowing != hasLeader) {
            isFollowing = hasLeader;
            considerResting();
            advance();
        }
        helpers.tidy(outline());
    }

    void add(PositionedBatch batch) {
        position = batch.position();
        presentMillis = batch.batch().size() > 0 ? batch.batch().times()[0] : presentMillis;
        aggregator.add(batch, Aggregator.ALL_TIME);
        codePassedSlices();
        if (isResting) {
            considerResting();
            advance();
        }
    }

    void seal(long sealPosition, long before) {
        considerResting(); // Just before a seal the most are open, so a rest that begins now is likely to last.
        position = sealPosition;
        sealedBefore = before;
        drainBefore(before);
        advance();
        helpers.tidy(outline());
    }

    /** A snapshot whose layers hold everything up to its position. */
    LiveTotalsSnapshot drain() {
        drainBefore(Long.MAX_VALUE);
        return snapshot();
    }

    /** Where the log stands and which slices hold records. It costs no drain, and has no totals. */
    LiveTotalsSnapshot outline() {
        List<Long> tallied = aggregator.slices(); // It may hand over tallies, and so comes first.
        var all = new TreeMap<>(slices);
        tallied.forEach(slice -> all.put(slice, InMemorySlice.GIVEN_UP));
        return new LiveTotalsSnapshot(position, sealedBefore, ready, all).withoutTotals();
    }

    /** After a reset, jobs that are still out report to this object, which must then start no more. */
    void abandon() {
        isAbandoned = true;
    }

    long memoryBytes() {
        return aggregator.memoryBytes() + SliceMemoryBudget.heapBytes(slices);
    }

    /** Without a drain, it is complete for sealed slices only. */
    private LiveTotalsSnapshot snapshot() {
        return new LiveTotalsSnapshot(position, sealedBefore, ready, new TreeMap<>(slices));
    }

    private void considerResting() {
        mayRest = isFollowing && outline().slices().tailMap(sealedBefore).size() <= MOST_OPEN_SLICES_AT_REST;
    }

    /**
     * While the seal is held, a follower neither cuts nor seals. It would have minutes of totals to encode when it
     * takes over.
     */
    private void codePassedSlices() {
        long before = Span.sliceOf(presentMillis) - Span.SLICE_MILLIS;
        if (before > Math.max(codedBefore, sealedBefore + LiveTotalsSnapshot.PRESENT_SLICES * Span.SLICE_MILLIS)) {
            codedBefore = before;
            drainBefore(before);
        }
    }

    private void drainBefore(long millis) {
        aggregator.drainBefore(millis).forEach(tallies -> take(tallies, helpers::code));
        giveUpExcess();
    }

    /** More accumulators are about to follow, so these must be encoded now. */
    private void onOverflow(Tallies tallies) {
        take(tallies, SliceLayer::code);
        giveUpExcess();
    }

    private void take(Tallies tallies, Consumer<SliceLayer> coder) {
        increments.add(generations, tallies);
        var layer = new SliceLayer(generations, tallies);
        if (hold(tallies.slice(), layer)) {
            coder.accept(layer);
        }
    }

    private boolean hold(long slice, SliceLayer layer) {
        InMemorySlice held = slices.getOrDefault(slice, InMemorySlice.EMPTY).with(layer);
        slices.put(slice, held);
        return held.isWhole();
    }

    private void giveUpExcess() {
        SliceMemoryBudget.enforce(slices, presentMillis, settings);
    }

    private void advance() {
        if (slicesCatchingUp > 0 || isAbandoned) {
            return;
        }
        handOverSealed();
        if (isWantedChanged || isResting != mayRest) {
            isWantedChanged = false;
            isResting = mayRest;
            changeFeeds(isResting ? List.of() : wanted);
        }
    }

    /** Sealed slices wait for their catch-ups, so that their panes have the new views too. */
    private void handOverSealed() {
        for (long slice :
                List.copyOf(slices.subMap(handedOverBefore, sealedBefore).keySet())) {
            if (!requireNonNull(slices.get(slice)).catchUps().isEmpty()) {
                handedOverBefore = slice;
                return;
            }
            if (isResting) {
                slices.remove(slice);
                helpers.copyPane(slice);
            } else {
                helpers.writePane(slice, snapshot(), () -> onWritten(slice));
            }
        }
        handedOverBefore = sealedBefore;
    }

    private void changeFeeds(List<SiteSpecializedView> views) {
        drainBefore(Long.MAX_VALUE);
        generations = views.stream()
                .map(view ->
                        ready.getOrDefault(view.id(), new LiveViewGeneration(serials.getAsLong(), view, sealedBefore)))
                .toList();
        aggregator = new Aggregator(
                views.stream().map(SiteSpecializedView::view).toList(),
                Span.SLICE_MILLIS,
                settings.gatheredBytes(),
                new Aggregator.Overflow(settings.accumulatorBytes(), this::onOverflow));
        Predicate<LiveViewGeneration> isOld =
                generation -> ready.containsKey(generation.view().id());
        List<LiveViewGeneration> fresh =
                generations.stream().filter(isOld.negate()).toList();
        ready = byView(generations.stream().filter(isOld));
        if (!fresh.isEmpty()) {
            catchUp(fresh);
        }
        if (slicesCatchingUp == 0) {
            ready = byView(generations.stream());
        }
    }

    /** The generations are ready once the newest slices are scanned. A load that needs an older one waits for that. */
    private void catchUp(List<LiveViewGeneration> fresh) {
        List<Long> open = slices.tailMap(sealedBefore).entrySet().stream()
                .filter(slice -> slice.getValue().isWhole())
                .map(Map.Entry::getKey)
                .toList();
        int older = Math.max(0, open.size() - LiveTotalsSnapshot.PRESENT_SLICES);
        for (long slice : open.subList(older, open.size())) {
            slicesCatchingUp++;
            helpers.catchUp(slice, position, fresh, true, layers -> onCaughtUp(slice, layers));
        }
        Set<Long> serials = fresh.stream().map(LiveViewGeneration::serial).collect(Collectors.toUnmodifiableSet());
        for (long slice : open.subList(0, older).reversed()) {
            var catchUp = new InMemorySlice.CatchUp(serials, new CompletableFuture<>());
            slices.computeIfPresent(slice, (_, held) -> held.awaiting(catchUp));
            helpers.catchUp(slice, position, fresh, false, layers -> onOlderCaughtUp(slice, catchUp, layers));
        }
    }

    private void onCaughtUp(long slice, Optional<List<SliceLayer>> layers) {
        holdOrGiveUp(slice, layers);
        if (--slicesCatchingUp == 0) {
            ready = byView(generations.stream());
            advance();
        }
    }

    /** A slice that was given up meanwhile may have been sealed and written since, and must not come back. */
    private void onOlderCaughtUp(long slice, InMemorySlice.CatchUp catchUp, Optional<List<SliceLayer>> layers) {
        if (isWhole(slice)) {
            slices.computeIfPresent(slice, (_, held) -> held.without(catchUp));
            holdOrGiveUp(slice, layers);
        }
        catchUp.layers().complete(layers.filter(_ -> isWhole(slice)));
        advance();
    }

    private boolean isWhole(long slice) {
        return slices.getOrDefault(slice, InMemorySlice.GIVEN_UP).isWhole();
    }

    private void holdOrGiveUp(long slice, Optional<List<SliceLayer>> layers) {
        layers.ifPresentOrElse(
                all -> all.forEach(layer -> hold(slice, layer)), () -> slices.put(slice, InMemorySlice.GIVEN_UP));
        giveUpExcess();
    }

    private void onWritten(long slice) {
        slices.remove(slice);
        helpers.tidy(outline());
    }

    private static Map<Long, LiveViewGeneration> byView(Stream<LiveViewGeneration> generations) {
        return generations.collect(
                Collectors.toUnmodifiableMap(generation -> generation.view().id(), generation -> generation));
    }
}
