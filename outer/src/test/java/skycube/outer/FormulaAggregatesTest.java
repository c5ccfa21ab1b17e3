package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.View;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.OutputMergeRule;
import skycube.outer.cut.QueryCutter;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.testing.Slow;

/** Aggregates of expressions are totalled at the sites, and are DuckDB's. {@code -Dseeds=N} tries more random expressions. */
class FormulaAggregatesTest {
    private static final String SPEED = "bytes * 8 / latency_us";

    static Stream<String> totalled() {
        return Stream.of(
                "avg(%s), sum(%1$s), min(%1$s), max(%1$s), count(%1$s)".formatted(SPEED),
                "stddev(%s), var_pop(%1$s), sem(%1$s)".formatted(SPEED),
                "stddev(latency_us), variance(bytes), stddev_pop(bytes - latency_us), avg(latency_us)",
                "stddev(latency_us) FILTER (WHERE status >= 500), avg(CASE WHEN path LIKE '/a%' THEN bytes / latency_us END)",
                "corr(bytes, latency_us), covar_pop(bytes, latency_us), covar_samp(bytes, latency_us)",
                "corr(status, latency_us) FILTER (WHERE status = 200), regr_slope(latency_us, status) FILTER (WHERE status = 200)",
                "median(bytes // latency_us), quantile_disc(least(bytes * 8 // latency_us, 1000000), [0.1, 0.9])",
                "percentile_cont(0.9) WITHIN GROUP (ORDER BY floor(bytes / latency_us) DESC), quantile_disc(bytes % latency_us, 0.5)",
                "regr_count(bytes, latency_us), regr_avgx(bytes, latency_us), regr_avgy(bytes, latency_us)",
                "regr_sxx(bytes, latency_us), regr_syy(bytes, latency_us), regr_sxy(bytes, latency_us)",
                "regr_slope(latency_us, status), regr_intercept(latency_us, status), regr_r2(status, latency_us)",
                "sum(bytes * latency_us), min(bytes * latency_us), max(bytes * latency_us), max(latency_us - bytes)",
                "avg(bytes * 1000000.0 / nullif(latency_us, 0)), avg(bytes * 0.001 / greatest(latency_us, 1))",
                "geomean(latency_us + 1), sqrt(avg(pow(latency_us, 2))), avg(log2(bytes + 1)), sum(ceil(bytes / 1024))",
                "avg(CASE WHEN latency_us > 0 THEN bytes / latency_us ELSE 0 END), countif(true), min(round(bytes / latency_us, 2))");
    }

    @ParameterizedTest
    @MethodSource("totalled")
    @Slow
    void noMeasureCrossesAsAKeyAndTheValuesAreThoseOfDuckDb(String values) throws Exception {
        for (String rest : List.of(
                "", " GROUP BY domain ORDER BY domain", " GROUP BY path, site, status ORDER BY path, site, status")) {
            String sql = "SELECT " + values + " FROM requests" + rest;
            assertThat(sendsMeasures(Oracle.standingCut(sql))).as(sql).isFalse();
            new Oracle(300, 1).check(sql, sql);
            Oracle.withNulls(100, 2).check(sql, sql);
            new Oracle(0, 1).check(sql, sql);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT owner, avg(%1$s), min(%1$s - 1), max(%1$s), count(%1$s) FROM requests JOIN owners USING (domain) GROUP BY 1",
                "SELECT region, status, avg(%1$s), stddev(%1$s) FROM requests GROUP BY ROLLUP (region, status)",
                "SELECT upper(domain), sum(%1$s), stddev(latency_us) FROM requests GROUP BY 1",
                "SELECT region, stddev(latency_us), avg(%1$s), count(DISTINCT path) FROM requests GROUP BY 1",
                "SELECT meaning, avg(%1$s), count(%1$s) FROM meanings LEFT JOIN requests USING (status) GROUP BY 1",
                "SELECT domain, sum(%1$s) / sum(sum(%1$s)) OVER (), -2 * min(1 - %1$s) FROM requests GROUP BY 1",
                "SELECT domain FROM requests GROUP BY 1 HAVING corr(status, latency_us) FILTER (WHERE status = 200) > 0.5",
                "SELECT max(v) FROM (SELECT domain, stddev(latency_us) AS v FROM requests GROUP BY 1)"
            })
    @Slow
    void groupsThatTheHubMergesOrFiltersNeedNoMeasureAsAKey(String form) throws Exception {
        String sql = form.formatted(SPEED);

        assertThat(sendsMeasures(Oracle.standingCut(sql))).isFalse();
        new Oracle(300, 1).check(sql, sql);
        Oracle.withNulls(100, 2).check(sql, sql);
    }

