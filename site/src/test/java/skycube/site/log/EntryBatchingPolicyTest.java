package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EntryBatchingPolicyTest {
    private final EntryBatchingPolicy batching = new EntryBatchingPolicy();

    @Test
    void producersThatAreOnTimeShareFewEntriesAndALoneOneDoesNotWait() {
        batching.onProposed(4);
        batching.onQueued(2, 30);
        batching.onQueued(4, 80);
        assertThat(batching.millis()).isEqualTo(90);

        batching.onProposed(1);
        assertThat(batching.millis()).isEqualTo(40);
    }

    @Test
    void producersWithABacklogAreNotHeldUp() {
        batching.onProposed(4);
        batching.onQueued(4, 25);

        assertThat(batching.millis()).isEqualTo(40);
    }

    @Test
    void oneEarlyEntryDoesNotMakePunctualProducersSeemBehind() {
        batching.onProposed(8);
        batching.onProposed(3);
        batching.onQueued(3, 38);

        assertThat(batching.millis()).isEqualTo(90);
    }

    @Test
    void theWaitIsNotAddedToThatForASlowDisk() {
        batching.onProposed(4);
        batching.onCommitted(95);

        assertThat(batching.millis()).isEqualTo(40);
    }
}
