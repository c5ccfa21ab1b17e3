package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;
import static skycube.site.views.ThreeCubes.BY_DOMAIN;
import static skycube.site.views.ThreeCubes.HOUR;
import static skycube.site.views.ThreeCubes.MINUTE;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.site.Retention;
import skycube.site.views.ThreeCubes.Node;

/** A site calls a span expired only if nothing that it keeps can answer it. It keeps records for two minutes here. */
class ExpiredTimeTest {
    private static final View BY_PATH =
            new View(Filter.all(), List.of(Draws.column("path")), List.of(View.Measure.RECORDS), List.of());
    private static final long BEGUN = START + 10 * MINUTE + 20_000;
    private static final Span SECOND_MINUTE = new Span(START + 11 * MINUTE, START + 12 * MINUTE);

    private final ThreeCubes site = new ThreeCubes(BEGUN);
    private final Node leader = site.nodes.getFirst();

    @Test
    void recordsThatExpireDuringAScanAreAnsweredByTheTotalsThatReplaceThem() {
        expireDuringTheScanOfTheSecondMinute();

        site.assertAnswers(leader, BY_DOMAIN, SECOND_MINUTE);
        assertThat(site.records.keptFrom()).isGreaterThan(SECOND_MINUTE.end());
    }

    @Test
    void recordsThatExpireDuringAScanAndLeaveNoTotalsAreExpired() {
        expireDuringTheScanOfTheSecondMinute();

        assertThat(site.failureOf(leader, BY_PATH, SECOND_MINUTE)).isInstanceOf(ExpiredException.class);
    }

    @Test
    void aReadWhoseOwnMinuteExpiresMeanwhileIsToBeRepeatedAndIsNotExpired() {
        site.live(SECOND_MINUTE.end() - 20_000 - BEGUN);
        site.duringNextScan = () -> site.live(5 * MINUTE);

        assertThat(site.failureOf(leader, BY_DOMAIN, SECOND_MINUTE)).isInstanceOf(StaleSnapshotException.class);
        site.assertAnswers(leader, BY_DOMAIN, SECOND_MINUTE);
    }

    @Test
    void aWindowThatBeginsBeforeTheSiteOutlivesTheSitesFirstRecords() {
        var window = new Span(START + 5 * MINUTE + 10_000, START + 15 * MINUTE + 10_000);
        site.neededFrom = START;
        site.live(2 * MINUTE);
        site.demand(demandOf(BY_PATH, new WindowSeries(window.length(), 10_000, window.start())));
        site.live(20 * MINUTE);

        assertThat(site.records.keptFrom()).isGreaterThan(window.end());
        site.assertAnswers(leader, BY_PATH, window);
    }

    @Test
    void theRollUpAnswersASpanThatBeginsBetweenTwoMinutesBeforeTheSite() {
        site.live(10 * MINUTE);

        site.assertAnswers(leader, BY_DOMAIN, new Span(START + 5_000, SECOND_MINUTE.end()));
        site.assertAnswers(leader, BY_DOMAIN, new Span(BEGUN - 5_000, SECOND_MINUTE.end()));
    }

    @Test
    void thePaneOfAMinutesFirstSliceDoesNotHideTheRollUpOfThatMinute() {
        site.demand(demandOf(BY_DOMAIN, new WindowSeries(MINUTE, MINUTE, START)));
        site.live(10 * MINUTE);

        site.assertAnswers(leader, BY_DOMAIN, SECOND_MINUTE);
    }

    @Test
    void theRollUpOutlastsItsRetentionForAsLongAsAHubNeedsIt() {
        site.retention = new Retention(2 * MINUTE, 10 * MINUTE, 20 * MINUTE);
        site.live(8 * MINUTE);
        site.neededFrom = SECOND_MINUTE.start();
        site.live(HOUR);
        site.assertAnswers(leader, BY_DOMAIN, SECOND_MINUTE);

        site.neededFrom = Long.MAX_VALUE;
        site.live(MINUTE);
        assertThat(site.failureOf(leader, BY_DOMAIN, SECOND_MINUTE)).isInstanceOf(ExpiredException.class);
    }

    private void expireDuringTheScanOfTheSecondMinute() {
        site.live(SECOND_MINUTE.end() - BEGUN);
        site.duringNextScan = () -> site.live(5 * MINUTE);
    }

    private static ViewDemand demandOf(View view, WindowSeries windows) {
        return new ViewDemand(view, windows, 5_000, true, 0, true);
    }
}
