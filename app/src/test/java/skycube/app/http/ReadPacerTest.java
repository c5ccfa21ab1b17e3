package skycube.app.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadPacerTest {
    private final ReadPacer pacer = new ReadPacer();

    @Test
    void requestsWaitUntilShortlyBeforeTheNextEntry() {
        burstsAt(0, 90);

        assertThat(pacer.millisUntilLook(92)).isEqualTo(18);
        assertThat(pacer.millisUntilRead(1, 110)).isEqualTo(40);
        assertThat(pacer.millisUntilRead(1, 150)).isZero();
    }

    @Test
    void producersThatSendAgainAtOnceEndThePause() {
        burstsAt(0, 90);

        assertThat(pacer.millisUntilRead(3, 110)).isZero();
        assertThat(pacer.millisUntilRead(0, 111)).isNotPositive();
    }

    @Test
    void aLargeBodyEndsThePause() {
        burstsAt(0, 90);
        pacer.onReceipt(2_500_000, 91);

        assertThat(pacer.millisUntilRead(0, 91)).isNotPositive();
    }

    @Test
    void nothingWaitsWithoutReceiptsOrWhileTheyComeOftenOrSeldom() {
        assertThat(pacer.millisUntilLook(0)).isNotPositive();
        for (long now : new long[] {0, 40, 80, 500}) {
            burstsAt(now);

            assertThat(pacer.millisUntilLook(now)).isNotPositive();
            assertThat(pacer.millisUntilRead(0, now)).isNotPositive();
        }
    }

    private void burstsAt(long... times) {
        for (long time : times) {
            for (int receipt = 0; receipt < 3; receipt++) {
                pacer.onReceipt(300_000, time);
            }
        }
    }
}
