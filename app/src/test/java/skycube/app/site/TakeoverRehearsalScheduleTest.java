package skycube.app.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TakeoverRehearsalScheduleTest {
    private double busyShare;
    private long position;
    private final TakeoverRehearsalSchedule schedule =
            new TakeoverRehearsalSchedule(() -> busyShare, new SplittableRandom(1));

    @Test
    void aFollowerRehearsesOnceAndAgainOnlyForTwiceAsManyQueries() {
        assertThat(secondsRehearsedInAMinute(5_000, 10)).isEqualTo(12);
        assertThat(secondsRehearsedInAMinute(9_000, 10)).isZero();
        assertThat(secondsRehearsedInAMinute(10_000, 10)).isEqualTo(12);
    }

    @Test
    void itWaitsForManyQueriesForTrafficAndForSpareCores() {
        assertThat(secondsRehearsedInAMinute(400, 10)).isZero();
        assertThat(secondsRehearsedInAMinute(5_000, 0)).isZero();
        busyShare = 0.9;
        assertThat(secondsRehearsedInAMinute(5_000, 10)).isZero();
        busyShare = 0.3;
        assertThat(secondsRehearsedInAMinute(5_000, 10)).isEqualTo(12);
    }

    private long secondsRehearsedInAMinute(int demands, int batchesPerSecond) {
        return IntStream.range(0, 60)
                .filter(_ -> schedule.isDue(demands, position += batchesPerSecond))
                .count();
    }
}
