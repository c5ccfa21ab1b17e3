package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.wire.LogHistory;

class AppliedLogEndTest {
    private static final LogHistory YOUNG = extend(LogHistory.EMPTY, 1, 3);

    @Test
    void aNodeThatMissedMoreEpochsThanAreKeptIsNotTakenForAFork() {
        assertThat(AppliedLogEnd.of(YOUNG, 35).liesOn(extend(YOUNG, 4, 1_030))).isTrue();
    }

    @Test
    void aForkThatReachesIntoTheEpochsThatAreKeptIsStillOne() {
        assertThat(AppliedLogEnd.of(YOUNG, 500).liesOn(extend(YOUNG, 4, 1_030))).isFalse();
        assertThat(AppliedLogEnd.of(YOUNG, 41).liesOn(extend(YOUNG, 4, 100))).isFalse();
    }

    @Test
    void anotherLogDoesNotLieOnThisOneHoweverOldItIs() {
        LogHistory other = extend(LogHistory.EMPTY, 2, 3);
        assertThat(AppliedLogEnd.of(other, 35).liesOn(extend(YOUNG, 4, 1_030))).isFalse();
    }

    /** Each epoch has ten positions. */
    private static LogHistory extend(LogHistory history, long firstId, long lastId) {
        for (long id = firstId; id <= lastId; id++) {
            history = history.with(new LogHistory.Epoch(id, 10 * id, 0, id, false));
        }
        return history;
    }
}
