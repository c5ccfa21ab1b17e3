package skycube.app.answers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.app.Web;
import skycube.cube.Schema;
import skycube.sql.Row;
import skycube.sql.Rows;
import skycube.testing.Slow;

class RowSelectionRunnerTest {
    private static final List<String> COLUMNS = List.of("name", "n");

    /** Runs hold a few dozen rows here, so each selection takes many passes, and equal rows straddle their ends. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    @Slow
    void pagesTogetherAreAllMatchingRowsInOrder(int seed) {
        var random = new Random(seed);
        List<String> names = List.of("a", "Ab", "ab", "\uffff", "\ud83d\ude00", "", "b".repeat(3_000));
        List<Row> rows = Stream.generate(() -> row(
                        names.get(random.nextInt(names.size())),
                        random.nextInt(9) == 0 ? null : (long) random.nextInt(4)))
                .limit(1_500)
                .toList();
        var selection = new RowSelection(List.of("", "name", "n").get(seed % 3), seed % 2 == 0, seed > 6 ? "ab" : "");
        Rows selected = new RowSelectionRunner(10_000)
                .select("ada", "pin", Answers.listing(rows.toArray(Row[]::new)), COLUMNS, selection);

        var paged = new ArrayList<Row>();
        while (paged.size() < selected.count()) {
            paged.addAll(selected.page(paged.size(), 1 + random.nextInt(100)));
        }

        List<Row> expected = rows.stream()
                .filter(row -> name(row).toLowerCase(Locale.ROOT).contains(selection.search()))
                .sorted(plainOrder(selection))
                .toList();
        assertThat(paged).isEqualTo(expected);
        assertThat(selected.page(77, 50)).isEqualTo(expected.subList(77, 127));
    }

    @Test
    void sumsThatNoDoubleTellsApartAndEstimatesSortByTheirValues() {
        BigInteger huge = BigInteger.TWO.pow(70);
        Row bounded = new Row(List.of(new Row.Exact("c"), new Row.Bounded(9L, 1L, null)), true);
        Rows rows = Answers.listing(
                row("d", 8L), row("b", huge), bounded, row("z", huge.add(BigInteger.ONE)), row("e", null));

        Rows sorted =
                new RowSelectionRunner(10_000).select("ada", null, rows, COLUMNS, new RowSelection("n", true, ""));

        assertThat(sorted.page(0, 10))
                .extracting(RowSelectionRunnerTest::name)
                .containsExactly("z", "b", "c", "d", "e");
    }

    @Test
    void aFirstPageOfMillionsOfRowsTakesOnePassAndTheNextPageNone() {
        var rows = new Answers.Counting(2_000_000);
        var selections = new RowSelectionRunner(1 << 20);
        var largestFirst = new RowSelection("n", true, "");

        List<Row> first = selections
                .select("ada", "pin", rows, List.of("n"), largestFirst)
                .page(0, 1_000);
        List<Row> second = selections
                .select("ada", "pin", rows, List.of("n"), largestFirst)
                .page(1_000, 1_000);

        assertThat(first.getFirst().values()).containsExactly(new Row.Exact(1_999_999L));
        assertThat(second.getLast().values()).containsExactly(new Row.Exact(1_998_000L));
        assertThat(rows.pagesTaken).hasValue(Math.ceilDiv(2_000_000, 2_048));
    }

    @Test
    void aCursorKeepsItsSelectionAndRefusesAnother(@TempDir Path folder) throws Exception {
        var pages = new AnswerPages(() -> Schema.CDN, 10_000_000, new CursorFolder(folder, 10_000_000), () -> 0);
        var request = new PageRequest(3, 2, new RowSelection("n", true, ""));
        JsonNode first = json(pages.first("q", Answers.of(10), request).orElseThrow());
        String cursor = first.get("cursor").asText();

        JsonNode rest = json(pages.next("q", cursor, 100, Answers::unasked));

        assertThat(first.findValuesAsText("n")).containsExactly("7", "6", "5");
        assertThat(rest.findValuesAsText("n")).containsExactly("4", "3", "2", "1", "0");
        assertThat(rest.get("cursor").isNull()).isTrue();
        var another = new PageRequest(3, 0, new RowSelection("n", false, ""));
        assertThatThrownBy(() -> pages.next("q", cursor, another, Answers::unasked, _ -> Answers.unasked()))
                .hasMessageContaining("keeps its own place, sort and search");
        assertThatThrownBy(() -> pages.next("q", cursor.substring(0, cursor.length() - 3), 3, Answers::unasked))
                .hasMessageContaining("unchanged");
    }

    private static Comparator<Row> plainOrder(RowSelection selection) {
        Comparator<String> utf8 = (a, b) -> Arrays.compareUnsigned(a.getBytes(UTF_8), b.getBytes(UTF_8));
        Comparator<Long> numbers = selection.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
        Comparator<Row> ties = Comparator.comparing(RowSelectionRunnerTest::name, utf8)
                .thenComparing(RowSelectionRunnerTest::number, Comparator.nullsLast(Comparator.naturalOrder()));
        return switch (selection.sort()) {
            case "name" ->
                Comparator.comparing(RowSelectionRunnerTest::name, selection.descending() ? utf8.reversed() : utf8)
                        .thenComparing(ties);
            case "n" ->
                Comparator.comparing(RowSelectionRunnerTest::number, Comparator.nullsLast(numbers))
                        .thenComparing(ties);
            default -> (_, _) -> 0;
        };
    }

    private static Row row(String name, Object n) {
        return new Row(List.of(new Row.Exact(name), new Row.Exact(n)), false);
    }

    private static String name(Row row) {
        return (String) ((Row.Exact) row.values().getFirst()).value();
    }

    private static Long number(Row row) {
        return (Long) ((Row.Exact) row.values().getLast()).value();
    }

    private static JsonNode json(AnswerPage page) throws IOException {
        var out = new ByteArrayOutputStream();
        page.writeTo(out);
        return Web.json(out.toString(UTF_8));
    }
}
