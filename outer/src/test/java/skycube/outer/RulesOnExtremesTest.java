package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.outer.RuleTraitsTest.hasUpperLimit;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.duckdb.DuckDbSession;
import skycube.testing.Slow;

/** A rule waits for complete windows if a further record's maximum or minimum could make it false. */
class RulesOnExtremesTest {
    private static final String BY_PATH =
            "(SELECT domain, path, count(*) AS n, max(bytes) AS most, min(bytes) AS least FROM requests GROUP BY ALL)";

    /** For each of 300 windows, its first record, its first two, and so on up to six. Each of these is one {@code part}. */
    private static final String GROWING_WINDOWS = """
            WITH records AS (
                SELECT w, i, ['a', 'b'][1 + (hash(w, i, 1) % 2)::BIGINT] AS path, [200, 500][1 + (hash(w, i, 2) % 2)::BIGINT] AS status,
                    nullif((hash(w, i, 3) % 10)::BIGINT, 9) AS bytes, (hash(w, i, 4) % 9)::BIGINT AS latency_us
                FROM range(300) a(w), range(6) b(i)),
            verdicts AS (
                SELECT w, part, coalesce(<condition>, false) AS holds FROM records JOIN range(6) p(part) ON i <= part GROUP BY w, part)
            SELECT count(*) FROM verdicts early JOIN verdicts late USING (w) WHERE early.part < late.part AND early.holds AND NOT late.holds
            """;

    private static final List<String> EXTREMES = List.of(
            "max(bytes)",
            "min(bytes)",
            "max(latency_us)",
            "min(latency_us)",
            "max(bytes) FILTER (WHERE status = 500)",
            "min(latency_us) FILTER (WHERE status = 500)",
            "quantile_disc(bytes, 1)",
            "quantile_cont(latency_us, 0)",
            "percentile_disc(1) WITHIN GROUP (ORDER BY bytes DESC)",
            "max(bytes - latency_us)",
            "min(sin(bytes))",
            "max(-latency_us)",
            "max(CASE WHEN status = 500 THEN 1 ELSE 0 END)",
            "min(CASE WHEN status = 500 THEN 3 END)",
            "min(CASE WHEN status = 500 THEN bytes ELSE 0 END)",
            "bool_and(status = 500)::INTEGER",
            "bool_or(path LIKE 'a%')::INTEGER",
            "arg_max(latency_us, bytes * 10 + latency_us)",
            "first(latency_us ORDER BY bytes, latency_us)",
            "bit_and(bytes)",
            "bit_or(bytes)");

    /** Each has a value at {@code #} and a condition at {@code ?}. */
    private static final List<String> FORMULAS = List.of(
            "(# + #)",
            "(# - #)",
            "(# * #)",
            "(# / nullif(#, 0))",
            "(- #)",
            "abs(#)",
            "round(# / 3)",
            "coalesce(#, #)",
            "greatest(#, #)",
            "least(#, #)",
            "nullif(#, #)",
            "CASE WHEN ? THEN # ELSE # END",
            "CASE WHEN ? THEN # END");

