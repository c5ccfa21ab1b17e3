package skycube.postgres;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.ResultTable;
import skycube.duckdb.Table;
import skycube.duckdb.TypedColumn;
import skycube.postgres.catalog.Relation;

/** Stands in for a hub: DuckDB answers over a hundred records, a second apart. A question that holds the word "hang" waits until it is cancelled. */
final class DuckDatabase implements QueryBackend, AutoCloseable {
    static final long NOON = 1_799_409_600_000L;

    private static final List<TypedColumn> COLUMNS = List.of(
            new TypedColumn("ts", "TIMESTAMP"),
            new TypedColumn("domain", "VARCHAR"),
            new TypedColumn("bytes", "BIGINT"));

    volatile Optional<String> shortfall = Optional.empty();
    volatile CountDownLatch hanging = new CountDownLatch(1);
    volatile long timeoutMillis;

    /** The names of the two columns of the table {@code plans}, which has one row: 500 as its quota, and 12 as its price. */
    volatile List<String> columnsOfPlans = List.of("quota", "price");

    private final DuckDbPool pool = new DuckDbPool(DuckDbPool.Limits.of(1));

    @Override
    public List<Relation> relations() {
        return List.of(
                new Relation(Relation.PUBLIC, "requests", COLUMNS),
                new Relation(
                        "answers",
                        "by-site",
                        List.of(new TypedColumn("final", "BOOLEAN"), new TypedColumn("n", "HUGEINT"))));
    }

    @Override
    public List<TypedColumn> describe(String sql, BooleanSupplier isCancelled) throws InterruptedException {
        return run(sql, isCancelled).columns();
    }

    @Override
    public Answer answer(String sql, long timeout, BooleanSupplier isCancelled) throws InterruptedException {
        timeoutMillis = timeout;
        while (sql.contains("hang") && !isCancelled.getAsBoolean()) {
            hanging.countDown();
            Thread.sleep(10);
        }
        ResultTable result = run(sql, () -> false);
        return new Answer(
                result.columns(),
                result,
                result.memoryBytes(),
                shortfall,
                tolerance -> tolerance >= 0.1,
                Optional.empty());
    }

    @Override
    public void close() {
        pool.close();
    }

    private ResultTable run(String sql, BooleanSupplier isCancelled) throws InterruptedException {
        try (var session = pool.open(60_000, isCancelled)) {
            session.load(new Table(
                    "",
                    "requests",
                    COLUMNS,
                    LongStream.range(0, 100)
                            .mapToObj(n -> List.of(NOON + 1_000 * n, "d" + n % 3, n))
                            .toList(),
                    Optional.of("only")));
            session.load(new Table(
                    "",
                    "plans",
                    columnsOfPlans.stream()
                            .map(name -> new TypedColumn(name, "BIGINT"))
                            .toList(),
                    List.of(columnsOfPlans.stream()
                            .map(name -> name.equals("quota") ? 500L : 12L)
                            .toList())));
            return session.query(sql);
        }
    }
}
