package skycube.site.log;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;

/**
 * Times futures out by polling. {@link CompletableFuture#orTimeout} would wake a thread to set each limit, and again to
 * cancel it. Safe for any thread.
 */
final class PolledTimeouts {
    private record Deadline(CompletableFuture<?> future, long dueNanos) {}

    private final Queue<Deadline> deadlines = new ConcurrentLinkedQueue<>();

    <T> CompletableFuture<T> limit(CompletableFuture<T> future, Duration patience) {
        deadlines.add(new Deadline(future, System.nanoTime() + patience.toNanos()));
        return future;
    }

    /** Fails the futures that are overdue, and forgets those that are done. */
    void enforce() {
        for (Deadline deadline : deadlines) {
            if (System.nanoTime() - deadline.dueNanos >= 0) {
                deadline.future.completeExceptionally(new TimeoutException());
            }
        }
        deadlines.removeIf(deadline -> deadline.future.isDone());
    }
}
