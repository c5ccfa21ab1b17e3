package skycube.hub.alerts;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Sets aside the tasks whose turn comes while they must wait. Safe for any thread. */
final class DeferredTasks {
    private final BooleanSupplier mustWait;
    private final Queue<Runnable> resubmissions = new ConcurrentLinkedQueue<>();

    DeferredTasks(BooleanSupplier mustWait) {
        this.mustWait = mustWait;
    }

    Executor before(Executor worker) {
        return task -> worker.execute(() -> {
            if (mustWait.getAsBoolean()) {
                resubmissions.add(() -> before(worker).execute(task));
            } else {
                task.run();
            }
        });
    }

    /** Gives them back to their workers if the wait is over. */
    void poll() {
        while (!mustWait.getAsBoolean() && resubmissions.poll() instanceof Runnable resubmission) {
            resubmission.run();
        }
    }
}
