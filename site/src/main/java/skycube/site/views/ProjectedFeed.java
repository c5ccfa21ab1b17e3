package skycube.site.views;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import skycube.cube.Partial;

/** Turns the increments of one view's source into the view's own, in the background. Only the uplink's thread calls it. */
final class ProjectedFeed {
    /** How long a cut waits for a view that is up to date. All other views are likely to be due then. */
    private static final long USUAL_WAIT_MILLIS = 50;

    /** The wait for a view that is behind. It exceeds the least gap between cuts, so every view that can keep up is reported. */
    private static final long LONG_WAIT_MILLIS = 250;

    /** After a failure, no cut is taken or held up for its sake for this long. */
    private static final long REST_MILLIS = 5_000;

    private record Job(CompletableFuture<SortedMap<Long, Partial>> increments, long bytes) {}

    private final UnaryOperator<Partial> projection;
    private final TaskLane lane;
    private final LongSupplier elapsedMillis;
    private final Deque<Job> jobs = new ArrayDeque<>();
    private boolean isContinuous;
    private boolean isBehind;
    private long restsUntil = Long.MIN_VALUE;

    ProjectedFeed(UnaryOperator<Partial> projection, TaskLane lane, LongSupplier elapsedMillis) {
        this.elapsedMillis = elapsedMillis;
        this.projection = projection;
        this.lane = lane;
    }

    /** Starts on a cut's increments, and returns what the cut is to wait for. */
    CompletableFuture<?> start(SortedMap<Long, Partial> ofSource, LongFunction<CompletableFuture<?>> timer) {
        if (ofSource.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        long waitMillis = isBusy() ? 0 : isBehind ? LONG_WAIT_MILLIS : USUAL_WAIT_MILLIS;
        var increments = new CompletableFuture<SortedMap<Long, Partial>>();
        jobs.add(new Job(
                increments,
                ofSource.values().stream().mapToLong(Partial::memoryBytes).sum()));
        Loads.step(lane, increments, () -> {
            var projected = new TreeMap<>(ofSource);
            projected.replaceAll((_, partial) -> projection.apply(partial));
            increments.complete(projected);
        });
        return CompletableFuture.anyOf(increments.handle((_, _) -> true), timer.apply(waitMillis));
    }

    /** Whether it is at work on an earlier cut, or rests. */
    boolean isBusy() {
        return (!jobs.isEmpty() && !jobs.getLast().increments.isDone()) || elapsedMillis.getAsLong() < restsUntil;
    }

    /** The increments that are done, by slice. It is empty from the loss of any until the feed has caught up again. */
    Optional<SortedMap<Long, Partial>> take() {
        var done = new TreeMap<Long, Partial>();
        while (!jobs.isEmpty() && jobs.element().increments.isDone()) {
            if (jobs.element().increments.isCompletedExceptionally()) {
                giveUp();
                return Optional.empty();
            }
            jobs.remove().increments.resultNow().forEach((slice, partial) -> done.merge(slice, partial, this::merged));
        }
        isContinuous |= jobs.isEmpty();
        isBehind = !jobs.isEmpty();
        return isContinuous ? Optional.of(done) : Optional.empty();
    }

    /** Whether what has been taken stops short of the latest cut. */
    boolean isBehind() {
        return isBehind;
    }

    long waitingBytes() {
        return jobs.stream().mapToLong(Job::bytes).sum();
    }

    /** Drops what waits, at the price of the view's continuity. */
    void giveUp() {
        jobs.forEach(job -> job.increments.cancel(false));
        jobs.clear();
        lane.dropWaiting();
        isContinuous = false;
        isBehind = true;
        restsUntil = elapsedMillis.getAsLong() + REST_MILLIS;
    }

    private Partial merged(Partial into, Partial more) {
        into.addAll(more);
        return into;
    }
}
