package skycube.hub.answers.windows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.hub.model.HubThread;

final class DueQueueTest {
    private final DueQueue<String> dueQueue = new DueQueue<>(new HubThread());

    @Test
    void anItemIsVisitedOnceAtTheEarliestOfItsTimes() {
        dueQueue.wakeAt("a", 300);
        dueQueue.wakeAt("a", 100);
        dueQueue.wakeAt("a", 200);
        dueQueue.wakeAt("b", 50);

        assertThat(takeAt(49)).isEmpty();
        assertThat(takeAt(100)).containsExactly("b", "a");
        assertThat(takeAt(1_000)).isEmpty();
    }

    @Test
    void polledItemsTakeTurnsAndHoldUpNoneThatWasWoken() {
        List.of("a", "b", "c").forEach(dueQueue::poll);
        dueQueue.wake("urgent");

        assertThat(takeAt(0)).containsExactly("urgent", "a", "b");
        List.of("a", "b").forEach(dueQueue::poll);
        assertThat(takeAt(0)).containsExactly("c", "a");
    }

    private List<String> takeAt(long elapsed) {
        return dueQueue.take(2, _ -> 1, new Now(elapsed, 0));
    }
}
