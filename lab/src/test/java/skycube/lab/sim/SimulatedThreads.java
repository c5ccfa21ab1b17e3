package skycube.lab.sim;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import skycube.lab.sim.world.VirtualTimeScheduler;

/** Runs code that blocks within a simulation. Its threads and the simulation's take turns, so a run is the same on any machine. */
final class SimulatedThreads {
    private static final ThreadLocal<Worker> CURRENT = new ThreadLocal<>();

    private final VirtualTimeScheduler timeline;

    SimulatedThreads(VirtualTimeScheduler timeline) {
        this.timeline = timeline;
    }

    /** What the task throws, the simulation throws. */
    void start(Runnable task) {
        timeline.after(0, new Worker(task)::resume);
    }

    /** A task's thread sleeps for that much simulated time. The test's own thread runs the simulation meanwhile. */
    void pause(long millis) {
        if (CURRENT.get() instanceof Worker worker) {
            timeline.after(millis, worker::resume);
            worker.turn.complete(null);
            worker.mayRun.acquireUninterruptibly();
        } else {
            timeline.runFor(millis);
        }
    }

    private static final class Worker {
        final Semaphore mayRun = new Semaphore(0);

        /** It is done when the thread pauses or ends. */
        CompletableFuture<Void> turn;

        Worker(Runnable task) {
            Thread.ofVirtual()
                    .uncaughtExceptionHandler((_, failure) -> turn.completeExceptionally(failure))
                    .start(() -> {
                        mayRun.acquireUninterruptibly();
                        CURRENT.set(this);
                        task.run();
                        turn.complete(null);
                    });
        }

        void resume() {
            turn = new CompletableFuture<>();
            mayRun.release();
            turn.join();
        }
    }
}
