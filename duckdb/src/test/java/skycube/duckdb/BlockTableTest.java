package skycube.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.ValueColumn;

class BlockTableTest {
    private static final DuckDbPool POOL = new DuckDbPool(new DuckDbPool.Limits(1, 64 << 20, 16 << 20));

    private static final List<TypedColumn> COLUMNS = Stream.of(
                    "VARCHAR", "BIGINT", "HUGEINT", "DOUBLE", "BOOLEAN", "TIMESTAMP", "DATE", "JSON")
            .map(type -> new TypedColumn("a " + type, type))
            .toList();

    @AfterAll
    static void close() {
        POOL.close();
    }

    @Test
    void itHasTheSameRowsAsALoadedTableOfTheSameValues() throws Exception {
        var random = new SplittableRandom(1);
        List<List<List<Object>>> blocks =
                IntStream.range(0, 24).mapToObj(_ -> randomBlock(random)).toList();
        try (var session = POOL.open(60_000, () -> false)) {
            session.load(new Table(
                    "", "loaded", COLUMNS, blocks.stream().flatMap(List::stream).toList()));
            session.offer(tableOf(blocks));

            for (String sql : List.of(
                    "FROM %s",
                    "SELECT count(*) FROM %s",
                    "SELECT 1 FROM %s LIMIT 3",
                    "SELECT \"a DOUBLE\", \"a VARCHAR\" FROM %s WHERE \"a BOOLEAN\"",
                    "SELECT count(*) FROM %1$s a JOIN %1$s b USING (\"a HUGEINT\") WHERE a.\"a BIGINT\" = b.\"a BIGINT\"")) {
                assertThat(session.query(sql.formatted("answers.t")))
                        .as(sql)
                        .isEqualTo(session.query(sql.formatted("loaded")));
            }
        }
    }

    @Test
    void threadsShareATableThatIsLargerThanTheChildsMemory() throws Exception {
        var block = new ColumnBlock(4_096, List.of(ValueColumn.encode(4_096, row -> (long) row, true)));
        try (var pool = new DuckDbPool(new DuckDbPool.Limits(1, 64 << 20, 1 << 20, 3));
                var session = pool.open(60_000, () -> false)) {
            session.offer(new BlockTable(
                    "",
                    "t",
                    List.of(new TypedColumn("n", "HUGEINT")),
                    0,
                    _ -> Stream.generate(() -> block).limit(5_000).iterator()));

            assertThat(session.query("SELECT count(*), sum(n) FROM t").getFirst())
                    .containsExactly(4_096L * 5_000, 4_096L * 4_095 / 2 * 5_000);
        }
    }

    @Test
    void aStatementCannotCallTheFunctionBehindItNorReadAnEarlierSessionsTable() throws Exception {
        try (var session = POOL.open(60_000, () -> false)) {
            session.offer(tableOf(List.of(randomBlock(new SplittableRandom(1)))));

            assertThatThrownBy(() -> session.query("FROM _blocks(0, 'VARCHAR', 1)"))
                    .hasMessageContaining("disabled");
        }
        try (var session = POOL.open(60_000, () -> false)) {
            assertThatThrownBy(() -> session.query("FROM answers.t")).hasMessageContaining("does not exist");
        }
    }

    @Test
    void aSourceThatFailsMidwayGivesNoResultAndLeavesThePoolUsable() throws Exception {
        var block = new ColumnBlock(1, List.of(ValueColumn.constant(1L)));
        try (var session = POOL.open(60_000, () -> false)) {
            session.offer(new BlockTable(
                    "",
                    "t",
                    List.of(new TypedColumn("n", "BIGINT")),
                    0,
                    _ -> IntStream.range(-100, 1)
                            .mapToObj(n -> n / n == 1 ? block : null)
                            .iterator()));

            assertThatThrownBy(() -> session.query("SELECT sum(n) FROM t")).isInstanceOf(ArithmeticException.class);
        }
        try (var session = POOL.open(60_000, () -> false)) {
            assertThat(session.query("SELECT 1").getFirst()).containsExactly(1L);
        }
    }

    private static BlockTable tableOf(List<List<List<Object>>> blocks) {
        return new BlockTable(
                "answers",
                "t",
                COLUMNS,
                0,
                wanted -> blocks.stream()
                        .map(rows -> new ColumnBlock(
                                rows.size(),
                                wanted.stream()
                                        .map(column -> ValueColumn.encode(
                                                rows.size(),
                                                row -> rows.get(row).get(column),
                                                true))
                                        .toList()))
                        .iterator());
    }

    /** Some blocks have nulls, and some have numbers that fit no long. */
    private static List<List<Object>> randomBlock(SplittableRandom random) {
        double nulls = List.of(0.0, 0.2, 1.0).get(random.nextInt(5) / 2);
        boolean hasHuge = random.nextBoolean();
        var rows = new ArrayList<List<Object>>();
        for (int left = random.nextInt(1, ColumnBlock.MAX_ROWS); left > 0; left--) {
            List<Object> row = Arrays.asList(
                    "é😀\0".repeat(random.nextInt(4)) + random.nextInt(500),
                    random.nextLong() >> random.nextInt(64),
                    hasHuge
                            ? BigInteger.valueOf(random.nextLong()).shiftLeft(random.nextInt(60))
                            : (Object) random.nextLong(),
                    random.nextGaussian(),
                    random.nextBoolean(),
                    random.nextLong(1L << 41),
                    86_400_000L * random.nextInt(30_000),
                    "[" + random.nextInt(9) + "]");
            row.replaceAll(value -> random.nextDouble() < nulls ? null : value);
            rows.add(row);
        }
        return rows;
    }
}
