package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import skycube.app.http.Metrics;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.model.RetentionHold;
import skycube.hub.model.SiteStatus;
import skycube.wire.ClusterLayout;
import skycube.wire.FleetSite;

class HubMetricsTest {
    @Test
    void theSpanOfFinalsThatMayDifferIsGivenInSecondsBySite() {
        var member = FleetSite.of(new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east"));
        Optional<Span> inDoubt = Optional.of(new Span(60_000, 120_000));
        var site = new SiteStatus(
                member,
                "",
                true,
                false,
                Optional.empty(),
                inDoubt,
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
                0,
                0,
                new RetentionHold(0, List.of(), false),
                0);
        var metrics = new Metrics();

        HubMetrics.reportDoubt(site, metrics);

        assertThat(new String(metrics.toBytes(), UTF_8))
                .contains("differ_from_timestamp_seconds{site=\"fra\",region=\"europe\"} 60")
                .contains("differ_to_timestamp_seconds{site=\"fra\",region=\"europe\"} 120");
    }
}
