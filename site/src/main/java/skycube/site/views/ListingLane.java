package skycube.site.views;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;

/**
 * Runs the hubs' searches for log lines, each of which may read hours of records. One token's searches run one after another, so they
 * always leave a place for another token's. Beyond two tokens, they take turns. Safe for any thread.
 */
final class ListingLane {
    /** Each search may hold {@link CubeSettings#lookBytes}. */
    private static final int WIDTH = 2;

    private record Search(View bound, long start) {}

    private final BoundedTaskExecutor lane;
    /** By owner, the end of its newest search, until that has come. */
    private final Map<String, CompletableFuture<?>> newest = new HashMap<>();

    private volatile Map<Search, String> owners = Map.of();

    ListingLane(Executor executor) {
        lane = new BoundedTaskExecutor(executor, WIDTH);
    }

    /** Learns who has asked for each search. */
    void demand(List<ViewDemand> all, Function<View, SiteSpecializedView> bind) {
        owners = all.stream()
                .filter(demand -> demand.view().listsRecords())
                .collect(Collectors.toMap(
                        demand -> new Search(
                                bind.apply(demand.view()).result(),
                                demand.windows().first()),
                        ViewDemand::owner,
                        (first, _) -> first));
    }

    /** Runs tasks in the turns of the token that has asked for those lines. */
    Executor of(SiteSpecializedView view, Span span) {
        String owner = owners.getOrDefault(new Search(view.result(), span.start()), "");
        return search -> enqueue(owner, search);
    }

    private void enqueue(String owner, Runnable search) {
        var ended = new CompletableFuture<Void>();
        var _ = replaceNewest(owner, ended)
                .thenRun(() -> lane.execute(() -> {
                    try {
                        search.run();
                    } finally {
                        forget(owner, ended);
                        ended.complete(null);
                    }
                }));
    }

    private synchronized CompletableFuture<?> replaceNewest(String owner, CompletableFuture<?> ended) {
        CompletableFuture<?> before = newest.put(owner, ended);
        return before != null ? before : CompletableFuture.completedFuture(null);
    }

    private synchronized void forget(String owner, CompletableFuture<?> ended) {
        newest.remove(owner, ended);
    }
}
