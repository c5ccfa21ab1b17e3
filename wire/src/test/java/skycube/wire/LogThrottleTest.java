package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;

class LogThrottleTest {
    private final LogThrottle throttle = new LogThrottle();

    @Test
    void aMessageThatRepeatsIsLoggedOnceAMinuteAndHidesNoOther() {
        assertThat(LongStream.iterate(0, time -> time < 150_000, time -> time + 300)
                        .filter(time -> throttle.admits("refused", at(time))))
                .containsExactly(0L, 60_000L, 120_000L);
        assertThat(throttle.admits("refused for another reason", at(150_000))).isTrue();
    }

    @Test
    void messagesThatAllDifferAreLimitedToo() {
        assertThat(IntStream.range(0, 2 * LogThrottle.MAX_MESSAGES).filter(n -> throttle.admits("" + n, at(n))))
                .hasSize(LogThrottle.MAX_MESSAGES);
        assertThat(throttle.admits("later", at(60_000))).isTrue();
    }

    private static Now at(long millis) {
        return new Now(millis, millis);
    }
}
