package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.Schema;
import skycube.testing.Slow;

/** Random queries over random records. {@code -Dseeds=N} runs more. */
class AgainstDuckDbTest {
    private static final int QUERIES_PER_SEED = 60;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 40));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void exactTotalsGiveTheTruthAndBlurredOnesGiveBoundsThatHoldAndNest(int seed) throws SQLException {
        var random = new SplittableRandom(seed);
        List<Request> requests = Stream.generate(() -> Request.random(random))
                .limit(seed % 8 == 0 ? seed / 8 : 100)
                .toList();
        try (var duck = new Duck()) {
            duck.load(requests);
            for (int i = 0; i < QUERIES_PER_SEED; i++) {
                RandomQuery query = RandomQuery.of(random);
                var check = new Check(query, duck.rows(query.oracleSql()), duck.rows(query.ungatedSql()));
                try {
                    check.atEveryBlur(Plan.compile(Schema.CDN, query.sql()), requests, random);
                } catch (AssertionError e) {
                    throw new AssertionError(query.sql() + " over " + check.groups() + e.getMessage(), e);
                }
            }
        }
    }

    @Test
    @Slow
    void aPercentileHasDuckDbsRankInBothDirections() throws SQLException {
        try (var duck = new Duck()) {
            for (String fraction : List.of(
                    "0", "0.001", "0.07", "0.28", "0.5", "0.55", "0.57", "0.95", "0.999", "0.3333333333", "1")) {
                for (String direction : List.of("ASC", "DESC")) {
                    String call = "percentile_disc(" + fraction + ") WITHIN GROUP (ORDER BY bytes " + direction + ")";
                    var percentile = Plan.compile(Schema.CDN, "SELECT " + call + " FROM requests")
                            .percentiles()
                            .getFirst();
                    for (var row : duck.rows("SELECT n, " + call
                            + " FROM range(1, 301) a(n), range(1, 301) b(bytes) WHERE bytes <= n GROUP BY n")) {
                        assertThat(percentile.rank((Long) row.getFirst()))
                                .as("%s of %s", call, row.getFirst())
                                .isEqualTo(row.getLast());
                    }
                }
            }
        }
    }

    @Test
    @Slow
    void aContinuousPercentileHasDuckDbsLastBit() throws SQLException {
        var random = new SplittableRandom(1);
        try (var duck = new Duck()) {
            for (int count = 1; count < 60; count++) {
                List<Request> requests = Stream.generate(() -> Request.random(random))
                        .limit(count)
                        .toList();
                duck.load(requests);
                String fraction = BigDecimal.valueOf(random.nextLong(1_000_000_000_000_000L), 15)
                        .setScale(1 + count % 15, RoundingMode.DOWN)
                        .toPlainString();
                String sql = """
                        SELECT median(bytes), quantile_cont(bytes, %1$s), quantile_cont(status, %1$s),
                               percentile_cont(%1$s) WITHIN GROUP (ORDER BY bytes DESC) FROM requests""".formatted(fraction);
                Plan plan = Plan.compile(Schema.CDN, sql);

                Row row = plan.evaluate(Knowledge.exact(plan, requests))
                        .page(0, 1)
                        .getFirst();

                assertThat(row.values())
                        .as(sql)
                        .isEqualTo(duck.rows(sql).getFirst().stream()
                                .map(Row.Exact::new)
                                .toList());
            }
        }
    }

    /** @param groups the rows before HAVING and LIMIT */
    private record Check(RandomQuery query, List<List<Object>> truth, List<List<Object>> groups) {
        void atEveryBlur(Plan plan, List<Request> requests, SplittableRandom random) {
            BoundedGroups known = Knowledge.exact(plan, requests);
            Result narrow = plan.evaluate(known);
            assertThat(narrow.exact()).isTrue();
            assertThat(narrow.undecided()).isEmpty();
            holds(plan, narrow);
            for (int step = 0; step < 4; step++) {
                known = Knowledge.blurred(plan, known, random);
                Result wide = plan.evaluate(known);
                holds(plan, wide);
                nests(narrow, wide);
                narrow = wide;
            }
        }

        private void holds(Plan plan, Result result) {
            List<Row> firstTwo = result.page(0, 2);
            List<Row> rows = result.page(0, Integer.MAX_VALUE);
            assertThat(rows)
                    .hasSize(result.count())
                    .hasSizeLessThanOrEqualTo(2 * plan.limit().orElse(1_000));
            assertThat(Stream.concat(firstTwo.stream(), result.page(2, 1_000).stream())
                            .toList())
                    .isEqualTo(rows);
            if (result.exact()) {
                assertThat(rows.stream().map(this::key).toList())
                        .isEqualTo(truth.stream().map(this::key).toList());
                assertThat(rows)
                        .allMatch(row -> !row.maybe() && row.values().stream().allMatch(Row.Exact.class::isInstance));
            }
            for (Row row : rows) {
                var real = (row.maybe() ? groups : truth)
                        .stream().filter(it -> key(it).equals(key(row))).findAny();
                assertThat(real).as("%s", row).isPresent();
                IntStream.range(0, row.values().size())
                        .forEach(i -> allows(row.values().get(i), real.get().get(i)));
            }
            truth.stream()
                    .filter(real -> rows.stream().noneMatch(row -> key(row).equals(key(real))))
                    .forEach(real -> {
                        assertThat(result.unlisted())
                                .as("unlisted, for %s", real)
                                .isNotNull();
                        result.unlisted()
                                .forEach((name, bounds) ->
                                        allows(bounds, real.get(plan.outputs().indexOf(name))));
                    });
        }

        private void nests(Result narrow, Result wide) {
            assertThat(narrow.exact() || !wide.exact())
                    .as("knowing more lost exactness")
                    .isTrue();
            var narrowRows = narrow.page(0, 1_000).stream().collect(Collectors.toMap(this::key, row -> row));
            for (Row outer : wide.page(0, 1_000)) {
                Row inner = narrowRows.get(key(outer));
                assertThat(outer.maybe() || (inner != null && !inner.maybe()))
                        .as("%s became %s", outer, inner)
                        .isTrue();
                for (int i = 0; inner != null && i < outer.values().size(); i++) {
                    if (inner.values().get(i) instanceof Row.Bounded(var estimate, var low, var high)) {
                        assertThat(outer.values().get(i)).isInstanceOf(Row.Bounded.class);
                        allows(inner.values().get(i), estimate);
                        allows(outer.values().get(i), low == null ? -Double.MAX_VALUE : low);
                        allows(outer.values().get(i), high == null ? Double.MAX_VALUE : high);
                    }
                }
            }
        }

        private List<Object> key(Row row) {
            return row.values().stream()
                    .limit(query.keyCount())
                    .map(value -> ((Row.Exact) value).value())
                    .toList();
        }

        private List<Object> key(List<Object> row) {
            return row.subList(0, query.keyCount());
        }

        private static void allows(Row.Value value, Object real) {
            boolean allowed = switch (value) {
                case Row.Exact(var shown)
                when shown instanceof Number a && real instanceof Number b -> atMost(a, b) && atMost(b, a);
                case Row.Exact(var shown) -> Objects.equals(shown, real);
                case Row.Bounded bounds ->
                    real == null || (atMost(bounds.low(), (Number) real) && atMost((Number) real, bounds.high()));
            };
            assertThat(allowed).as("%s allows %s", value, real).isTrue();
        }

        /** Integers compare exactly. Decimals are shown as doubles, so they may be off in the last places. */
        private static boolean atMost(Number a, Number b) {
            if (a instanceof Double || b instanceof Double) {
                return a == null || b == null || a.doubleValue() <= b.doubleValue() + 4 * Math.ulp(b.doubleValue());
            }
            return a == null || b == null || new BigDecimal(a.toString()).compareTo(new BigDecimal(b.toString())) <= 0;
        }
    }
}
