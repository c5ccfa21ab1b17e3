package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.site.log.state.HubCheckResults;
import skycube.wire.Catalog;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.LogHistory;
import skycube.wire.SignedEntry;

/** A site's machines have booted on disks whose fleet has format 8. */
class OldFormatRestoreGuardTest {
    private static final long BOOT = 1_800_000_000_000L;
    private static final long EPOCH = 7;
    private static final LogHistory HISTORY = LogHistory.EMPTY.with(
            new LogHistory.Epoch(EPOCH, 10, BOOT - 60_000, BOOT, false, LogHistory.Folders.MAYBE_OLD));

    private Catalog catalog = withFormat(8);
    private final OldFormatRestoreGuard guard =
            new OldFormatRestoreGuard(followed -> HubCheckResults.NONE.wouldPutOffBefore(HISTORY, catalog, followed));

    @Test
    void anOldRecordWaitsAndHoldsTheSealUntilAHubFollowsTheLog() {
        assertThat(guard.refusalOf(recordAt(BOOT))).isEmpty();
        assertThat(guard.isPuttingOffRecords()).isFalse();
        guard.onStartFollowed(EPOCH - 1);
        assertThat(guard.refusalOf(recordAt(BOOT - 1))).isPresent();
        assertThat(guard.isPuttingOffRecords()).isTrue();

        guard.onStartFollowed(EPOCH);

        assertThat(guard.isPuttingOffRecords()).isFalse();
        assertThat(guard.refusalOf(recordAt(BOOT - 1))).isEmpty();
    }

    @Test
    void theLogTakesOverThatWaitOnceItHearsOfTheNewFormat() {
        assertThat(guard.refusalOf(recordAt(BOOT - 1))).isPresent();

        catalog = withFormat(9);

        assertThat(guard.isPuttingOffRecords()).isFalse();
        assertThat(HubCheckResults.NONE.uncheckedStarts(HISTORY, catalog)).hasSize(1);
    }

    @Test
    void aSiteThatHasNeverHeardAHubPutsNothingOff() {
        catalog = Catalog.EMPTY;

        assertThat(guard.refusalOf(recordAt(BOOT - 1))).isEmpty();
    }

    private static Batch recordAt(long time) {
        return new BatchBuilder(Schema.CDN).add(time, "a", "/", 200, 1, 1).build();
    }

    private static Catalog withFormat(int format) {
        Fleet fleet = Fleet.draft(new ClusterLayout(Schema.CDN, List.of(), List.of()), 1);
        return Catalog.EMPTY.with(SignedEntry.unsigned(List.of(fleet.withFormat(format))));
    }
}
