package skycube.cube.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Schema;

class FilterCompilerTest {
    private static final Column BYTES = Schema.CDN.column("bytes").orElseThrow();

    @Test
    void rangesMayOverlapOrBeEmptyAndComeInAnyOrder() {
        var random = new Random(1);
        for (int round = 0; round < 1_000; round++) {
            List<Filter.Between> ranges = Stream.generate(() -> random.nextInt(-5, 105))
                    .limit(random.nextInt(20))
                    .map(low -> new Filter.Between(BYTES, low, low + random.nextInt(-3, 12)))
                    .toList();

            assertThat(passing(ranges, 100))
                    .isEqualTo(IntStream.range(0, 100)
                            .filter(value ->
                                    ranges.stream().anyMatch(range -> range.low() <= value && value <= range.high()))
                            .toArray());
        }
    }

    /** One test for each value would need over 10^11 steps. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aLongListOfIntegersIsSearchedAndNotWalked() {
        List<Filter.Between> evens = IntStream.range(0, 250_000)
                .mapToObj(i -> new Filter.Between(BYTES, 2L * i, 2L * i))
                .toList();

        assertThat(passing(evens, 1_000_000)).hasSize(250_000);
    }

    /** Record n has n bytes. */
    private static int[] passing(List<Filter.Between> ranges, int records) {
        var batch = new BatchBuilder(Schema.CDN);
        for (long bytes = 0; bytes < records; bytes++) {
            batch.add(0, "example.com", "/", 200L, bytes, 1L);
        }
        var columns = new BatchColumnCache();
        columns.turnTo(batch.build(), List.of());
        var selection = new SelectionVector();
        selection.selectAll(records);
        new FilterCompiler(columns).of(new Filter.Or(List.copyOf(ranges))).narrow(selection);
        return Arrays.copyOf(selection.records, selection.size);
    }
}
