package skycube.hub.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.hub.model.HubCapacity;

final class BacklogPaceTest {
    private final AtomicLong freeDiskBytes = new AtomicLong(1L << 40);
    private final BacklogPace pace = new BacklogPace(HubCapacity.USUAL.within(16L << 30), freeDiskBytes::get);
    private long time;

    @Test
    void aHubThatKeepsUpGrantsAsMuchAsItsHeapAllows() {
        assertThat(paceAfterSecondsOfFramesThatWait(10, 200)).isBetween(32_000_000L, (16L << 30) / 256);
    }

    @Test
    void itGrantsLessAgainOnceFramesWait() {
        paceAfterSecondsOfFramesThatWait(10, 200);

        assertThat(paceAfterSecondsOfFramesThatWait(6, 3_000)).isEqualTo(2_000_000);
    }

    @Test
    void aHubGrantsLessOnceItsDiskFills() {
        paceAfterSecondsOfFramesThatWait(10, 200);
        freeDiskBytes.set(10_000_000_000L);

        assertThat(paceAfterSecondsOfFramesThatWait(6, 200)).isEqualTo(4_000_000);
    }

    private long paceAfterSecondsOfFramesThatWait(int seconds, long waitedMillis) {
        for (int left = seconds; left > 0; left--, time += 1_000) {
            pace.onStored(pace.bytesPerSecond(new Now(time, 0)), waitedMillis);
        }
        return pace.bytesPerSecond(new Now(time, 0));
    }
}
