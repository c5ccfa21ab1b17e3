package skycube.hub.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;

class CpuMeterTest {
    private final CpuMeter meter = new CpuMeter();
    private long nanos;
    private int readings;

    CpuMeterTest() {
        meter.start(
                () -> {
                    readings++;
                    return nanos;
                },
                new Random(1));
    }

    @Test
    void workIsChargedOnceWithTheTasksThatItStartsAndForgottenAfterAMinute() {
        Queue<Runnable> tasks = new ArrayDeque<>();
        meter.charge(1, false, () -> {
            meter.inheriting(tasks::add).execute(() -> spend(4_000));
            meter.inheriting(Runnable::run).execute(() -> spend(2_000));
            return meter.charge(2, false, () -> spend(1_000));
        });
        tasks.remove().run();
        meter.divide(9_000_000, new long[] {1, 2}, index -> 3 + index);

        meter.onTurn(new Now(5_000, 0));
        assertThat(meter.millisPerMinute(1)).isEqualTo(7);
        assertThat(meter.millisPerMinute(2)).isZero();
        assertThat(meter.millisPerMinute(3)).isEqualTo(3);
        assertThat(meter.millisPerMinute(4)).isEqualTo(6);
        meter.onTurn(new Now(65_000, 0));
        assertThat(meter.millisPerMinute(1)).isZero();
    }

    @Test
    void aBusyHubReadsItsClockForFewSmallPiecesOfWorkAndStillGetsTheirSum() {
        for (int second = 1; second <= 20; second++) {
            readings = 0;
            for (int piece = 0; piece < 50_000; piece++) {
                meter.charge(1, true, () -> spend(10));
            }
            meter.onTurn(new Now(1_000L * second, 0));
        }

        assertThat(readings).isLessThan(3_000);
        assertThat(meter.millisPerMinute(1)).isCloseTo(10_000, withinPercentage(10));
    }

    private long spend(long micros) {
        return nanos += 1_000 * micros;
    }
}
