package skycube.app.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchBuilder;
import skycube.cube.PositionedBatch;
import skycube.cube.ScalarExpression;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.WindowSeries;
import skycube.cube.aggregate.Aggregator;
import skycube.cube.aggregate.PickedRecords;
import skycube.cube.aggregate.RecordPicker;
import skycube.cube.aggregate.ViewLocationSpecializer;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbPool;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.testing.Slow;
import skycube.wire.Catalog;
import skycube.wire.QueryDefinition;
import skycube.wire.SignedEntry;

class DuckDbExpressionEvaluatorTest {
    private static final DuckDbPool POOL = new DuckDbPool(DuckDbPool.Limits.of(1));
    private static final SiteLocation PLACE = new SiteLocation("fra", "europe");
    private static final long MIDNIGHT = 1_799_020_800_000L;
    private static final List<String> PATHS = List.of("/B", "/a", "/%ff", "/10", "/9", "/\u00e9\0", "/a");

    @AfterAll
    static void endTheChild() {
        POOL.close();
    }

    @Test
    @Slow
    void aTokenThatHasItsShareOfTheProcessesLeavesOneForAnother() throws Exception {
        String sql = "SELECT count(*) FROM requests GROUP BY duckdb('concat(''%s'', path)', path)";
        var query = new QueryDefinition(
                1, "q", sql.formatted("standing"), new WindowSeries(5_000, 5_000, 0), 5_000, false, "greedy", 0, false);
        var owners = new ExpressionOwners(() -> Catalog.EMPTY.with(SignedEntry.unsigned(List.of(query))));
        try (var pool = new DuckDbPool(DuckDbPool.Limits.of(2));
                var _ = pool.shareOf("greedy").open(60_000, () -> false);
                var _ = owners.add("greedy", List.of(Plan.compile(Schema.CDN, sql.formatted("asked"))));
                var _ = owners.add("other", List.of(Plan.compile(Schema.CDN, sql.formatted("modest"))))) {
            BiFunction<String, Boolean, List<byte[]>> evaluate =
                    (text, givesUp) -> new DuckDbExpressionEvaluator(pool, owners)
                            .evaluate(
                                    Plan.compile(Schema.CDN, sql.formatted(text))
                                            .view()
                                            .scalars()
                                            .findFirst()
                                            .orElseThrow(),
                                    ScalarExpression.Use.TEXT,
                                    List.of(List.of("/")),
                                    () -> givesUp);

            assertThatThrownBy(() -> evaluate.apply("standing", true)).hasMessageContaining("this token's share");
            assertThatThrownBy(() -> evaluate.apply("asked", true)).hasMessageContaining("this token's share");
            assertThat(evaluate.apply("modest", false)).hasSize(1);
        }
    }

    @Test
    void aConditionKeepsTheLinesForWhichItIsTrue() {
        assertThat(paths("WHERE duckdb('try(length(url_decode(path)) = 2)', path) AND bytes > 0 LIMIT 9"))
                .containsExactly("/a", "/9", "/a");
        assertThat(paths("WHERE duckdb('second(ts) = bytes AND region || site = ''europefra'' AND bytes % 3 = 0',"
                        + " ts, bytes, region, site) LIMIT 2"))
                .containsExactly("/B", "/10");
    }

    @Test
    void anOrderGoesByTheValuesTypeWithNullsLastAndTiesByTime() {
        assertThat(paths("ORDER BY duckdb('try(path[2:]::INTEGER)', path) LIMIT 4"))
                .containsExactly("/9", "/10", "/B", "/a");
        assertThat(paths("ORDER BY duckdb('try(path[2:]::INTEGER)', path) DESC, bytes DESC LIMIT 3"))
                .containsExactly("/10", "/9", "/a");
        assertThat(paths("ORDER BY duckdb('lower(path)', path) DESC LIMIT 3")).containsExactly("/\u00e9\0", "/B", "/a");
    }

    @Test
    void anExpressionThatReachesOutsideOrGrowsTooLongFailsOnlyItsOwnQuestion() {
        assertThatThrownBy(() -> paths("WHERE duckdb('(SELECT count(*) > 0 FROM read_text(''pom.xml''))') LIMIT 1"))
                .isInstanceOf(DuckDbException.class);
        assertThatThrownBy(() -> paths("ORDER BY duckdb('repeat(path, 50000)', path) LIMIT 1"))
                .hasMessageContaining("order by a part of it");

        assertThat(paths("WHERE duckdb('true') LIMIT 1")).containsExactly("/B");
    }

    /** Each line is a second later, and a byte larger, than the one before it. */
    private static List<Object> paths(String clauses) {
        Plan plan = Plan.compile(Schema.CDN, "SELECT path FROM requests " + clauses);
        var batch = new BatchBuilder(Schema.CDN);
        for (int line = 0; line < PATHS.size(); line++) {
            batch.add(MIDNIGHT + 1_000L * line, "a.example", PATHS.get(line), 200, line, 1);
        }
        var lines = new PickedRecords(ViewLocationSpecializer.bind(plan.view(), PLACE));
        var picker = new RecordPicker(
                lines, new DuckDbExpressionEvaluator(POOL, new ExpressionOwners(() -> Catalog.EMPTY)), () -> false);
        picker.add(new PositionedBatch(1, 0, batch.build()), Aggregator.ALL_TIME);
        picker.finish();
        return new LocalQueryTotals(plan, PLACE, lines.toPartial())
                .evaluate().page(0, 100).stream()
                        .map(row -> ((Row.Exact) row.values().getFirst()).value())
                        .toList();
    }
}
