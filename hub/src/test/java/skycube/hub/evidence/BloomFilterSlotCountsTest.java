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
import skycube.cube.GroupKeyBuilder;
import skycube.wire.KeyBloomFilter;

final class BloomFilterSlotCountsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 8, 300})
    void filtersOfDifferentSizesCountAsEachPassesAKey(int sites) {
        var random = new Random(sites);
        List<KeyBloomFilter> filters =
                Stream.generate(() -> randomFilter(random)).limit(sites).toList();
        var counts = new BloomFilterSlotCounts(
                filters.stream().map(BloomFilterSlotCountsTest::reread).toList());
        List<GroupKeyBuilder> keys = IntStream.range(0, 10_000)
                .mapToObj(n -> new GroupKeyBuilder().text("key " + n))
                .toList();
        KeyBloomFilter crowded = counts.above(sites / 3);

        for (GroupKeyBuilder key : keys) {
            assertThat(counts.of(key)).isEqualTo(passing(filters, key));
            assertThat(passing(List.of(crowded), key) == 1).isEqualTo(passing(filters, key) > sites / 3);
        }
        assertThat(counts.greatest())
                .isEqualTo(keys.stream().mapToInt(counts::of).max().orElseThrow());
    }

    private static int passing(List<KeyBloomFilter> filters, GroupKeyBuilder key) {
        return (int) filters.stream()
                .filter(filter -> filter.slots().get(KeyBloomFilter.slotOf(key, filter.bits())))
                .count();
    }

    private static KeyBloomFilter randomFilter(Random random) {
        int bits = KeyBloomFilter.MIN_BITS + random.nextInt(3);
        var slots = new BitSet();
        random.ints((1 << bits) / 2, 0, 1 << bits).forEach(slots::set);
        return new KeyBloomFilter(bits, slots);
    }

    private static KeyBloomFilter reread(KeyBloomFilter filter) {
        return KeyBloomFilter.read(new ByteReader(filter.write(new ByteWriter()).toArray()));
    }
}
