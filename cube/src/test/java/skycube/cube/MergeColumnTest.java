package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergeColumnTest {
    private static final List<Fold> FOLDS = List.of(Fold.COUNT, Fold.SUM, Fold.NULLS);
    private static final int ROWS = 9;

    /** The sums stay within 32 bits, outgrow them in the middle of a column, or outgrow a long. */
    @ParameterizedTest(name = "values of {0} bits")
    @ValueSource(ints = {8, 29, 33, 60})
    void aWholeColumnGivesWhatItsValuesGiveOneByOne(int bits) {
        var random = new SplittableRandom(bits);
        Totals byColumn = Totals.narrow(FOLDS);
        Totals byValue = Totals.narrow(FOLDS);
        IntStream.range(0, ROWS).forEach(row -> byColumn.ensure(byValue.ensure(row)));

        for (int round = 0; round < 60; round++) {
            int measure = round % FOLDS.size();
            int[] rows = random.ints(20, 0, ROWS).toArray();
            long[] values = random.longs(25, 0, 1L << bits).toArray();
            byColumn.mergeColumn(measure, rows, values);
            IntStream.range(0, rows.length).forEach(cell -> byValue.merge(rows[cell], measure, values[cell]));
        }

        for (int total = 0; total < ROWS * FOLDS.size(); total++) {
            assertThat(byColumn.sum(total % ROWS, total / ROWS)).isEqualTo(byValue.sum(total % ROWS, total / ROWS));
        }
    }
}
