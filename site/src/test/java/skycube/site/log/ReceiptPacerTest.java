package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReceiptPacerTest {
    /** When each batch that waits for the cube was saved. */
    private final Queue<Long> backlog = new ArrayDeque<>();

    private long elapsed;
    private final ReceiptPacer pacer =
            new ReceiptPacer(() -> backlog.isEmpty() ? 0 : elapsed - backlog.element(), () -> elapsed);

    @Test
    void aCubeThatIsAtMostASecondBehindDelaysNoReceipt() {
        save();
        elapsed += 1_000;

        assertThat(save()).isDone();
        assertThat(pacer.poll()).isFalse();
    }

    @Test
    void aProducerIsSlowedToThePaceOfACubeThatIsThreeTimesTooSlow() {
        var receipt = save();
        while (elapsed < 60_000) {
            elapsed += 100;
            if (elapsed % 300 == 0) {
                backlog.poll();
            }
            pacer.poll();
            receipt = receipt.isDone() ? save() : receipt;

            assertThat(backlog).as("the batches that the cube lacks").hasSizeLessThanOrEqualTo(12);
        }
    }

    @Test
    void noReceiptWaitsLongerThanThreeSeconds() {
        save();
        elapsed += 2_000;
        var receipt = save();

        elapsed += 2_900;
        assertThat(pacer.poll()).isTrue();
        assertThat(receipt).isNotDone();
        elapsed += 100;
        pacer.poll();
        assertThat(receipt).isCompletedWithValue("saved");
    }

    @Test
    void noneWaitsForACubeThatIsTooFarBehindToBeFresh() {
        save();
        elapsed += 15_000;

        assertThat(save()).isDone();
    }

    private CompletableFuture<String> save() {
        backlog.add(elapsed);
        return pacer.pace(CompletableFuture.completedFuture("saved"));
    }
}
