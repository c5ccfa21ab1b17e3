package skycube.outer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.duckdb.TypedColumn;

class LookupTableTest {
    private static final String CLEAN =
            "id,zip,price,since,ok,note\n1,007,2,2027-01-01,true,\"a, \"\"b\"\"\"\n2,100,0.5,,false,é\n";

    @Test
    void eachColumnHasTheFirstTypeThatAllItsValuesFit() {
        LookupTable table = tableOf(CLEAN);

        assertThat(table.columns())
                .extracting(TypedColumn::type)
                .containsExactly("BIGINT", "VARCHAR", "DOUBLE", "DATE", "BOOLEAN", "VARCHAR");
        assertThat(rowsOf(table))
                .containsExactly(
                        List.of(1L, "007", 2.0, 1_798_761_600_000L, true, "a, \"b\""),
                        Arrays.asList(2L, "100", 0.5, null, false, "é"));
    }

    @Test
    void aFileAsASpreadsheetSavesItIsTheSameTable() {
        String saved = "\ufeff" + CLEAN.replace("\n", "\r\n").replace("id,zip", "id, zip") + "\r\n";

        assertThat(tableOf(saved).columns()).isEqualTo(tableOf(CLEAN).columns());
        assertThat(rowsOf(tableOf(saved))).isEqualTo(rowsOf(tableOf(CLEAN)));
        assertThat(rowsOf(tableOf(CLEAN.strip()))).isEqualTo(rowsOf(tableOf(CLEAN)));
        assertThat(tableOf(saved).csv()).isEqualTo(saved.getBytes(UTF_8));
    }

    @Test
    void aSpaceAtTheStartOfALineIsPartOfItsValue() {
        LookupTable table = tableOf("\nk,n\na,1\n\n  \r\n a,2\n\"x\n\ny\",3\n ");

        assertThat(rowsOf(table)).containsExactly(List.of("a", 1L), List.of(" a", 2L), List.of("x\n\ny", 3L));
        assertThat(rowsOf(tableOf("k\n 1\n\n\" \"\n"))).containsExactly(List.of(" 1"), List.of(" "));
    }

    @Test
    void aRowThatASpreadsheetHasEmptiedIsSkipped() {
        LookupTable table = tableOf("k,n\na,1\n,\n,2\n");

        assertThat(rowsOf(table)).containsExactly(List.of("a", 1L), Arrays.asList(null, 2L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"k,n\n\"\",\"\"\na,\n", "k,n\r\na,\r\n\"\",", "k\na\n\"\"\n"})
    void aRowWhoseEmptyFieldsAreQuotedIsSkipped(String csv) {
        LookupTable table = tableOf(csv);

        assertThat(rowsOf(table)).singleElement().extracting(List::getFirst).isEqualTo("a");
        assertThat(table.rowCount()).isOne();
    }

    @Test
    void anUploadOfTheLastReleaseKeepsItsMeaning() {
        byte[] content = LookupTable.encode("k\n a\n".getBytes(UTF_8));

        assertThat(rowsOf(new LookupTable(Arrays.copyOf(content, content.length - 1))))
                .containsExactly(List.of("a"));
    }

    @Test
    void twoSpellingsOfOneValueAreNotUnique() {
        LookupTable table = tableOf("n,t\n1,2027-01-01 00:00:00\n1.0,2027-01-01T00:00:00\n");

        assertThat(List.of(table.isUnique("n"), table.isUnique("t"))).containsExactly(false, false);
    }

    @Test
    void aColumnIsUniqueOnlyIfNoValueComesTwice() {
        LookupTable table = tableOf("a,b\n1,x\n2,x\n");

        assertThat(List.of(table.isUnique("a"), table.isUnique("b"))).containsExactly(true, false);
    }

    @Test
    void aBadFileIsRefusedWithItsCause() {
        Map.of(
                        "",
                        "first line",
                        "a,A\n",
                        "each differently",
                        "a,b,\n1,2,\n",
                        "column 3 has no name in the first line; name it, or remove it. A comma at the end",
                        "a,b\n1,2\n\"\", \n",
                        "line 3 has only empty fields and spaces",
                        "a,b\n\"\", \"\"\n",
                        "line 2 has only empty fields and spaces",
                        "a;b\n1;2\n",
                        "semicolons",
                        "a,b\n1,2\n3\n",
                        "line 3 has 1 fields",
                        "a\n\"open\n",
                        "is not CSV")
                .forEach((csv, cause) -> assertThatThrownBy(() -> tableOf(csv))
                        .isInstanceOf(IllegalArgumentException.class)
                        .hasMessageContaining(cause));
        for (var charset : List.of(StandardCharsets.UTF_16, StandardCharsets.ISO_8859_1)) {
            assertThatThrownBy(() -> LookupTable.encode(CLEAN.getBytes(charset)))
                    .hasMessageContaining("not UTF-8");
        }
    }

    private static LookupTable tableOf(String csv) {
        return new LookupTable(LookupTable.encode(csv.getBytes(UTF_8)));
    }

    private static List<List<?>> rowsOf(LookupTable table) {
        return StreamSupport.stream(
                        table.rows(OptionalLong.empty(), OptionalLong.empty()).spliterator(), false)
                .toList();
    }
}
