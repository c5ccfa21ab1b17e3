package skycube.site.views;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;
import skycube.cube.CorruptException;
import skycube.cube.aggregate.EncodedTotals;

class SpilledChunksTest {
    @Test
    void aFlippedBitAnywhereIsNoticed() {
        var chunks = Long2ObjectMaps.singleton(7, new EncodedTotals(new byte[300], new byte[] {1, 2, 3}));
        for (int at = 0; at < SpilledChunks.bytesOf(chunks); at++) {
            MemorySegment file = Arena.ofAuto().allocate(SpilledChunks.bytesOf(chunks));
            SpilledChunks spilled = SpilledChunks.write(chunks, file);
            assertThat(spilled.find(7).orElseThrow().values()).containsExactly(1, 2, 3);

            file.set(JAVA_BYTE, at, (byte) (file.get(JAVA_BYTE, at) ^ 1 << at % 8));

            assertThatThrownBy(() -> spilled.find(7)).isInstanceOf(CorruptException.class);
        }
    }
}
