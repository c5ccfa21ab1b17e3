package skycube.hub.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * A list of items that several threads work through. Each thread that still finds work calls for two more, so a job of a few
 * microseconds wakes one thread and not all.
 */
final class SharedJob<T, R> {
    private static final int MOST_HELPERS = 15;

    private final List<T> items;
    private final Function<T, R> work;
    private final Executor workers;
    private final List<R> results;
    private final AtomicInteger begun = new AtomicInteger();
    private final AtomicInteger ended = new AtomicInteger();
    private final AtomicInteger helpers = new AtomicInteger();
    private final NavigableMap<Integer, Throwable> failures = new ConcurrentSkipListMap<>();
    private final CompletableFuture<List<R>> done = new CompletableFuture<>();

    /** There must be an item. */
    SharedJob(List<T> items, Function<T, R> work, Executor workers) {
        this.items = items;
        this.work = work;
        this.workers = workers;
        results = new ArrayList<>(Collections.nCopies(items.size(), null));
    }

    /** The caller joins in. If items fail, it throws the failure of the first as {@link CompletableFuture#join} does. */
    List<R> run() {
        callHelper(items.size() - 1);
        workOn();
        return done.join();
    }

    private void callHelper(int itemsLeft) {
        if (itemsLeft > 0 && helpers.getAndIncrement() < MOST_HELPERS) {
            workers.execute(() -> {
                callHelper(items.size() - begun.get() - 1);
                callHelper(items.size() - begun.get() - 2);
                workOn();
            });
        }
    }

    private void workOn() {
        int count = 0;
        for (int item = begun.getAndIncrement(); item < items.size(); item = begun.getAndIncrement(), count++) {
            try {
                results.set(item, work.apply(items.get(item)));
            } catch (RuntimeException | Error e) {
                failures.put(item, e);
            }
        }
        if (count == 0 || ended.addAndGet(count) < items.size()) {
            return;
        }
        if (failures.isEmpty()) {
            done.complete(results);
        } else {
            done.completeExceptionally(failures.firstEntry().getValue());
        }
    }
}
