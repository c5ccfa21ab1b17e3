package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EntryBatchingPolicyTest {
    private final EntryBatchingPolicy pace = new EntryBatchingPolicy();

    @Test
    void producersThatAreOnTimeShareFewEntriesAndALoneOneDoesNotWait() {
        pace.onProposed(4);
        pace.onQueued(2, 30);
        pace.onQueued(4, 80);
        assertThat(pace.millis()).isEqualTo(90);

        pace.onProposed(1);
        assertThat(pace.millis()).isEqualTo(40);
    }

    @Test
    void producersWithABacklogAreNotHeldUp() {
        pace.onProposed(4);
        pace.onQueued(4, 25);

        assertThat(pace.millis()).isEqualTo(40);
    }

    @Test
    void oneEarlyEntryDoesNotMakePunctualProducersSeemBehind() {
        pace.onProposed(8);
        pace.onProposed(3);
        pace.onQueued(3, 38);

        assertThat(pace.millis()).isEqualTo(90);
    }

    @Test
    void theWaitIsNotAddedToThatForASlowDisk() {
        pace.onProposed(4);
        pace.onCommitted(95);

        assertThat(pace.millis()).isEqualTo(40);
    }
}
