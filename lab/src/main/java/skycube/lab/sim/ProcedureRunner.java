package skycube.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.VirtualTimeScheduler;

/** Runs the steps of an operator's procedures, each when its time or its condition has come, and keeps a diary. */
final class ProcedureRunner {
    private static final long POLL_MILLIS = 200;

    private final VirtualTimeScheduler timeline;
    private final List<String> awaited = new ArrayList<>();
    private final List<String> diary = new ArrayList<>();
    private long lastStepAt;

    ProcedureRunner(VirtualTimeScheduler timeline) {
        this.timeline = timeline;
    }

    void after(long millis, Runnable step) {
        long due = timeline.now() + millis;
        await("a pause", () -> timeline.now() >= due, millis, step);
    }

    /** @param what names the condition, in case it never comes */
    void when(String what, BooleanSupplier condition, Runnable step) {
        await(what, condition, 0, step);
    }

    void note(String format, Object... details) {
        diary.add(VirtualTimeScheduler.format(timeline.now()) + " " + format.formatted(details));
    }

    List<String> diary() {
        return List.copyOf(diary);
    }

    long busyUntil() {
        return awaited.isEmpty() ? lastStepAt : timeline.now();
    }

    Optional<Violation> unfinished() {
        return awaited.isEmpty()
                ? Optional.empty()
                : Optional.of(Promise.PROCEDURES_END.broken("the operator still waits for %s", awaited));
    }

    private void await(String what, BooleanSupplier condition, long firstMillis, Runnable step) {
        awaited.add(what);
        timeline.after(firstMillis, () -> {
            awaited.remove(what);
            if (condition.getAsBoolean()) {
                lastStepAt = timeline.now();
                step.run();
            } else {
                await(what, condition, POLL_MILLIS, step);
            }
        });
    }
}
