package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.hub.model.Answer;
import skycube.outer.cut.CutQuery;
import skycube.sql.Plan;
import skycube.sql.Row;

/** Aggregates that need further keys, which must not multiply each other's keys, and must have bounds. */
class PartLayoutTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        count(*), count(DISTINCT path) FROM requests GROUP BY status                     | [[status, path]]
        count(DISTINCT path), count(DISTINCT status) FROM requests                       | [[path, status]]
        count(DISTINCT path), count(DISTINCT domain) FROM requests GROUP BY status       | [[status, path], [status, domain]]
        count(DISTINCT path), median(latency_us) FROM requests GROUP BY status           | [[status], [status, path]]
        median(latency_us) FROM requests GROUP BY ROLLUP (domain, status)                | [[domain, status], [], [domain]]
        arg_max(path, latency_us), last(path ORDER BY ts) FROM requests GROUP BY status  | [[status, path]]
        count(DISTINCT status), max(bytes) FILTER (ts < '2001-01-01') FROM requests      | [[status]]
        site, min(bytes + 1) FILTER (ts < '2001-01-01') FROM requests GROUP BY site      | [[site]]
        """)
    void eachPartHasOnlyTheKeysThatItsAggregatesNeed(String query, String keys) throws Exception {
        assertThat(Oracle.cut("SELECT " + query).parts().stream()
                        .map(part -> Plan.compile(Schema.CDN, part).groupBy().stream()
                                .map(Column::name)
                                .toList())
                        .toList())
                .hasToString(keys);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(DISTINCT latency_us)",
                "round(sum(bytes) / count(DISTINCT latency_us), 1)",
                "count(DISTINCT latency_us) + count(DISTINCT bytes)"
            })
    void aDistinctCountHasBothBoundsWhileSitesWithholdValues(String value) throws Exception {
        String sql = "SELECT " + value + " FROM requests GROUP BY site";
        var oracle = new Oracle(300, 1);
        oracle.check(sql, sql);
        oracle.sites.blur = new SplittableRandom(1);

        assertThat(Oracle.rowsOf(oracle.answer(sql)))
                .hasSize(3)
                .noneMatch(Row::maybe)
                .allMatch(row -> row.values().getFirst() instanceof Row.Bounded(var _, Number _, Number _));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "status // 100",
                "upper(region)",
                "meaning",
                "strftime(ts, '%Y-%m-%d %H:%M')",
                "DATE_TRUNC('hour', event_ts) + INTERVAL '5 minutes' * FLOOR(EXTRACT(MINUTE FROM event_ts) / 5)"
            })
    void aPercentileKeepsItsHistogramHoweverItsGroupsAreSpelled(String group) throws Exception {
        String sql =
                "SELECT " + group + ", median(latency_us) FROM requests LEFT JOIN meanings USING (status) GROUP BY 1";

        assertThat(Oracle.cut(sql).parts()).singleElement().asString().contains("percentile_cont");
        new Oracle(300, 1).check(sql, sql);
    }

    @Test
    void distinctValuesAreCountedOnTheirWayToTheOuterSql() throws Exception {
        CutQuery cut =
                Oracle.cut("SELECT site, count(DISTINCT bytes), sum(bytes), max(ts) FROM requests GROUP BY site");
        Answer part = new PlainSites(2_000, 1)
                .answer(Plan.compile(Schema.CDN, cut.parts().getFirst()), PlainSites.SPAN);

        assertThat(part.rows().count()).isGreaterThan(1_000);
        assertThat(new PartRows(part.rows(), cut.merges().getFirst(), false))
                .toIterable()
                .hasSize(3);
    }

    @Test
    void sitesSortRecordsByTheFunctionsOfACollation() throws Exception {
        assertThat(Oracle.cut("SELECT path FROM requests ORDER BY path COLLATE NOACCENT.NOCASE LIMIT 3")
                        .parts())
                .singleElement()
                .asString()
                .containsSubsequence("ORDER BY", "lower(strip_accents(path))");
    }

    @Test
    void readsTakeNoPartsToSaveBytesIfLaterReadsNeedThem() throws Exception {
        String sql = IntStream.range(0, 16).mapToObj("""
                        (SELECT domain, %1$d AS size, count(*) AS n, count(DISTINCT path) FROM requests
                         WHERE bytes > %1$d * 10 GROUP BY 1 ORDER BY n DESC, domain LIMIT 2)"""::formatted).collect(Collectors.joining(" UNION ALL "));

        new Oracle(100, 1).check(sql, sql);
    }
}
