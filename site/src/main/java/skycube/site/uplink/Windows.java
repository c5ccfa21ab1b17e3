package skycube.site.uplink;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import skycube.cube.Coarsener;
import skycube.cube.Demand;
import skycube.cube.Now;
import skycube.cube.Partial;
import skycube.cube.Schema;
import skycube.cube.Series;
import skycube.cube.Shape;
import skycube.cube.Span;
import skycube.cube.Split;
import skycube.cube.View;
import skycube.site.Cube;
import skycube.site.views.ExpiredException;
import skycube.site.views.RollUpPendingException;
import skycube.wire.Message.Ask;
import skycube.wire.Message.Steer;

/**
 * The outboxes of one view, and how they come and go.
 *
 * <p>A series that is <em>followed</em> gets every increment, so a window of it that has no outbox has no records. Any
 * other window is loaded from the cube when a hub asks for it, and can be forgotten at any time: asking again starts it
 * over.
 */
final class Windows {
    private static final Logger LOG = LoggerFactory.getLogger(Windows.class);
    private static final int PAST_LOADS_AT_ONCE = 3;
    private static final long LONGEST_LEAP_MILLIS = 600_000;

    /** A window that ended less than this ago may have batches that no hub has heard of. */
    private static final long PRESENT_MILLIS = 15_000;

    /** A change of leader holds the seal for less than this, together with the above. */
    private static final long LONG_HOLD_MILLIS = 45_000;

    /** Each new try at an open window whose files are at another node makes all open windows start over. */
    private static final long PENDING_RETRY_MILLIS = 30_000;

    /** Which of the past windows that hubs have asked for there is memory to load. */
    enum Room {
        FOR_ANY,
        /** For the recent ones whose seal the hubs lack, since the 15 s run for those. */
        FOR_UNCOVERED,
        /** For the same, but only for bounds on those that are large. */
        FOR_BOUNDS,
        FOR_NONE
    }

    private record Splitting(Outbox outbox, CompletableFuture<List<Split>> splits) {}

    private final Cube cube;
    private final View view;
    private final BiFunction<Span, Cube.Overflow, CompletableFuture<Partial>> loader;
    private final Shape shape;
    private final Coarsener coarsener;
    private final List<FollowedSeries> followed = new ArrayList<>();
    private final Map<Long, SendPolicy> wishes = new TreeMap<>();
    private final SortedMap<Span, Outbox> outboxes = new TreeMap<>();
    private final SortedMap<Span, WindowLoad> loads = new TreeMap<>();
    private final WaitingAsks waiting = new WaitingAsks();
    private final List<Splitting> splittings = new ArrayList<>();
    /** The open windows that end by this time are open only because the seal is held. */
    private long heldUpTo = Long.MIN_VALUE;

    private boolean isDiskShort;
    private boolean wasLastLoadLarge;
    private long loadedWholeAt = Now.LONG_AGO;
    private long overlapBytes = Long.MAX_VALUE;
    private List<Demand> demanded = List.of();
    private long retryPendingAt = Long.MAX_VALUE;

    Windows(Cube cube, View view, Schema schema) {
        this(cube, view, schema, (window, overflow) -> cube.load(view, window, overflow));
    }

    Windows(Cube cube, View view, Schema schema, BiFunction<Span, Cube.Overflow, CompletableFuture<Partial>> loader) {
        this.loader = loader;
        this.cube = cube;
        this.view = view;
        this.shape = view.shape();
        this.coarsener = new Coarsener(schema, view.listsRecords() ? List.of() : view.keys());
    }

    void demand(List<Demand> demands) {
        demanded = demands.stream()
                .sorted(Comparator.comparingLong(demand -> demand.windows().first()))
                .toList();
        demands.forEach(demand -> wish(demand.windows().length()));
        wishes.forEach((length, wish) -> wish.demand(demands.stream()
                .filter(demand -> demand.windows().length() == length)
                .toList()));
        dropUndemanded();
        wishes.keySet()
                .retainAll(Stream.concat(
                                demands.stream().map(demand -> demand.windows().length()),
                                outboxes.keySet().stream().map(Span::length))
                        .collect(Collectors.toSet()));
    }

