package skycube.lab.sim;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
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
            worker.yieldTo(null);
        } else {
            timeline.runFor(millis);
        }
    }

    /** Has the simulation's own thread make the call, since only that one may touch a hub. No simulated time passes. */
    <T> T onSimulationThread(Supplier<T> call) {
        if (!(CURRENT.get() instanceof Worker worker)) {
            return call.get();
        }
        CompletableFuture<T> result = CompletableFuture.supplyAsync(call, worker::yieldTo);
        if (result.isCompletedExceptionally() && result.exceptionNow() instanceof RuntimeException failure) {
            throw failure;
        }
        return result.join();
    }

    private static final class Worker {
        final Semaphore mayRun = new Semaphore(0);

        /** It is done when the thread pauses or ends, or with a call that the simulation's thread is to make for it. */
        CompletableFuture<Runnable> turn;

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

        void yieldTo(Runnable call) {
            turn.complete(call);
            mayRun.acquireUninterruptibly();
        }

        void resume() {
            while (takeTurn() instanceof Runnable call) {
                call.run();
            }
        }

        private Runnable takeTurn() {
            turn = new CompletableFuture<>();
            mayRun.release();
            return turn.join();
        }
    }
}
