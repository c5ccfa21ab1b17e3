package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private final StallDetector detector = new StallDetector(Duration.ofSeconds(2), Duration.ofMillis(100));

    @Test
    void anIndexThatIsAlwaysALittleBehindIsNotStalled() {
        assertThat(LongStream.range(0, 100).noneMatch(poll -> detector.poll(poll, poll + 10)))
                .isTrue();
    }

    @Test
    void anIndexThatMovesButIsSecondsBehindIsStalled() {
        assertThat(LongStream.range(0, 100).anyMatch(poll -> detector.poll(poll, poll + 30)))
                .isTrue();
    }

    @Test
    void entriesThatWereCutOffAreNotWaitedFor() {
        detector.poll(5, 9);
        assertThat(LongStream.range(0, 100).noneMatch(_ -> detector.poll(5, 5))).isTrue();
    }
}
