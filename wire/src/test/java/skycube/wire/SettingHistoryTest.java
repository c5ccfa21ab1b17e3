package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

class SettingHistoryTest {
    @Test
    void atItsBoundItForgetsTheOldestValueAndGoesOnCounting() {
        int newest = SettingHistory.MAX_ENTRIES + 1;
        SettingHistory history = SettingHistory.EMPTY;
        for (int value = 0; value < newest; value++) {
            history = history.after(file(value), file(value + 1));
        }
        var out = new ByteWriter();
        history.write(out);

        assertThat(SettingHistory.read(new ByteReader(out.toArray()))).isEqualTo(history);
        assertThat(history.count()).isEqualTo(newest);
        assertThat(history.outdated(file(1), file(-1), 0, file(newest), Set.of()))
                .containsExactly("kept");
        assertThat(history.outdated(file(0), file(-1), 0, file(newest), Set.of()))
                .isEmpty();
    }

    private static TreeMap<String, String> file(int value) {
        return new TreeMap<>(Map.of("kept", String.valueOf(value)));
    }
}
