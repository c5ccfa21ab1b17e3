package skycube.site.uplink;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import skycube.cube.DistributionValueRange;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.site.Cube;
import skycube.site.views.ExpiredException;
import skycube.site.views.RollUpPendingException;
import skycube.site.views.TooCostlyException;
import skycube.wire.Message;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Detail;
import skycube.wire.OrderMessage.Steer;
import skycube.wire.RankOrder;
import skycube.wire.TailMessage.Declined;

/**
 * Serves the hubs' asks for one view's windows, and takes in what the cube has loaded. A window that its {@link WindowSeriesTracker}
 * does not follow is loaded when a hub asks for it, and can be forgotten at any time: asking again starts it over.
 */
final class WindowAskHandler {
    private static final Logger LOG = LoggerFactory.getLogger(WindowAskHandler.class);
    private static final int PAST_LOADS_AT_ONCE = 3;
    private static final int REMEMBERED_EVICTIONS = 64;

    /** Which of the past windows that hubs have asked for there is memory to load. */
    enum Room {
        FOR_ANY,
        /** There is room for the recent windows whose seal the hubs lack, since those are owed within 15 s. */
        FOR_UNCOVERED,
        /** As {@link #FOR_UNCOVERED}, but a large window is loaded only as bounds. */
        FOR_BOUNDS,
        FOR_NONE
    }

    /**
     * Work on a window's exact values.
     *
     * @param items the ranges or the rank order that it answers
     * @param delivery hands the replies to the outbox
     */
    private record Splitting(WindowOutbox outbox, List<?> items, CompletableFuture<Runnable> delivery) {}

    private final Cube cube;
    private final View view;
    private final WindowPool pool;
    private final SendPolicies policies = new SendPolicies();
    private final ViewOutboxes outboxes;
    private final WindowSeriesTracker follower;
    private final WaitingAsks waiting = new WaitingAsks();
    /** The past windows that are loading, and for which the 15 s run. */
    private final List<Span> uncoveredLoads = new ArrayList<>();

    private final List<Splitting> splittings = new ArrayList<>();
    private final List<Span> tooCostly = new ArrayList<>();

    /** The outboxes whose asks have yet to be checked for their length. */
    private final Set<WindowOutbox> unchecked = new LinkedHashSet<>();

    /** How often each of the last few windows was forgotten for lack of room. */
    private final SequencedMap<Span, Integer> timesEvicted = new LinkedHashMap<>(0);

    private final PendingWindowProbe pending;

    WindowAskHandler(Cube cube, View view, Schema schema, WindowPool pool) {
        this.pool = pool;
        this.cube = cube;
        this.view = view;
        outboxes = new ViewOutboxes(view, schema, policies, (window, overflow) -> cube.load(view, window, overflow));
        follower = new WindowSeriesTracker(cube, outboxes, pool);
        pending = new PendingWindowProbe(window -> outboxes.beginLoad(window, 0));
    }

    Cube cube() {
        return cube;
    }

    ViewOutboxes outboxes() {
        return outboxes;
    }

    WindowSeriesTracker follower() {
        return follower;
    }

    void demand(List<ViewDemand> demands) {
        policies.demand(demands);
        follower.demand(demands);
        policies.retain(demands, outboxes.all());
        outboxes.all().forEach(WindowOutbox::sendLackingDetail);
    }

    void close() {
        startOver(_ -> false);
    }

    /** Forgets all that a new chain cannot use. The caller must follow the series again before the next increment. */
    void startOver() {
        outboxes.takeBackSharedBlocks();
        startOver(outbox -> !outboxes.isLoading(outbox.window()) && outbox.startOver());
        splittings.clear();
    }

    private void startOver(Predicate<WindowOutbox> isKept) {
        follower.clear();
        waiting.clear();
        List.copyOf(outboxes.all()).stream().filter(isKept.negate()).forEach(outboxes::forget);
    }

    /** Whether past windows are waiting to be loaded. */
    boolean hasWaitingAsks() {
        return !waiting.isEmpty();
    }

    /** Whether a poll would find nothing to do, and no outbox that may send has anything to send. */
    boolean isIdle(Predicate<WindowOutbox> maySend) {
        for (WindowOutbox outbox : outboxes.all()) {
            if ((outbox.backlog() > 0 && maySend.test(outbox)) || outbox.deferredGroups() > 0 || outbox.isBehind()) {
                return false;
            }
        }
        return !outboxes.isLoading()
                && waiting.isEmpty()
                && splittings.isEmpty()
                && tooCostly.isEmpty()
                && unchecked.isEmpty()
                && !pending.isWatching()
                && follower.areAllReady();
    }

    /** Call it once the refresh's increments are in the outboxes. */
    void beforeRefresh(Now now) {
        policies.beforeRefresh(outboxes, now);
    }

