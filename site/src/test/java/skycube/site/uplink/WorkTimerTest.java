package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class WorkTimerTest {
    private long time;
    private final WorkTimer timer = new WorkTimer(() -> time);

    @Test
    void slowSurveysLeaveMostOfTheTimeToReports() {
        var surveyedMillis = new AtomicLong();
        for (; time < 60_000; time += 40) {
            timer.surveyIfRested(3_000, () -> {
                time += 200;
                surveyedMillis.addAndGet(200);
            });
        }

        assertThat(surveyedMillis.get()).isBetween(10_000L, 12_500L);
    }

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
