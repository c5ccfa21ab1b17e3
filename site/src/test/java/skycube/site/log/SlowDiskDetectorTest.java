package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.site.log.raft.RunningRatisServer;

class SlowDiskDetectorTest {
    private final SlowDiskDetector watch = new SlowDiskDetector();
    private long synced;

    @Test
    void aLeaderStepsAsideDuringItsThirdSlowSyncInARow() {
        assertThat(stepsAsideIn(true, 4, 4)).isFalse();
        assertThat(stepsAsideIn(true, 4)).isTrue();
    }

    @Test
    void aQuickSyncClearsItsRecord() {
        assertThat(stepsAsideIn(true, 4, 4, 1, 4, 4, 1, 1)).isFalse();
        assertThat(watch.isSlow()).isFalse();
    }

    @Test
    void withoutAQuickerNodeItStepsAsideOnlyForASyncThatHangs() {
        assertThat(stepsAsideIn(false, 4, 4, 4, 4)).isFalse();
        assertThat(stepsAsideIn(false, 6)).isTrue();
    }

    private boolean stepsAsideIn(boolean canHandOver, int... secondsOfSyncs) {
        boolean isAside = false;
        for (int seconds : secondsOfSyncs) {
            synced++;
            for (long polls = 1_000L * seconds / SlowDiskDetector.INTERVAL.toMillis(); polls > 0; polls--) {
                isAside |= watch.poll(new RunningRatisServer.Progress(synced, synced, synced + 10), canHandOver);
            }
        }
        return isAside;
    }
}
