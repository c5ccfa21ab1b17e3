package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.PositionedBatch;
import skycube.cube.ScalarExpression;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.aggregate.Aggregator;
import skycube.cube.aggregate.PickedRecords;
import skycube.cube.aggregate.RecordPicker;
import skycube.cube.aggregate.ViewLocationSpecializer;
import skycube.testing.Slow;

/** Each site picks its first lines, and the plan takes the first of those. {@code -Dseeds=N} runs more. */
class LogLinesAgainstDuckDbTest {
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 10));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void theFirstLinesOfEachSiteHoldTheFirstOfAll(int seed) throws SQLException {
        var random = new SplittableRandom(seed);
        List<Request> requests =
                Stream.generate(() -> Request.random(random)).limit(150).toList();
        try (var duck = new Duck()) {
            duck.load(requests);
            for (int i = 0; i < 60; i++) {
                RandomQuery query = RandomQuery.ofLines(random);
                Plan plan = Plan.compile(Schema.CDN, query.sql());

                Result result = plan.evaluate(pickedAtEachSite(plan, requests));

                assertThat(result.exact()).isTrue();
                assertThat(result.page(0, 1_000).stream()
                                .map(LogLinesAgainstDuckDbTest::values)
                                .toList())
                        .as(query.sql())
                        .isEqualTo(duck.rows(query.oracleSql()));
            }
        }
    }

    @Test
    void linesNeedALimitAndAreNoStandingQuery() {
        for (String rest : List.of("", " LIMIT 10001")) {
            assertThatThrownBy(() -> Plan.compile(Schema.CDN, "SELECT path FROM requests" + rest))
                    .hasMessageContaining("a LIMIT of at most 10000");
        }
        assertThatThrownBy(() -> Plan.compileStanding(Schema.CDN, "SELECT path FROM requests LIMIT 5"))
                .hasMessageContaining("POST /v1/sql");
    }

    /** A hub makes a table with all keys for each location that a plan groups by. */
    @Test
    void theLinesOfAllSitesShareOneTable() {
        Plan plan = Plan.compile(Schema.CDN, "SELECT site, path FROM requests ORDER BY site DESC LIMIT 5");

        assertThat(plan.groupBy()).isEqualTo(plan.view().keys());
        assertThat(plan.outputs()).containsExactly("site", "path");
    }

    @Test
    void everyClauseCountsInTheViewsId() {
        assertThat(Stream.of(
                                "LIMIT 5",
                                "LIMIT 6",
                                "ORDER BY path LIMIT 5",
                                "ORDER BY path DESC LIMIT 5",
                                "ORDER BY duckdb('lower(path)', path) LIMIT 5",
                                "ORDER BY duckdb('upper(path)', path) LIMIT 5",
                                "WHERE duckdb('length(path) > 1', path) LIMIT 5",
                                "WHERE duckdb('length(path) > 1', path) AND status = 200 LIMIT 5")
                        .map(rest -> Plan.compile(Schema.CDN, "SELECT path FROM requests " + rest)
                                .view()
                                .id()))
                .doesNotHaveDuplicates();
    }

    private static List<Object> values(Row row) {
        return row.values().stream().map(value -> ((Row.Exact) value).value()).toList();
    }

    private static BoundedGroups pickedAtEachSite(Plan plan, List<Request> requests) {
        var keys = new NumberedKeySet();
        for (SiteLocation place : requests.stream()
                .map(Request::place)
                .distinct()
                .filter(plan::covers)
                .toList()) {
            var lines = new PickedRecords(ViewLocationSpecializer.bind(plan.view(), place));
            var picker = new RecordPicker(lines, ScalarExpression.Evaluator.NONE, () -> false);
            for (int index = requests.size() - 1; index >= 0; index--) {
                if (requests.get(index).place().equals(place)) {
                    picker.add(saved(requests.get(index), index + 1), Aggregator.ALL_TIME);
                }
            }
            picker.finish();
            NumberedKeySet picked = lines.toPartial().groups().keys();
            assertThat(picked.size()).isLessThanOrEqualTo(plan.limit().orElseThrow());
            IntStream.range(0, picked.size()).forEach(row -> keys.add(located(plan, picked.get(row), place)));
        }
        long[][] counts = {new long[keys.size()]};
        Arrays.fill(counts[0], 1);
        return new BoundedGroups(keys, counts, counts, null);
    }

    private static PositionedBatch saved(Request request, long position) {
        var batch = new BatchBuilder(Schema.CDN);
        batch.add(
                request.happened(),
                request.domain(),
                request.path(),
                request.status(),
                request.get("bytes"),
                request.get("latency_us"));
        return new PositionedBatch(position, request.booked(), batch.build());
    }

    private static byte[] located(Plan plan, byte[] viewKey, SiteLocation place) {
        var key = new GroupKeyBuilder();
        int at = 0;
        for (Column column : plan.groupBy()) {
            int end = column instanceof Column.Location ? at : GroupKeyBuilder.skip(column.type(), viewKey, at);
            key = column instanceof Column.Location location
                    ? key.text(location.of(place))
                    : key.encoded(viewKey, at, end);
            at = end;
        }
        return key.toArray();
    }
}
