package skycube.hub.answers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.hub.model.HubThread;

final class DueQueueTest {
    private final DueQueue<String> agenda = new DueQueue<>(new HubThread());

    @Test
    void anItemIsVisitedOnceAtTheEarliestOfItsTimes() {
        agenda.wakeAt("a", 300);
        agenda.wakeAt("a", 100);
        agenda.wakeAt("a", 200);
        agenda.wakeAt("b", 50);

        assertThat(takeAt(49)).isEmpty();
        assertThat(takeAt(100)).containsExactly("b", "a");
        assertThat(takeAt(1_000)).isEmpty();
    }

    @Test
    void polledItemsTakeTurnsAndHoldUpNoneThatWasWoken() {
        List.of("a", "b", "c").forEach(agenda::poll);
        agenda.wake("urgent");

        assertThat(takeAt(0)).containsExactly("urgent", "a", "b");
        List.of("a", "b").forEach(agenda::poll);
        assertThat(takeAt(0)).containsExactly("c", "a");
    }

    private List<String> takeAt(long elapsed) {
        return agenda.take(2, _ -> 1, new Now(elapsed, 0));
    }
}
