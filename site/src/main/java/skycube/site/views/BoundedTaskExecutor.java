package skycube.site.views;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks in the order of their arrival or of their cost, a limited number at a time. Each instance is a <em>lane</em>, whose tasks
 * never wait for those of another.
 */
final class BoundedTaskExecutor implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(BoundedTaskExecutor.class);

    private record Waiting(Runnable task, long cost, long rank, long serial) {}

    private final Executor executor;
    private final int width;
    private final Queue<Waiting> waiting =
            new PriorityQueue<>(Comparator.comparingLong(Waiting::rank).thenComparingLong(Waiting::serial));
    private long serials;
    private long begunCost;
    private int running;

    BoundedTaskExecutor(Executor executor, int width) {
        this.executor = executor;
        this.width = width;
    }

    @Override
    public void execute(Runnable task) {
        execute(task, 0);
    }

    /** Cheaper tasks go first, but only until as much has begun as this one costs, so it cannot be kept waiting for ever. */
    void execute(Runnable task, long cost) {
        if (enqueue(task, cost)) {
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

    private synchronized boolean enqueue(Runnable task, long cost) {
        waiting.add(new Waiting(task, cost, begunCost + cost, serials++));
        boolean hasRoom = running < width;
        running += hasRoom ? 1 : 0;
        return hasRoom;
    }

    private synchronized @Nullable Runnable next() {
        Waiting first = waiting.poll();
        if (first == null) {
            running--;
            return null;
        }
        begunCost += first.cost;
        return first.task;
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