    /** A series is followed until the last window that is demanded of it has been sealed and reported. */
    private void dropUndemanded() {
        if (followed.removeIf(one -> demanded.stream()
                .noneMatch(
                        demand -> hasSameRhythm(demand.windows(), one.series) && one.open.first() < demand.until()))) {
            forgetUnfollowed();
        }
    }

    /** The demands that still have a window which is not sealed. */
    private List<Demand> unsealed(long sealedBefore) {
        return demanded.stream()
                .filter(demand -> demand.windows().endingAfter(sealedBefore).first() < demand.until())
                .toList();
    }

    /** Of each demand, the first window that is not sealed. */
    Stream<Span> firstUnsealed(long sealedBefore) {
        return unsealed(sealedBefore).stream()
                .map(demand -> demand.windows().endingAfter(sealedBefore))
                .map(rest -> rest.window(rest.first()));
    }

    /** Whether some demand is not followed yet. */
    boolean lacksSeries(long sealedBefore) {
        return unsealed(sealedBefore).stream()
                .anyMatch(demand -> isNew(demand.windows().endingAfter(sealedBefore)));
    }

    /** Starts to follow what is demanded. All increments up to the cube's latest cut must have been handed out. */
    void follow(long sealedBefore, Now now) {
        dropUndemanded();
        long newestRecords = Arrays.stream(cube.openSlices()).max().orElse(sealedBefore);
        long present = Math.min(now.wall(), newestRecords) - PRESENT_MILLIS;
        boolean isHeld = present - sealedBefore > LONG_HOLD_MILLIS;
        heldUpTo = isHeld ? present : Long.MIN_VALUE;
        if (!isHeld) {
            stopLoadingHeldWindows();
        }
        for (Demand demand : unsealed(sealedBefore)) {
            Series series = demand.windows().endingAfter(sealedBefore);
            Series part = isHeld ? nextPartOf(series, demand.until(), present) : series;
            if (isNew(part)) {
                loadOpen(part, sealedBefore);
                followed.add(new FollowedSeries(part, !part.equals(series)));
            }
        }
    }

    /** Whether the present windows of a series are ready, so that its old ones can follow. */
    boolean hasPartialSeries() {
        return followed.stream().anyMatch(one -> one.isPartial && one.ready);
    }

    /**
     * While the seal is held, a series has many open windows, and a report speaks for it only once all have loaded. So the
     * present ones are followed first, and the whole series once those are ready.
     */
    private Series nextPartOf(Series series, long until, long present) {
        Series recent = series.endingAfter(present);
        boolean isRecentReady = followed.stream().anyMatch(one -> one.ready && hasSameRhythm(series, one.series));
        return isRecentReady || recent.first() > present || recent.first() >= until ? series : recent;
    }

    private void dropSupersededParts() {
        List<FollowedSeries> ready = followed.stream().filter(one -> one.ready).toList();
        followed.removeIf(part -> part.isPartial && ready.stream().anyMatch(other -> other.extendsBack(part)));
    }

    /** Once the hold has ended, the old windows load far sooner from their panes. The hubs ask for them. */
    private void stopLoadingHeldWindows() {
        if (!hasPartialSeries()) {
            return;
        }
        List<FollowedSeries> late = followed.stream()
                .filter(one ->
                        !one.ready && followed.stream().anyMatch(part -> part.isPartial && one.extendsBack(part)))
                .toList();
        followed.removeAll(late);
        List.copyOf(outboxes.values()).stream()
                .filter(outbox -> late.stream().anyMatch(one -> one.series.has(outbox.window())))
                .filter(outbox ->
                        !isFollowed(outbox.window()) && (!outbox.isSealed() || loads.containsKey(outbox.window())))
                .forEach(this::forget);
    }

    /** All load at once, so each that overlaps gets a share of the room. It is doubled, since the newer ones are smaller. */
    private void loadOpen(Series series, long sealedBefore) {
        List<Span> lacking = LongStream.concat(LongStream.of(sealedBefore - 1), Arrays.stream(cube.openSlices()))
                .boxed()
                .flatMap(series::containing)
                .distinct()
                .filter(window -> !isFollowed(window) && !outboxes.containsKey(window))
                .toList();
        for (Span window : lacking) {
            long undivided = isDiskShort ? overlapBytes : WindowLoad.ANY_SIZE;
            load(window, overlaps(window) ? overlapBytes / Math.ceilDiv(lacking.size(), 2) : undivided);
        }
    }

