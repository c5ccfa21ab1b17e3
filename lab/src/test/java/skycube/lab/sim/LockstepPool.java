package skycube.lab.sim;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import skycube.lab.sim.world.VirtualTimeScheduler;

/**
 * Real threads, whose tasks run beside the simulation's thread. The virtual clock waits for a task that is 20 to 40 ms
 * old, so a slow machine makes the run longer, and no answer later.
 */
final class LockstepPool implements Executor, AutoCloseable {
    private static final long STEP_MILLIS = 20;

    private final ExecutorService threads;
    private final Queue<CompletableFuture<?>> recent = new ConcurrentLinkedQueue<>();
    private List<CompletableFuture<?>> due = List.of();

    LockstepPool(String name, int size) {
        threads = Executors.newFixedThreadPool(
                size, Thread.ofPlatform().name(name + "-", 0).daemon().factory());
    }

    /** From now on the simulation throws what a task throws. */
    void keepInStepWith(VirtualTimeScheduler timeline) {
        timeline.every(STEP_MILLIS, () -> {
            due.forEach(LockstepPool::await);
            due = List.copyOf(recent);
            due.forEach(_ -> recent.remove());
        });
    }

    @Override
    public void execute(Runnable task) {
        recent.add(CompletableFuture.runAsync(task, threads));
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private static void await(CompletableFuture<?> task) {
        if (task.handle((_, failure) -> failure).join() instanceof Throwable failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(failure);
        }
    }
}
