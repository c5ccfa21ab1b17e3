package skycube.site.views;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import skycube.cube.Partial;

/** Turns the increments of one view's source into the view's own, in the background. Only the uplink's thread calls it. */
final class ProjectedFeed {
    /** After so many cuts in a row have waited for it in vain, only every such cut waits. */
    private static final int CUTS_OF_PATIENCE = 4;

    private record Job(CompletableFuture<SortedMap<Long, Partial>> increments, long bytes) {}

    private final UnaryOperator<Partial> projection;
    private final TaskLane lane;
    private final Deque<Job> jobs = new ArrayDeque<>();
    private boolean isContinuous;
    private int cutsBehind;

    ProjectedFeed(UnaryOperator<Partial> projection, TaskLane lane) {
        this.projection = projection;
        this.lane = lane;
    }

    /** Starts on a cut's increments, and returns that work if the cut should wait for it. */
    Optional<CompletableFuture<?>> start(SortedMap<Long, Partial> ofSource) {
        if (ofSource.isEmpty()) {
            return Optional.empty();
        }
        boolean isIdle = jobs.isEmpty() || jobs.getLast().increments.isDone();
        var increments = new CompletableFuture<SortedMap<Long, Partial>>();
        jobs.add(new Job(
                increments,
                ofSource.values().stream().mapToLong(Partial::memoryBytes).sum()));
        Loads.step(lane, increments, () -> {
            var projected = new TreeMap<>(ofSource);
            projected.replaceAll((_, partial) -> projection.apply(partial));
            increments.complete(projected);
        });
        return isIdle && (cutsBehind < CUTS_OF_PATIENCE || cutsBehind % CUTS_OF_PATIENCE == 0)
                ? Optional.of(increments)
                : Optional.empty();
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
        cutsBehind = jobs.isEmpty() ? 0 : cutsBehind + 1;
        return isContinuous ? Optional.of(done) : Optional.empty();
    }

    /** Whether what has been taken stops short of the latest cut. */
    boolean isBehind() {
        return cutsBehind > 0;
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
        cutsBehind++;
    }

    private Partial merged(Partial into, Partial more) {
        into.addAll(more);
        return into;
    }
}
