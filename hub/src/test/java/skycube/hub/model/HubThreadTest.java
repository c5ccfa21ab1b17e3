package skycube.hub.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;

final class HubThreadTest {
    private final WorkerPool pool = new WorkerPool(Runnable::run);
    private final SiteNumbers numbers = new SiteNumbers(pool.hubThread());

    @Test
    void threadsMayTakeTurnsAtAHubOnlyUntilItIsPinnedToOne() {
        assertThat(onAnotherThread(() -> numbers.of("fra"))).isZero();
        pool.hubThread().pin();

        assertThat(numbers.of("gru")).isOne();
        assertThatThrownBy(() -> onAnotherThread(() -> numbers.of("sin")))
                .hasMessageContaining("only the hub's thread");
    }

    @Test
    void aWorkersTaskMayReadButNotChangeTheHubEvenOnTheHubsOwnThread() {
        numbers.of("fra");

        assertThat(pool.map(List.of("fra"), numbers::of)).containsExactly(0);
        assertThatThrownBy(() -> pool.map(List.of("gru"), numbers::of)).hasMessageContaining("a worker's task");
        pool.later(() -> numbers.of("gru"), (_, _) -> {});
        assertThatThrownBy(() -> pool.collect(new Now(0, 0))).hasMessageContaining("a worker's task");
        assertThat(numbers.of("gru")).isOne();
    }

    private static int onAnotherThread(Supplier<Integer> work) {
        return CompletableFuture.supplyAsync(work, Thread::startVirtualThread).join();
    }
}
