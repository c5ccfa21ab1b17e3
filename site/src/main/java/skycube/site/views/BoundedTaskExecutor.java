package skycube.site.views;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks in the order of their arrival, a limited number at a time. Each instance is a <em>lane</em>, whose tasks
 * never wait for those of another.
 */
final class BoundedTaskExecutor implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(BoundedTaskExecutor.class);

    private final Executor executor;
    private final int width;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int running;

    BoundedTaskExecutor(Executor executor, int width) {
        this.executor = executor;
        this.width = width;
    }

    @Override
    public void execute(Runnable task) {
        if (enqueue(task)) {
            executor.execute(this::work);
        }
    }

    synchronized int waiting() {
        return waiting.size();
    }

    /** Forgets the tasks that have not begun. */
    synchronized void dropWaiting() {
        waiting.clear();
    }

    private synchronized boolean enqueue(Runnable task) {
        waiting.add(task);
        boolean hasRoom = running < width;
        running += hasRoom ? 1 : 0;
        return hasRoom;
    }

    private synchronized @Nullable Runnable next() {
        Runnable task = waiting.poll();
        running -= task == null ? 1 : 0;
        return task;
    }

    private void work() {
        for (Runnable task = next(); task != null; task = next()) {
            try {
                task.run();
            } catch (RuntimeException e) {
                LOG.warn("A task of the cube failed. What it was to make will be computed again when needed.", e);
            }
        }
    }
}
