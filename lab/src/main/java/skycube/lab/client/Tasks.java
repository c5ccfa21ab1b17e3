package skycube.lab.client;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Virtual threads that end together. An interrupt is how a task is told to end; any other failure is kept. */
public final class Tasks implements AutoCloseable {
    private final Set<Thread> running = ConcurrentHashMap.newKeySet();
    private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();
    private volatile boolean isClosed;

    public interface Task {
        void run() throws Exception;
    }

    public void start(Task task) {
        Thread thread = Thread.ofVirtual().unstarted(() -> run(task));
        running.add(thread);
        thread.start();
    }

    /** Whether all have ended, or one has failed. */
    public boolean hasEnded() {
        return running.isEmpty() || firstFailure.get() != null;
    }

    /** Waits for every task to end by itself, then throws the first failure, if there was one. */
    public void join() throws IOException, InterruptedException {
        while (!running.isEmpty()) {
            for (Thread thread : running) {
                thread.join();
            }
        }
        rethrow();
    }

    /** Interrupts every task, then does as {@link #join}. */
    @Override
    public void close() throws IOException {
        isClosed = true;
        running.forEach(Thread::interrupt);
        try {
            join();
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private void rethrow() throws IOException {
        Exception failure = firstFailure.getAndSet(null);
        if (failure != null) {
            throw new IOException(failure.getMessage(), failure);
        }
    }

    private void run(Task task) {
        try {
            if (!isClosed) {
                task.run();
            }
        } catch (Exception failure) {
            if (!isClosed) {
                firstFailure.compareAndSet(null, failure);
            }
        } finally {
            running.remove(Thread.currentThread());
        }
    }
}
