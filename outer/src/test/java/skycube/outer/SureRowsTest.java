package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.sql.Row;
import skycube.testing.KnownBug;
import skycube.testing.Slow;

/** While the parts are not exact, outer SQL keeps their bounds, and a row that these settle is not in doubt. */
class SureRowsTest {
    /** Each has a value named n. Its threshold is a number that all rows pass by far if it is 0, and that divides them if it is 30. */
    static Stream<String> queries() {
        return """
            SELECT domain, count(DISTINCT latency_us) AS n FROM requests GROUP BY 1 HAVING n > %d
            SELECT domain, count(*) AS n, count(DISTINCT path) FROM requests GROUP BY 1 HAVING NOT n <= %d
            SELECT domain, median(latency_us) AS n, count(DISTINCT path) FROM requests GROUP BY 1 HAVING n > 50 * %d
            SELECT domain, quantile_disc(latency_us, 0.5) AS n, arg_max(path, latency_us * 1e13 + bytes) FROM requests GROUP BY 1 HAVING n >= 50 * %d
            SELECT domain, n FROM (SELECT domain, median(latency_us) AS n FROM requests GROUP BY 1) JOIN owners USING (domain) WHERE n > 100 * price * %d
            SELECT domain, count(*) AS n, printf('%%d', count(*)) FROM requests GROUP BY 1 HAVING n > %d
            SELECT owner, price, count(*) AS n FROM requests JOIN owners USING (domain) GROUP BY ALL HAVING n > price * %d
            SELECT domain, count(*) AS n, count(DISTINCT path) FROM requests GROUP BY 1 HAVING countif(status >= 500) / nullif(n, 0) > %d / 100
            SELECT domain, count(*) AS n, count(DISTINCT path) FROM requests GROUP BY 1 HAVING countif(status < 500) / greatest(n, 1) < 2 - %d / 24
            SELECT domain, count(*) AS n FROM requests GROUP BY 1 HAVING n / (SELECT count(*) FROM requests) > %d / 300
            FROM (SELECT domain, count(*) AS n FROM requests WHERE status >= 500 GROUP BY 1) JOIN (SELECT domain, count(*) AS hits FROM requests GROUP BY 1) USING (domain) WHERE n / hits > %d / 100
            SELECT domain, count(*) AS n FROM requests GROUP BY 1 QUALIFY n / sum(n) OVER () > %d / 300
            WITH g AS (SELECT site, count(*) AS n FROM requests GROUP BY 1) SELECT a.*, b.site AS other FROM g a JOIN g b ON a.n > b.n * %d / 30
            FROM (SELECT 'hits' AS k, count(*) AS n FROM requests UNION ALL SELECT 'domains', count(DISTINCT domain) FROM requests) WHERE n > %d
            SELECT domain, count(*) AS n FROM requests GROUP BY 1 HAVING n > %d UNION ALL BY NAME SELECT count(*) AS n, site FROM requests GROUP BY site
            FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1 ORDER BY n DESC, 1 LIMIT 4) WHERE domain LIKE '%%com' AND n > %d
            SELECT domain, count(DISTINCT latency_us) AS n FROM requests GROUP BY 1 HAVING n > %d ORDER BY n DESC, 1 LIMIT 1000
                SELECT domain, count(DISTINCT latency_us) AS n FROM requests GROUP BY 1 HAVING n > %d ORDER BY n DESC, 1 LIMIT 6
                SELECT domain, count(*) AS n, count(DISTINCT bytes) FROM requests GROUP BY 1 HAVING n > %d ORDER BY n DESC, 1 LIMIT 2
                SELECT domain, count(*) AS n, count(DISTINCT bytes) FROM requests GROUP BY 1 HAVING countif(status < 500) < (0.9 - %d / 200) * n
                SELECT domain, count(*) AS n FROM requests GROUP BY 1 HAVING n > 10 + %d ORDER BY ln(n) DESC, 1 LIMIT 9
                SELECT domain, median(latency_us) AS n, count(DISTINCT path) FROM requests GROUP BY 1 HAVING n > 50 * %d ORDER BY n DESC, 1 LIMIT 7
                SELECT status, median(latency_us) AS n FROM requests JOIN meanings USING (status) GROUP BY 1 HAVING n > 12 * %d * max(length(meaning))
                SELECT status, median(latency_us) AS n FROM requests GROUP BY 1 HAVING sqrt(abs(sin(status) - n)) > 1.3 * %d
                SELECT site, median(latency_us) AS n FROM requests GROUP BY ROLLUP (site) HAVING n > 50 * %d
                SELECT avg(p) AS n FROM (SELECT site, quantile_disc(latency_us, 0.5) AS p FROM requests GROUP BY 1) HAVING n > 50 * %d
                SELECT site, avg(c) AS n FROM (SELECT site, status, count(*) AS c FROM requests GROUP BY ALL HAVING c > %d / 3) GROUP BY 1 HAVING n > 1
                FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) LEFT JOIN (SELECT domain, count(*) AS e FROM requests WHERE status >= 500 GROUP BY 1) USING (domain) WHERE n > %d
                FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) a LEFT JOIN (SELECT domain, site, count(*) AS e FROM requests WHERE status >= 500 GROUP BY ALL HAVING e > 1) b ON a.domain = b.domain WHERE n > %d
                SELECT domain, coalesce(e, 0) + n AS n FROM (SELECT domain, site, count(*) AS e FROM requests WHERE status >= 500 GROUP BY ALL HAVING e > 1) RIGHT JOIN (SELECT domain, count(*) AS n FROM requests GROUP BY 1) USING (domain) WHERE coalesce(e, 0) >= %d / 10
                SELECT domain, coalesce(n, 0) AS n, e FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) FULL JOIN (SELECT domain, count(*) AS e FROM requests WHERE status >= 500 GROUP BY 1) USING (domain) WHERE n > %d OR e > 5
                SELECT domain, owner, coalesce(e, 0) AS n FROM owners LEFT JOIN (SELECT domain, count(*) AS e FROM requests WHERE status >= 500 GROUP BY 1) USING (domain) WHERE n >= %d / 10
                SELECT count(*) AS n, sum(e), count(site) FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) LEFT JOIN (SELECT domain, site, count(*) AS e FROM requests WHERE status >= 500 GROUP BY ALL HAVING e > 1) USING (domain) WHERE n > %d
                SELECT domain, n, if(b.domain IS NULL, 0, n) FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) LEFT JOIN (SELECT domain, count(*) AS e FROM requests WHERE status >= 500 GROUP BY 1) b USING (domain) WHERE b.domain IS NULL OR n > %d
                SELECT owner, sum(n) AS n FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) LEFT JOIN owners USING (domain) GROUP BY 1 HAVING sum(n) > %d
                SELECT owner, count(*) AS n, sum(bytes), max(bytes), count(DISTINCT path) FROM owners LEFT JOIN requests USING (domain) GROUP BY 1 HAVING count(path) > %d
                SELECT domain, count(path) AS n, count(*), count(owner) FROM owners FULL JOIN requests USING (domain) GROUP BY 1 HAVING n > %d
                SELECT domain, kind, v AS n FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1), LATERAL (VALUES ('all', n), ('half', n / 2)) t(kind, v) WHERE v > %d
                FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) g, LATERAL (SELECT g.n * 2 AS x), LATERAL (SELECT owner FROM owners WHERE x > price * %d)
                SELECT domain, count(*) AS n FROM requests GROUP BY 1 HAVING n > %d ORDER BY ln(n) DESC, 1 LIMIT 4
                SELECT domain, count(DISTINCT latency_us) AS n FROM requests GROUP BY 1 HAVING atan(n) > atan(%d) ORDER BY n / 60 DESC, 1 LIMIT 6
                SELECT domain, count(*) AS n FROM requests GROUP BY 1 HAVING abs(n) > %d ORDER BY sum(bytes) / n / length(domain) DESC, 1 LIMIT 5
                SELECT domain, median(latency_us) AS n FROM requests GROUP BY 1 HAVING n > %d ORDER BY n * length(domain), 1 LIMIT 5
                SELECT domain, count(*) AS n, rank() OVER (ORDER BY n DESC) AS place FROM requests GROUP BY 1 QUALIFY place <= 6 - %d / 10
                SELECT domain, count(*) AS n FROM requests GROUP BY 1 QUALIFY dense_rank() OVER (PARTITION BY length(domain) ORDER BY n DESC) <= 6 - %d / 6
                SELECT domain, count(*) AS n, rank() OVER (ORDER BY n DESC) FROM requests GROUP BY 1 HAVING n > %d ORDER BY n DESC, 1 LIMIT 3
                SELECT site, r.status, count(path) AS n FROM meanings m LEFT JOIN requests r ON m.status = r.status GROUP BY ALL HAVING n <> %d
                SELECT DISTINCT status AS n FROM requests GROUP BY status, site HAVING median(latency_us) > 50 * %d
                SELECT DISTINCT site, count(*) // 4 AS n FROM requests GROUP BY status, site HAVING n >= %d / 9 ORDER BY n DESC, site
                SELECT DISTINCT owner AS n FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) g JOIN owners USING (domain) WHERE g.n > %d
                SELECT domain AS n FROM requests GROUP BY 1 HAVING count(*) > 35 UNION SELECT domain FROM requests GROUP BY 1 HAVING median(latency_us) > 50 * %d
                FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) WHERE n > %d UNION BY NAME SELECT count(*) AS n, domain FROM requests WHERE status < 503 GROUP BY 2
                SELECT domain AS n FROM requests GROUP BY 1 HAVING count(*) > 20 INTERSECT SELECT domain FROM requests GROUP BY 1 HAVING median(latency_us) > 50 * %d
                SELECT domain AS n, site FROM requests GROUP BY ALL HAVING count(*) > %d / 3 INTERSECT SELECT domain, site FROM requests WHERE status = 500 GROUP BY ALL
                SELECT count(*) AS n FROM (SELECT DISTINCT site, count(*) AS c FROM requests GROUP BY site, domain HAVING c > %d / 3)
                FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) WHERE domain IN (SELECT domain FROM requests GROUP BY 1 HAVING median(latency_us) > 50 * %d)
                FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) WHERE n > 3 AND EXISTS (SELECT domain FROM requests GROUP BY 1 HAVING median(latency_us) > 50 * %d)
                FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) SEMI JOIN (SELECT domain FROM requests GROUP BY 1 HAVING median(latency_us) > 50 * %d) USING (domain)
                FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) a SEMI JOIN (SELECT domain, site, count(*) AS e FROM requests GROUP BY ALL) b ON a.domain = b.domain AND e > n * %d / 75
                SELECT domain, count(*) AS n FROM requests GROUP BY 1 HAVING domain IN (SELECT domain FROM requests GROUP BY 1 HAVING median(latency_us) > 50 * %d)
                SELECT domain, site, count(*) AS n FROM requests WHERE domain IN (SELECT domain FROM requests GROUP BY 1 HAVING median(latency_us) > 50 * %d) GROUP BY ALL
                SELECT domain, countif(status >= 500) AS n FROM requests WHERE domain IN (SELECT domain FROM requests GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 5) GROUP BY 1 HAVING n > %d / 5
                SELECT sum(c) AS n, max(c), min(c) FROM (SELECT domain, count(*) AS c FROM requests GROUP BY 1) WHERE c > %d
            SELECT site, count(*) AS n, countif(c > 9) FROM (SELECT site, domain, count(*) AS c FROM requests GROUP BY ALL) WHERE c > 2 GROUP BY site HAVING n > %d / 5
            """.lines();
    }

