package skycube.hub.model;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks that only the hub's own thread changes its state. A worker's task never may, even if that thread happens to run it.
 * So the simulator finds a violation too, although it runs such tasks in place.
 */
public final class HubThread {
    private static final ThreadLocal<Boolean> IS_WORKER = ThreadLocal.withInitial(() -> false);

    private volatile @Nullable Thread owner;

    /** Only the caller's thread passes from now on. Before that, threads may take turns at the hub, as a simulation's do. */
    public void pin() {
        check();
        owner = Thread.currentThread();
    }

    /** @throws IllegalStateException if a worker's task calls it, or another thread than the pinned one */
    public void check() {
        if (IS_WORKER.get() || (owner instanceof Thread thread && thread != Thread.currentThread())) {
            throw new IllegalStateException("only the hub's thread may do this, and not "
                    + (IS_WORKER.get() ? "a worker's task" : Thread.currentThread()));
        }
    }

    /** Runs work that any thread could have been given. */
    static <R> R asWorker(Supplier<R> work) {
        Boolean wasWorker = IS_WORKER.get();
        IS_WORKER.set(true);
        try {
            return work.get();
        } finally {
            IS_WORKER.set(wasWorker);
        }
    }
}
