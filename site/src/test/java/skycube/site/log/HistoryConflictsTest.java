package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Place;
import skycube.cube.Schema;
import skycube.site.log.state.Command;
import skycube.site.log.state.LogState;
import skycube.site.log.state.MemoryRecords;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.Layout;
import skycube.wire.LogHistory;
import skycube.wire.SignedEntry;

class HistoryConflictsTest {
    @Test
    void aNodeThatHasLostItsHistoryKeepsNoTotalsWhenItAdoptsACheckpoint() {
        LogHistory adopted = LogHistory.EMPTY.with(new LogHistory.Epoch(11, 0, 0, 1_000, false));

        assertThat(HistoryConflicts.agreeBefore(LogHistory.EMPTY, adopted, 60_000))
                .isZero();
        assertThat(HistoryConflicts.agreeBefore(adopted, adopted, 60_000)).isEqualTo(60_000);
    }

    @Test
    void aLossThatTheHubsAcceptedCountsOnlyForForksFromBeforeIt() {
        var state = new LogState(new MemoryRecords());
        state.apply(new Command.BeginEpoch(1, 11, 1_000));
        LogHistory before = state.history();
        state.apply(new Command.BeginEpoch(2, 22, 2_000));
        LogHistory after = state.history();
        state.apply(new Command.BeginEpoch(3, 33, 3_000));
        assertThat(HistoryConflicts.isLossAccepted(before, state)).isFalse();

        var site = new Layout.Site(new Place("fra", "europe"), "east");
        Fleet fleet = Fleet.draft(new Layout(Schema.CDN, List.of("east"), List.of(site)), 60_000)
                .founded(0)
                .with(FleetSite.of(site).with(new FleetSite.DataLoss(0, 9_000, after.tail(1))));
        state.apply(new Command.Remember(SignedEntry.unsigned(List.of(fleet))));

        assertThat(HistoryConflicts.isLossAccepted(before, state)).isTrue();
        assertThat(HistoryConflicts.isLossAccepted(after, state)).isFalse();
    }
}
