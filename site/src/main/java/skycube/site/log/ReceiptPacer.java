package skycube.site.log;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * Delays a leader's receipts a little while its cube is behind. That slows the producers, so that a cube which is short of CPU
 * catches up and answers stay fresh. The log itself goes on meanwhile. Safe for any thread, but only one may poll.
 */
final class ReceiptPacer {
    /** A batch must show in answers 15 s after its receipt, and waits up to half of that for its view's next report. */
    private static final long MIN_BACKLOG_MILLIS = 1_000;

    /** A cube that is this far behind has missed the 15 s already, so holding producers up would only delay the finals too. */
    private static final long MAX_BACKLOG_MILLIS = 15_000;

    /** The longest delay, counted from a batch's arrival. It is well within {@link BatchAdmissionControl#patience}. */
    private static final long MAX_DELAY_MILLIS = 3_000;

    private record Delayed(long arrivedAt, CompletableFuture<Void> release) {}

    private final LongSupplier backlogMillis;
    private final LongSupplier elapsedMillis;
    private final Queue<Delayed> delayed = new ConcurrentLinkedQueue<>();
    private final Semaphore news = new Semaphore(0);

    /** @param backlogMillis see {@link skycube.site.SiteLog.Listener#backlogMillis} */
    ReceiptPacer(LongSupplier backlogMillis, LongSupplier elapsedMillis) {
        this.backlogMillis = backlogMillis;
        this.elapsedMillis = elapsedMillis;
    }

    /** Call it when the batch is proposed. */
    <T> CompletableFuture<T> pace(CompletableFuture<T> outcome) {
        long arrivedAt = elapsedMillis.getAsLong();
        return outcome.thenCompose(result -> {
            if (!mustWait(arrivedAt)) {
                return CompletableFuture.completedFuture(result);
            }
            var release = new CompletableFuture<Void>();
            delayed.add(new Delayed(arrivedAt, release));
            news.release();
            return release.thenApply(_ -> result);
        });
    }

    /** Returns once there is reason to poll. */
    void awaitDelayed() throws InterruptedException {
        while (delayed.isEmpty()) {
            news.acquire();
        }
        news.drainPermits();
    }

    /** Releases the receipts that are due, and returns whether any has waited since the last poll. */
    boolean poll() {
        boolean hasAnyWaited = !delayed.isEmpty();
        delayed.removeIf(
                receipt -> !mustWait(receipt.arrivedAt()) && receipt.release().complete(null));
        return hasAnyWaited;
    }

    private boolean mustWait(long arrivedAt) {
        long backlog = backlogMillis.getAsLong();
        return backlog > MIN_BACKLOG_MILLIS
                && backlog < MAX_BACKLOG_MILLIS
                && elapsedMillis.getAsLong() - arrivedAt < MAX_DELAY_MILLIS;
    }
}
