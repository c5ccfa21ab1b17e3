package skycube.site.uplink;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.site.views.RollUpPendingException;

/**
 * Finds out when an open window can be loaded, after it could not because a file of its totals was at a node out of reach. To follow it
 * again, all the view's open windows must start over. So it is first tried in loads whose result is thrown away.
 */
final class PendingWindowProbe {
    private static final long INTERVAL_MILLIS = 30_000;

    private final Function<Span, WindowLoad> loader;
    private @Nullable Span pending;
    private @Nullable WindowLoad trial;
    private long triedAt;

    PendingWindowProbe(Function<Span, WindowLoad> loader) {
        this.loader = loader;
    }

    /** Of several windows, it watches the one that ends last. */
    void watch(Span window, Now now) {
        if (pending == null || pending.end() < window.end()) {
            pending = window;
        }
        triedAt = now.elapsed();
    }

    boolean isWatching() {
        return pending != null;
    }

    /** Returns true once, when the window no longer waits for a file. */
    boolean poll(Now now) {
        if (trial == null && pending != null && now.since(triedAt) >= INTERVAL_MILLIS) {
            trial = loader.apply(pending);
        }
        if (trial == null || !trial.result().isDone()) {
            return false;
        }
        boolean isStillPending = trial.result().isCompletedExceptionally()
                && trial.result().exceptionNow() instanceof RollUpPendingException;
        pending = isStillPending ? pending : null;
        trial = null;
        triedAt = now.elapsed();
        return !isStillPending;
    }
}
