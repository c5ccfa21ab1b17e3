package skycube.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.wire.LogHistory;
import skycube.wire.LogHistory.Epoch;
import skycube.wire.Message.Origin;

/** Epoch n begins after position 100 n, at n seconds. */
class KnownLogTest {
    private final KnownLog known = new KnownLog(history(3), 350, 0);

    @Test
    void aLogThatHoldsAllThatWasReportedIsFollowed() {
        assertThat(known.forkOf(history(4), 400)).isEmpty();
        assertThat(known.forkOf(history(2), 250)).as("a deposed leader's").isEmpty();
    }

    @Test
    void anOldCopyIsAForkEvenOnceItHasPassedTheReportedPosition() {
        LogHistory restored = history(3).with(new Epoch(77, 320, 3_200, 9_000, false));

        assertThat(known.forkOf(restored, 900)).contains(new KnownLog.Fork(3_200, restored, false));
    }

    @Test
    void aLogWithNothingInCommonChangesEveryWindow() {
        LogHistory rebuilt = LogHistory.EMPTY.with(new Epoch(77, 0, 0, 9_000, false));

        assertThat(known.forkOf(rebuilt, 900)).contains(new KnownLog.Fork(0, rebuilt, false));
    }

    @Test
    void aHubThatMissedMoreEpochsThanCrossTheLinkFollowsTheSite() {
        for (int missed = Origin.EPOCHS - 1; missed <= Origin.EPOCHS + 1; missed++) {
            assertThat(known.forkOf(history(3 + missed).tail(Origin.EPOCHS), 9_000))
                    .isEmpty();
        }
    }

    @Test
    void aRestoredLogWithThatManyNewEpochsIsStillAForkWhileItsOldestBeginsBeforeTheReportedPosition() {
        LogHistory restored = history(2);
        for (int i = 0; i < Origin.EPOCHS; i++) {
            restored = restored.with(new Epoch(100 + i, 250 + 10 * i, 2_500, 9_000 + i, false));
        }

        assertThat(known.forkOf(restored.tail(Origin.EPOCHS), 900)).isPresent();
    }

    private static LogHistory history(int epochs) {
        LogHistory history = LogHistory.EMPTY;
        for (int n = 1; n <= epochs; n++) {
            history = history.with(new Epoch(n, 100L * n, 1_000L * n, 1_000L * n, false));
        }
        return history;
    }
}
