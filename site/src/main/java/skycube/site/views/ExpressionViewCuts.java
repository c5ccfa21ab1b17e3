package skycube.site.views;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import skycube.cube.PartialTotals;
import skycube.cube.aggregate.ComputedColumnProjection;
import skycube.site.Cube.Cut;

/**
 * Computes the increments of the views that have expressions, for each cut. A cut waits only a moment for them. A view
 * that needs longer is {@linkplain Cut#behind behind}, and asks for another cut as soon as it is done. Each such cut
 * gives it less to compute than the last, until one finds it ready. Only the uplink's thread calls it.
 */
final class ExpressionViewCuts {
    private final SortedMap<Long, ExpressionViewUpdater> feeds = new TreeMap<>();
    private final ComputedColumnProjection.Values values;
    private final Executor executor;
    private final long maxWaitingBytes;
    private final LongSupplier elapsedMillis;

    ExpressionViewCuts(
            ComputedColumnProjection.Values values,
            Executor executor,
            long maxWaitingBytes,
            LongSupplier elapsedMillis) {
        this.elapsedMillis = elapsedMillis;
        this.values = values;
        this.executor = executor;
        this.maxWaitingBytes = maxWaitingBytes;
    }

    /**
     * @param cut for each view with expressions, it has the increments of that view's source
     * @param projections those of all such views, by their ids
     * @param timer it gives a future that completes after so many milliseconds
     */
    Cut project(Cut cut, Map<Long, ComputedColumnProjection> projections, LongFunction<CompletableFuture<?>> timer) {
        for (long view : new ArrayList<>(feeds.keySet())) {
            if (!cut.increments().containsKey(view) && feeds.remove(view) instanceof ExpressionViewUpdater broken) {
                broken.giveUp();
            }
        }
        if (projections.isEmpty()) {
            return cut;
        }
        startAndWait(cut, projections, timer);
        var increments = new TreeMap<>(cut.increments());
        feeds.forEach(
                (view, feed) -> increments.compute(view, (_, _) -> feed.take().orElse(null)));
        giveUpExcess(increments);
        var behind = new TreeSet<>(feeds.keySet());
        behind.removeIf(view -> feeds.get(view) instanceof ExpressionViewUpdater feed && !feed.isBehind());
        return new Cut(cut.position(), cut.sealedBefore(), increments, behind);
    }

    boolean isCatchingUp(long view) {
        return feeds.get(view) instanceof ExpressionViewUpdater feed && feed.isBusy();
    }

    void stop() {
        feeds.values().forEach(ExpressionViewUpdater::giveUp);
        feeds.clear();
    }

    private void startAndWait(
            Cut cut, Map<Long, ComputedColumnProjection> projections, LongFunction<CompletableFuture<?>> timer) {
        var awaited = new ArrayList<CompletableFuture<?>>();
        projections.forEach((view, projection) -> {
            if (cut.increments().get(view) instanceof SortedMap<Long, PartialTotals> ofSource) {
                awaited.add(feeds.computeIfAbsent(view, _ -> feedOf(projection)).start(ofSource, timer));
            }
        });
        awaited.forEach(CompletableFuture::join);
    }

    private ExpressionViewUpdater feedOf(ComputedColumnProjection projection) {
        return new ExpressionViewUpdater(
                partial -> projection.apply(partial, values), new BoundedTaskExecutor(executor, 1), elapsedMillis);
    }

    private void giveUpExcess(Map<Long, ?> increments) {
        while (feeds.values().stream()
                        .mapToLong(ExpressionViewUpdater::waitingBytes)
                        .sum()
                > maxWaitingBytes) {
            Map.Entry<Long, ExpressionViewUpdater> largest = Collections.max(
                    feeds.entrySet(),
                    Map.Entry.comparingByValue(Comparator.comparingLong(ExpressionViewUpdater::waitingBytes)));
            largest.getValue().giveUp();
            increments.remove(largest.getKey());
        }
    }
}
