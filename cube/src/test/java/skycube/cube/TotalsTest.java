package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class TotalsTest {
    private static final int ROWS = 6;
    private static final int SUM = 1;

    private final Totals totals = new Totals(List.of(Fold.COUNT, Fold.SUM));

    TotalsTest() {
        for (int row = 0; row < ROWS; row++) {
            totals.ensure(row);
        }
    }

    @Test
    void aNarrowTableKeepsItsTotalsWhenOneOutgrowsIt() {
        Totals narrow = new Totals(Totals.narrow(totals.folds()));
        var random = new SplittableRandom(1);
        for (int step = 0; step < 200; step++) {
            int row = narrow.ensure(step % ROWS);
            int measure = random.nextInt(2);
            long value = random.nextLong(1L << 31);
            narrow.merge(row, measure, value);
            totals.merge(row, measure, value);
            for (int cell = 0; cell < 2 * narrow.size(); cell++) {
                assertThat(narrow.get(cell / 2, cell % 2)).isEqualTo(totals.get(cell / 2, cell % 2));
            }
        }
        assertThat(narrow.get(0, SUM)).isGreaterThan(1L << 32);
    }

    @Test
    void sumsThatMustBeKeptInFullCannotFillTheHeap() {
        var totals = new Totals(List.of(Fold.SUM));

        assertThatThrownBy(() -> {
                    for (int row = 0; row < 100_000; row++) {
                        totals.merge(totals.ensure(row), 0, 3L << 61);
                        totals.merge(row, 0, 3L << 61);
                    }
                })
                .hasMessageContaining("more large sums");
    }

    @Test
    void sumsAgreeWithPlainArithmeticThroughAnyOperations() {
        var random = new SplittableRandom(1);
        var truth = new BigInteger[ROWS];
        Arrays.fill(truth, BigInteger.ZERO);
        int large = 0;
        for (int step = 0; step < 100_000; step++) {
            int row = random.nextInt(ROWS);
            int other = random.nextInt(ROWS);
            truth[row] = apply(truth[row].bitLength() > 100 ? 0 : random.nextInt(8), row, other, truth, random);

            assertThat(totals.sum(row, SUM)).isEqualTo(truth[row]);
            assertThat(totals.get(row, SUM))
                    .isEqualTo(
                            truth[row].min(BigInteger.valueOf(Long.MAX_VALUE)).longValue());
            large += truth[row].bitLength() > 64 ? 1 : 0;
        }
        assertThat(large).isBetween(10_000, 90_000);
    }

    @Test
    void theGreatestLongIsASumLikeAnyOther() {
        totals.merge(0, SUM, Long.MAX_VALUE - 1);
        totals.merge(0, SUM, 1);
        assertThat(totals.sum(0, SUM)).isEqualTo(Long.MAX_VALUE);

        totals.merge(0, SUM, 1);
        assertThat(totals.sum(0, SUM)).isEqualTo(BigInteger.ONE.shiftLeft(63));
    }

    @Test
    void aBoundWithoutALimitKeepsNone() {
        totals.setSum(0, SUM, BigInteger.ONE.shiftLeft(70));
        totals.merge(0, SUM, Fold.UNBOUNDED);
        totals.merge(1, SUM, bytesOf(0));

        assertThat(totals.sum(0, SUM)).isEqualTo(LargeSumConverter.NO_LIMIT);
        assertThat(totals.sum(1, SUM)).isEqualTo(LargeSumConverter.NO_LIMIT);
    }

    @Test
    void largeSumsCountAsMemoryUntilTheyAreCleared() {
        long before = totals.memoryBytes();
        totals.setSum(0, SUM, BigInteger.ONE.shiftLeft(70));
        assertThat(totals.memoryBytes()).isGreaterThan(before);

        totals.clear(0);
        assertThat(totals.memoryBytes()).isEqualTo(before);
    }

    /** Returns what the row's sum must be afterwards. */
    private BigInteger apply(int operation, int row, int other, BigInteger[] truth, SplittableRandom random) {
        switch (operation) {
            case 0 -> totals.clear(row);
            case 1 -> totals.merge(row, totals, other);
            case 2 -> totals.merge(row, SUM, bytesOf(other));
            case 3 -> totals.read(row, SUM, bytesOf(other));
            case 4 -> totals.keepFurthest(row, totals, other);
            case 5 -> totals.keepNearest(row, totals, other);
            default -> {
                long value = random.nextLong(Long.MAX_VALUE);
                totals.mergeEach(SUM, new int[] {0}, 1, new int[] {row}, new long[] {value});
                return truth[row].add(BigInteger.valueOf(value));
            }
        }
        return switch (operation) {
            case 0 -> BigInteger.ZERO;
            case 1, 2 -> truth[row].add(truth[other]);
            case 3 -> truth[other];
            case 4 -> truth[row].max(truth[other]);
            default -> truth[row].min(truth[other]);
        };
    }

    private ByteReader bytesOf(int row) {
        var out = new ByteWriter();
        totals.write(row, SUM, out);
        return new ByteReader(out.toArray());
    }
}
