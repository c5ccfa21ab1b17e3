package skycube.site.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.cube.Now;

class SiteClockTest {
    private final SiteClock clock = new SiteClock();

    @Test
    void oneWrongClockOfThreeChangesNothing() {
        clock.onReading("b", 1_000_000, new Now(0, 0));
        clock.onReading("c", 1_000_020, new Now(0, 0));
        assertThat(clock.millis(new Now(500, 1_300_000))).isEqualTo(1_000_520);
        assertThat(clock.millis(new Now(500, 700_000))).isEqualTo(1_000_500);
    }

    @Test
    void ofTwoClocksTheEarlierCountsUntilTheReadingIsTooOld() {
        clock.onReading("b", 1_000_000, new Now(0, 0));
        assertThat(clock.millis(new Now(0, 1_300_000))).isEqualTo(1_000_000);
        assertThat(clock.millis(new Now(0, 700_000))).isEqualTo(700_000);
        assertThat(clock.millis(new Now(600_000, 1_900_000))).isEqualTo(1_900_000);
    }
}
