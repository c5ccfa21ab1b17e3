package skycube.cube.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.View;
import skycube.cube.View.Measure;

final class ViewDerivationTest {
    private static final Column BYTES = Schema.CDN.column("bytes").orElseThrow();
    private static final Column STATUS = Schema.CDN.column("status").orElseThrow();
    private static final Measure SUM = new Measure(Fold.SUM, BYTES, Filter.all());
    private static final Measure MIN = new Measure(Fold.MIN, BYTES, Filter.all());
    private static final View SOURCE =
            new View(Filter.all(), List.of(STATUS), List.of(Measure.RECORDS, SUM, MIN), List.of());

    /** The cells of status 200 are large, those of 404 grow large by merging, and those of 500 by being derived. */
    @Test
    void largeSumsAreExactThroughMergingAndDeriving() {
        var random = new SplittableRandom(1);
        var merger = new ChunkMerger(SOURCE.shape());
        BigInteger all = BigInteger.ZERO;
        BigInteger errors = BigInteger.ZERO;
        for (int minute = 0; minute < 60; minute++) {
            PartialTotals totals = PartialTotals.empty(SOURCE.shape());
            all = all.add(put(
                    totals.groups(),
                    200,
                    BigInteger.valueOf(random.nextLong(1L << 50)).pow(2).shiftRight(9)));
            all = all.add(put(totals.groups(), 404, BigInteger.valueOf(random.nextLong(1L << 62))));
            for (int status = 500; status < 510; status++) {
                errors = errors.add(put(totals.groups(), status, BigInteger.valueOf(random.nextLong(1L << 57))));
            }
            merger.add(EncodedTotals.of(totals, List.of()));
        }
        var sumOfErrors = new Measure(Fold.SUM, BYTES, new Filter.Between(STATUS, 500, 599));
        var wanted = new View(Filter.all(), List.of(), List.of(Measure.RECORDS, SUM, sumOfErrors, MIN), List.of());

        PartialTotals derived = PartialTotals.empty(wanted.shape());
        EncodedTotals.addTotals(
                ViewDerivation.of(SOURCE, wanted)
                        .orElseThrow()
                        .apply(merger.drain())
                        .totals(),
                derived);

        assertThat(errors.bitLength()).isGreaterThan(64);
        assertThat(derived.groups().get(0, 0)).isEqualTo(60 * 12);
        assertThat(derived.groups().sum(0, 1)).isEqualTo(all.add(errors));
        assertThat(derived.groups().sum(0, 2)).isEqualTo(errors);
        assertThat(derived.groups().get(0, 3)).isEqualTo(7);
    }

    @Test
    void aMeasuresValuesAndNullsAreCountedFromItsCountOfNulls() {
        View source = SOURCE.withNullCounts();
        PartialTotals cells = PartialTotals.empty(source.shape());
        for (int[] statusRecordsNulls : new int[][] {{200, 10, 3}, {500, 20, 1}, {503, 5, 5}}) {
            int row = cells.groups().row(new GroupKeyBuilder().integer(statusRecordsNulls[0]));
            cells.groups().set(row, 0, statusRecordsNulls[1]);
            cells.groups().set(row, 3, statusRecordsNulls[2]);
        }
        Filter hasValue = Filter.isNotNull(BYTES);
        Filter isError = new Filter.Between(STATUS, 500, 599);
        View wanted = counting(
                hasValue,
                new Filter.And(List.of(isError, hasValue)),
                new Filter.Between(BYTES, Column.NULL, Column.NULL),
                new Filter.Not(hasValue));

        PartialTotals derived = PartialTotals.empty(wanted.shape());
        EncodedTotals.addTotals(
                ViewDerivation.of(source, wanted)
                        .orElseThrow()
                        .apply(EncodedTotals.of(cells, List.of()))
                        .totals(),
                derived);

        assertThat(IntStream.range(0, 5).mapToLong(measure -> derived.groups().get(0, measure)))
                .containsExactly(35L, 26L, 19L, 9L, 9L);
        assertThat(ViewDerivation.of(source, counting(new Filter.Between(BYTES, 1, BYTES.greatest()))))
                .isEmpty();
        assertThat(ViewDerivation.of(source, counting(new Filter.Or(List.of(isError, hasValue)))))
                .isEmpty();
    }

    private static View counting(Filter... filters) {
        Stream<Measure> counts = Stream.of(filters).map(filter -> new Measure(Fold.COUNT, null, filter));
        return new View(
                Filter.all(),
                List.of(),
                Stream.concat(Stream.of(Measure.RECORDS), counts).toList(),
                List.of());
    }

    private static BigInteger put(KeyedTotals cells, int status, BigInteger sum) {
        int row = cells.row(new GroupKeyBuilder().integer(status));
        cells.set(row, 0, 1);
        cells.setSum(row, 1, sum);
        cells.set(row, 2, 7);
        return sum;
    }
}
