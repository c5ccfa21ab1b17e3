package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class PolledTimeoutsTest {
    @Test
    void anOverdueFutureFailsThoughAnEarlierOneStillHasTime() {
        var deadlines = new PolledTimeouts();
        var patient = deadlines.limit(new CompletableFuture<>(), Duration.ofHours(1));
        var overdue = deadlines.limit(new CompletableFuture<>(), Duration.ZERO);

        deadlines.enforce();

        assertThat(patient).isNotDone();
        assertThat(overdue.exceptionNow()).isInstanceOf(TimeoutException.class);
    }
}
