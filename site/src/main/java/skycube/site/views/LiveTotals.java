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
import skycube.cube.Booked;
import skycube.cube.Span;
import skycube.cube.aggregate.Aggregator;
import skycube.cube.aggregate.Aggregator.Tallies;

/**
 * The totals of the slices that have no panes yet. Only the {@link Inbox}'s turn touches it.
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
        void code(Layer layer);

        /**
         * Totals a slice's records through a position. It reports no layers at all if it could not.
         *
         * @param isUrgent whether it must not wait behind those that are not
         */
        void catchUp(
                long slice,
                long position,
                List<LiveFeed> feeds,
                boolean isUrgent,
                Consumer<Optional<List<Layer>>> done);

        void writePane(long slice, Snapshot snapshot, Runnable done);

        /** Gets the pane of a slice that was sealed during a rest. It does not report back. */
        void copyPane(long slice);

        void tidy(Snapshot snapshot);
    }

    /** Two are open while seals are on time, and a third if some clocks are a little ahead. */
    private static final int MOST_OPEN_SLICES_AT_REST = 3;

    private final CubeSettings settings;
    private final Helpers helpers;
    private final Increments increments;
    private final LongSupplier serials;
    private final TreeMap<Long, HeldSlice> slices = new TreeMap<>();
    private List<BoundView> wanted = List.of();
    private boolean isWantedChanged;
    private boolean isFollowing;
    private boolean mayRest;
    private boolean isResting;
    private List<LiveFeed> feeds = List.of();
    private Map<Long, LiveFeed> ready = Map.of();
    private Aggregator aggregator = new Aggregator(List.of(), Span.SLICE_MILLIS);
    private int slicesCatchingUp;
    private boolean isAbandoned;
    private long position;
    private long sealedBefore;
    private long handedOverBefore;
    private long presentMillis;
    private long codedBefore;

    /** @param from where the log stands, and which of its open slices hold records */
    LiveTotals(Snapshot from, CubeSettings settings, Helpers helpers, Increments increments, LongSupplier serials) {
        this.settings = settings;
        this.helpers = helpers;
        this.increments = increments;
        this.serials = serials;
        position = from.position();
        sealedBefore = from.sealedBefore();
        handedOverBefore = sealedBefore;
        slices.putAll(from.slices());
    }

    void keep(List<BoundView> views) {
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

    void add(Booked batch) {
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
    Snapshot drain() {
        drainBefore(Long.MAX_VALUE);
        return snapshot();
    }

    /** Where the log stands and which slices hold records. It costs no drain, and has no totals. */
    Snapshot outline() {
        List<Long> tallied = aggregator.slices(); // It may hand over tallies, and so comes first.
        var all = new TreeMap<>(slices);
        tallied.forEach(slice -> all.put(slice, HeldSlice.GIVEN_UP));
        return new Snapshot(position, sealedBefore, ready, all).withoutTotals();
    }

    /** After a reset, jobs that are still out report to this object, which must then start no more. */
    void abandon() {
        isAbandoned = true;
    }

    long memoryBytes() {
        return aggregator.memoryBytes() + HeldSliceBudget.heapBytes(slices);
    }

    /** Without a drain, it is complete for sealed slices only. */
    private Snapshot snapshot() {
        return new Snapshot(position, sealedBefore, ready, new TreeMap<>(slices));
    }

    private void considerResting() {
        mayRest = isFollowing && outline().slices().tailMap(sealedBefore).size() <= MOST_OPEN_SLICES_AT_REST;
    }

    /** While the seal is held, a follower neither cuts nor seals. It would have minutes of tallies to code when it takes over. */
    private void codePassedSlices() {
        long before = Span.sliceOf(presentMillis) - Span.SLICE_MILLIS;
        if (before > Math.max(codedBefore, sealedBefore + Snapshot.PRESENT_SLICES * Span.SLICE_MILLIS)) {
            codedBefore = before;
            drainBefore(before);
        }
    }

    private void drainBefore(long millis) {
        aggregator.drainBefore(millis).forEach(tallies -> take(tallies, helpers::code));
        giveUpExcess();
    }

    /** More tallies are about to follow, so these cannot wait to be coded. */
    private void onOverflow(Tallies tallies) {
        take(tallies, Layer::code);
        giveUpExcess();
    }

    private void take(Tallies tallies, Consumer<Layer> coder) {
        increments.add(feeds, tallies);
        var layer = new Layer(feeds, tallies);
        if (hold(tallies.slice(), layer)) {
            coder.accept(layer);
        }
    }

    private boolean hold(long slice, Layer layer) {
        HeldSlice held = slices.getOrDefault(slice, HeldSlice.EMPTY).with(layer);
        slices.put(slice, held);
        return held.isWhole();
    }

    private void giveUpExcess() {
        HeldSliceBudget.enforce(slices, presentMillis, settings);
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

    private void changeFeeds(List<BoundView> views) {
        drainBefore(Long.MAX_VALUE);
        feeds = views.stream()
                .map(view -> ready.getOrDefault(view.id(), new LiveFeed(serials.getAsLong(), view, sealedBefore)))
                .toList();
        aggregator = new Aggregator(
                views.stream().map(BoundView::view).toList(),
                Span.SLICE_MILLIS,
                settings.gatheredBytes(),
                new Aggregator.Overflow(settings.tallyBytes(), this::onOverflow));
        Predicate<LiveFeed> isOld = feed -> ready.containsKey(feed.view().id());
        List<LiveFeed> fresh = feeds.stream().filter(isOld.negate()).toList();
        ready = byView(feeds.stream().filter(isOld));
        if (!fresh.isEmpty()) {
            catchUp(fresh);
        }
        if (slicesCatchingUp == 0) {
            ready = byView(feeds.stream());
        }
    }

    /** The feeds are ready once the newest slices are scanned. A load that needs an older one waits for that. */
    private void catchUp(List<LiveFeed> fresh) {
        List<Long> open = slices.tailMap(sealedBefore).entrySet().stream()
                .filter(slice -> slice.getValue().isWhole())
                .map(Map.Entry::getKey)
                .toList();
        int older = Math.max(0, open.size() - Snapshot.PRESENT_SLICES);
        for (long slice : open.subList(older, open.size())) {
            slicesCatchingUp++;
            helpers.catchUp(slice, position, fresh, true, layers -> onCaughtUp(slice, layers));
        }
        Set<Long> serials = fresh.stream().map(LiveFeed::serial).collect(Collectors.toUnmodifiableSet());
        for (long slice : open.subList(0, older).reversed()) {
            var catchUp = new HeldSlice.CatchUp(serials, new CompletableFuture<>());
            slices.computeIfPresent(slice, (_, held) -> held.awaiting(catchUp));
            helpers.catchUp(slice, position, fresh, false, layers -> onOlderCaughtUp(slice, catchUp, layers));
        }
    }

    private void onCaughtUp(long slice, Optional<List<Layer>> layers) {
        holdOrGiveUp(slice, layers);
        if (--slicesCatchingUp == 0) {
            ready = byView(feeds.stream());
            advance();
        }
    }

    /** A slice that was given up meanwhile may have been sealed and written since, and must not come back. */
    private void onOlderCaughtUp(long slice, HeldSlice.CatchUp catchUp, Optional<List<Layer>> layers) {
        if (isWhole(slice)) {
            slices.computeIfPresent(slice, (_, held) -> held.without(catchUp));
            holdOrGiveUp(slice, layers);
        }
        catchUp.layers().complete(layers.filter(_ -> isWhole(slice)));
        advance();
    }

    private boolean isWhole(long slice) {
        return slices.getOrDefault(slice, HeldSlice.GIVEN_UP).isWhole();
    }

    private void holdOrGiveUp(long slice, Optional<List<Layer>> layers) {
        layers.ifPresentOrElse(
                all -> all.forEach(layer -> hold(slice, layer)), () -> slices.put(slice, HeldSlice.GIVEN_UP));
        giveUpExcess();
    }

    private void onWritten(long slice) {
        slices.remove(slice);
        helpers.tidy(outline());
    }

    private static Map<Long, LiveFeed> byView(Stream<LiveFeed> feeds) {
        return feeds.collect(Collectors.toUnmodifiableMap(feed -> feed.view().id(), feed -> feed));
    }
}
