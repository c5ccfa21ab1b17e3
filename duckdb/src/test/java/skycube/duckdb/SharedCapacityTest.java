package skycube.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class SharedCapacityTest {
    @ParameterizedTest
    @CsvSource({"1, 1, 0, 0", "2, 1, 1, 0", "4, 3, 1, 0", "6, 4, 1, 1", "22, 16, 4, 1", "128, 96, 24, 6"})
    void eachOwnerGetsThreeQuartersOfWhatTheOthersLeave(int capacity, long first, long second, long third) {
        var places = new SharedCapacity(capacity);

        assertThat(Stream.of("ada", "bob", "cy")
                        .map(owner -> Stream.generate(() -> places.tryTake(owner, 1))
                                .takeWhile(got -> got)
                                .count()))
                .containsExactly(first, second, third);
    }

    @Test
    void aFreePlaceGoesPastAWaiterWhoseOwnerHasItsShare() throws Exception {
        var places = new SharedCapacity(2);
        places.take("ada", 1);
        places.take("bob", 1);
        FutureTask<Boolean> ada = waiting(places, "ada");
        FutureTask<Boolean> cy = waiting(places, "cy");

        places.giveBack("bob", 1);
        assertThat(cy.get()).isTrue();
        assertThat(ada.isDone()).isFalse();
        places.giveBack("ada", 1);
        assertThat(ada.get()).isTrue();

        assertThat(places.awaitPlace("bob", Long.MAX_VALUE, () -> true)).isFalse();
        places.giveBack("cy", 1);
        assertThat(places.held()).isEqualTo(1);
    }

    @Test
    void aRuleGoesFirstAndThenAnotherOwnerThanTheLast() throws Exception {
        var places = new SharedCapacity(1);
        places.take("ada", 1);
        FutureTask<Boolean> again = waiting(places, "ada");
        FutureTask<Boolean> other = waiting(places, "bob");
        FutureTask<Boolean> rule = waiting(places, "ada", true);

        places.giveBack("ada", 1);
        assertThat(rule.get()).isTrue();
        places.giveBack("ada", 1);
        assertThat(other.get()).isTrue();
        places.giveBack("bob", 1);
        assertThat(again.get()).isTrue();
    }

    private static FutureTask<Boolean> waiting(SharedCapacity places, String owner) throws InterruptedException {
        return waiting(places, owner, false);
    }

    private static FutureTask<Boolean> waiting(SharedCapacity places, String owner, boolean isUrgent)
            throws InterruptedException {
        var isWaiting = new CountDownLatch(1);
        var outcome = new FutureTask<>(() -> places.awaitPlace(owner, isUrgent, Long.MAX_VALUE, () -> {
            isWaiting.countDown();
            return false;
        }));
        Thread.startVirtualThread(outcome);
        isWaiting.await();
        return outcome;
    }
}
