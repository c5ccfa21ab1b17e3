package skycube.hub.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.wire.FrameMessage.Origin;
import skycube.wire.LogHistory;
import skycube.wire.LogHistory.Epoch;

/** Epoch n begins after position 100 n, at n seconds. */
class CountedLogPrefixTest {
    private final CountedLogPrefix known = new CountedLogPrefix(history(3), 350, 0);

    @Test
    void aLogThatHoldsAllThatWasReportedIsFollowed() {
        assertThat(known.forkOf(history(4), 400)).isEmpty();
        assertThat(known.forkOf(history(2), 250)).as("a deposed leader's").isEmpty();
    }

    @Test
    void anOldCopyIsAForkEvenOnceItHasPassedTheReportedPosition() {
        LogHistory restored = history(3).with(new Epoch(77, 320, 3_200, 9_000, false));

        assertThat(known.forkOf(restored, 900)).contains(new CountedLogPrefix.Fork(3_200, restored, false));
    }

    @Test
    void aLogWithNothingInCommonChangesEveryWindow() {
        LogHistory rebuilt = LogHistory.EMPTY.with(new Epoch(77, 0, 0, 9_000, false));

        assertThat(known.forkOf(rebuilt, 900)).contains(new CountedLogPrefix.Fork(0, rebuilt, false));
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

    @Test
    void aRestoreIsAForkHoweverManyEpochsFollowIt() {
        LogHistory restored =
                withManyMore(history(2).with(new Epoch(77, 250, 2_500, 9_000, false, LogHistory.Folders.MAYBE_OLD)));

        assertThat(known.forkOf(restored, 9_000)).isPresent();
    }

    @Test
    void aRebootThatLostNothingIsNoForkHoweverManyEpochsFollowIt() {
        LogHistory rebooted =
                withManyMore(history(3).with(new Epoch(77, 350, 3_500, 9_000, false, LogHistory.Folders.MAYBE_OLD)));

        assertThat(known.forkOf(rebooted, 9_000)).isEmpty();
    }

    @Test
    void anOldLossCountsOnlyAtAHubThatHasHeardNothingSince() {
        LogHistory declared = history(3).with(new Epoch(77, 350, 3_500, 9_000, true));
        LogHistory later = declared.with(new Epoch(78, 360, 3_600, 9_500, false));

        assertThat(known.forkOf(withManyMore(later), 9_000)).get().matches(CountedLogPrefix.Fork::isDeclared);
        assertThat(new CountedLogPrefix(later.tail(1), 360, 78).forkOf(withManyMore(later), 9_000))
                .isEmpty();
    }

    /** Returns what crosses the link after more epochs than even the site keeps. */
    private static LogHistory withManyMore(LogHistory start) {
        LogHistory history = start;
        for (int i = 0; i < LogHistory.MAX_EPOCHS; i++) {
            history = history.with(new Epoch(100 + i, 400 + i, 4_000, 10_000 + i, false));
        }
        return history.abridged(Origin.EPOCHS);
    }

    private static LogHistory history(int epochs) {
        LogHistory history = LogHistory.EMPTY;
        for (int n = 1; n <= epochs; n++) {
            history = history.with(new Epoch(n, 100L * n, 1_000L * n, 1_000L * n, false));
        }
        return history;
    }
}
