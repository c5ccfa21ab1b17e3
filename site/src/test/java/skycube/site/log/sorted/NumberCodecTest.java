package skycube.site.log.sorted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

class NumberCodecTest {
    @Test
    void numbersOfEveryWidthComeBackWhetherTheyRiseFallOrScatter() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 3_000; round++) {
            long least = random.nextLong(-1L << 60, 1L << 60);
            long[] values = random.longs(random.nextInt(1, 200), least, least + (1L << round % 57))
                    .toArray();
            Arrays.sort(values, 0, random.nextInt(values.length + 1));
            long sign = random.nextBoolean() ? 1 : -1;
            Arrays.setAll(values, i -> sign * values[i]);
            var out = new ByteWriter();

            NumberCodec.write(values, values.length, out);

            assertThat(NumberCodec.read(values.length, new ByteReader(out.toArray())))
                    .isEqualTo(values);
            var indexed = new IndexedNumbers(values.length, new ByteReader(out.toArray()));
            assertThat(IntStream.range(0, values.length).mapToLong(indexed::get).toArray())
                    .isEqualTo(values);
        }
    }
}
