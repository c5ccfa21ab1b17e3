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
import skycube.cube.PartialTotals;

/** Turns the increments of one view's source into the view's own, in the background. Only the uplink's thread calls it. */
final class ExpressionViewUpdater {
    /** How long a cut waits for a view that is up to date. All other views are likely to be due then. */
    private static final long USUAL_WAIT_MILLIS = 50;

    /** The wait for a view that is behind. It exceeds the least gap between cuts, so every view that can keep up is reported. */
    private static final long LONG_WAIT_MILLIS = 250;

    /** After a failure, no cut is taken or held up for its sake for this long. */
    private static final long REST_MILLIS = 5_000;

    private record Job(CompletableFuture<SortedMap<Long, PartialTotals>> increments, long bytes) {}

    private final UnaryOperator<PartialTotals> projection;
    private final BoundedTaskExecutor lane;
    private final LongSupplier elapsedMillis;
    private final Deque<Job> jobs = new ArrayDeque<>();
    private boolean isContinuous;
    private boolean isBehind;
    private long restsUntil = Long.MIN_VALUE;

    ExpressionViewUpdater(
            UnaryOperator<PartialTotals> projection, BoundedTaskExecutor lane, LongSupplier elapsedMillis) {
        this.elapsedMillis = elapsedMillis;
        this.projection = projection;
        this.lane = lane;
    }

    /** Starts on a cut's increments, and returns what the cut is to wait for. */
    CompletableFuture<?> start(SortedMap<Long, PartialTotals> ofSource, LongFunction<CompletableFuture<?>> timer) {
        if (ofSource.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        long waitMillis = isBusy() ? 0 : isBehind ? LONG_WAIT_MILLIS : USUAL_WAIT_MILLIS;
        var increments = new CompletableFuture<SortedMap<Long, PartialTotals>>();
        jobs.add(new Job(
                increments,
                ofSource.values().stream().mapToLong(PartialTotals::memoryBytes).sum()));
        WindowLoadRunner.step(lane, increments, () -> {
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

    /** The increments that are done, by slice. It is empty from the loss of any until the view has caught up again. */
    Optional<SortedMap<Long, PartialTotals>> take() {
        var done = new TreeMap<Long, PartialTotals>();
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

    private PartialTotals merged(PartialTotals into, PartialTotals more) {
        into.addAll(more);
        return into;
    }
}