    @ParameterizedTest
    @ValueSource(strings = {"avg(" + SPEED + ")", "max(" + SPEED + ")", "round(stddev(latency_us), 1)"})
    void aTopListByOneIsASinglePartWithItsLimit(String value) throws Exception {
        String sql = "SELECT domain, %s AS v FROM requests GROUP BY 1 HAVING count(*) > 5 ORDER BY v DESC, 1 LIMIT 3"
                .formatted(value);
        CutQuery cut = Oracle.standingCut(sql);

        assertThat(cut.hasOuter()).isFalse();
        assertThat(Plan.compile(Schema.CDN, cut.parts().getFirst()).limit()).hasValue(3);
        new Oracle(300, 1).check(sql, sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "arg_max(path, bytes)",
                "min_by(upper(path), bytes) FILTER (WHERE status = 20 AND bytes > 9999)",
                "arg_max(domain, bytes / (latency_us + 1)), count(*), max(bytes)",
                "arg_max(path, bytes) FILTER (WHERE bytes IS NULL)",
                "mode(domain), mode(path) FILTER (WHERE path <> '/' AND domain = 'a.com')",
                "arg_min(latency_us, bytes / (latency_us + 1)) FILTER (WHERE bytes > 0), arg_min(path, -bytes)"
            })
    @Slow
    void anAggregateThatPicksOneValueOfAllRecordsIsATopListOfOneRow(String values) throws Exception {
        String sql = "SELECT " + values + " FROM requests WHERE status <> 204";

        assertThat(Oracle.standingCut(sql).parts())
                .allMatch(part -> part.endsWith(" LIMIT 1") || !part.contains(" GROUP BY "));
        for (Oracle oracle : List.of(new Oracle(600, 1), Oracle.withNulls(600, 2), new Oracle(0, 1))) {
            oracle.check(oracle.cutAsStanding(sql), sql, sql);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mode(domain)",
                "arg_min(domain, bytes)",
                "stddev(status)",
                "stddev(CASE WHEN domain = 'a' THEN status END)"
            })
    void aQuestionThatTheRollUpCouldAnswerNeedsNoFormula(String value) throws Exception {
        assertThat(Oracle.cut("SELECT " + value + " FROM requests").parts())
                .noneMatch(part -> Plan.compile(Schema.CDN, part).view().hasFormulas());
    }

    @Test
    void aPickedValueThatCannotBeASubqueryStillHasItsAnswer() throws Exception {
        String sql = "SELECT list_transform([1], lambda n: arg_max(path, bytes) || n)[1] FROM requests";
        new Oracle(100, 1).check(sql, sql);
    }

    @Test
    void aVarianceOfLargeValuesThatHardlyDifferLosesNoDigit() throws Exception {
        var oracle = new Oracle(3, 1);
        for (int record = 0; record < 3; record++) {
            var changed = new HashMap<>(oracle.sites.records.get(record));
            changed.put("bytes", Column.MAX_INTEGER - record);
            oracle.sites.records.set(record, changed);
        }

        assertThat(Oracle.rowsOf(oracle.answer(
                                "SELECT variance(bytes), stddev(bytes / 4), max(bytes * bytes) FROM requests"))
                        .getFirst()
                        .values())
                .containsExactly(new Row.Exact(1.0), new Row.Exact(0.25), new Row.Exact(null));
    }

    @Test
    void aVarianceThatTheHubWorksOutIsZeroForEqualValues() throws Exception {
        var oracle = new Oracle(600, 1);
        String sql = """
                SELECT domain, status FROM requests GROUP BY ALL
                HAVING stddev(exp(status / 11 + 0 * bytes + (latency_us % 2))) FILTER (WHERE latency_us % 2 = 0) = 0""";

        assertThat(sendsMeasures(Oracle.standingCut(sql))).isTrue();
        assertThat(oracle.truth(sql)).isNotEmpty();
        oracle.check(sql, sql);
    }

    @Test
    void withoutRoomForFormulasTheSitesStillWorkOutTheOtherExpressions() throws Exception {
        String sql = "SELECT lower(domain), avg(%s) FROM requests GROUP BY 1".formatted(SPEED);
        try (var session = Oracle.POOL.open(60_000, () -> false)) {
            CutQuery cut = QueryCutter.standing(
                            session,
                            Schema.CDN,
                            Oracle.CATALOG,
                            sql,
                            views -> views.stream().noneMatch(View::hasFormulas))
                    .cut();

            assertThat(sendsMeasures(cut)).isTrue();
            assertThat(cut.parts().getFirst()).contains("duckdb(").doesNotContain("per_record");
        }
    }

