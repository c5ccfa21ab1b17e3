package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.cube.Now;

final class LogPositionTimesTest {
    private final LogPositionTimes times = new LogPositionTimes();

    @Test
    void aPositionGrowsFresherOnlyWhileTheLogIsStillThere() {
        times.note(107, 1_000);
        times.note(107, 6_000);
        times.note(130, 9_000);

        assertThat(times.lastAt(107)).isEqualTo(6_000);
        assertThat(times.lastAt(130)).isEqualTo(9_000);
    }

    @Test
    void aPositionThatWasNeverSeenIsAsOldAsTheOneBeforeIt() {
        times.note(107, 1_000);
        times.note(130, 9_000);

        assertThat(times.lastAt(129)).isEqualTo(1_000);
        assertThat(times.lastAt(106)).isEqualTo(Now.LONG_AGO);
    }

    @Test
    void positionsOfOverAMinuteAgoAreForgotten() {
        times.note(107, 1_000);
        times.note(130, 62_000);

        assertThat(times.lastAt(107)).isEqualTo(Now.LONG_AGO);
    }
}
