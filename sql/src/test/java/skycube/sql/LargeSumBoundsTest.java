package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.LargeSumConverter;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.testing.Slow;

/** Sums beyond 2^63 and means, against DuckDB to the last bit. One record of up to 2^62 stands for millions. */
@EnabledOnOs(architectures = {"amd64", "x86_64"})
final class LargeSumBoundsTest {
    private static final BigInteger HUGE = BigInteger.ONE.shiftLeft(70);
    private static final Plan TOP = Plan.compile(
            Schema.CDN, "SELECT domain, sum(bytes) AS total FROM requests GROUP BY domain ORDER BY total DESC LIMIT 1");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(bytes), avg(bytes), sum(bytes) / count(*), sum(bytes) * 8 / 60 FROM requests GROUP BY domain ORDER BY domain",
                "sum(bytes) * 8 - 1, sum(latency_us) - sum(bytes) FROM requests GROUP BY domain ORDER BY domain",
                "sum(bytes) * 1e-9, (0 - sum(bytes)) / 3 FROM requests GROUP BY domain ORDER BY domain",
                "sum(bytes) * 0.5, sum(bytes) / 1000.0 FROM requests GROUP BY domain ORDER BY domain",
                "sum(bytes) FILTER (WHERE status = 500) FROM requests GROUP BY domain ORDER BY domain",
                "sum(bytes) AS total FROM requests GROUP BY domain ORDER BY total DESC LIMIT 7",
                "sum(bytes) AS total FROM requests GROUP BY domain ORDER BY total, domain",
                "avg(bytes) AS mean FROM requests GROUP BY domain ORDER BY mean DESC, domain LIMIT 50",
                "count(*) FROM requests GROUP BY domain HAVING sum(bytes) > 147573952589676412929 ORDER BY domain",
                "count(*) FROM requests GROUP BY domain HAVING sum(bytes) = 147573952589676412930 ORDER BY domain",
            })
    @Slow
    void rowsAreDuckDbs(String rest) throws SQLException {
        String sql = "SELECT domain, " + rest;
        Plan plan = Plan.compile(Schema.CDN, sql);
        List<Request> requests = requests();
        Result result = plan.evaluate(groupsOf(plan, requests));

        try (var duck = new Duck()) {
            duck.load(requests);
            assertThat(result.exact()).isTrue();
            assertThat(result.page(0, 1_000).stream().map(LargeSumBoundsTest::plain))
                    .isNotEmpty()
                    .containsExactlyElementsOf(duck.rows(sql).stream()
                            .map(row ->
                                    row.stream().map(LargeSumBoundsTest::plain).toList())
                            .toList());
        }
        assertThat(throughBytes(new DetachedRows(result))).isEqualTo(result.page(0, 1_000));
    }

    /** Dividing doubles gets about one in 2,000 wrong even where they hold the sum exactly. */
    @ParameterizedTest(name = "values below 2^{0}")
    @ValueSource(ints = {20, 44, 62})
    @Slow
    void aMeanHasDuckDbsLastBit(int bits) throws SQLException {
        try (var duck = new Duck()) {
            List<List<Object>> rows = duck.rows(
                    "SELECT sum(v), count(*), avg(v) FROM (SELECT i, (hash(i, j) >> %d)::BIGINT AS v FROM range(2049, 22049) a(i), range(4000) b(j) WHERE j < 2049 + i %% 1951) GROUP BY i"
                            .formatted(64 - bits));
            int unlikeDoubles = 0;
            for (List<Object> row : rows) {
                var sum = (BigInteger) row.get(0);
                long count = (Long) row.get(1);
                double mean = sum.bitLength() < Long.SIZE
                        ? DuckDbRounding.mean(sum.longValue(), count)
                        : DuckDbRounding.mean(sum, count);
                assertThat(mean).as("%s", row).isEqualTo(row.get(2));
                unlikeDoubles += mean == sum.doubleValue() / count ? 0 : 1;
            }
            assertThat(unlikeDoubles).isPositive();
        }
    }

    @Test
    void theMeanOfEqualValuesIsNotAboveTheirMaximum() {
        Plan plan = Plan.compile(
                Schema.CDN, "SELECT domain, avg(bytes) FROM requests GROUP BY domain HAVING avg(bytes) = max(bytes)");
        long value = (1L << 40) - 1;
        var requests = IntStream.range(0, 8_193)
                .mapToObj(_ -> request("a", 200, value))
                .toList();

        assertThat(plan.evaluate(groupsOf(plan, requests)).page(0, 2).stream().map(LargeSumBoundsTest::plain))
                .containsExactly(List.of("a", (double) value));
    }

    @Test
    void aLargeSumThatIsNotExactHasItsBoundsInFull() {
        BigInteger high = HUGE.add(BigInteger.ONE);
        Result result = TOP.evaluate(between(cell(HUGE), cell(high)));

        assertThat(result.exact()).isFalse();
        assertThat(result.undecided()).containsExactly(0);
        assertThat(result.page(0, 1).getFirst().values().getLast()).isEqualTo(new Row.Bounded(HUGE, HUGE, high));
        assertThat(throughBytes(result)).isEqualTo(result.page(0, 1));
    }

    @Test
    void aLargeSumKeepsItsLowerBoundWhenItHasNoUpperOne() {
        Result result = TOP.evaluate(between(cell(HUGE), cell(LargeSumConverter.NO_LIMIT)));

        assertThat(result.page(0, 1).getFirst().values().getLast()).isEqualTo(new Row.Bounded(HUGE, HUGE, null));
    }

    /** Sums of all sizes, and some at 2^67 that differ only in their last bits. */
    private static List<Request> requests() {
        var random = new SplittableRandom(1);
        var requests = new ArrayList<Request>();
        for (int domain = 0; domain < 100; domain++) {
            for (int left = 1 + random.nextInt(20); left > 0; left--) {
                requests.add(request("d" + domain, random.nextBoolean() ? 200 : 500, random.nextLong(1L << 62)));
            }
        }
        for (int twin = 0; twin < 10; twin++) {
            for (int left = 32; left > 0; left--) {
                requests.add(request("t" + twin, 200, (1L << 62) + (left == 1 ? twin * 7 % 10 : 0)));
            }
        }
        return requests;
    }

    private static Request request(String domain, int status, long bytes) {
        return new Request(domain, "/", status, bytes, 3, new SiteLocation("fra", "europe"));
    }

    private static BoundedGroups groupsOf(Plan plan, List<Request> requests) {
        var cells = new KeyedTotals(plan.view().shape().folds());
        for (Request request : requests) {
            int row = cells.row(new GroupKeyBuilder().text(request.domain()));
            for (int slot = 0; slot < cells.width(); slot++) {
                var measure = plan.view().measures().get(slot);
                long value = measure.column() == null ? 1 : request.integer(measure.column());
                if (request.passes(measure.filter()) && (value == Column.NULL) == (measure.fold() == Fold.NULLS)) {
                    cells.merge(row, slot, Math.abs(value));
                }
            }
        }
        return between(cells, cells);
    }

    private static KeyedTotals cell(BigInteger sum) {
        var cells = new KeyedTotals(List.of(Fold.COUNT, Fold.SUM, Fold.NULLS));
        cells.set(cells.row(new GroupKeyBuilder().text("a")), 0, 1);
        cells.setSum(0, 1, sum);
        return cells;
    }

    private static BoundedGroups between(KeyedTotals low, KeyedTotals high) {
        return new BoundedGroups(low.keys(), words(low), words(high), LargeSumBounds.between(low, high), null);
    }

    private static long[][] words(KeyedTotals cells) {
        return IntStream.range(0, cells.width())
                .mapToObj(slot -> IntStream.range(0, cells.size())
                        .mapToLong(row -> cells.get(row, slot))
                        .toArray())
                .toArray(long[][]::new);
    }

    private static List<Row> throughBytes(Rows rows) {
        ListedGroups listing = rows.listing().orElseThrow();
        var codec = new ListedGroupsCodec(listing);
        var blocks = List.of(
                codec.encode(listing, 0, listing.count() / 2),
                codec.encode(listing, listing.count() / 2, listing.count()));
        return codec.decode(listing.keys(), listing.count(), blocks.iterator()::next)
                .sorted()
                .page(0, 1_000);
    }

    private static List<Object> plain(Row row) {
        return row.values().stream()
                .map(value -> plain(((Row.Exact) value).value()))
                .toList();
    }

    /** Integers of any type become alike, and decimals are shown as doubles. */
    private static Object plain(Object value) {
        return switch (value) {
            case null -> "null";
            case Long small -> BigInteger.valueOf(small);
            case BigDecimal decimal -> decimal.doubleValue();
            default -> value;
        };
    }
}
