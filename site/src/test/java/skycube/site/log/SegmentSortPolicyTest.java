package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.site.log.store.SegmentSorter.Step;

class SegmentSortPolicyTest {
    private static final long SEALED = 1_800_000_000_000L;

    private final SegmentSortPolicy schedule = new SegmentSortPolicy();

    @Test
    void onlyAQuietSiteSortsItsNewestSegments() {
        long delayed = SEALED - SegmentSortPolicy.BUSY_DELAY_MILLIS;

        assertThat(schedule.dueIfEndedBy(SEALED, 0, at(0))).isEqualTo(delayed);
        assertThat(schedule.dueIfEndedBy(SEALED, 20_000_000, at(5_000))).isEqualTo(delayed);
        assertThat(schedule.dueIfEndedBy(SEALED, 20_100_000, at(10_000))).isEqualTo(SEALED);
    }

    @Test
    void aNodeThatHasWaitedInVainSortsUntilThereIsSomethingToCopyAgain() {
        schedule.onStep(Step.AWAITS_PEER, at(0));
        schedule.onStep(Step.AWAITS_PEER, at(59_000));
        assertThat(schedule.hasWaitedTooLong(at(59_000))).isFalse();

        schedule.onStep(Step.DONE, at(60_000));
        assertThat(schedule.hasWaitedTooLong(at(61_000))).isTrue();

        schedule.onStep(Step.COPIED, at(62_000));
        assertThat(schedule.hasWaitedTooLong(at(200_000))).isFalse();
    }

    private static Now at(long elapsed) {
        return new Now(elapsed, SEALED + elapsed);
    }
}
