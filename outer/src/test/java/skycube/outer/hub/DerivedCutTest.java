package skycube.outer.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.Schema;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.DerivedCut;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.RowLocations;
import skycube.outer.cut.SourceTable;
import skycube.sql.Plan;
import skycube.sql.SqlException;
import skycube.testing.Slow;

/** What the cut of a standing query over answers finds out about it. */
class DerivedCutTest {
    private static final DuckDbPool POOL = new DuckDbPool(DuckDbPool.Limits.of(1));
    private static final Plan HEALTH = Plan.compile(
            Schema.CDN,
            "SELECT site, domain, count(*) AS hits, count(*) FILTER (WHERE status >= 500) AS errors, avg(bytes) AS mean, max(bytes) AS top, min(bytes) AS least, quantile_disc(bytes, 0.99) AS p99, max(bytes) - min(bytes) AS spread FROM requests GROUP BY site, domain");
    private static final String RECENT = "window_end > now() - INTERVAL 5 MINUTE";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        true  | domain hits        | SELECT domain, sum(hits) FROM answers.h GROUP BY 1
        true  | domain hits errors | SELECT domain, sum(errors) FILTER (r) / sum(hits) FROM (SELECT *, RECENT AS r FROM answers.h WHERE final) GROUP BY ALL
        true  | hits               | SELECT sum(CASE WHEN RECENT THEN hits_high ELSE 0 END) FROM answers.h
        true  | site domain mean   | SELECT max(mean), count(DISTINCT domain) FROM answers.h WHERE answers.h.site LIKE 'a%'
        true  | domain hits        | SELECT k, sum(hits), max(x) FROM (VALUES ('a', 1)) v(k, x) JOIN answers.h ON k = domain GROUP BY 1
        true  | hits errors        | SELECT (SELECT sum(hits) FROM answers.h WHERE RECENT) / (SELECT sum(errors) FROM answers.h)
        false | hits               | SELECT sum(hits), max(hits) FROM answers.h
        false | hits               | SELECT sum(hits), count(hits) FROM answers.h
        false | mean               | SELECT sum(mean) FROM answers.h
        false | hits errors        | SELECT sum(hits * errors) FROM answers.h
        false | hits errors        | SELECT sum(hits) FROM answers.h WHERE errors > 0
        false | hits               | SELECT sum(CASE WHEN RECENT THEN hits ELSE 1 END) FROM answers.h
        false | hits               | SELECT sum(DISTINCT hits) FROM answers.h
        false | hits               | SELECT sum(hits) FROM answers.h GROUP BY hour(window_start)
        false | hits               | SELECT sum(hits) FROM answers.h WHERE window_end > window_start
        false | hits               | SELECT sum(hits) FROM (SELECT hits FROM answers.h ORDER BY 1 LIMIT 3)
        false | hits               | SELECT sum(hits) FROM answers.h WHERE EXISTS (SELECT 1 WHERE hits > 3)
        false | hits               | SELECT sum(hits) FROM answers.h, range(hits::INT)
        false | hits               | SELECT sum(hits) FROM answers.h UNION ALL SELECT hits FROM answers.h
        false | domain hits        | SELECT sum(a.hits) FROM answers.h a JOIN answers.h b USING (domain)
        false | site domain hits errors mean top least p99 spread | FROM answers.h
        """)
    @Slow
    void windowsAreMergedBeforehandOnlyWhereThatCannotChangeTheResult(boolean isMerged, String read, String sql)
            throws Exception {
        DerivedCut.Source source = cut(sql).sources().sources().getFirst();

        assertThat(source.merges().isEmpty()).isNotEqualTo(isMerged);
        assertThat(source.read().stream()
                        .map(place -> source.columns().get(place).name()))
                .containsExactly(read.split(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        false | sum(errors) > 100
        false | sum(errors) / sum(hits) > 0.1 AND sum(errors) FILTER (RECENT) / sum(hits) FILTER (RECENT) > 0.1
        false | sum(errors) FILTER (RECENT) > 0.1 * sum(hits) FILTER (RECENT)
        true  | sum(hits) < 100
        true  | sum(hits) FILTER (RECENT) < 0.5 * sum(hits) FILTER (NOT RECENT AND window_end > now() - INTERVAL 1 HOUR)
        true  | sum(hits) FILTER (RECENT) < 0.5 * sum(hits) FILTER (NOT RECENT)
        true  | sum(hits) FILTER (RECENT) / sum(hits) < 0.01
        true  | sum(hits) < 0.5 * (SELECT sum(hits) FROM answers.h WHERE NOT RECENT)
        false | max(mean) > 100
        false | avg(mean) FILTER (RECENT) > 100
        false | max(top) > 100 AND max(p99) > 100
        true  | max(top) < 100
        true  | min(top) > 100
        true  | max(least) > 100
        true  | max(mean) < 100
        true  | max(spread) > 100
        false | max(errors) > 100 AND countif(errors > 10) >= 3
        false | max(errors / hits) > 0.1 AND bool_or(errors > 5)
        false | sum(CASE WHEN RECENT THEN errors ELSE 0 END) / sum(hits) FILTER (RECENT AND site = 'a') > 0.1
        true  | max(hits) > 3 * min(hits)
        true  | max(hits) > 1.25 * avg(hits)
        true  | max(hits) > 1.25 * sum(hits) / count(*)
        true  | max(hits) - min(hits) > 800
        true  | max(hits) FILTER (NOT RECENT) > 2 * max(hits) FILTER (RECENT)
        true  | stddev(hits) > 100
        true  | median(hits) > 2 * quantile_disc(hits, 0.1)
        true  | sum(hits * hits) * count(*) > 2 * sum(hits) * sum(hits)
        true  | sum(100 / hits) > 5
        true  | sum(CASE WHEN RECENT THEN 0 ELSE hits END) > 4 * sum(CASE WHEN RECENT THEN hits END)
        true  | sum(CASE WHEN RECENT THEN -hits ELSE hits END) > 100
        true  | coalesce(sum(hits - errors) FILTER (RECENT), 0) / greatest(sum(hits) FILTER (RECENT), 1) < 0.9
        false | coalesce(sum(hits - errors), 0) / greatest(sum(hits), 1) < 0.9
        false | coalesce(sum(errors) FILTER (RECENT), 0) / greatest(sum(hits) FILTER (RECENT), 1) > 0.1
        """)
    @Slow
    void aRuleWaitsForCompleteWindowsIfAnOpenOneOrAMissingSiteCanMakeItTrue(boolean waits, String having)
            throws Exception {
        CutQuery cut = cut("SELECT domain FROM answers.h GROUP BY domain HAVING " + having)
                .cut();

        assertThat(cut.membership().hasUpperLimit()).isEqualTo(waits);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        true  | SELECT domain FROM (SELECT *, RECENT AS r FROM answers.h) GROUP BY 1 HAVING sum(hits) FILTER (r) < sum(hits) FILTER (NOT r) / 4
        true  | WITH h AS (FROM answers.h) SELECT 1 WHERE (SELECT sum(hits) FROM h WHERE RECENT) < (SELECT sum(hits) FROM h WHERE NOT RECENT) / 4
        true  | FROM answers.h QUALIFY hits > 3 * avg(hits) OVER (PARTITION BY site, domain)
        true  | FROM answers.h QUALIFY hits > 0.5 * sum(hits) OVER (PARTITION BY site, domain)
        true  | FROM answers.h QUALIFY hits > 2 * lead(hits) OVER (PARTITION BY site, domain ORDER BY window_end)
        true  | SELECT domain FROM (SELECT domain, RECENT AS r, sum(hits) AS n FROM answers.h GROUP BY ALL) GROUP BY 1 HAVING max(n) > 3 * min(n)
        true  | SELECT domain FROM answers.h WHERE RECENT OR final AND window_end < now() GROUP BY 1 HAVING sum(hits) FILTER (RECENT) < sum(hits) FILTER (window_end < now()) / 2
        true  | SELECT domain FROM (SELECT *, RECENT AS r, window_end < now() AS o FROM answers.h) GROUP BY 1 HAVING sum(hits) FILTER (r AND (r OR o)) < sum(hits) FILTER (r OR o) / 2
        false | FROM answers.h WHERE errors > 0.1 * hits
        false | FROM answers.h QUALIFY hits > 0.5 * sum(hits) OVER (PARTITION BY window_end)
        true  | SELECT coalesce(sum(hits - errors), 0) / greatest(sum(hits), 1) AS share FROM answers.h WHERE domain = 'a' HAVING share < 0.9
        true  | FROM (SELECT coalesce(sum(hits - errors) / sum(hits), 0) < 0.9 AS is_low FROM answers.h) WHERE is_low
        false | SELECT coalesce(sum(hits - errors), 0) / greatest(sum(hits), 1) AS share FROM answers.h HAVING sum(hits) >= 50 AND share < 0.9
        false | SELECT coalesce(sum(errors), 0) / greatest(sum(hits), 1) AS share FROM answers.h HAVING share > 0.1
        """)
    @Slow
    void thatHoldsForTheRowsThatItReadsInQueriesOfAnyShape(boolean waits, String sql) throws Exception {
        assertThat(cut(sql).cut().membership().hasUpperLimit()).isEqualTo(waits);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        [1, 2] | SELECT domain, sum(hits), sum(errors) FILTER (RECENT), max(mean), -sum(hits) FROM answers.h GROUP BY 1 ORDER BY 2
        []     | SELECT domain, sum(hits) FROM answers.h GROUP BY 1 HAVING sum(hits) < 9
        []     | SELECT domain, sum(hits) FROM answers.h GROUP BY 1 ORDER BY 2 LIMIT 3
        []     | SELECT sum(hits - errors) FROM answers.h
        []     | SELECT sum(hits) FROM answers.h WHERE errors = 0
        []     | SELECT sum(n) FROM (SELECT -sum(hits) AS n FROM answers.h GROUP BY domain)
        """)
    @Slow
    void onlyAPlainSumOfTotalsInAListingIsATotalItself(String places, String sql) throws Exception {
        assertThat(cut(sql).sources().totals()).hasToString(places);
    }

    @Test
    @Slow
    void aRowGoesByItsOwnSiteIfTheSourcesRowsDo() throws Exception {
        QueryCutter.Derived query = cut("SELECT site AS pop, sum(hits) AS n FROM answers.h GROUP BY 1");

        assertThat(query.sources().locations().columns()).containsOnlyKeys("pop");
        assertThat(query.cut().keyNames()).containsExactly("pop");
    }

    @Test
    @Slow
    void recordsAndAnswersCannotBeReadTogether() {
        assertThatThrownBy(() -> cut("SELECT (SELECT count(*) FROM requests), sum(hits) FROM answers.h"))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("either records or answers");
    }

    private static QueryCutter.Derived cut(String sql) throws InterruptedException {
        var table = new SourceTable(
                1,
                AnswersLayout.asSource(CutQuery.of(HEALTH), List.of(HEALTH), Optional.empty()),
                RowLocations.of(HEALTH),
                false,
                86_400_000,
                Optional.empty(),
                new DerivedCut.Anchor(1, 60_000, 60_000, 0));
        try (DuckDbSession session = POOL.open(30_000, () -> false)) {
            return QueryCutter.derived(session, Schema.CDN, _ -> Optional.of(table), sql.replace("RECENT", RECENT))
                    .orElseThrow();
        }
    }
}
