package skycube.hub.model;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a hub's state is changed only by the thread that takes its turns. While that thread helps the workers it
 * counts as one of them, so the simulator finds a violation although it has only one thread.
 */
public final class HubThread {
    private volatile @Nullable Thread owner;

    /** Only the owner reads and writes it. */
    private boolean isWorker;

    /** Like {@link #check}, but the first caller becomes the hub's thread. Until then any thread may set the hub up. */
    public void claim() {
        if (owner == null) {
            owner = Thread.currentThread();
        }
        check();
    }

    /** @throws IllegalStateException if another thread calls it, or a worker's task */
    public void check() {
        if (owner instanceof Thread thread && (thread != Thread.currentThread() || isWorker)) {
            throw new IllegalStateException("only the hub's thread may do this, and not %s"
                    .formatted(thread == Thread.currentThread() ? "a worker's task" : Thread.currentThread()));
        }
    }

    /** Runs work that another thread could have been given. */
    <R> R asWorker(Supplier<R> work) {
        if (owner != Thread.currentThread() || isWorker) {
            return work.get();
        }
        isWorker = true;
        try {
            return work.get();
        } finally {
            isWorker = false;
        }
    }
}
