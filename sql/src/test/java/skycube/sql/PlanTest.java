package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;

class PlanTest {
    private static final String ERRORS =
            "SELECT domain, count(*) AS hits, count(*) FILTER (WHERE status >= 500) / count(*) AS rate FROM requests ";

    @Test
    void queriesOfOneShapeShareAView() {
        assertThat(Stream.of(
                                ERRORS + "GROUP BY domain",
                                ERRORS
                                        + "WHERE region = 'europe' AND NOT (site = 'fra' OR site LIKE 'a%') GROUP BY domain",
                                ERRORS
                                        + "GROUP BY site, domain HAVING hits > 10 AND rate > 0.1 ORDER BY rate DESC LIMIT 5",
                                "SELECT count(*) FILTER (WHERE NOT 499 >= status) FROM requests GROUP BY domain")
                        .map(sql -> plan(sql).view())
                        .distinct())
                .hasSize(1);
        assertThat(plan("SELECT max(bytes), avg(latency_us) FROM requests").view())
                .isEqualTo(
                        plan("SELECT sum(latency_us), max(bytes) FROM requests").view());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            status BETWEEN 200 AND 202           | status IN (202, 200, 201)
            status > 199 AND status < 299.5      | status BETWEEN 200 AND 299
            domain = 'a' OR domain LIKE 'b'      | domain IN ('b', 'a', 'b')
            domain <> 'a' AND domain != 'b'      | NOT domain IN ('a', 'b')
            NOT (path < '/a' OR status <> 200)   | status = 200 AND path >= '/a'
            status >= 0 AND domain = 'a'         | ((domain = 'a'))
            """)
    void conditionsThatMeanTheSameHaveOneFingerprint(String one, String other) {
        assertThat(plan(ERRORS + "WHERE " + one + " GROUP BY domain").fingerprint())
                .isEqualTo(plan(ERRORS + "where " + other + " group by 1;").fingerprint());
    }

    @Test
    void everyClauseCountsInTheFingerprint() {
        assertThat(Stream.of(
                                "GROUP BY domain",
                                "GROUP BY domain, site",
                                "WHERE site = 'a' GROUP BY domain",
                                "GROUP BY domain LIMIT 3",
                                "GROUP BY domain HAVING hits > 1",
                                "GROUP BY domain HAVING hits > 0.1",
                                "GROUP BY domain ORDER BY hits",
                                "GROUP BY domain ORDER BY hits DESC")
                        .map(rest -> plan(ERRORS + rest).fingerprint()))
                .doesNotHaveDuplicates();
    }

    @Test
    void onlyTestsOfSiteAndRegionRuleASiteOut() {
        var gru = new SiteLocation("gru", "america");
        assertThat(plan(ERRORS + "WHERE region = 'europe' AND status = 200 GROUP BY domain")
                        .covers(gru))
                .isFalse();
        assertThat(plan(ERRORS + "WHERE region = 'europe' OR status = 200 GROUP BY domain")
                        .covers(gru))
                .isTrue();
        assertThat(plan(ERRORS + "WHERE status < 0 GROUP BY domain").covers(gru))
                .isTrue();
    }

    @Test
    void aRollupHasCoarserKeysAndTheSameTotals() {
        Plan plan = plan(
                "SELECT domain AS d, sum(bytes) AS b, status * count(*) AS odd FROM requests GROUP BY domain, status HAVING b > 5");

        Plan rollup = plan.rolledUp(Schema.CDN, 10);

        assertThat(rollup.outputs()).containsExactly("parent_domain", "status_class", "b");
        assertThat(rollup.view().measures()).isEqualTo(plan.view().measures());
        assertThat(rollup.hasHaving()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT count(*) FROM logs                                 | 22 | the only one is requests
            SELECT count(*) FROM requests WHERE staus = 1             | 37 | the columns are ts, event_ts, domain
            SELECT domain, count(*) FROM requests                     |  8 | must be in GROUP BY
            SELECT count(*) FROM requests GROUP BY bytes + 1          | 40 | plain columns
            SELECT sum(ts) FROM requests                              |  8 | take min or max
            SELECT max(ts) - min(ts) FROM requests                    |  8 | this is a time
            SELECT count(*) FROM requests WHERE ts > 1799000000000    | 42 | is a time
            SELECT count(*) FROM requests WHERE bytes > epoch_ms(5)   | 45 | plain number
            SELECT count(*) FROM requests HAVING count(*) > epoch_ms(5) | 38 | this is no time
            SELECT count(*) FROM requests WHERE ts > TIMESTAMP '2027-02-30' | 42 | write a time in UTC
            SELECT count(*) FROM requests GROUP BY date_trunc('month', ts) | 40 | millisecond to week
            SELECT count(*) FROM requests GROUP BY date_trunc('day', bytes) | 58 | is no time
            SELECT count(*) FROM requests GROUP BY time_bucket(INTERVAL 0 SECOND, ts) | 40 | from 1 ms
            SELECT date_trunc('day', ts) AS ts FROM requests GROUP BY ts |  8 | must be in GROUP BY
            SELECT quantile_cont(bytes) FROM requests                 |  8 | quantile_cont(column, p)
            SELECT count(DISTINCT domain) FROM requests               | 14 | DISTINCT is not supported
            SELECT stddev(bytes) FROM requests                        |  8 | no function stddev
            SELECT sum(domain) FROM requests                          | 12 | needs an integer column
            SELECT sum(bytes * 8) FROM requests                       |  8 | do arithmetic outside it
            SELECT count(*) FROM requests WHERE status = '200'        | 46 | plain number
            SELECT count(*) FROM requests WHERE domain = 'a           | 46 | never closed
            SELECT count(*) FROM requests WHERE count(*) > 1          | 37 | belong in HAVING
            SELECT count(*) a, sum(bytes) A FROM requests             | 20 | is taken
            SELECT count(*) FROM requests LIMIT 5 OFFSET 5            | 39 | OFFSET is not supported
            SELECT count(*) FROM requests; DROP TABLE requests        | 32 | unexpected DROP
            SELECT count(*) FROM requests ORDER BY 2                  | 40 | from 1 to 1
            SELECT 1 FROM requests                                    |  8 | needs an aggregate
            SELECT * FROM requests                                    |  8 | unexpected *
            SELECT count(*) * 1e300 FROM requests                     |  8 | range of a double
            SELECT percentile_disc(2) WITHIN GROUP (ORDER BY bytes) FROM requests | 8 | from 0 to 1
            """)
    void whatIsOutsideTheDialectIsRefusedWithItsPlace(String sql, int column, String hint) {
        assertThatThrownBy(() -> plan("-- why\n" + sql))
                .isInstanceOf(SqlException.class)
                .hasMessageStartingWith("line 2, column " + column + ": ")
                .hasMessageContaining(hint);
    }

