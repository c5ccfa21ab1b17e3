package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Schema;
import skycube.outer.cut.CutQuery;
import skycube.sql.Plan;
import skycube.testing.Slow;

/** What alerts need to know of a rule is the same however it is spelled, and wherever it runs. */
class RuleTraitsTest {
    private static final String HITS = "(SELECT domain, count(*) AS n FROM requests GROUP BY 1)";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        true  | coalesce(sum(bytes), 0) < 2000000
        true  | round(sum(bytes) / 1e6, 2) < 2
        true  | count(*) // 10 < 200
        true  | (sum(bytes) / 1e6)::DECIMAL(12, 2) < 2
        true  | least(count(*), 1000) < 500
        true  | abs(count(*) - 1000) > 500
        true  | CASE WHEN count(*) < 100 THEN 1 ELSE 0 END = 1
        true  | count(*) < 100 * count(DISTINCT site)
            true  | ln(count(*)) < 5
            false | atan(count(*)) > 1
            true  | atan(count(*)) < 1
            false | tanh(count(*) / 100 - 1) > 0.5
            true  | exp(-count(*) / 100) > 0.5
            false | exp(countif(status >= 500) / count(*)) < 2
            false | pow(count(*), 2) > 100 AND cbrt(sum(bytes)) > 9 AND count(*) ** 0.5 > 3
            true  | pow(count(*), -1) > 0.01
            true  | pow(count(*) - 100, 2) > 100
            true  | sin(count(*)) > 0
            true  | count(*) % 2 = 1
            false | count(DISTINCT path) / count(*) > 0.9
            false | countif(status >= 500) > 0.01 * count(*) + 3 * sqrt(0.01 * count(*))
            false | ln(countif(status >= 500) + 1) > 2
            true  | sum(bytes) IS NULL
        true  | max(ts) < now() - INTERVAL 10 SECOND
        true  | len(list(DISTINCT path ORDER BY path)) < 200
        true  | NOT bool_or(status = 200)
        true  | countif(path = '/a' AND status < 500) / greatest(countif(path = '/a'), 1) < 0.9
        true  | count(*) FILTER (path = '/a' AND status < 500) < 0.9 * greatest(count(*) FILTER (path = '/a'), 1)
        true  | round(coalesce(countif(path = '/a' AND status < 500) / nullif(countif(path = '/a'), 0), 0), 2) < 0.9
        true  | count(*) >= 50 AND NOT (countif(path = '/a' AND status < 500) / (countif(path = '/a') + 1) >= 0.9)
        false | countif(path = '/a' AND status < 500) / countif(path = '/a') < 0.9
        false | countif(path = '/a' AND status < 500) / greatest(countif(path = '/a'), 1) < 0.9 AND countif(path = '/a') >= 50
        false | countif(path = '/a' AND status >= 500) / greatest(countif(path = '/a'), 1) > 0.1
        false | countif(status < 500) / greatest(count(*), 1) < 0.9
        false | countif(status < 500) < 0.9 * greatest(count(*), 1)
        false | coalesce(countif(status < 500) / nullif(count(*), 0), 0) < 0.9
        false | countif(status >= 500) > 0.1 * count(*)
        false | countif(status >= 500) >= 0.1 * count(*)
        false | (count(*) - countif(status < 500)) / count(*) > 0.1
        false | round(100 * avg(CASE WHEN status < 500 THEN 1 ELSE 0 END), 1) <= 90
        false | CASE WHEN count(*) > 50 THEN countif(status >= 500) / count(*) ELSE 0 END > 0.1
        false | countif(status >= 500) <> 0
        false | coalesce(sum(bytes), 0) >= 2000000
        false | NOT count(DISTINCT path) <= 5
        false | quantile_disc(latency_us, 0.99) / 1000 BETWEEN 1 AND 5
        false | max(ts - event_ts) > INTERVAL 1 MINUTE
        false | bool_or(status = 500)
        false | count(*) > (SELECT max(price) FROM owners)
        """)
    @Slow
    void aConditionIsAnUpperLimitOrNotWhateverOtherColumnsTheRuleHas(boolean isUpperLimit, String having)
            throws Exception {
        for (String column : List.of("count(*)", "printf('%d', count(*))")) {
            for (String rule : List.of(
                    "SELECT domain, %s FROM requests GROUP BY domain HAVING %s", "SELECT %s FROM requests HAVING %s")) {
                String sql = rule.formatted(column, having);
                assertThat(hasUpperLimit(sql)).as(sql).isEqualTo(isUpperLimit);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH g(d, h) AS (SELECT domain, count(*) FROM requests GROUP BY 1) SELECT d FROM g JOIN owners ON d = domain WHERE h %s price",
                "FROM (SELECT domain, status, count(*) AS n FROM requests GROUP BY ALL) PIVOT (sum(n) FOR status IN (200 AS fine, 500 AS bad)) WHERE bad %s 9",
                "SELECT domain FROM requests WHERE domain IN (SELECT domain FROM requests WHERE status = 500) GROUP BY 1 HAVING count(*) %s 9",
                "FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) WHERE EXISTS (FROM owners WHERE n %s price)",
                "SELECT owner FROM " + HITS + " JOIN owners USING (domain) GROUP BY 1 HAVING sum(n) %s sum(price)",
                "FROM " + HITS + " QUALIFY n %s avg(n) OVER () + stddev(n) OVER ()",
                "SELECT domain, kind, v FROM " + HITS
                        + ", LATERAL (VALUES ('all', n), ('half', n / 2)) t(kind, v) WHERE v %s 20",
                "FROM " + HITS + " g, LATERAL (SELECT g.n * 2 AS x), LATERAL (SELECT x + 1 AS y) WHERE y %s 20",
                "FROM " + HITS + ", LATERAL (SELECT owner FROM owners WHERE n %s price)",
                "FROM " + HITS + ", LATERAL (SELECT owner FROM owners WHERE n %s price ORDER BY price LIMIT 1)",
                "FROM (SELECT domain, unnest([n, n / 2]) AS v FROM " + HITS + ") WHERE v %s 20",
                "FROM " + HITS + " QUALIFY n %s 0.5 * lag(n) OVER (ORDER BY domain)",
                "SELECT site FROM requests GROUP BY 1 QUALIFY count(*) %s avg(count(*)) OVER ()",
                "FROM " + HITS + " WHERE n %s (SELECT avg(n) FROM " + HITS + ")",
                "FROM (SELECT domain, site, count(*) AS own FROM requests GROUP BY ALL) JOIN " + HITS
                        + " USING (domain) WHERE own / n %s 0.25",
                "SELECT domain FROM requests LEFT JOIN owners USING (domain) GROUP BY 1 HAVING count(*) %s if(max(price) IS NULL, 20, max(price))",
                "FROM (SELECT 'a' AS k, count(*) AS n FROM requests UNION ALL SELECT 'b', sum(bytes) FROM requests) WHERE #2 %s 9"
            })
    void aCountIsTracedThroughTheQueriesAroundIt(String sql) throws Exception {
        assertThat(hasUpperLimit(sql.formatted("<"))).isTrue();
        assertThat(hasUpperLimit(sql.formatted(">"))).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
        status         ; FROM (SELECT status, count(*) AS n FROM requests GROUP BY 1), (SELECT count(*) AS total FROM requests)
        status meaning ; FROM (SELECT status, count(*) AS n FROM requests GROUP BY 1) JOIN meanings USING (status)
        s              ; SELECT #1 AS s, #2 AS v FROM (SELECT status, count(DISTINCT domain) FROM requests GROUP BY 1 UNION ALL SELECT 0, 1)
        k              ; SELECT 'a' AS k, count(*) AS n FROM requests UNION ALL BY NAME SELECT sum(bytes) AS n, 'b' AS k FROM requests
        n              ; SELECT n, count(*) AS paths FROM (SELECT path, count(*) AS n FROM requests GROUP BY 1) GROUP BY n
        domain         ; SELECT domain FROM requests JOIN owners USING (domain) GROUP BY domain, price HAVING count(*) > price
        d              ; SELECT d, e / n FROM (SELECT domain AS d, count(*) AS n FROM requests GROUP BY 1) JOIN (SELECT domain, sum(bytes) AS e FROM requests GROUP BY 1) ON d = domain
        who            ; SELECT domain IN (SELECT domain FROM owners) AS who, count(*) FROM requests GROUP BY 1
        who            ; SELECT if(place < 3, domain, '') AS who, sum(n) FROM (SELECT domain, count(*) AS n, rank() OVER (ORDER BY n DESC) AS place FROM requests GROUP BY 1) GROUP BY 1
        site metric    ; UNPIVOT (SELECT site, format_bytes(count(*)) AS volume FROM requests GROUP BY 1) ON volume INTO NAME metric VALUE v
            class          ; SELECT status_class * 100 AS class, count(*) FROM requests GROUP BY 1
            site kind      ; SELECT site, kind, v FROM (SELECT site, count(*) AS n FROM requests GROUP BY 1), LATERAL (VALUES ('all', n), ('half', n / 2)) t(kind, v)
            site           ; SELECT site, note FROM (SELECT site, count(*) AS n FROM requests GROUP BY 1), LATERAL (SELECT n || ' failed' AS note)
            site           ; SELECT site, COLUMNS('^n$')::VARCHAR FROM (SELECT site, count(*) AS n FROM requests GROUP BY 1)
            site           ; FROM (SELECT site, round(COLUMNS('^n$')) FROM (SELECT site, count(*) AS n FROM requests GROUP BY 1))
            status         ; SELECT m.status, count(*) FROM requests r JOIN meanings m ON m.meaning = r.domain GROUP BY m.status, meaning
            url            ; SELECT 'https://' || domain AS url, count(DISTINCT path) FROM requests GROUP BY domain
        status         ; FROM (SELECT status, site, count(*) AS n FROM requests GROUP BY ALL) PIVOT (sum(n) FOR site IN ('fra', 'ams'))
        """)
    void theseKeysTellTheRowsApart(String keys, String sql) throws Exception {
        CutQuery cut = Oracle.standingCut(sql);

        assertThat(cut.keyNames()).containsExactly(keys.split(" "));
        assertThat(cut.membership().hidesGroup()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(DISTINCT path) AS paths FROM requests GROUP BY status HAVING paths > 5",
                "SELECT owner, count(*) FROM requests JOIN owners USING (domain) GROUP BY domain, owner",
                "SELECT status, count(*) FROM requests JOIN owners USING (domain) GROUP BY status, owner",
                "SELECT owner, n FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) JOIN owners USING (domain)",
                "SELECT owner, count(*) FROM requests JOIN owners USING (domain) GROUP BY owner, price",
                "SELECT COLUMNS(*)::VARCHAR FROM " + HITS,
                "SELECT count(*) FROM requests UNION ALL SELECT sum(bytes) FROM requests"
            })
    @Slow
    void theseRulesLeaveOutWhatTellsTheirRowsApart(String sql) throws Exception {
        assertThat(Oracle.standingCut(sql).membership().hidesGroup()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | SELECT domain FROM requests LEFT JOIN meanings USING (status) GROUP BY 1 HAVING max(meaning) IS NULL
            false | FROM (SELECT site, countif(status = 500) AS e FROM requests GROUP BY 1) JOIN (SELECT region, site, count(*) AS n FROM requests GROUP BY ALL) USING (site) WHERE e / n > 0.1
            false | FROM (SELECT site, countif(status < 500) AS ok, count(*) AS n FROM requests GROUP BY 1), LATERAL (VALUES (ok / n)) t(rate) WHERE rate < 0.9
            false | SELECT count(*) AS n FROM (SELECT domain FROM requests GROUP BY 1 HAVING countif(status = 500) > 9) HAVING n / (SELECT count(DISTINCT domain) FROM requests) > 0.1
            """)
    void keysThatMeanTheSameCountAlike(boolean isUpperLimit, String sql) throws Exception {
        assertThat(hasUpperLimit(sql)).isEqualTo(isUpperLimit);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | path | count(*) / sum(n) > 0.4 AND sum(n) > 20
            false | path | round(100.0 * count(*) / greatest(sum(n), 1)) >= 40
            false | path | count(DISTINCT path) / sum(n) > 0.4
            false | path | sum(n) / count(*) > 200
            true  | path | sum(n) / count(*) < 200
            true  | path | sum(n) < 200 * count(*)
            true  | path | countif(n < 9) / sum(n) > 0.4
            true  | path | count(*) / 10 < 5
            true  | site | count(*) / sum(n) > 0.01
            """)
    void theShareOfRecordsWithANewValueIsARatioAlsoIfASubqueryListsTheValues(
            boolean isUpperLimit, String column, String having) throws Exception {
        String sql =
                "SELECT domain FROM (SELECT domain, %s, count(*) AS n FROM requests GROUP BY ALL) GROUP BY 1 HAVING %s";
        assertThat(hasUpperLimit(sql.formatted(column, having))).isEqualTo(isUpperLimit);
    }

    static boolean hasUpperLimit(String sql) throws InterruptedException {
        CutQuery cut = Oracle.standingCut(sql);
        return cut.hasOuter()
                ? cut.membership().hasUpperLimit()
                : Plan.compile(Schema.CDN, cut.parts().getFirst()).hasUpperLimit();
    }
}
