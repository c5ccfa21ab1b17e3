package skycube.outer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.sql.Row;
import skycube.testing.RandomSelect;
import skycube.testing.Slow;

/** Every exact answer is DuckDB's over the records, and every bound holds. {@code -Dseeds=N} runs more random queries. */
class AgainstDuckDbTest {
    private static final int QUERIES_PER_SEED = 20;

    static Stream<String> writtenQueries() throws IOException {
        return Stream.concat(queriesIn("queries.sql"), queriesIn("operators.sql"));
    }

    private static Stream<String> queriesIn(String name) throws IOException {
        try (var file = AgainstDuckDbTest.class.getResourceAsStream(name)) {
            return new String(file.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("--"));
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 6));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (SELECT list_transform([r.d || '!'], lambda D: D || d)[1]), count(*) FROM (SELECT path || 'u' AS d FROM requests) r GROUP BY 1",
                "SELECT list_transform(['x'], R -> r::VARCHAR)[1], count(*) FROM (SELECT path FROM requests) r GROUP BY 1"
            })
    void aParameterThatDuckDbMayTakeForARowOrAnOuterColumnIsRefused(String sql) {
        assertThatThrownBy(() -> Oracle.cut(sql)).hasMessageContaining("a name of its own");
    }

    @ParameterizedTest
    @MethodSource("writtenQueries")
    @Slow
    void aWrittenQueryHasItsMeaningOverManyRecordsAndOverNone(String sql) throws Exception {
        new Oracle(300, 1).check(sql, sql);
        Oracle.withNulls(300, 1).check(sql, sql);
        var empty = new Oracle(0, 1);
        assertThat(empty.answer(sql).rows().count())
                .as(sql)
                .isEqualTo(empty.truth(sql).size());
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void aRandomQueryHasItsMeaning(int seed) throws Exception {
        var random = new SplittableRandom(seed);
        var oracle = new Oracle(seed % 6 == 5 ? seed / 6 % 3 : 120, seed);
        for (int i = 0; i < QUERIES_PER_SEED; i++) {
            String sql = RandomSelect.of(random);
            oracle.check(sql, sql);
            Oracle.withNulls(60, seed).check(sql, sql);
        }
    }

    @Test
    void aQuestionThatBeginsAfterTheNewestSealStillTestsItsTimes() throws Exception {
        var oracle = new Oracle(1, 1);
        var late = new HashMap<>(oracle.sites.records.removeFirst());
        late.put("ts", PlainSites.END + 2_000);
        oracle.sites.records.add(late);
        String sql = "SELECT countif(epoch_ms(ts) > %d AND ts < now()) FROM requests".formatted(PlainSites.END + 1_000);

        var question = new OneTimeQuestion(sql, OptionalLong.of(PlainSites.END), OptionalLong.empty(), 60_000);

        assertThat(Oracle.rowsOf(oracle.product.answer(question, () -> false).answer())
                        .getFirst()
                        .values())
                .containsExactly(new Row.Exact(1L));
    }

    @Test
    void anAggregateOfTheRecordsWithinAnotherSubqueryIsRefused() {
        String sql =
                "SELECT status, (SELECT count(*) FROM meanings m WHERE m.status <= 2 * count(r.status)) FROM requests r GROUP BY 1";

        assertThatThrownBy(() -> Oracle.cut(sql)).hasMessageContaining("in a subquery of their own");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "row_number() OVER ()",
                "n - lag(n) OVER ()",
                "n / sum(n) OVER ()",
                "sum(n) OVER (ROWS UNBOUNDED PRECEDING)",
                "first(n) OVER ()",
                "rank() OVER (ORDER BY n DESC, domain)",
                "n / (SELECT count(*) FROM requests)"
            })
    @Slow
    void theOrderOfASubqueryHoldsInTheQueryAroundIt(String value) throws Exception {
        var oracle = new Oracle(300, 1);
        for (String total : List.of("count(*)", "count(DISTINCT latency_us)")) {
            for (String limit : List.of("", "LIMIT 100")) {
                String sql =
                        "SELECT domain, %s FROM (SELECT domain, %s AS n FROM requests GROUP BY 1 ORDER BY n DESC, 1 %s) LIMIT 2"
                                .formatted(value, total, limit);
                oracle.check(sql, sql);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s UNION ALL SELECT 'all', count(*) FROM requests LIMIT 2",
                "SELECT DISTINCT ON (domain LIKE '%%com') domain FROM %s"
            })
    @Slow
    void theOrderOfASubqueryHoldsInAUnionAllAndUnderDistinctOn(String around) throws Exception {
        String sql =
                around.formatted("(SELECT domain, count(*) AS n FROM requests GROUP BY 1 ORDER BY n DESC, 1 LIMIT 9)");
        new Oracle(300, 1).check(sql, sql);
    }

    @Test
    void theOrderOfTheRecordsChangesNoByte() throws Exception {
        String sql =
                "SELECT upper(domain) AS d, row_number() OVER (ORDER BY count(*) > 5) AS place, avg(bytes / (latency_us + 0.7)) AS rate,"
                        + " list(DISTINCT status) FROM requests GROUP BY d LIMIT 5";
        var oracle = new Oracle(300, 2);
        List<Row> first = Oracle.rowsOf(oracle.answer(sql));

        Collections.shuffle(oracle.sites.records, new Random(3));

        assertThat(Oracle.rowsOf(oracle.answer(sql))).hasSize(5).isEqualTo(first);
    }

    @Test
    @Slow
    void anExpressionThatFailsOnARecordIsNullForIt() throws Exception {
        var oracle = new Oracle(300, 1);
        for (String sql : List.of(
                "SELECT %surl_decode(path)) AS url, count(*) FROM requests GROUP BY url",
                "SELECT count(*) FROM requests WHERE status = 404 OR %sdomain::INTEGER) > 3",
                "SELECT abs(coalesce(%sdomain::INTEGER), -1)) AS n, count(*) FROM requests GROUP BY n",
                "SELECT count(*), sum(%sCAST(domain AS INTEGER))), sum(%1$sbytes * bytes)) FROM requests",
                "SELECT domain, sum(%sCAST(bytes AS INTEGER))), count(%1$sCAST(status AS TINYINT))) FROM requests GROUP BY 1",
                "SELECT count(*) FROM requests WHERE %sNOT CAST(bytes AS INTEGER) < 1000)",
                "SELECT count(*) FROM requests WHERE %sNOT CAST(bytes AS INTEGER) / 2 < 1000)")) {
            oracle.check(sql.formatted("("), sql.formatted("try("));
        }
    }

    /** With a plain try, each of these writes beyond a buffer of the child, which then crashes or answers wrongly. */
    @Test
    void aChoiceThatFailsOnSomeRowsHarmsNeitherItsAnswerNorALookup() throws Exception {
        var oracle = new Oracle(4_000, 1);
        String sql = "SELECT sum(%s) FROM (SELECT latency_us * 20 AS n FROM requests GROUP BY latency_us)";
        for (String choice : List.of("coalesce(n::SMALLINT, -1::HUGEINT)", "nullif(n::SMALLINT::HUGEINT, 11)")) {
            oracle.check(sql.formatted("try(" + choice + ")"), sql.formatted("if(n < 32768, " + choice + ", NULL)"));
            oracle.check("FROM meanings", "VALUES (200, 'fine'), (204, 'fine'), (404, NULL), (999, 'odd')");
        }
    }
}
