package skycube.app.http;

import java.io.EOFException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes one result for all the requests that are waiting for it, so that requests without a token cannot multiply a
 * node's work. A request gets the result of a computation that began after it arrived, so none is stale.
 */
final class RequestCoalescer<T> {
    private static final long CHECK_MILLIS = 200;

    private final Supplier<T> source;
    private final Duration pause;
    private final ReentrantLock computing = new ReentrantLock();
    private @Nullable CompletableFuture<T> next;

    /** @param pause the least time between the end of one computation and the start of the next */
    RequestCoalescer(Supplier<T> source, Duration pause) {
        this.source = source;
        this.pause = pause;
    }

    /** Throws what the source threw. It stops waiting once the connection has been dropped. */
    T await(HttpCall call) throws EOFException, InterruptedException {
        CompletableFuture<T> result = next();
        while (call.isConnected()) {
            try {
                return result.get(CHECK_MILLIS, TimeUnit.MILLISECONDS);
            } catch (ExecutionException e) {
                throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
            } catch (TimeoutException _) {
                // The loop checks the connection, and waits again.
            }
        }
        throw new EOFException("the connection was dropped");
    }

    private synchronized CompletableFuture<T> next() {
        if (next == null) {
            var result = new CompletableFuture<T>();
            next = result;
            Thread.startVirtualThread(() -> compute(result));
        }
        return next;
    }

    private void compute(CompletableFuture<T> result) {
        computing.lock();
        try {
            synchronized (this) {
                next = null;
            }
            result.completeAsync(source, Runnable::run);
            Thread.sleep(pause);
        } catch (InterruptedException _) {
            // Only the pause is cut short.
        } finally {
            computing.unlock();
        }
    }
}
