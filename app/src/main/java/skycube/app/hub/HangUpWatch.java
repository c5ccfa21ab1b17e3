package skycube.app.hub;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Tells long work when its client has hung up, so that it gives its place to another. */
final class HangUpWatch {
    /** A client that only closes its sending half looks the same, so work of the usual length is never looked after. */
    private static final long FIRST_CHECK_MILLIS = 15_000;

    private static final long CHECK_MILLIS = 1_000;

    interface Work<T> {
        T run(BooleanSupplier isAbandoned) throws InterruptedException;
    }

    private HangUpWatch() {}

    /**
     * @param hasHungUp only the calling thread asks it
     * @param work it runs on another thread, and is given a condition that any thread may test
     */
    static <T> T await(BooleanSupplier hasHungUp, Work<T> work) throws InterruptedException {
        return await(FIRST_CHECK_MILLIS, hasHungUp, work);
    }

    static <T> T await(long firstCheckMillis, BooleanSupplier hasHungUp, Work<T> work) throws InterruptedException {
        var isAbandoned = new AtomicBoolean();
        var result = new FutureTask<>(() -> work.run(isAbandoned::get));
        Thread.startVirtualThread(result);
        for (long millis = firstCheckMillis; ; millis = CHECK_MILLIS) {
            try {
                return result.get(millis, TimeUnit.MILLISECONDS);
            } catch (ExecutionException e) {
                throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
            } catch (TimeoutException _) {
                isAbandoned.set(isAbandoned.get() || hasHungUp.getAsBoolean());
            }
        }
    }
}