    /**
     * Gives up all that relies on an unbroken run of increments. Sealed windows do not, so their asks still get
     * replies.
     */
    void unfollow() {
        followed.clear();
        List.copyOf(outboxes.values()).stream()
                .filter(outbox -> !outbox.isSealed())
                .forEach(this::forget);
    }

    /**
     * After a stop of days, following would make an outbox for every window in between. The hubs ask for a few at a time.
     * After a hold the windows have their outboxes already, and to drop those would send all their totals again.
     */
    void unfollowIfSealHasLeapt(long sealedBefore) {
        if (followed.stream().anyMatch(one -> lacksManyOutboxes(one.open, sealedBefore))) {
            unfollow();
        }
    }

    private boolean lacksManyOutboxes(Series series, long sealedBefore) {
        return series.begunBy(sealedBefore - series.length())
                .filter(window -> !outboxes.containsKey(window))
                .skip(1 + LONGEST_LEAP_MILLIS / series.slide())
                .findAny()
                .isPresent();
    }

    /** The outboxes of the open windows that slide, less those that would be there if they did not. */
    Stream<Outbox> overlapping() {
        return open().filter(outbox -> overlaps(outbox.window()));
    }

    private static boolean overlaps(Span window) {
        return window.start() % window.length() != 0;
    }

    Stream<Outbox> open() {
        return all().stream().filter(outbox -> !outbox.isSealed());
    }

    /** The outboxes of the windows that have long ended, and are open only because the seal is held. */
    Stream<Outbox> held() {
        return open().filter(this::isHeld);
    }

    boolean isHeld(Outbox open) {
        return open.window().end() <= heldUpTo;
    }

    /** One that has withheld nothing so far takes no room, and stays as it is. */
    void summarize(Stream<Outbox> chosen) {
        chosen.filter(outbox -> outbox.withheldGroups() > 0 || loads.containsKey(outbox.window()))
                .forEach(Outbox::summarize);
    }

    long queuedBytes() {
        return queued().stream().mapToLong(Outbox::memoryBytes).sum();
    }

    void forgetQueued() {
        queued().forEach(this::forget);
    }

    /** The sealed windows whose seal has been reported, but for the one that was used last. */
    private List<Outbox> queued() {
        return all().stream()
                .filter(outbox -> outbox.isSealed() && !outbox.isChanged() && outbox.withheldGroups() > 0)
                .sorted(Comparator.comparingLong(Outbox::usedAt).reversed())
                .skip(1)
                .toList();
    }

    /** @param bytesForOverlaps what the open windows that overlap may hold together, and on a short disk any other one */
    void limitLoads(boolean isOnShortDisk, long bytesForOverlaps) {
        isDiskShort = isOnShortDisk;
        overlapBytes = bytesForOverlaps;
    }

    /** Whether the next past window is likely to be large. Its size shows only once it has loaded. */
    boolean hasLargeWindows() {
        return wasLastLoadLarge;
    }

    long loadedWholeAt() {
        return loadedWholeAt;
    }

    boolean isLoadingWhole() {
        return loads.values().stream().anyMatch(WindowLoad::isWhole);
    }

    boolean isLoading() {
        return !loads.isEmpty();
    }

    void close() {
        followed.clear();
        waiting.clear();
        List.copyOf(outboxes.values()).forEach(this::forget);
    }

    List<Series> readySeries() {
        return followed.stream().filter(one -> one.ready).map(one -> one.series).toList();
    }

    /** The outboxes that an increment of that slice belongs in. */
    List<Outbox> containing(long slice) {
        return followed.stream()
                .flatMap(one -> one.open.containing(slice))
                .distinct()
                .sorted()
                .map(this::outbox)
                .toList();
    }

    /** Brings late counts, marks of silence and seals up to the cube's latest cut. */
    void seal(long sealedBefore) {
        for (FollowedSeries one : followed) {
            one.open.begunBy(sealedBefore).forEach(window -> {
                long late = cube.late(window);
                int silent = cube.silence().markOf(window);
                if (late > 0 || silent > 0 || window.end() <= sealedBefore) {
                    outbox(window).annotate(late, silent);
                }
                if (window.end() <= sealedBefore) {
                    outbox(window).seal(cube.sealPosition(window.end()));
                }
            });
            one.open = one.open.endingAfter(sealedBefore);
        }
    }

