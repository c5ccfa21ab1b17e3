package skycube.hub.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.model.RetentionHold;
import skycube.hub.model.SiteStatus;
import skycube.wire.ClusterLayout;
import skycube.wire.DrainedTimes;
import skycube.wire.FleetSite;

class SiteAlertsTest {
    private static final long TIME = 100_000;
    private static final FleetSite FRA =
            FleetSite.of(new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east"));

    @Test
    void aMissingSiteHasAnAlertUntilItIsBackOrWrittenOff() {
        List<Alert> firing = next(SiteAlerts.MISSING, List.of(), status(FRA, false, 0));

        assertThat(firing)
                .extracting(Alert::labels)
                .singleElement()
                .isEqualTo(Map.of("alertname", "SkycubeSiteMissing", "site", "fra"));
        assertThat(next(SiteAlerts.MISSING, firing, status(FRA, true, 0))).isEmpty();
        assertThat(next(SiteAlerts.MISSING, firing, status(FRA.with(new FleetSite.WriteOff(5_000, TIME)), false, 0)))
                .isEmpty();
    }

    @Test
    void aHubThatHasJustReturnedKeepsItsMissingSitesButNamesNoNewOne() {
        List<SiteStatus> sites = List.of(status(FRA, false, 0));
        List<Alert> firing = next(SiteAlerts.MISSING, List.of(), sites.getFirst());

        assertThat(SiteAlerts.MISSING.firing(List.of(), sites, true, TIME)).isEmpty();
        assertThat(SiteAlerts.MISSING.firing(firing, sites, true, TIME + 1))
                .isEqualTo(firing)
                .isNotEmpty();
    }

    @Test
    void aSilentProducersAlertEndsOnlyOnTheSitesOwnWord() {
        List<Alert> firing = next(SiteAlerts.PRODUCER_SILENT, List.of(), status(FRA, true, 2));

        assertThat(firing)
                .extracting(Alert::labels)
                .singleElement()
                .isEqualTo(Map.of("alertname", "SkycubeProducerSilent", "site", "fra"));
        assertThat(next(SiteAlerts.PRODUCER_SILENT, firing, status(FRA, false, 0)))
                .isEqualTo(firing);
        assertThat(next(SiteAlerts.PRODUCER_SILENT, firing, status(FRA, true, 0)))
                .isEmpty();
    }

    @Test
    void wrongClocksRaiseAnAlertUntilTheSiteIsHeardWithRightOnes() {
        List<Alert> firing = next(SiteAlerts.CLOCK_WRONG, List.of(), status(FRA, true, 0, -120_000));

        assertThat(firing.getFirst().labels()).isEqualTo(Map.of("alertname", "SkycubeSiteClockWrong", "site", "fra"));
        assertThat(next(SiteAlerts.CLOCK_WRONG, firing, status(FRA, false, 0))).isEqualTo(firing);
        assertThat(next(SiteAlerts.CLOCK_WRONG, firing, status(FRA, true, 0))).isEmpty();
    }

    @Test
    void aDrainedSiteIsMissingOnlyOnceItsDrainHasEnded() {
        LongFunction<SiteStatus> drainedUntil =
                end -> status(FRA.with(DrainedTimes.of(new Span(0, end), List.of())), false, 0);

        assertThat(next(SiteAlerts.MISSING, List.of(), drainedUntil.apply(TIME + 5_000)))
                .isEmpty();
        assertThat(next(SiteAlerts.MISSING, List.of(), drainedUntil.apply(TIME)))
                .hasSize(1);
    }

    private static List<Alert> next(SiteAlerts kind, List<Alert> before, SiteStatus site) {
        return kind.firing(before, List.of(site), false, TIME);
    }

    private static SiteStatus status(FleetSite site, boolean isReachable, int silentProducers) {
        return status(site, isReachable, silentProducers, 0);
    }

    private static SiteStatus status(
            FleetSite site, boolean isReachable, int silentProducers, long clocksWrongByMillis) {
        return new SiteStatus(
                site,
                "",
                isReachable,
                false,
                Optional.empty(),
                Optional.empty(),
                OptionalLong.empty(),
                0,
                0,
                0,
                0,
                0,
                Set.of(),
                0,
                0,
                OptionalLong.empty(),
                silentProducers,
                0,
                new RetentionHold(0, List.of(), false),
                clocksWrongByMillis);
    }
}