    void onSteer(Steer steer) {
        policies.onSteer(steer, outboxes.all());
    }

    void onDetail(Detail detail, Now now) {
        policies.bands().onDetail(detail, now);
        outboxes.all().forEach(WindowOutbox::sendLackingDetail);
    }

    /** @param seen the first frame that the hub had not applied when it asked */
    void onAsk(Ask ask, long seen, long sealedBefore, Now now) {
        Span window = ask.window();
        WindowOutbox outbox = outboxes.find(window);
        if (outbox != null && outbox.isSealed() && mustStartOver(outbox, ask, seen)) {
            outboxes.forget(outbox);
            outbox = null;
        }
        if (outbox != null) {
            serve(ask, seen, outbox, now);
        } else if (window.end() <= sealedBefore && !follower.isFollowed(window)) {
            waiting.add(ask, sealedBefore);
        }
    }

    /**
     * Takes in what the cube has finished, and gives it more.
     *
     * @return whether a series became ready
     */
    boolean poll(Room room, Consumer<Span> onGone, Now now) {
        outboxes.mergeSealedIn(cube);
        outboxes.pollSlideLoads();
        for (Span window : outboxes.loading()) {
            finishLoad(window, onGone, now);
            if (follower.awaits(window) || uncoveredLoads.contains(window)) {
                outboxes.boundIfSlow(window, now);
            }
        }
        uncoveredLoads.removeIf(window -> !outboxes.isLoading(window));
        if (pending.poll(now)) {
            follower.unfollow();
        }
        splittings.removeIf(one -> finishSplitting(one, onGone));
        while (mayLoadAnother(room)) {
            boolean isUncovered = waiting.hasUncovered();
            List<Ask> asks = waiting.takeNext();
            Span window = asks.getFirst().window();
            if (isUncovered) {
                uncoveredLoads.add(window);
            }
            // A series of panes may have loaded it meanwhile, and a second load would count its records twice.
            WindowOutbox outbox = Objects.requireNonNullElseGet(outboxes.find(window), () -> loadSealed(window, room));
            asks.forEach(ask -> serve(ask, 0, outbox, now));
        }
        return follower.markReady();
    }

    /** Tells of the windows that have proved too costly to load since the last call. */
    void takeTooCostly(Consumer<Span> listener) {
        tooCostly.forEach(listener);
        tooCostly.clear();
    }

    /** Tells the hubs which of their asks frames will not serve. Call it between {@link #poll} and the next report. */
    void declineLongAsks(long idOnLink, Consumer<Message> toHubs) {
        for (WindowOutbox outbox : unchecked.isEmpty() ? List.<WindowOutbox>of() : List.copyOf(unchecked)) {
            if (!outboxes.isLoading(outbox.window())) {
                unchecked.remove(outbox);
                outbox.declineLongAsks()
                        .forEach(asked ->
                                toHubs.accept(new Declined(idOnLink, outbox.window(), asked.measure(), asked.floor())));
            }
        }
    }

    /** Forgets the sealed windows that nobody has wanted anything of since then. */
    void forgetIdle(long since) {
        idleOutboxes(outbox -> outbox.usedAt() < since).forEach(outboxes::forget);
    }

    /**
     * Forgets the large sealed windows that have been idle for so long. One that a hub has asked for again gets twice as long each time, so that
     * it comes to outlast the gaps between a slow hub's asks.
     */
    void evictIdle(long idleMillis, long leastBytes, Now now) {
        for (WindowOutbox outbox : idleOutboxes(one -> one.memoryBytes() >= leastBytes
                && now.since(one.usedAt()) > idleMillis * Math.pow(2, timesEvicted.getOrDefault(one.window(), 0)))) {
            outboxes.forget(outbox);
            timesEvicted.putLast(outbox.window(), timesEvicted.getOrDefault(outbox.window(), 0) + 1);
            if (timesEvicted.size() > REMEMBERED_EVICTIONS) {
                timesEvicted.pollFirstEntry();
            }
        }
    }

    private List<WindowOutbox> idleOutboxes(Predicate<WindowOutbox> isMeant) {
        return outboxes.all().stream()
                .filter(outbox -> outbox.isSealed()
                        && outbox.backlog() == 0
                        && !follower.awaits(outbox.window())
                        && !outboxes.isLoading(outbox.window())
                        && isMeant.test(outbox)
                        && splittings.stream().noneMatch(one -> one.outbox() == outbox))
                .toList();
    }

    /** A summary has no groups to give, and rough histograms no buckets. But until its seal has been reported, only it keeps the window from passing for empty. */
    private static boolean mustStartOver(WindowOutbox sealed, Ask ask, long seen) {
        return (ask.restart() && sealed.beganBefore(seen))
                || (!sealed.isChanged()
                        && (sealed.isSummarized()
                                || (sealed.lacksBuckets()
                                        && ask.ranges().stream().anyMatch(DistributionValueRange::isAll))));
    }