    @ParameterizedTest
    @MethodSource("queries")
    @Slow
    void aRowThatPassesByFarIsSureAndKeepsItsLowerBound(String sql) throws Exception {
        var oracle = new Oracle(300, 1);
        oracle.sites.blur = new SplittableRandom(1);
        Answer answer = oracle.answer(sql.formatted(0));
        for (int tries = 0; tries < 20 && answer.exact(); tries++) {
            answer = oracle.answer(sql.formatted(0));
        }

        int n = answer.columns().indexOf("n");
        assertThat(answer.exact()).isFalse();
        assertThat(Oracle.rowsOf(answer))
                .filteredOn(row -> !row.maybe())
                .isNotEmpty()
                .noneMatch(row -> row.values().get(n) instanceof Row.Bounded bounds && bounds.low() == null);
    }

    @ParameterizedTest
    @MethodSource("queries")
    @Slow
    void nearItsThresholdNoBoundIsFalseAndNoSureRow(String sql) throws Exception {
        for (int seed = 0; seed < Integer.getInteger("seeds", 1); seed++) {
            new Oracle(300, seed).check(sql.formatted(30), sql.formatted(30));
            Oracle.withNulls(40, seed).check(sql.formatted(3), sql.formatted(3));
        }
    }

    @Test
    void aRowThatALateralLimitHasPickedByEstimatesIsNotSure() throws Exception {
        var oracle = new Oracle(300, 1);
        oracle.sites.blur = new SplittableRandom(1);

        Answer answer = oracle.answer("""
                FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1),
                LATERAL (VALUES ('own', n), ('usual', 30) ORDER BY 2 DESC LIMIT 1)""");

        assertThat(Oracle.rowsOf(answer)).isNotEmpty().allMatch(Row::maybe);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT domain, count(*) AS n FROM requests WHERE domain IN %s GROUP BY 1)",
                "(SELECT domain, count(*) AS n FROM requests GROUP BY 1) SEMI JOIN %s USING (domain)"
            })
    void aMeanOfGroupsThatEstimatesHavePickedHasNoBounds(String groups) throws Exception {
        String slow = "(SELECT domain FROM requests GROUP BY 1 HAVING median(latency_us) > 2 * length(domain))";
        var oracle = new Oracle(300, 1);
        oracle.sites.blur = new SplittableRandom(1);

        Answer answer = oracle.answer("SELECT avg(n) FROM " + groups.formatted(slow));

        assertThat(Oracle.rowsOf(answer).getFirst().values().getFirst())
                .isInstanceOfSatisfying(
                        Row.Bounded.class, mean -> assertThat(mean.low()).isNull());
    }

    /** Each has a count named n, in rows that the bounds cannot make sure. */
    static Stream<String> queriesOnAbsence() {
        return """
                FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) ANTI JOIN (SELECT domain, site, count(*) AS e FROM requests WHERE status >= 500 GROUP BY ALL HAVING e > 1) USING (domain)
                FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) SEMI JOIN (SELECT domain, site, count(*) AS e FROM requests WHERE status >= 500 GROUP BY ALL HAVING e > 1) USING (domain)
                FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) ANTI JOIN owners ON n > 200 * price
                SELECT g.domain, n, n * price FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) g LEFT JOIN owners ON n > 50 * price
                SELECT meaning, m.status, count(*) AS n, countif(path IS NULL) FROM meanings m LEFT JOIN requests USING (status) GROUP BY ALL
                """.lines();
    }

    @ParameterizedTest
    @MethodSource("queriesOnAbsence")
    @Slow
    void aCountKeepsItsLowerBoundUnderAnyJoin(String sql) throws Exception {
        var counts = new ArrayList<Row.Value>();
        for (int seed = 0; seed < Integer.getInteger("seeds", 3); seed++) {
            var oracle = new Oracle(40, seed);
            oracle.check(sql, sql);
            oracle.sites.blur = new SplittableRandom(seed);
            Answer answer = oracle.answer(sql);
            Oracle.rowsOf(answer)
                    .forEach(row -> counts.add(row.values().get(answer.columns().indexOf("n"))));
        }

        assertThat(counts)
                .anyMatch(Row.Bounded.class::isInstance)
                .noneMatch(count -> count instanceof Row.Bounded bounds && bounds.low() == null);
    }

    @Test
    @KnownBug(value = "bounds are not carried through a correlated subquery", failsWith = "not to be empty")
    @Slow
    void aRowThatACorrelatedSubqueryTestsIsSure() throws Exception {
        aRowThatPassesByFarIsSureAndKeepsItsLowerBound("""
                WITH g AS (SELECT domain, count(*) AS n FROM requests GROUP BY 1)
                FROM g a WHERE EXISTS (FROM g b WHERE b.domain = a.domain AND b.n > %d)""");
    }
}