    /** Whether a report may speak of it: it has loaded, and the hub can tell which position it is true for. */
    boolean isReportable(Outbox outbox) {
        Span window = outbox.window();
        if (loads.containsKey(window)) {
            return false;
        }
        boolean awaited = false;
        for (FollowedSeries one : followed) {
            if (one.series.has(window) && one.ready) {
                return true;
            }
            awaited |= one.series.has(window);
        }
        return !awaited;
    }

    boolean hasDemands() {
        return !demanded.isEmpty();
    }

    /** Whether past windows are waiting to be loaded. */
    boolean hasWaitingAsks() {
        return !waiting.isEmpty();
    }

    Collection<Outbox> all() {
        return outboxes.values();
    }

    void onSteer(Steer steer) {
        SendPolicy wish = wishes.get(steer.length());
        if (wish != null) {
            boolean finer = !wish.sieves(false).equals(steer.sieves());
            wish.steer(steer);
            all().stream()
                    .filter(outbox -> outbox.window().length() == steer.length())
                    .forEach(outbox -> outbox.onSteer(steer.watch(), finer));
        }
    }

    void onFull(Span window) {
        if (outboxes.get(window) instanceof Outbox outbox) {
            outbox.onFull();
        }
    }

    /** @param seen the first frame that the hub had not applied when it asked */
    void onAsk(Ask ask, long seen, long sealedBefore, Now now) {
        Span window = ask.window();
        Outbox outbox = outboxes.get(window);
        if (outbox != null && outbox.isSealed() && mustStartOver(outbox, ask, seen)) {
            forget(outbox);
            outbox = null;
        }
        if (outbox != null) {
            serve(ask, outbox, now);
        } else if (window.end() <= sealedBefore && !isFollowed(window)) {
            waiting.add(ask, sealedBefore);
        }
    }

    /**
     * Takes in what the cube has finished, and gives it more.
     *
     * @return whether a series became ready
     */
    boolean poll(Room room, Consumer<Span> onGone, Now now) {
        for (Span window : loads.isEmpty() ? List.<Span>of() : List.copyOf(loads.keySet())) {
            finishLoad(window, onGone, now);
        }
        if (now.elapsed() >= retryPendingAt) {
            retryPendingAt = Long.MAX_VALUE;
            unfollow();
        }
        splittings.removeIf(one -> finishSplitting(one, onGone));
        while (mayLoadAnother(room)) {
            List<Ask> asks = waiting.takeNext();
            Span window = asks.getFirst().window();
            Outbox outbox = load(window, room == Room.FOR_BOUNDS ? 0 : WindowLoad.ANY_SIZE);
            outbox.annotate(cube.late(window), cube.silence().markOf(window));
            outbox.seal(cube.sealPosition(window.end()));
            asks.forEach(ask -> serve(ask, outbox, now));
        }
        boolean becameReady = false;
        for (FollowedSeries one : followed) {
            if (!one.ready && loads.keySet().stream().noneMatch(one.series::has)) {
                one.ready = true;
                becameReady = true;
            }
        }
        if (becameReady) {
            dropSupersededParts();
        }
        return becameReady;
    }

    /** Forgets the sealed windows that nobody has wanted anything of since then. */
    void forgetIdle(long since, long leastBytes) {
        outboxes.values()
                .removeIf(outbox -> outbox.isSealed()
                        && outbox.backlog() == 0
                        && !outbox.hasDeferred()
                        && outbox.usedAt() < since
                        && outbox.memoryBytes() >= leastBytes
                        && splittings.stream().noneMatch(one -> one.outbox() == outbox));
    }

    /** A summary has no groups to give. But until its seal has been reported, only it keeps the window from passing for empty. */
    private static boolean mustStartOver(Outbox sealed, Ask ask, long seen) {
        return (ask.restart() && sealed.beganBefore(seen)) || (sealed.isSummarized() && !sealed.isChanged());
    }

    private boolean mayLoadAnother(Room room) {
        boolean hasTurn = room == Room.FOR_ANY ? hasWaitingAsks() : room != Room.FOR_NONE && waiting.hasUncovered();
        return hasTurn && loads.size() < (isDiskShort ? 1 : PAST_LOADS_AT_ONCE);
    }

