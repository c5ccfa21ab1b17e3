package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.testing.Slow;

/** Odd literals, names and comments in every clause. What both we and DuckDB accept must have the same rows. */
class SpellingsAgainstDuckDbTest {
    private static final SiteLocation FRA = new SiteLocation("fra", "europe");
    /** No two groups by status tie in count, bytes or latency. */
    private static final List<Request> REQUESTS = List.of(
            new Request("a.com", "/ab", 200, (1L << 40) - 1, 1, FRA),
            new Request("a.com", "/a\u00a0b", 200, 5, 2, FRA),
            new Request("b.com", "/a\\b", 200, 7, 0, FRA),
            new Request("b.com", "/a%", 404, 5, 9, FRA),
            new Request("B.com", "/a\0b", 500, 1, 3, FRA),
            new Request("", "/\ud83d\ude00", 500, 2, 4, FRA));

    private static final List<String> NUMBERS = List.of(
            "1",
            "2",
            "+2",
            "-2",
            "- -2",
            "-(-2)",
            "+(2)",
            "(2)",
            "((1))",
            "2.",
            "2.0",
            "02",
            "0_2",
            "2e0",
            "2.e0",
            "-0",
            "-0.0",
            "-0e0",
            "1+1",
            ".5",
            "0.1",
            "1e-1",
            "0.3",
            "1e-400",
            "5",
            "4.9999999999999999999",
            "5.0000000000000000001",
            "1099511627774.99999",
            "1099511627775.00001",
            "1099511627787.00001",
            "2.0000000000000001",
            "0.12345678901234567890123",
            "0.00000000000000000000007",
            "123456.789012345",
            "0.9007199254740993",
            "1.1234567890123457",
            "9007199254740993",
            "9007199254740993.5",
            "9223372036854775808",
            "12345678901234567890123456789012345678",
            "0.999999999999999999999999999999999999");

    private static final String BY_STATUS = "SELECT status, count(*) AS n FROM requests GROUP BY status ";

    @Test
    @Slow
    void numbersMeanTheSame() throws SQLException {
        var single = fill(
                NUMBERS,
                BY_STATUS + "ORDER BY @, 1",
                BY_STATUS + "ORDER BY @ DESC, 1",
                BY_STATUS + "ORDER BY 1 LIMIT @",
                BY_STATUS + "HAVING n * 0.1 = @ OR n = @ ORDER BY 1",
                "SELECT status, status_class FROM requests GROUP BY @, 1 ORDER BY 1",
                "SELECT count(*) * 0 + @ FROM requests",
                "SELECT count(*) / @, @ / count(*), @ * 1e0 FROM requests",
                "SELECT count(*) * @ FROM requests",
                "SELECT max(bytes) * @ FROM requests",
                "SELECT sum(bytes) * @ FROM requests",
                "SELECT sum(bytes) * @ / 7 FROM requests",
                "SELECT max(bytes) * @ / 7 FROM requests",
                "SELECT (sum(bytes) + @) / 1 FROM requests",
                "SELECT avg(bytes) * @ FROM requests",
                "SELECT percentile_disc(@) WITHIN GROUP (ORDER BY latency_us) FROM requests",
                "SELECT percentile_disc(@) WITHIN GROUP (ORDER BY latency_us DESC) FROM requests",
                "SELECT count(*) FROM requests WHERE bytes <= @",
                "SELECT count(*) FROM requests WHERE @ = bytes OR latency_us = @");
        var pairs = NUMBERS.stream()
                .flatMap(other -> fill(
                                NUMBERS,
                                "SELECT count(*) FROM requests WHERE bytes IN (@, #)",
                                "SELECT count(*) FROM requests WHERE bytes NOT BETWEEN # AND @",
                                BY_STATUS + "HAVING sum(bytes) IN (@, #) ORDER BY 1",
                                BY_STATUS + "HAVING n BETWEEN @ AND # ORDER BY 1")
                        .map(sql -> sql.replace("#", other)));

        assertSameOrRefused(Stream.concat(single, pairs), 3_000);
    }

