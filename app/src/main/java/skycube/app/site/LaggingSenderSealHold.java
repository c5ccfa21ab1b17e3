package skycube.app.site;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import skycube.site.SiteLog;

/**
 * Holds the seal for senders that can take no lease, and whose records arrive some seconds after their time. Each such batch
 * is followed by more, so the log is told to expect a request. Safe for any thread.
 */
final class LaggingSenderSealHold {
    /** It covers a log that is flushed every 10 s, and is within the 15 s for which a request can hold the seal. */
    private static final long HOLD_MILLIS = 14_000;

    /** However many batches come, a new hold begins only so often. */
    private static final long PAUSE_MILLIS = 250;

    private final Supplier<SiteLog.Expected> expect;
    private final AtomicBoolean isPausing = new AtomicBoolean();

    LaggingSenderSealHold(Supplier<SiteLog.Expected> expect) {
        this.expect = expect;
    }

    void holdSeal() {
        if (isPausing.compareAndSet(false, true)) {
            after(HOLD_MILLIS, expect.get()::close);
            after(PAUSE_MILLIS, () -> isPausing.set(false));
        }
    }

    private static void after(long millis, Runnable action) {
        CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(action);
    }
}