    @Test
    void aCutWithoutFormulasHasNoMergeRuleThatTheLastReleaseLacks() throws Exception {
        CutQuery cut = Oracle.standingCut("SELECT favg(bytes), count(DISTINCT status) FROM requests");

        assertThat(sendsMeasures(cut)).isFalse();
        assertThat(cut.merges().getFirst()).isNotEmpty().allMatch(OutputMergeRule::appliesToRows);
    }

    @Test
    void aQueryWhoseFormulasNeedTooManyTotalsSendsTheirArguments() throws Exception {
        String sql = IntStream.range(1, 12)
                .mapToObj(step -> "avg(bytes / (latency_us + %d))".formatted(step))
                .collect(Collectors.joining(", ", "SELECT ", " FROM requests"));

        assertThat(sendsMeasures(Oracle.standingCut(sql))).isTrue();
        new Oracle(50, 1).check(sql, sql);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stddev(latency_us)", "stddev_pop(latency_us)", "sum(per_record(add(bytes, 1)))"})
    void aUsersTextNeverReachesTheSitesAsAFormulaWithoutTheCutter(String value) {
        assertThat(SiteDialectCheck.planOf(Schema.CDN, "SELECT " + value + " FROM requests"))
                .isEmpty();
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 4));
    }

    /** Each record is a group, so that every value is compared, and bit for bit. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void aRandomExpressionHasTheValueOfDuckDbInEveryRecord(int seed) throws Exception {
        var random = new SplittableRandom(seed);
        int totalled = 0;
        for (int i = 0; i < 25; i++) {
            String tried = "(%s %s %s)"
                    .formatted(expression(random, 2), one(random, "/", "*", "%"), one(random, "bytes", "latency_us"));
            String form =
                    "SELECT ts, event_ts, site, path, min(%1$s), max(%1$s), count(%1$s), sum(%1$s) FROM requests GROUP BY ALL ORDER BY 1, 2, 3, 4";
            String sql = form.formatted(tried.replace("TRY", ""));
            String oracleSql = form.formatted("try(" + tried + ")");
            if (!sendsMeasures(Oracle.standingCut(sql))) {
                totalled++;
                Oracle oracle = random.nextBoolean() ? new Oracle(60, seed) : Oracle.withNulls(60, seed);
                oracle.check(sql, oracleSql);
                assertThat(Oracle.rowsOf(oracle.answer(sql)).stream()
                                .map(row -> String.valueOf(row.values().get(5).shown())))
                        .as(sql)
                        .containsExactlyElementsOf(oracle.truth(oracleSql).stream()
                                .map(row -> String.valueOf(
                                        row.get(5) instanceof Double real ? (Object) (real + 0.0) : row.get(5)))
                                .toList());
            }
        }
        assertThat(totalled).isGreaterThan(4);
    }

    /** It has TRY where the product's SQL sees a null in the place of a failure. */
    private static String expression(SplittableRandom random, int depth) {
        if (depth == 0) {
            return one(
                    random,
                    "bytes",
                    "latency_us",
                    "latency_us",
                    "status",
                    "status_class",
                    "0",
                    "7",
                    "(-3)",
                    "1000",
                    "0.5",
                    "8.0",
                    "1e-3",
                    "2.5e0");
        }
        return one(
                        random,
                        "(%s + %s)",
                        "(%s - %s)",
                        "(%s * %s)",
                        "(%s / %s)",
                        "(%s / %s)",
                        "(%s // %s)",
                        "(%s %% %s)",
                        "(-(%s))",
                        "abs(%s - %s)",
                        "floor(%s / %s)",
                        "ceil(%s / %s)",
                        "round(%s / %s)",
                        "round(%s / %s, 2)",
                        "sqrt(abs(%s))",
                        "sqrt(latency_us - %s)",
                        "CAST(%s / %s AS BIGINT)",
                        "CAST(%s AS DOUBLE)",
                        "CAST(latency_us + %s AS HUGEINT)",
                        "nullif(%s, %s)",
                        "greatest(%s, %s)",
                        "least(%s, %s)",
                        "coalesce(TRY(%s), TRY(%s))",
                        "CASE WHEN TRY(%s <= %s) THEN TRY(%s) ELSE TRY(%s) END",
                        "CASE WHEN TRY(%s > %s) THEN NULL ELSE TRY(%s) END",
                        "CASE WHEN TRY(%s) IS NULL THEN TRY(%s) WHEN TRY(%s <> %s) THEN 1 END",
                        "CAST(%s < %s AS INTEGER)")
                .formatted(Stream.generate(() -> expression(random, random.nextInt(depth)))
                        .limit(4)
                        .toArray());
    }

    private static String one(SplittableRandom random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static boolean sendsMeasures(CutQuery cut) {
        return cut.parts().stream()
                .flatMap(part -> Plan.compile(Schema.CDN, part).view().keys().stream())
                .anyMatch(key -> key instanceof Column.Field field && field.isMeasure());
    }
}
