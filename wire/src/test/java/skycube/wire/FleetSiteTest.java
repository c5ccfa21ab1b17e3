package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.cube.SiteLocation;
import skycube.cube.Span;

/** Loss n spans the first half of hour n. */
class FleetSiteTest {
    private static final long HOUR = 3_600_000;

    @Test
    void beyondTheBoundTheOldestLossesMergeAndNoWindowLosesItsMark() {
        FleetSite site = withLosses(FleetSite.MAX_LOSSES + 2);

        assertThat(site.losses()).hasSize(FleetSite.MAX_LOSSES);
        for (int n = 1; n <= FleetSite.MAX_LOSSES + 2; n++) {
            var window = new Span(n * HOUR, n * HOUR + 5_000);
            assertThat(site.hasLossIn(window) && site.wasChangedAfter(window)).isTrue();
        }
        assertThat(site.hasLossIn(new Span(2 * HOUR - 5_000, 2 * HOUR))).isTrue();
        assertThat(site.hasLossIn(new Span(4 * HOUR - 5_000, 4 * HOUR))).isFalse();
    }

    @Test
    void aLossMarksTheWindowsInWhichALostRecordCanHaveBeenDated() {
        long last = HOUR + HOUR / 2 + 600_000;

        assertThat(withLosses(1).hasLossIn(new Span(last - 5_000, last))).isTrue();
        assertThat(withLosses(1).hasLossIn(new Span(last, last + 5_000))).isFalse();
    }

    @Test
    void aMergeIsNoNewLossSoTheHubsCanStillAgreeInTime() {
        int newest = FleetSite.MAX_LOSSES + 1;

        assertThat(withLosses(newest).deadlineAfter(withLosses(newest - 1))).isEqualTo(newest * HOUR + HOUR / 2);
    }

    private static FleetSite withLosses(int count) {
        FleetSite site = FleetSite.of(new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east"));
        for (int n = 1; n <= count; n++) {
            LogHistory log = LogHistory.EMPTY.with(new LogHistory.Epoch(n, 0, 0, 0, false));
            site = site.with(new FleetSite.DataLoss(n * HOUR, n * HOUR + HOUR / 2, log));
        }
        return site;
    }
}
