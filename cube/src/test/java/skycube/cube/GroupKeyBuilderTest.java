package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class GroupKeyBuilderTest {
    @Test
    void keysSortAsTheirColumnsDoWhateverBytesTheyHold() {
        List<String> ascending = List.of("", "\0", "\0\0", "\1", "\1a", "\2", "a", "a\0", "ab", "é", "\uffff", "😀");
        long[] integers = {0, 1, 255, 256, 65_536, Column.MAX_INTEGER};
        var keys = new NumberedKeySet();
        ascending.forEach(text -> Arrays.stream(integers)
                .forEach(integer -> keys.add(
                        new GroupKeyBuilder().text(text).integer(integer).toArray())));

        for (int row = 0; row < keys.size(); row++) {
            byte[] key = keys.get(row);
            assertThat(GroupKeyBuilder.textAt(key, 0)).isEqualTo(ascending.get(row / integers.length));
            assertThat(GroupKeyBuilder.integerAt(key, GroupKeyBuilder.skip(Column.Type.TEXT, key, 0)))
                    .isEqualTo(integers[row % integers.length]);
            assertThat(row == 0 || keys.compare(row - 1, row) < 0).isTrue();
        }
    }

    @Test
    void aSnapshotKeepsItsKeysWhileTheSetGrows() {
        var keys = new NumberedKeySet();
        IntStream.range(0, 100).forEach(i -> keys.add(key(i)));
        NumberedKeySet snapshot = keys.snapshot();
        IntStream.range(0, 100_000).forEach(i -> keys.add(key(i)));

        assertThat(snapshot.size()).isEqualTo(100);
        assertThat(snapshot.get(99)).isEqualTo(key(99));
        assertThat(IntStream.range(0, 100_000)).allMatch(i -> keys.find(key(i)) == i);
        assertThat(keys.find(key(-1))).isEqualTo(NumberedKeySet.ABSENT);
    }

    @Test
    void numbersKeepTheirRowsEvenIfTheyDifferOnlyInHighBits() {
        var numbering = new LongNumbering();
        IntStream.range(0, 100_000).forEach(i -> numbering.add((long) i << 40));

        assertThat(IntStream.range(0, 100_000))
                .allMatch(i -> numbering.find((long) i << 40) == i && numbering.get(i) == (long) i << 40);
        assertThat(numbering.find(1)).isEqualTo(NumberedKeySet.ABSENT);
    }

    @Test
    void numbersKeepTheirRowsAsTheyGrowWiderAndDenser() {
        for (int seed = 0; seed < 40; seed++) {
            var random = new Random(seed);
            var numbering = new LongNumbering();
            var rows = new HashMap<Long, Integer>();
            for (int bits = random.nextInt(4); bits < 63; bits += 1 + random.nextInt(1 + bits / 2)) {
                int count = random.nextInt(bits > 17 ? 50 : 2 << bits);
                numbering.reserve(random.nextBoolean() ? 0 : rows.size() + count, 1L << bits);
                assertThat(random.longs(count, 0, 1L << bits)
                                .allMatch(value -> numbering.find(value)
                                                == rows.getOrDefault(value, NumberedKeySet.ABSENT)
                                        && numbering.add(value) == rows.computeIfAbsent(value, _ -> rows.size())))
                        .isTrue();
            }
            assertThat(rows.entrySet())
                    .allMatch(one -> numbering.get(one.getValue()) == one.getKey()
                            && numbering.find(one.getKey()) == one.getValue());
        }
    }

    @Test
    void everyValueLiesInItsBucketAndNoBucketIsThreePercentWide() {
        for (int bucket = 0; bucket < HistogramBuckets.COUNT; bucket++) {
            assertThat(HistogramBuckets.of(HistogramBuckets.low(bucket))).isEqualTo(bucket);
            assertThat(HistogramBuckets.of(HistogramBuckets.high(bucket))).isEqualTo(bucket);
            assertThat(HistogramBuckets.low(bucket)).isEqualTo(bucket == 0 ? 0 : HistogramBuckets.high(bucket - 1) + 1);
            assertThat(HistogramBuckets.high(bucket) - HistogramBuckets.low(bucket))
                    .isLessThanOrEqualTo((long) (0.03 * HistogramBuckets.low(bucket)));
        }
        assertThat(HistogramBuckets.high(HistogramBuckets.COUNT - 1)).isGreaterThanOrEqualTo(Column.MAX_INTEGER);
    }

    @Test
    void coarseKeysAreThoseOfTheContractsLevels() {
        Schema schema = Schema.CDN;
        var coarsener = new Coarsener(
                schema,
                Stream.of("domain", "status", "path")
                        .map(name -> schema.column(name).orElseThrow())
                        .toList());
        var keys = new NumberedKeySet();
        keys.add(new GroupKeyBuilder()
                .text("a.b.example")
                .integer(503)
                .text("/video/a/b.ts")
                .toArray());
        keys.add(new GroupKeyBuilder()
                .text("example.org")
                .integer(99)
                .text("/plain")
                .toArray());

        assertThat(coarsener.of(keys, 0).toArray())
                .isEqualTo(new GroupKeyBuilder()
                        .text("b.example")
                        .integer(5)
                        .text("/video")
                        .toArray());
        assertThat(coarsener.of(keys, 1).toArray())
                .isEqualTo(new GroupKeyBuilder()
                        .text("example.org")
                        .integer(0)
                        .text("/plain")
                        .toArray());
    }

    private static byte[] key(int number) {
        return new GroupKeyBuilder().text("host-" + number + ".example").toArray();
    }
}
