package skycube.outer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.Schema;
import skycube.duckdb.DuckDbException;
import skycube.outer.cut.QueryCutter;
import skycube.sql.SqlException;

/** In these queries, {@code ^} marks the place that the refusal must name. */
class RefusalsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT path FROM ^requests | Add a LIMIT
            SELECT path FROM requests ORDER BY ^upper(path COLLATE NOCASE) LIMIT 3 | ends the term
            SELECT upper(path) FROM requests LIMIT ^10001 | Add a LIMIT
            SELECT (SELECT path FROM ^requests) | Add a LIMIT
            SELECT ^uniq(path) FROM requests | count(DISTINCT x)
            SELECT ^domain, count(*) FROM requests | min(domain)
            SELECT count(*) FROM requests WHERE ts ^> 1799000000000 | epoch_ms(
            SELECT path, ^row_number() OVER (ORDER BY ts) FROM requests LIMIT 5 | Apply it to totals
            SELECT count(*) FROM requests a JOIN ^requests b USING (path) | Aggregate one side
            SELECT count(*) FROM owners ^ANTI JOIN requests USING (domain) | in a subquery, and join that
            SELECT count(*) FROM (SELECT path FROM ^requests UNION ALL SELECT domain FROM requests) | Aggregate on each side
            SELECT count(*) FROM (SELECT ^unnest(string_split(path, '/')) FROM requests) | unnest above
            SELECT max(^COLUMNS('bytes')) FROM requests | name the columns
            SELECT count(*) FROM requests WHERE ^random() < 0.1 | no one answer
            SELECT count(*) FROM ^requests TABLESAMPLE 10% | no one answer
            SELECT count(*) FROM requests WHERE status = ^'x' | cannot be read as BIGINT
            SELECT countif(status IN (200, ^'x')) FROM requests | cannot be read as BIGINT
            SELECT count(*) FROM requests WHERE ts > ^'yesterday noon' | cannot be read as TIMESTAMP
            SELECT ^first(path) FROM requests | first(x ORDER BY
            SELECT count(*) FROM ^read_csv('secret.csv') | PUT /v1/lookups
            SELECT * FROM ^'secret.csv' | there is no table secret.csv
            SELECT * FROM ^duckdb_settings | there is no table
            SELECT * FROM ^query('SELECT 1') | could reach files
            SELECT ^current_setting('threads') | reaches outside
            SELECT ^pg_get_viewdef(1) | reaches outside
            SELECT ^sleep_ms(100000) | no one answer
            SELECT path FROM requests WHERE ^duckdb('random() < 0.5', path) LIMIT 1 | does not exist
            ^SELECT 1; SELECT 2 | one SELECT
            ^COPY requests TO 'out.csv' | one SELECT
            SELECT ts ^AT TIME ZONE 'Europe/Berlim', count(*) FROM requests GROUP BY 1 | Europe/Berlin
            SELECT count(*) FROM requests WHERE ts > now() ^- INTERVAL '1 huor' | fails for every record
            SELECT count(*) FROM requests WHERE bytes < 5 * 1024 * 1024 ^* 1024 | Overflow
            SELECT lower(domain) FROM requests GROUP BY 1 HAVING sum(bytes) < 5242880 ^* 1024 | Overflow
            SELECT max(^left(path, 'x')) FROM requests | fails for every record
            ^INSTALL httpfs | one SELECT
            SELECT 'é', ^stauts, count() FROM requests GROUP BY ALL | there is no column stauts; the records' columns are ts,
            SELECT 'é', count() FROM requests GROUP ^domain | syntax error
            SELECT path FROM requests WHERE ^domain IN (SELECT domain FROM owners) LIMIT 5 | Write the values out
            """)
    void aRefusalNamesItsPlaceAndAWayOut(String marked, String advice) {
        var refusal = catchThrowableOfType(SqlException.class, () -> Oracle.cut(marked.replace("^", "")));

        assertThat(refusal).hasMessageContaining(advice);
        assertThat(refusal.column())
                .as(refusal.getMessage())
                .isBetween(marked.indexOf('^') + 1, marked.indexOf('^') + 1 + slackFor(marked));
    }

    /** DuckDB places an IN at its keyword, and not at its subject. */
    private static int slackFor(String marked) {
        return marked.contains("^domain IN") ? "domain ".length() : 0;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT count() FROM requests WHERE ts > now() - INTERVAL 1 MINUTE | now() under an aggregation
            SELECT countif(ts::DATE = current_date) FROM requests | now() under an aggregation
            SELECT upper(path) FROM requests LIMIT 5 | cannot list records
            """)
    void aStandingQueryMayDoLess(String sql, String problem) throws Exception {
        try (var session = Oracle.POOL.open(60_000, () -> false)) {
            assertThatThrownBy(() -> QueryCutter.standing(session, Schema.CDN, Oracle.CATALOG, sql, _ -> true))
                    .hasMessageContaining(problem);
        }
    }

    @Test
    void aQueryThatDoublesWithEachStepIsRefusedBeforeItFillsTheHeap() {
        String doubling = IntStream.range(0, 60)
                .mapToObj(i -> ", t%d AS (SELECT x + x AS x FROM t%d)".formatted(i + 1, i))
                .collect(joining());
        String twice = IntStream.range(0, 60)
                .mapToObj(i -> ", t%d AS (FROM t%d UNION ALL FROM t%2$d)".formatted(i + 1, i))
                .collect(joining());

        for (String steps : List.of(doubling, twice)) {
            assertThatThrownBy(() -> Oracle.cut(
                            "WITH t0 AS (SELECT bytes AS x FROM requests)" + steps + " SELECT sum(x) FROM t60"))
                    .isInstanceOf(SqlException.class)
                    .hasMessageContaining("too large");
        }
    }

    @Test
    void aLargeValueThatIsUsedOftenIsRefusedBeforeItIsCopied() {
        String steps = IntStream.range(0, 12)
                .mapToObj(i -> ", t%d AS (SELECT x || x AS x FROM t%d)".formatted(i + 1, i))
                .collect(joining());
        String sql = "WITH t0 AS (SELECT path AS x FROM requests)" + steps + " SELECT " + "max(x), ".repeat(3_000)
                + "1 FROM t12";

        assertThatThrownBy(() -> Oracle.cut(sql))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("too large");
    }

    @Test
    void aConstantMayFailInABranchThatAConstantRulesOut() {
        String sql = "SELECT count(*) FROM requests WHERE CASE WHEN '%s' = '' THEN true ELSE status = '%<s'::INT END";

        assertThatCode(() -> Oracle.cut(sql.formatted(""))).doesNotThrowAnyException();
        assertThatThrownBy(() -> Oracle.cut(sql.formatted("x"))).hasMessageContaining("fails for every record");
    }

    @Test
    void aLongTextThatIsDoubledOftenIsRefusedBeforeItIsPrinted() {
        String text = "'" + "x".repeat(60_000) + "'";
        String steps = IntStream.range(0, 11)
                .mapToObj(i -> ", t%d AS (SELECT x || x AS x FROM t%d)".formatted(i + 1, i))
                .collect(joining());

        for (String sql : List.of(
                "SELECT " + "nullif(".repeat(12) + text + ", '')".repeat(12),
                "WITH t0 AS (SELECT path || " + text + " AS x FROM requests)" + steps + " SELECT max(x) FROM t11")) {
            assertThatThrownBy(() -> Oracle.cut(sql))
                    .isInstanceOf(SqlException.class)
                    .hasMessageContaining("too large");
        }
    }

    @Test
    void aRecursiveQuerysNameHidesNoTableOfTheChild() {
        assertThatThrownBy(
                        () -> Oracle.cut(
                                "WITH RECURSIVE duckdb_tables AS (SELECT sql FROM duckdb_tables UNION SELECT '') FROM duckdb_tables"))
                .hasMessageContaining("does not exist");
        assertThatThrownBy(
                        () -> Oracle.cut(
                                "WITH RECURSIVE \"_staging.t0\" AS (SELECT c0 FROM _staging.t0 UNION SELECT '') FROM \"_staging.t0\""))
                .hasMessageContaining("there is no table _staging.t0");
    }

    @Test
    void aListOfThousandsOfValuesIsServed() throws Exception {
        String values = IntStream.range(0, 5_000).mapToObj(n -> "'d" + n + "'").collect(joining(","));
        String sql = "SELECT upper(site), countif(status = 200) FROM requests WHERE domain IN ('a.com'," + values
                + ") GROUP BY site";

        new Oracle(100, 1).check(sql, sql);
    }

    @Test
    void aQueryThatWantsAllMemoryCostsNoOther() throws Exception {
        var oracle = new Oracle(10, 1);

        assertThatThrownBy(() -> oracle.answer("SELECT length(repeat('x', count(*) * 300000000)) FROM requests"))
                .isInstanceOfSatisfying(
                        DuckDbException.class, e -> assertThat(e.kind()).isEqualTo(DuckDbException.Kind.TOO_LARGE));
        oracle.check("SELECT format_bytes(count(*)) FROM requests", "SELECT format_bytes(count(*)) FROM requests");
    }
}
