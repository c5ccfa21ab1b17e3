package skycube.app.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.wire.Moment;

class StandstillWatchTest {
    private final StandstillWatch watch = new StandstillWatch(0);

    @Test
    void whatIsReadJustAfterAStandstillMayHaveComeAtAnyTimeInIt() {
        tick(0, 1_000);
        assertThat(watch.arrivalOf(1_020)).isEqualTo(Moment.exactly(1_020));

        assertThat(watch.arrivalOf(3_000)).as("before the next tick").isEqualTo(new Moment(1_000, 3_000));
        tick(3_001, 3_101);
        assertThat(watch.arrivalOf(3_110)).isEqualTo(new Moment(1_000, 3_110));

        tick(3_151, 4_001);
        assertThat(watch.arrivalOf(4_010)).isEqualTo(Moment.exactly(4_010));
    }

    private void tick(long from, long through) {
        for (long time = from; time <= through; time += StandstillWatch.TICK_MILLIS) {
            watch.tick(time);
        }
    }
}