    private boolean mayLoadAnother(Room room) {
        boolean hasTurn = room == Room.FOR_ANY ? hasWaitingAsks() : room != Room.FOR_NONE && waiting.hasUncovered();
        return hasTurn
                && pool.mayLoadPastWindows(outboxes)
                && (outboxes.isDiskShort() ? !outboxes.isLoading() : loadsAhead() < PAST_LOADS_AT_ONCE);
    }

    /** A window for which the 15 s run waits only for others of its kind that cannot be reported yet. */
    private long loadsAhead() {
        return outboxes.loading().stream()
                .filter(window ->
                        !waiting.hasUncovered() || (uncoveredLoads.contains(window) && outboxes.isUnknown(window)))
                .count();
    }

    private WindowOutbox loadSealed(Span window, Room room) {
        WindowOutbox outbox = outboxes.load(window, room == Room.FOR_BOUNDS ? 0 : WindowLoad.ANY_SIZE);
        outbox.annotate(cube.late(window), cube.silence().markOf(window));
        outbox.seal(cube.sealPosition(window.end()));
        return outbox;
    }

    private void finishLoad(Span window, Consumer<Span> onGone, Now now) {
        if (outboxes.find(window) instanceof WindowOutbox outbox
                && outboxes.takeFinishedLoad(window, now) instanceof OutboxLoad load) {
            finish(load.result(), outbox::adopt, failure -> onLoadFailed(outbox, failure, onGone, now));
        }
    }

    /** A followed window must never pass for empty, so its series begins after it, or else starts over. */
    private void onLoadFailed(WindowOutbox outbox, Throwable failure, Consumer<Span> onGone, Now now) {
        boolean isAwaited = follower.awaits(outbox.window());
        if (outbox.isReportedBeforeLoad() && follower.speaksFor(outbox.window())) {
            close();
        } else if (failure instanceof ExpiredException || failure instanceof RollUpPendingException) {
            follower.skipThrough(outbox.window());
        } else if (isAwaited) {
            close();
        }
        outboxes.forget(outbox);
        if (failure instanceof ExpiredException) {
            onGone.accept(outbox.window());
        } else if (failure instanceof TooCostlyException) {
            tooCostly.add(outbox.window());
        } else if (failure instanceof RollUpPendingException && isAwaited) {
            pending.watch(outbox.window(), now);
        }
    }

    /** Totals that have loaded can never become exact once their values have expired. */
    private boolean finishSplitting(Splitting splitting, Consumer<Span> onGone) {
        return finish(splitting.delivery(), Runnable::run, failure -> {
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
            boolean isRoutine = failure instanceof ExpiredException
                    || failure instanceof TooCostlyException
                    || failure instanceof RollUpPendingException;
            LOG.atLevel(isRoutine ? Level.DEBUG : Level.WARN)
                    .log("The cube could not give a window of {}: {}", view.canonical(), failure.toString());
            onFailure.accept(failure);
        } else if (done) {
            onResult.accept(work.resultNow());
        }
        return done;
    }

    private void serve(Ask ask, long seen, WindowOutbox outbox, Now now) {
        outbox.onAsk(ask, now);
        if (outbox.isSealed()) {
            unchecked.add(outbox);
            split(ask.ranges(), outbox);
            searchRanks(ask.ranks(), seen, outbox);
        }
    }

    /** A hub repeats its ask every few seconds. If each began a split, slow ones would queue faster than they end. */
    private void split(List<DistributionValueRange> asked, WindowOutbox outbox) {
        var lacking = new LinkedHashSet<>(asked);
        lacking.removeIf(DistributionValueRange::isAll);
        splittings.stream()
                .filter(one -> one.outbox() == outbox)
                .forEach(one -> one.items().forEach(lacking::remove));
        if (!lacking.isEmpty()) {
            List<DistributionValueRange> ranges = List.copyOf(lacking);
            splittings.add(new Splitting(
                    outbox,
                    ranges,
                    cube.split(view, outbox.window(), ranges)
                            .thenApply(splits -> () -> outbox.wanted().addSplits(splits))));
        }
    }

    private void searchRanks(List<RankOrder> orders, long seen, WindowOutbox outbox) {
        if (!orders.isEmpty()
                && splittings.stream()
                        .noneMatch(one -> one.outbox() == outbox && one.items().contains(orders.getLast()))) {
            outbox.ranks()
                    .onOrders(orders, seen)
                    .ifPresent(work -> splittings.add(
                            new Splitting(outbox, orders, cube.withValues(view, outbox.window(), work))));
        }
    }
}
