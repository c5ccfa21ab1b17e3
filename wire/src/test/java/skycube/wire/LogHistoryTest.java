package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.LogHistory.Epoch;

class LogHistoryTest {
    @Test
    void anEpochCoversThePositionsUpToWhereTheNextBegan() {
        LogHistory history = LogHistory.EMPTY.with(epoch(7, 0)).with(epoch(8, 40));

        assertThat(history.covers(7, 40)).isTrue();
        assertThat(history.covers(7, 41)).isFalse();
        assertThat(history.covers(8, 900)).isTrue();
        assertThat(history.covers(9, 1)).isFalse();
    }

    @Test
    void atTheBoundTheOldestEpochGoesAndTheLogKeepsItsId() {
        LogHistory history = LogHistory.EMPTY;
        for (int id = 1; id <= LogHistory.MAX_EPOCHS + 1; id++) {
            history = history.with(epoch(id, id));
        }
        var out = new ByteWriter();
        history.write(out);

        assertThat(LogHistory.read(new ByteReader(out.toArray()))).isEqualTo(history);
        assertThat(history.logId()).isEqualTo(1);
        assertThat(history.createdMillis()).isEqualTo(1_001);
        assertThat(history.epochs()).hasSize(LogHistory.MAX_EPOCHS).startsWith(epoch(2, 2));
    }

    private static Epoch epoch(long id, long afterPosition) {
        return new Epoch(id, afterPosition, 5_000, 1_000 + id, id % 2 == 0);
    }
}
