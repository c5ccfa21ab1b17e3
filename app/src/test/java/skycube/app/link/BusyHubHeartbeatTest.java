package skycube.app.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BusyHubHeartbeatTest {
    private final List<Long> pulsedAt = new ArrayList<>();
    private long now;
    private long cpuNanos;
    private final BusyHubHeartbeat watch = new BusyHubHeartbeat(() -> pulsedAt.add(now));

    @Test
    void aBusyTurnGetsOnePulseAfterASecond() {
        turn(8_000, true);
        turn(3_000, true);
        assertThat(pulsedAt).containsExactly(1_000L, 9_000L);
    }

    @Test
    void shortTurnsAndOneThatOnlyWaitsGetNone() {
        turn(800, true);
        turn(800, true);
        turn(8_000, false);
        assertThat(pulsedAt).isEmpty();
    }

    private void turn(long millis, boolean computes) {
        for (long began = now; now < began + millis; ) {
            now += 200;
            cpuNanos += computes ? 100_000_000 : 0;
            watch.check(began, cpuNanos, now);
        }
    }
}
