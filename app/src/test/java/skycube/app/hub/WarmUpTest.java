package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WarmUpTest {
    private final CompletableFuture<String> mayEnd = new CompletableFuture<>();
    private final CompletableFuture<String> ended = new CompletableFuture<>();

    @Test
    void theStartWaitsForWorkThatEndsWithinTheLimit() throws InterruptedException {
        mayEnd.completeOnTimeout("done", 200, TimeUnit.MILLISECONDS);

        WarmUp.start(this::work, Duration.ofHours(1)).await();

        assertThat(ended).isDone();
    }

    @Test
    void theStartGoesOnAtTheLimitAndSoDoesTheWork() throws Exception {
        WarmUp.start(this::work, Duration.ofMillis(50)).await();

        mayEnd.complete("done");
        assertThat(ended.get()).isEqualTo("done");
    }

    private void work() {
        ended.complete(mayEnd.join());
    }
}