    @Test
    void namesMeanTheSame() throws SQLException {
        var names = List.of(
                "x",
                "status",
                "\"STATUS\"",
                "bytes",
                "status_class",
                "requests",
                "rowid",
                "last",
                "day",
                "user",
                "current_date",
                "count",
                "e",
                "\"1\"",
                "\"count_star()\"",
                "\"\u017ftatus\"");
        String select = "SELECT status AS s, count(*) AS @ FROM requests GROUP BY 1 ";

        assertSameOrRefused(
                fill(
                        names,
                        select + "ORDER BY @, 1",
                        select + "ORDER BY (@), 1",
                        select + "ORDER BY +@, 1",
                        select + "ORDER BY -@, 1",
                        select + "ORDER BY @ + 0, 1",
                        select + "ORDER BY status, 1",
                        select + "HAVING @ > 2 ORDER BY 1",
                        select + "HAVING status > 2 ORDER BY 1",
                        select + "HAVING max(bytes) > 5 ORDER BY max(bytes), 1",
                        "SELECT status AS s, count(*) @, @ * 2 AS y FROM requests GROUP BY 1 ORDER BY 1",
                        "SELECT status AS s, @ * 2 AS y, count(*) @ FROM requests GROUP BY 1 ORDER BY 1",
                        "SELECT status AS @, count(*) FROM requests GROUP BY @ ORDER BY 2",
                        "SELECT count(*) AS @, status AS s FROM requests WHERE status > 200 GROUP BY s ORDER BY 2",
                        "SELECT count(*), 1 @ FROM requests",
                        "SELECT count(*), 1.5@ FROM requests",
                        "SELECT count(*), 1.@ FROM requests"),
                100);
    }

    @Test
    void commentsAndTextsMeanTheSame() throws SQLException {
        var comments = List.of(
                "",
                "/* */",
                "/**/",
                "/*/ */",
                "/* /* */",
                "/* /*/",
                "/* /* */ */",
                "/* -- */",
                "/* ' */",
                "/* \" */",
                "/* $$ */",
                "-- /*\n",
                "-- '\n",
                "--\r",
                "--\f",
                "--\u2028",
                "/* \0 */",
                "-- \0\n",
                "/*+ */");
        var tests = List.of(
                "status = 404",
                "status>-1",
                "status<>-1",
                "status<+404",
                "path = '/a\u00a0b'",
                "path = '/a\0b'",
                "path > '/a\0b'",
                "path LIKE '/a\\b'",
                "path LIKE '/a\\%'",
                "path LIKE '/_'",
                "path LIKE '%\u00a0%'",
                "domain < 'a'",
                "domain LIKE ''",
                "path = '/*' OR path <> '*/'",
                "NOT path NOT IN ('--', '/a b')");

        assertSameOrRefused(
                tests.stream()
                        .flatMap(test -> fill(
                                        comments,
                                        "SELECT count(*) FROM requests @ WHERE #",
                                        "SELECT count(*) FROM requests @ WHERE # -- */",
                                        "SELECT count(*) FROM requests WHERE status <@ 500 AND #")
                                .map(sql -> sql.replace("#", test))),
                400);
    }

    private static Stream<String> fill(List<String> fillers, String... templates) {
        return Stream.of(templates).flatMap(template -> fillers.stream().map(filler -> template.replace("@", filler)));
    }

    /** @param leastCompared so that the test cannot pass by refusing everything */
    private static void assertSameOrRefused(Stream<String> texts, int leastCompared) throws SQLException {
        var differences = new ArrayList<String>();
        int compared = 0;
        try (var duck = new Duck()) {
            duck.load(REQUESTS);
            for (String sql : texts.toList()) {
                try {
                    Plan plan = Plan.compile(Schema.CDN, sql);
                    var ours = plan.evaluate(Knowledge.exact(plan, REQUESTS)).page(0, 100).stream()
                            .map(row -> shown(row.values(), value -> ((Row.Exact) value).value()))
                            .toList();
                    var theirs = duck.rows(sql).stream()
                            .map(row -> shown(row, value -> value))
                            .toList();
                    compared++;
                    if (!ours.equals(theirs)) {
                        differences.add(sql + " gives " + ours + ", and in DuckDB " + theirs);
                    }
                } catch (SqlException | SQLException _) {
                    // One of the two refuses it, so it has no second meaning.
                }
            }
        }
        assertThat(String.join("\n", differences)).isEmpty();
        assertThat(compared).isGreaterThanOrEqualTo(leastCompared);
    }

    /** A decimal is shown as the nearest double, and zero has no sign. */
    private static <T> List<String> shown(List<T> row, Function<T, Object> value) {
        return row.stream()
                .map(value)
                .map(it -> switch (it) {
                    case BigDecimal decimal when decimal.scale() > 0 -> Double.toString(decimal.doubleValue());
                    case Double number -> Double.toString(number + 0.0);
                    case null, default -> String.valueOf(it);
                })
                .toList();
    }
}
