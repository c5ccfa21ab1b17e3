package skycube.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunningTimeTest {
    @Test
    void aPauseOfAMinuteCountsAsASecond() {
        var running = new RunningTime(LongStream.of(0, 50, 60_050, 60_100)
                .map(TimeUnit.MILLISECONDS::toNanos)
                .iterator()::nextLong);

        assertThat(List.of(running.millis(), running.millis(), running.millis()))
                .containsExactly(50L, 1_050L, 1_100L);
    }
}