    private static final List<String> CONDITIONS = List.of(
            "# > #",
            "# >= #",
            "# < #",
            "# <= #",
            "# = #",
            "# <> #",
            "# > #",
            "# < #",
            "# IS NULL",
            "# IS NOT NULL",
            "# BETWEEN # AND #",
            "# IN (#, #)",
            "NOT (?)",
            "(? AND ?)",
            "(? OR ?)");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        true  | max(bytes) < 1000
        true  | max(bytes) = 0
        true  | min(status) >= 500
        true  | min(bytes) = max(bytes)
        true  | max(bytes) - min(bytes) < 10
        true  | max(bytes) BETWEEN 1 AND 5
        true  | avg(bytes) > 0.9 * max(bytes)
        true  | max(bytes) / min(bytes) > 10
        true  | coalesce(min(bytes) FILTER (WHERE status = 200), 0) < 5
        true  | percentile_disc(1) WITHIN GROUP (ORDER BY bytes) < 5
        true  | quantile_cont(bytes, [0, 0.5])[1] > 5
        true  | min(ts) > now() - INTERVAL 10 SECOND
        true  | max(ts) - max(ts) FILTER (WHERE status = 200) > INTERVAL 10 SECOND
        true  | max(path) < '/b'
        true  | max(status)::VARCHAR > '3'
        true  | bool_and(status >= 500)
        true  | arg_max(status, ts) >= 500
        true  | last(status ORDER BY ts, status) >= 500
        true  | bit_and(status) = 500
        true  | list(DISTINCT status ORDER BY status) = [500]
        false | max(latency_us) > 5000
        false | max(latency_us) / 1000 >= 5 AND count(*) > 10
        false | min(bytes) < 10
        false | min(bytes) = 0
        false | max(bytes) <> 0
        false | max(bytes) - min(bytes) > 10
        false | max(bytes) > 10 * min(bytes)
        false | max(latency_us) / avg(latency_us) > 10
        false | coalesce(max(bytes) FILTER (WHERE status = 200), 0) > 5
        false | max(CASE WHEN status >= 500 THEN 1 ELSE 0 END) = 1
        false | max(length(path)) > 2000
        false | max(ts) > min(ts) + INTERVAL 10 SECOND
        false | NOT bool_and(status < 500)
        false | percentile_disc(0.99) WITHIN GROUP (ORDER BY bytes) < 5
        false | mode(status) = 500
        false | stddev(bytes) < 5
        """)
    void aConditionWaitsOrNotWithAndWithoutOuterSql(boolean waits, String having) throws Exception {
        for (String column : List.of("count(*)", "printf('%d', count(*))")) {
            String sql = "SELECT domain, %s FROM requests GROUP BY domain HAVING %s".formatted(column, having);
            assertThat(hasUpperLimit(sql)).as(sql).isEqualTo(waits);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        true  | SELECT domain FROM requests GROUP BY 1 ORDER BY max(bytes) LIMIT 3
        true  | SELECT domain FROM requests GROUP BY 1 ORDER BY max(bytes) DESC LIMIT 3
        true  | SELECT site, domain FROM requests GROUP BY 1, 2 ORDER BY site, min(bytes) DESC LIMIT 3
        true  | SELECT status FROM requests GROUP BY 1 ORDER BY status LIMIT 1
        true  | SELECT domain, status FROM requests GROUP BY 1, 2 ORDER BY domain, status DESC, count(*) DESC LIMIT 1
        true  | FROM (SELECT bytes FROM requests GROUP BY 1 ORDER BY bytes DESC LIMIT 1) WHERE bytes < 1000
        true  | SELECT status FROM requests GROUP BY 1 QUALIFY rank() OVER (ORDER BY status) = 1
        false | SELECT status FROM requests GROUP BY 1 LIMIT 100
        false | SELECT status FROM requests GROUP BY 1 ORDER BY count(*) DESC, status LIMIT 3
        false | SELECT status, printf('%d', count(*)) FROM requests GROUP BY 1 ORDER BY count(*) DESC, status LIMIT 3
        false | SELECT domain FROM requests GROUP BY 1 HAVING avg(bytes) > 5 ORDER BY domain LIMIT 100
        false | SELECT date_trunc('second', ts) AS t FROM requests GROUP BY 1 ORDER BY t DESC LIMIT 3
        true  | SELECT upper(domain) FROM requests GROUP BY 1 ORDER BY min(bytes) LIMIT 3
        true  | SELECT DISTINCT ON (site) site, domain FROM requests GROUP BY 1, 2 ORDER BY site, max(bytes)
        true  | SELECT domain FROM requests GROUP BY 1 QUALIFY rank() OVER (ORDER BY max(bytes) DESC) > 3
        true  | SELECT domain FROM requests GROUP BY 1 QUALIFY max(bytes) = max(max(bytes)) OVER ()
        true  | SELECT domain FROM requests GROUP BY 1 HAVING max(bytes) > 0.5 * (SELECT max(bytes) FROM requests)
        true  | SELECT domain, path FROM <paths> WHERE most < 5
        true  | SELECT domain FROM <paths> GROUP BY 1 HAVING min(n) > 5
        true  | SELECT domain FROM <paths> GROUP BY 1 HAVING min(most) < 5
        true  | SELECT domain FROM <paths> GROUP BY 1 HAVING avg(most) < 5
        true  | SELECT domain FROM <paths> GROUP BY 1 HAVING sum(least) > 5
        true  | SELECT domain FROM <paths> GROUP BY 1 HAVING count(CASE WHEN most < 5 THEN 1 END) > 3
        true  | SELECT domain FROM <paths> GROUP BY 1 HAVING count(DISTINCT most) > 3
        true  | SELECT domain FROM <paths> GROUP BY 1 HAVING bool_and(n > 5)
        true  | SELECT owner FROM requests JOIN owners USING (domain) GROUP BY 1 HAVING count(*) > max(price)
        true  | SELECT status FROM requests GROUP BY ROLLUP(status) HAVING max(status) < 500
        false | SELECT domain FROM requests GROUP BY 1 HAVING max(bytes) > 5 ORDER BY max(bytes) DESC
        false | SELECT domain, max(bytes) FROM requests GROUP BY 1 ORDER BY count(*) DESC, 2 LIMIT 3
        false | SELECT domain, path FROM <paths> WHERE most > 5
        false | SELECT domain FROM <paths> GROUP BY 1 HAVING max(most) > 5 AND min(least) < 5
        false | SELECT domain FROM <paths> GROUP BY 1 HAVING max(n) > 5
        false | SELECT domain FROM <paths> GROUP BY 1 HAVING countif(most > 5) > 3
        false | SELECT domain FROM requests JOIN owners USING (domain) GROUP BY 1 HAVING max(bytes) > max(price)
        false | SELECT domain FROM requests JOIN owners USING (domain) GROUP BY domain, price HAVING max(bytes) / price > 2
        """)
    void anExtremeIsTracedThroughSortsJoinsAndSubqueries(boolean waits, String sql) throws Exception {
        assertThat(hasUpperLimit(sql.replace("<paths>", BY_PATH))).isEqualTo(waits);
    }

    /** {@code -Dextremes.rules=5000} tries more. */
    @Test
    @Slow
    void inDuckDbNoFurtherRecordEndsARandomRuleThatIsJudgedAtOnce() throws Exception {
        int count = Integer.getInteger("extremes.rules", 250);
        var judgedAtOnce = new ArrayList<String>();
        for (int seed = 0; seed < count; seed++) {
            String condition = condition(new SplittableRandom(seed), 1 + seed % 3);
            if (!hasUpperLimit("SELECT domain, count(*) FROM requests GROUP BY domain HAVING " + condition)) {
                judgedAtOnce.add(condition);
            }
        }

        try (DuckDbSession session = Oracle.POOL.open(600_000, () -> false)) {
            assertThat(endings(session, "max(bytes) < 5")).as("the control").isPositive();
            SoftAssertions.assertSoftly(softly -> judgedAtOnce.forEach(condition ->
                    softly.assertThat(endings(session, condition)).as(condition).isZero()));
        }
        assertThat(judgedAtOnce).hasSizeGreaterThan(count / 8);
    }

    /** How often the condition holds of a window's first records, and not of more of them. */
    private static long endings(DuckDbSession session, String condition) {
        return ((Number) session.query(GROWING_WINDOWS.replace("<condition>", condition))
                        .getFirst()
                        .getFirst())
                .longValue();
    }

    private static String condition(SplittableRandom random, int depth) {
        return fill(anyOf(depth > 1 ? CONDITIONS : CONDITIONS.subList(0, 10), random), random, depth - 1);
    }

    private static String value(SplittableRandom random, int depth) {
        if (depth > 0 && random.nextBoolean()) {
            return fill(anyOf(FORMULAS, random), random, depth - 1);
        }
        return random.nextInt(5) < 3
                ? anyOf(EXTREMES, random)
                : anyOf(List.of("0", "0", "1", "3", "5", "(-2)"), random);
    }

    private static String fill(String pattern, SplittableRandom random, int depth) {
        var text = new StringBuilder();
        IntStream.range(0, pattern.length())
                .forEach(place -> text.append(
                        switch (pattern.charAt(place)) {
                            case '#' -> value(random, depth);
                            case '?' -> condition(random, depth);
                            default -> pattern.substring(place, place + 1);
                        }));
        return text.toString();
    }

    private static String anyOf(List<String> choices, SplittableRandom random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
