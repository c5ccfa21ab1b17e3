package skycube.hub;

import java.util.ArrayDeque;
import java.util.Queue;
import skycube.cube.Now;
import skycube.hub.model.WorkerPool;

/** A worker pool whose background work is done only when a test says so. */
public final class SteppedWorkerPool {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final WorkerPool workerPool = new WorkerPool(tasks::add);

    public WorkerPool workerPool() {
        return workerPool;
    }

    /** Does the oldest task, and hands its result to the hub's thread. */
    public void step() {
        tasks.remove().run();
        workerPool.collect(new Now(0, 0));
    }

    public void finish() {
        while (!tasks.isEmpty()) {
            step();
        }
    }
}
