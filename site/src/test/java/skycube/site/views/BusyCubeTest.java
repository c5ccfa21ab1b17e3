package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;

/** A cube whose threads get too little of the CPU, as in a node's first minute. */
class BusyCubeTest {
    private final Draws draws = new Draws(new SplittableRandom(1));
    private final Rig rig = new Rig(Rig.plain());

    BusyCubeTest() {
        rig.cube.keep(Set.of(Draws.speedBy(Filter.ALL, "domain")));
        rig.runTasks();
        rig.cube.cut();
    }

    @Test
    void itsFiguresDoNotWaitForALongEvent() throws Exception {
        var inbox = new Inbox(Thread::startVirtualThread, 1, () -> 0, () -> {});
        var hasBegun = new CompletableFuture<Void>();
        var mayEnd = new CompletableFuture<Void>();
        var readings = new AtomicInteger();
        inbox.post(() -> {
            hasBegun.complete(null);
            mayEnd.completeOnTimeout(null, 10, TimeUnit.SECONDS).join();
        });
        hasBegun.get();

        inbox.inTurnIfFree(readings::incrementAndGet);

        assertThat(mayEnd.complete(null)).as("the event was still under way").isTrue();
        assertThat(readings).hasValue(0);
    }

    @Test
    void itSaysHowFarItIsBehindSoThatTheReceiptsCanBePaced() {
        for (int batch = 0; batch < 12; batch++) {
            addBatchAfter(100);
        }
        assertThat(rig.cube.backlogMillis()).isBetween(1_100L, 1_200L);

        rig.runTasks();
        assertThat(rig.cube.backlogMillis()).isZero();
    }

    @Test
    void aLongStopOfTheCubeDoesNotHoldUpTheLogWhileThereIsRoom() {
        long before = rig.position;
        for (int batch = 0; batch < 10; batch++) {
            addBatchAfter(10_000);
        }

        assertThat(rig.cube.cut().position())
                .as("what the log's thread totalled")
                .isEqualTo(before);
    }

    @Test
    void aShortStopOfTheCubeHoldsUpNoReceipt() {
        long before = rig.position;
        for (int batch = 0; batch < 10; batch++) {
            addBatchAfter(100);
        }

        assertThat(rig.cube.cut().position())
                .as("what the log's thread totalled")
                .isEqualTo(before);
    }

    private void addBatchAfter(long millis) {
        rig.elapsedMillis += millis;
        rig.add(draws.batch(20, () -> rig.sealedBefore));
    }
}
