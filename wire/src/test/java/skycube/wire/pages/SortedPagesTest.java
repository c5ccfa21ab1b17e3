package skycube.wire.pages;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Column;
import skycube.cube.CorruptException;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.Totals;
import skycube.cube.ViewShape;

/** Sorts random groups into pages and reads them back, against a plain sorted map. */
class SortedPagesTest {
    private static final ViewShape SHAPE = new ViewShape(
            List.of(Column.Type.TEXT, Column.Type.INTEGER, Column.Type.TEXT),
            List.of(Fold.COUNT, Fold.SUM, Fold.MIN, Fold.MAX),
            0);

    private final SplittableRandom random = new SplittableRandom(1);
    private final KeyedTotals truth = new KeyedTotals(SHAPE.folds());

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 17, 4_095, 4_096, 4_097, 30_000})
    void tablesComeBackAsOneRunInTheOrderOfTheirKeys(int groups) {
        var sorter = new GroupSorter(SHAPE);
        tables(3, groups).forEach(sorter::add);

        assertThat(rowsOf(sorter.finish(), KeyRange.ALL)).isEqualTo(trueRows(KeyRange.ALL));
    }

    @Test
    void aReaderGivesOnlyItsRange() {
        var sorter = new GroupSorter(SHAPE);
        tables(1, 20_000).forEach(sorter::add);
        var range = new KeyRange(new byte[] {'a'}, new byte[] {'b', '7'});

        assertThat(rowsOf(sorter.finish(), range)).isNotEmpty().isEqualTo(trueRows(range));
    }

    @Test
    void aSorterWithLittleMemoryGivesTheFirstKeysAndTheNextGoesOnFromThere() {
        List<KeyedTotals> tables = tables(6, 10_000);
        var run = new ArrayList<SortedPage>();
        int passes = 0;
        for (boolean isWhole = false; !isWhole; passes++) {
            var sorter = new GroupSorter(
                    SHAPE, run.isEmpty() ? new byte[0] : run.getLast().end(), 200_000);
            tables.forEach(sorter::add);
            run.addAll(sorter.finish());
            isWhole = sorter.reachesEnd();
        }

        assertThat(passes).isGreaterThan(2);
        assertThat(rowsOf(run, KeyRange.ALL)).isEqualTo(trueRows(KeyRange.ALL));
    }

    /** Another leader may have cut its pages elsewhere. */
    @Test
    void groupsThatAPageRepeatsOfTheOneBeforeCountOnce() {
        var sorter = new GroupSorter(SHAPE);
        KeyedTotals table = tables(1, 10_000).getFirst();
        sorter.add(table);
        var other = new GroupSorter(SHAPE, new byte[] {'.'}, Long.MAX_VALUE);
        other.add(table);
        var run = new ArrayList<>(sorter.finish().subList(0, 2));
        run.addAll(other.finish());

        assertThat(rowsOf(run, KeyRange.ALL)).isEqualTo(trueRows(KeyRange.ALL));
    }

    @Test
    void aDamagedPageIsRefusedOrElseStillHasAscendingKeysOfTheRightForm() {
        var sorter = new GroupSorter(SHAPE);
        tables(1, 12).forEach(sorter::add);
        SortedPage sound = sorter.finish().getFirst();
        int refused = 0;
        for (int attempt = 0; attempt < 20_000; attempt++) {
            byte[] bytes = sound.bytes().clone();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                assertThat(rowsOf(List.of(new SortedPage(sound.end(), bytes)), KeyRange.ALL))
                        .isSorted();
            } catch (CorruptException _) {
                refused++;
            }
        }

        assertThat(refused).isGreaterThan(2_000);
    }

    private List<KeyedTotals> tables(int count, int groups) {
        return Stream.generate(() -> table(groups)).limit(count).toList();
    }

    private KeyedTotals table(int groups) {
        var table = new KeyedTotals(SHAPE.folds());
        while (table.size() < groups) {
            int row = table.row(new GroupKeyBuilder()
                    .text(text())
                    .integer(random.nextLong() >>> random.nextInt(1, 64) >>> 30)
                    .text(text()));
            table.merge(row, 0, 1);
            for (int measure = 1; measure < SHAPE.width() && random.nextInt(8) > 0; measure++) {
                table.merge(row, measure, random.nextLong(1L << random.nextInt(41)));
            }
            if (random.nextInt(100) == 0) {
                table.addToSum(row, 1, BigInteger.ONE.shiftLeft(70));
            }
        }
        truth.addAll(table);
        return table;
    }

    private String text() {
        int length = random.nextInt(2_000) == 0 ? 3_000 : random.nextInt(1 + random.nextInt(9));
        return random.ints(length, 0, 9)
                .mapToObj(at -> "ab7.-/é\0\1".substring(at, at + 1))
                .collect(Collectors.joining());
    }

    private List<String> trueRows(KeyRange range) {
        return IntStream.range(0, truth.size())
                .filter(row ->
                        range.contains(truth.keys().get(row), truth.keys().length(row)))
                .mapToObj(row -> describe(truth.keys().get(row), truth, row))
                .sorted()
                .toList();
    }

    private static List<String> rowsOf(List<SortedPage> run, KeyRange range) {
        var rows = new ArrayList<String>();
        for (GroupCursor cursor = new RunCursor(SHAPE, run.iterator(), range); cursor.advance(); ) {
            byte[] key = Arrays.copyOf(cursor.key(), cursor.keyLength());
            assertThat(GroupKeyBuilder.skip(SHAPE.keys(), key)).isEqualTo(key.length);
            rows.add(describe(key, cursor.totals(), 0));
        }
        return rows;
    }

    private static String describe(byte[] key, Totals totals, int row) {
        return HexFormat.of().formatHex(key) + " "
                + List.of(totals.get(row, 0), totals.sum(row, 1), totals.get(row, 2), totals.get(row, 3));
    }
}
