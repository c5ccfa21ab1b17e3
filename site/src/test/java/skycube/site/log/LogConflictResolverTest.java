package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.site.log.state.Command;
import skycube.site.log.state.LogState;
import skycube.site.log.state.MemoryRecords;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.LogHistory;
import skycube.wire.SignedEntry;

class LogConflictResolverTest {
    @Test
    void aNodeThatHasLostItsHistoryKeepsNoTotalsWhenItAdoptsACheckpoint() {
        LogHistory adopted = LogHistory.EMPTY.with(new LogHistory.Epoch(11, 0, 0, 1_000, false));

        assertThat(LogConflictResolver.agreeBefore(LogHistory.EMPTY, adopted, 60_000))
                .isZero();
        assertThat(LogConflictResolver.agreeBefore(adopted, adopted, 60_000)).isEqualTo(60_000);
    }

    @Test
    void aLossThatTheHubsAcceptedCountsOnlyForForksFromBeforeIt() {
        var state = new LogState(new MemoryRecords());
        state.apply(new Command.BeginEpoch(1, 11, 1_000));
        LogHistory before = state.history();
        state.apply(new Command.BeginEpoch(2, 22, 2_000));
        LogHistory after = state.history();
        state.apply(new Command.BeginEpoch(3, 33, 3_000));
        assertThat(LogConflictResolver.isLossAccepted(before, state)).isFalse();

        var site = new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east");
        Fleet fleet = Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east"), List.of(site)), 60_000)
                .founded(0)
                .with(FleetSite.of(site).with(new FleetSite.DataLoss(0, 9_000, after.tail(1))));
        state.apply(new Command.Remember(SignedEntry.unsigned(List.of(fleet))));

        assertThat(LogConflictResolver.isLossAccepted(before, state)).isTrue();
        assertThat(LogConflictResolver.isLossAccepted(after, state)).isFalse();
    }
}
