package skycube.hub.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import skycube.cube.Now;

/** Completes futures when their conditions come true or their time is up. It checks them at each {@link #poll}. */
final class TimedWaits {
    private record Wait(BooleanSupplier condition, long deadline, CompletableFuture<Boolean> outcome) {}

    private final List<Wait> waits = new ArrayList<>();

    /** Completes with whether it came true by that elapsed time. */
    CompletableFuture<Boolean> await(BooleanSupplier condition, long deadline) {
        var wait = new Wait(condition, deadline, new CompletableFuture<>());
        waits.add(wait);
        return wait.outcome;
    }

    void poll(Now now) {
        for (Wait wait : List.copyOf(waits)) {
            boolean holds = wait.condition.getAsBoolean();
            if (holds || now.elapsed() >= wait.deadline) {
                waits.remove(wait);
                wait.outcome.complete(holds);
            }
        }
    }
}
