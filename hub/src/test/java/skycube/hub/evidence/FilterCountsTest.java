package skycube.hub.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Key;
import skycube.wire.KeyFilter;

final class FilterCountsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 8, 300})
    void filtersOfDifferentSizesCountAsEachPassesAKey(int sites) {
        var random = new Random(sites);
        List<KeyFilter> filters =
                Stream.generate(() -> randomFilter(random)).limit(sites).toList();
        var counts =
                new FilterCounts(filters.stream().map(FilterCountsTest::reread).toList());
        List<Key> keys = IntStream.range(0, 10_000)
                .mapToObj(n -> new Key().text("key " + n))
                .toList();
        KeyFilter crowded = counts.above(sites / 3);

        for (Key key : keys) {
            assertThat(counts.of(key)).isEqualTo(passing(filters, key));
            assertThat(passing(List.of(crowded), key) == 1).isEqualTo(passing(filters, key) > sites / 3);
        }
        assertThat(counts.greatest())
                .isEqualTo(keys.stream().mapToInt(counts::of).max().orElseThrow());
    }

    private static int passing(List<KeyFilter> filters, Key key) {
        return (int) filters.stream()
                .filter(filter -> filter.slots().get(KeyFilter.slotOf(key, filter.bits())))
                .count();
    }

    private static KeyFilter randomFilter(Random random) {
        int bits = KeyFilter.MIN_BITS + random.nextInt(3);
        var slots = new BitSet();
        random.ints((1 << bits) / 2, 0, 1 << bits).forEach(slots::set);
        return new KeyFilter(bits, slots);
    }

    private static KeyFilter reread(KeyFilter filter) {
        return KeyFilter.read(new ByteReader(filter.write(new ByteWriter()).toArray()));
    }
}
