package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class WorkTimerTest {
    private long time;
    private final WorkTimer timer = new WorkTimer(() -> time);

    @Test
    void waitingForTheLinkBetweenTwoFramesIsNoPartOfTheRound() {
        timer.beginRound(0);
        time += 1_000;
        timer.onRefreshed();

        time += 5_000;
        timer.beginFrame();
        assertThat(timer.hasRoundTime()).isTrue();

        time += 500;
        assertThat(timer.hasRoundTime()).isFalse();
    }
}