    @Test
    void hugeOrDeepTextIsRefusedWithoutExhaustingAnything() {
        String doubling = IntStream.range(1, 60)
                .mapToObj(i -> ", a%d + a%1$d AS a%d".formatted(i - 1, i))
                .collect(Collectors.joining());
        for (String value : List.of(
                "(".repeat(30_000) + "1" + ")".repeat(30_000),
                "- ".repeat(30_000) + "1",
                "NOT ".repeat(15_000) + "1",
                "1" + " + 1".repeat(15_000),
                " ".repeat(10_000_000),
                "9".repeat(60_000),
                "1e999999999",
                "count(*) AS a0" + doubling)) {
            assertThatThrownBy(() -> plan("SELECT " + value + " FROM requests")).isInstanceOf(SqlException.class);
        }
    }

    @Test
    void stepsOfTimeShareAViewHoweverTheyAreSpelled() {
        assertThat(Stream.of(
                                "date_trunc('MINUTE', ts)",
                                "time_bucket(INTERVAL 60 SECOND, ts)",
                                "time_bucket(INTERVAL '1 minute', ts, epoch_ms(120000))")
                        .map(key -> plan("SELECT count(*) FROM requests GROUP BY " + key)
                                .view())
                        .distinct())
                .hasSize(1);
    }

    @Test
    void aDeclaredColumnHidesTheTimeOfItsName() {
        var declared = new Column.Field("event_ts", Column.Type.INTEGER, 0, true);

        Plan plan = Plan.compile(
                new Schema("t", List.of(declared), List.of()), "SELECT max(event_ts), max(ts), avg(event_ts) FROM t");

        assertThat(plan.outputTypes())
                .containsExactly(Plan.OutputType.INTEGER, Plan.OutputType.TIMESTAMP, Plan.OutputType.DOUBLE);
    }

    @Test
    void aListOfThousandsIsOneTest() {
        String list = IntStream.range(0, 5_000).mapToObj(i -> "'d" + i + "'").collect(Collectors.joining(","));

        assertThat(plan(ERRORS + "WHERE domain IN (" + list + ") GROUP BY domain")
                        .view()
                        .filter())
                .isInstanceOfSatisfying(
                        Filter.In.class, in -> assertThat(in.values()).hasSize(5_000));
    }

    private static Plan plan(String sql) {
        return Plan.compile(Schema.CDN, sql);
    }
}
