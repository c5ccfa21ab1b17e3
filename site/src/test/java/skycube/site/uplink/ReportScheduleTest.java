package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.Now;
import skycube.cube.ReportPace;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.wire.OrderMessage.Steer;

final class ReportScheduleTest {
    private static final long MINUTE = 60_000;

    private final ReportSchedule cadence = reportedAtZero();

    @Test
    void aRefreshWaitsWhileAHubAwaitsRepliesAndNoLonger() {
        assertThat(firstDueFrom(0)).isEqualTo(5_000);

        steer(MINUTE, true, 4_500);
        assertThat(cadence.isDue(at(6_000))).isFalse();

        steer(MINUTE, false, 6_000);
        assertThat(cadence.isDue(at(6_000))).isTrue();
    }

    @Test
    void aViewIsReportedNoMoreOftenThanFramesWaitAtTheHubs() {
        cadence.refreshEvery(1_000);
        cadence.onHubWait(60_000, 0);
        cadence.onReport(false, 5_000, at(5_000));
        assertThat(firstDueFrom(5_000)).isEqualTo(10_000);
        assertThat(cadence.isSlowed()).isTrue();

        cadence.onHubWait(1_200, 0);
        cadence.onReport(false, 10_000, at(10_000));
        assertThat(firstDueFrom(10_000)).isEqualTo(11_000);
        assertThat(cadence.isSlowed()).isFalse();
    }

    @Test
    void aLargeReportIsSlowedWhileSmallOnesStillKeepTheirRefresh() {
        cadence.refreshEvery(1_000);
        cadence.onHubWait(800, 100);
        cadence.onReport(false, 0, at(0));
        assertThat(cadence.isSlowed()).isFalse();

        cadence.onHubWait(800, 50_000);
        cadence.onReport(false, 0, at(0));
        assertThat(cadence.isSlowed()).isTrue();
        assertThat(firstDueFrom(0)).isEqualTo(5_000);

        cadence.onHubWait(300, 50_000);
        cadence.onReport(false, 5_000, at(5_000));
        assertThat(firstDueFrom(5_000)).isEqualTo(6_000);
    }

    @Test
    void thousandsOfUnwatchedViewsReportASealOverThreeSecondsAndNoneLaterThanAFewWould() {
        assertThat(LongStream.range(0, 3).map(view -> sealReportedAt(view, 100, 2_000)))
                .containsOnly(4_850L);
        assertThat(LongStream.range(0, 3).map(view -> sealReportedAt(view, 3_000, 2_000)))
                .containsExactlyInAnyOrder(2_850L, 3_850L, 4_850L);
    }

    @Test
    void anUnwatchedViewThatLookedForItsSealTooEarlyStillReportsItOnTheUsualBeat() {
        assertThat(LongStream.range(0, 3).map(view -> sealReportedAt(view, 3_000, 4_000)))
                .containsOnly(4_850L);
    }

    /** The times are from the window's end. The view's last report was just before that. */
    private static long sealReportedAt(long view, int views, long sealedAt) {
        var schedule = new ReportSchedule();
        var count = new View(Filter.all(), List.of(), List.of(View.Measure.RECORDS), List.of());
        schedule.demand(List.of(new ViewDemand(count, new WindowSeries(MINUTE, MINUTE, 0), 5_000, true, 0, true)
                .withUnwatchedPace(ReportPace.SELDOM)
                .unwatched()));
        schedule.spread(view, views);
        var before = new Now(MINUTE - 1_150, MINUTE - 1_150);
        schedule.onReport(false, before.elapsed(), before);
        schedule.awaitSeal(MINUTE, before);
        for (long millis = 0; ; millis += 50) {
            var now = new Now(MINUTE + millis, MINUTE + millis);
            schedule.checkForSeal(millis >= sealedAt ? MINUTE : 0, now);
            if (schedule.isDue(now)) {
                return millis;
            }
        }
    }

    @Test
    void noOrdersLeaveALongerGapThanTheSlowestRefreshDoes() {
        steer(MINUTE, true, 4_500);
        steer(MINUTE, true, 7_000);

        assertThat(firstDueFrom(7_000)).isEqualTo(7_500);
    }

    @Test
    void theWaitEndsByItselfIfTheHubFallsSilent() {
        steer(MINUTE, true, 2_000);

        assertThat(firstDueFrom(2_000)).isEqualTo(2_000 + Steer.AWAITED_MILLIS);
    }

    @Test
    void ordersForWindowsOfAnotherLengthDoNotEndTheWait() {
        steer(MINUTE, true, 4_500);
        steer(2 * MINUTE, false, 4_600);

        assertThat(cadence.isDue(at(5_000))).isFalse();
    }

    @Test
    void aNewQueryDoesNotWait() {
        steer(MINUTE, true, 1_000);
        cadence.hurry();

        assertThat(cadence.isDue(at(1_000))).isTrue();
    }

    private void steer(long length, boolean awaited, long millis) {
        cadence.onSteer(new Steer(1, length, List.of(), false, List.of(), List.of(), List.of(), awaited), at(millis));
    }

    @Test
    void aViewWhoseRefreshesTakeLongIsRefreshedEveryFiveSecondsInsteadOfEverySecondAndSaysSo() {
        cadence.refreshEvery(1_000);
        cadence.onWork(2_000);
        cadence.onWork(2_000);

        cadence.onReport(false, 0, at(0));
        assertThat(firstDueFrom(0)).isEqualTo(5_000);
        assertThat(cadence.isSlowed()).isTrue();

        cadence.onWork(100);
        cadence.onReport(false, 5_000, at(5_000));
        assertThat(firstDueFrom(5_000)).isEqualTo(6_000);
    }

    @Test
    void aReportThatWasSecondsBehindItsCutDoesNotPutOffTheNextCutAsWell() {
        cadence.onReport(false, 5_000, at(10_000));

        assertThat(firstDueFrom(10_000)).isEqualTo(12_500);
    }

    private long firstDueFrom(long start) {
        return LongStream.iterate(start, millis -> millis + 100)
                .filter(millis -> cadence.isDue(at(millis)))
                .findFirst()
                .orElseThrow();
    }

    private static ReportSchedule reportedAtZero() {
        var cadence = new ReportSchedule();
        cadence.refreshEvery(5_000);
        cadence.onReport(false, 0, at(0));
        return cadence;
    }

    /** Zero is a moment at which all sites report. */
    private static Now at(long millis) {
        return new Now(millis, 4_850 + millis);
    }
}
