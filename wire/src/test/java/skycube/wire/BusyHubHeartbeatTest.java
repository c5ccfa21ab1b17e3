package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;

class BusyHubHeartbeatTest {
    private final List<Long> pulsedAt = new ArrayList<>();
    private long now;
    private long cpuNanos;
    private final ArrivalReceipts receipts = new ArrivalReceipts();
    private long busyAt;
    private final BusyHubHeartbeat watch = new BusyHubHeartbeat(
            isMeant -> {
                if (isMeant.test(receipts)) {
                    pulsedAt.add(now);
                }
            },
            time -> busyAt = time.elapsed());

    @Test
    void aLinkWithReceiptsGetsAPulseEachSecondUntilTheTurnSeemsEndless() {
        receipts.turnOn();
        turn(100_000, true);

        assertThat(pulsedAt).hasSize(44).startsWith(1_000L, 2_000L);
        assertThat(busyAt).isEqualTo(44_000);
    }

    @Test
    void aLinkWithoutReceiptsGetsOnePulseAfterASecond() {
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
        assertThat(busyAt).isZero();
    }

    private void turn(long millis, boolean computes) {
        for (long began = now; now < began + millis; ) {
            now += 200;
            cpuNanos += computes ? 100_000_000 : 0;
            watch.check(began, cpuNanos, new Now(now, now));
        }
    }
}