    private void finishLoad(Span window, Consumer<Span> onGone, Now now) {
        WindowLoad load = loads.get(window);
        Outbox outbox = outboxes.get(window);
        if (load == null || outbox == null || !load.totals().isDone()) {
            return;
        }
        loads.remove(window);
        wasLastLoadLarge = load.wasLarge();
        loadedWholeAt = load.isWhole() ? now.elapsed() : loadedWholeAt;
        finish(load.totals(), _ -> load.giveTo(outbox), failure -> {
            // A followed window must never pass for empty, so its series begins after it, or else starts over.
            List<FollowedSeries> awaiting = followed.stream()
                    .filter(one -> !one.ready && one.series.has(window))
                    .toList();
            if (failure instanceof ExpiredException || failure instanceof RollUpPendingException) {
                awaiting.forEach(one -> one.skipThrough(window));
                forgetUnfollowed();
            } else if (!awaiting.isEmpty()) {
                close();
            }
            forget(outbox);
            if (failure instanceof ExpiredException) {
                onGone.accept(window);
            } else if (failure instanceof RollUpPendingException && !awaiting.isEmpty()) {
                retryPendingAt = now.elapsed() + PENDING_RETRY_MILLIS;
            }
        });
    }

    /** Totals that have loaded can never become exact once their values have expired. */
    private boolean finishSplitting(Splitting splitting, Consumer<Span> onGone) {
        return finish(splitting.splits(), splitting.outbox()::onSplits, failure -> {
            if (failure instanceof ExpiredException) {
                onGone.accept(splitting.outbox().window());
            }
        });
    }

    private <T> boolean finish(CompletableFuture<T> work, Consumer<T> onResult, Consumer<Throwable> onFailure) {
        boolean done = work.isDone();
        if (done && work.isCompletedExceptionally()) {
            Throwable failure = work.isCancelled() ? new IllegalStateException("cancelled") : work.exceptionNow();
            // The hubs keep asking for such windows, and the node's health reports a roll-up that is pending.
            boolean isRoutine = failure instanceof ExpiredException || failure instanceof RollUpPendingException;
            LOG.atLevel(isRoutine ? Level.DEBUG : Level.WARN)
                    .log("The cube could not give a window of {}: {}", view.canonical(), failure.toString());
            onFailure.accept(failure);
        } else if (done) {
            onResult.accept(work.resultNow());
        }
        return done;
    }

    private void serve(Ask ask, Outbox outbox, Now now) {
        outbox.onAsk(ask, now);
        if (outbox.isSealed() && !ask.ranges().isEmpty()) {
            splittings.add(new Splitting(outbox, cube.split(view, outbox.window(), ask.ranges())));
        }
    }

    private Outbox load(Span window, long roomBytes) {
        loads.put(window, new WindowLoad(shape, roomBytes, overflow -> loader.apply(window, overflow)));
        return outbox(window);
    }

    private Outbox outbox(Span window) {
        return outboxes.computeIfAbsent(window, _ -> new Outbox(window, shape, wish(window.length()), coarsener));
    }

    /** An open window that is not followed would miss its increments. */
    private void forgetUnfollowed() {
        List.copyOf(outboxes.values()).stream()
                .filter(outbox -> !outbox.isSealed() && !isFollowed(outbox.window()))
                .forEach(this::forget);
    }

    private void forget(Outbox outbox) {
        outboxes.remove(outbox.window());
        if (loads.remove(outbox.window()) instanceof WindowLoad load) {
            load.totals().cancel(false);
        }
    }

    private SendPolicy wish(long length) {
        return wishes.computeIfAbsent(length, _ -> new SendPolicy());
    }

    private boolean isFollowed(Span window) {
        return followed.stream().anyMatch(one -> one.open.has(window));
    }

    private boolean isNew(Series series) {
        return followed.stream()
                .noneMatch(one -> hasSameRhythm(series, one.series) && one.demanded.first() <= series.first());
    }

    private static boolean hasSameRhythm(Series a, Series b) {
        return a.length() == b.length() && a.slide() == b.slide() && (a.first() - b.first()) % a.slide() == 0;
    }
}
