package skycube.hub.answers.windows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.hub.answers.windows.EvaluationSchedule.Urgency;

/** A window over three sites was last evaluated at time 0. */
final class EvaluationScheduleTest {
    private final EvaluationSchedule schedule = new EvaluationSchedule();

    EvaluationScheduleTest() {
        evaluateAt(0);
    }

    @Test
    void oneEvaluationServesTheReportsOfAllSites() {
        schedule.onReports(sites(0), 6_000);
        schedule.onReports(sites(1), 6_100);
        assertThat(schedule.dueAt(Urgency.ANSWER)).isEqualTo(6_000);

        schedule.onReports(sites(2), 6_200);
        assertThat(schedule.dueAt(Urgency.ANSWER)).isLessThan(5_000);

        evaluateAt(5_200);
        assertThat(schedule.dueAt(Urgency.REPLIES)).isEqualTo(EvaluationSchedule.NEVER);
    }

    @Test
    void aStragglersReportDoesNotWaitForTheNextRound() {
        schedule.onReports(sites(0, 1), 6_000);
        evaluateAt(6_000);

        schedule.onReports(sites(2), 8_000);

        assertThat(schedule.dueAt(Urgency.ANSWER)).isLessThan(7_000);
    }

    @Test
    void theFirstReportOfARefreshDoesNotCompleteTheRoundBefore() {
        schedule.onReports(sites(0, 1), 6_000);
        evaluateAt(6_000);

        schedule.onReports(sites(2), 11_000);
        assertThat(schedule.dueAt(Urgency.ANSWER)).isEqualTo(11_000);

        schedule.onReports(sites(0, 1), 11_200);
        assertThat(schedule.dueAt(Urgency.ANSWER)).isLessThan(10_200);
    }

    @Test
    void anAnswerThatNobodyReadsSkipsRoundsOrIsNotMadeAtAll() {
        schedule.onReports(sites(0, 1, 2), 1_500);

        assertThat(schedule.dueAt(Urgency.STEERING)).isEqualTo(2_500);
        assertThat(schedule.dueAt(Urgency.NONE)).isEqualTo(EvaluationSchedule.NEVER);
        assertThat(schedule.isCurrent()).isFalse();
    }

    private void evaluateAt(long elapsed) {
        schedule.onBegun();
        schedule.expect(sites(0, 1, 2));
        schedule.onEnded(0, new Now(elapsed, 0));
    }

    private static BitSet sites(int... numbers) {
        return IntStream.of(numbers).collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
