package skycube.duckdb;

import static java.util.stream.Collectors.joining;
import static skycube.duckdb.DuckDbException.Kind.TOO_LARGE;
import static skycube.duckdb.DuckDbException.Kind.TOO_SLOW;
import static skycube.duckdb.DuckDbException.Kind.UNAVAILABLE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One thread's use of one child. It begins with no tables, and its own are gone once it is closed. Each method throws a
 * {@link DuckDbException} if it fails, and the session can go on only if that is of the kind {@code INVALID}.
 */
public final class DuckDbSession implements AutoCloseable {
    /** The schema in which rows are appended. SQL sees them through views that have the declared names and types. */
    static final String STAGING = "_staging";

    private static final int MAX_KEPT_TABLES = 4;
    private static final long MAX_DESCRIBED_COLUMN_BYTES = 4 << 20;
    private static final long MAX_PLAN_BYTES = 8 << 20;
    private static final long WATCH_MILLIS = 50;
    private static final String DESCRIBE = "DESCRIBE ";

    private interface Exchange<T> {
        T run() throws IOException;
    }

    private final DuckDbPool pool;
    private final String owner;
    private final ChildProcess child;
    private final DuckDbPool.Limits limits;
    private final long timeoutMillis;
    private final Runnable afterClose;
    private final CountDownLatch closed = new CountDownLatch(1);
    /** Whoever sets it decides the child's fate: the watch kills it, and {@link #close} may give it back. */
    private final AtomicBoolean isDecided = new AtomicBoolean();

    private final List<String> cleanUp = new ArrayList<>();
    private final Set<String> tables = new LinkedHashSet<>();
    private final BlockServer blocks = new BlockServer();
    private boolean isChildSpoilt;
    private boolean hasRoomForLargeStatement;
    private volatile boolean isAwaitingRoom;

    DuckDbSession(
            DuckDbPool pool,
            String owner,
            ChildProcess child,
            DuckDbPool.Limits limits,
            long timeoutMillis,
            BooleanSupplier isAbandoned,
            Runnable afterClose) {
        this.afterClose = afterClose;
        this.pool = pool;
        this.owner = owner;
        this.child = child;
        this.limits = limits;
        this.timeoutMillis = timeoutMillis;
        Thread.startVirtualThread(() -> watch(isAbandoned));
    }

    /**
     * To be called before a statement takes tens of megabytes of this process's heap. Only a few of a pool's sessions have such room at
     * once, each until it is closed. The wait may last as long as the session's time limit, and does not count against that.
     */
    public void awaitRoomForLargeStatement() {
        if (hasRoomForLargeStatement) {
            return;
        }
        isAwaitingRoom = true;
        try {
            hasRoomForLargeStatement = pool.largeStatements().awaitPlace(owner, timeoutMillis, isDecided::get);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            isAwaitingRoom = false;
        }
        if (!hasRoomForLargeStatement) {
            throw new DuckDbException(
                    UNAVAILABLE, "the node's heap has no room for another statement as large as this");
        }
    }

    public void load(Table table) {
        String staged = table.version().map(child.keptTables::remove).orElseGet(() -> stage(table));
        table.version()
                .ifPresentOrElse(
                        version -> child.keptTables.put(version, staged), () -> cleanUp.add("DROP TABLE " + staged));
        createView(table, place -> "c" + place, " FROM " + staged);
    }

    public void offer(BlockTable table) {
        String types = table.columns().stream()
                .map(column -> stagedType(column.type()))
                .collect(joining(","));
        createView(
                new Table(table.schema(), table.name(), table.columns(), List.of()),
                place -> "c" + place,
                " FROM %s(%d, '%s', %d)".formatted(BlockScanFunction.NAME, blocks.add(table), types, table.rows()));
    }

    /** Makes a table without rows, which is quicker than loading one. */
    public void declare(String schema, String name, List<TypedColumn> columns) {
        createView(new Table(schema, name, columns, List.of()), _ -> "NULL", " LIMIT 0");
    }

    /** @param sql one SELECT over the session's own tables. The {@link StatementGate} refuses anything else */
    public ResultTable query(String sql) {
        return query(sql, Long.MAX_VALUE);
    }

    /** As {@link #query(String)}, for a caller that must render whole rows. */
    public ResultTable query(String sql, long maxRowBytes) {
        return ask(Protocol.QUERY, sql, maxRowBytes);
    }

    /** How DuckDB binds a SELECT, as the JSON of its {@code json_serialize_plan}. It is empty if its names or types do not fit. */
    public Optional<String> plan(String sql) {
        String plan = String.valueOf(
                ask(Protocol.PLAN, sql, MAX_PLAN_BYTES).getFirst().getFirst());
        return Optional.of(plan).filter(_ -> plan.startsWith("{\"error\":false"));
    }

    private ResultTable ask(int kind, String sql, long maxRowBytes) {
        return exchange(() -> {
            send(kind, sql);
            Protocol.writeNames(tables, child.out);
            child.out.writeLong(maxRowBytes);
            child.out.flush();
            while (Protocol.readKind(child.in, Protocol.COLUMNS, Protocol.BLOCKS) == Protocol.BLOCKS) {
                blocks.serve(child.in, child.out);
            }
            return new ResultTable(Protocol.readColumns(child.in), child.in, limits.resultBytes());
        });
    }

    /** The columns that a SELECT would give. */
    public List<TypedColumn> describe(String sql) {
        try {
            return query(DESCRIBE + sql, MAX_DESCRIBED_COLUMN_BYTES).stream()
                    .map(row -> new TypedColumn(
                            TryGuard.nameAsWritten(String.valueOf(row.get(0))), String.valueOf(row.get(1))))
                    .toList();
        } catch (DuckDbException e) {
            throw e.shiftedBy(-DESCRIBE.length());
        }
    }

    @Override
    public void close() {
        while (child.keptTables.size() > MAX_KEPT_TABLES) {
            cleanUp.add("DROP TABLE " + child.keptTables.pollFirstEntry().getValue());
        }
        try {
            if (!isChildSpoilt) {
                cleanUp.add("SELECT 1"); // It fails if an internal error has invalidated the database.
                execute(String.join("; ", cleanUp));
            }
        } catch (DuckDbException _) {
            isChildSpoilt = true;
        }
        if (isDecided.compareAndSet(false, true) && !isChildSpoilt && pool.hasRoomForAnotherSession(child)) {
            pool.giveBack(child);
            afterClose.run();
        } else {
            pool.replace(child, afterClose);
        }
        closed.countDown();
        if (hasRoomForLargeStatement) {
            pool.largeStatements().giveBack(owner, 1);
        }
    }

    private void createView(Table table, IntFunction<String> value, String source) {
        tables.add(StatementGate.tableKey(table.schema(), table.name()));
        cleanUp.addFirst("DROP VIEW IF EXISTS " + table.qualifiedName());
        List<TypedColumn> columns = table.columns();
        String values = IntStream.range(0, columns.size())
                .mapToObj(place -> "CAST(%s AS %s) AS %s"
                        .formatted(
                                fromResult(
                                        value.apply(place), columns.get(place).type()),
                                columns.get(place).type(),
                                Quoting.identifier(columns.get(place).name())))
                .collect(joining(", "));
        String schema = table.schema().isEmpty()
                ? ""
                : "CREATE SCHEMA IF NOT EXISTS " + Quoting.identifier(table.schema()) + "; ";
        execute(schema + "CREATE OR REPLACE VIEW " + table.qualifiedName() + " AS SELECT " + values + source);
    }

    /** A result has a BLOB as two characters and its bytes in hex, which a cast would take for the bytes themselves. */
    private static String fromResult(String value, String type) {
        return type.equals("BLOB") ? "unhex(substr(CAST(" + value + " AS VARCHAR), 3))" : value;
    }

    private String stage(Table table) {
        String name = child.newStagingName();
        List<TypedColumn> columns = IntStream.range(0, table.columns().size())
                .mapToObj(place -> new TypedColumn(
                        "c" + place, stagedType(table.columns().get(place).type())))
                .toList();
        execute("CREATE SCHEMA IF NOT EXISTS %s; CREATE TABLE %1$s.%s (%s)"
                .formatted(
                        STAGING,
                        name,
                        columns.stream().map(c -> c.name() + " " + c.type()).collect(joining(", "))));
        isChildSpoilt = true; // The rows' source can throw while the child waits for more.
        exchange(() -> append(name, columns, table.rows()));
        isChildSpoilt = false;
        return STAGING + "." + name;
    }

    private static String stagedType(String type) {
        return switch (type) {
            case "BOOLEAN", "HUGEINT" -> type;
            case "TINYINT", "SMALLINT", "INTEGER", "BIGINT" -> "BIGINT";
            case "FLOAT", "DOUBLE" -> "DOUBLE";
            case "DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE" -> "TIMESTAMP";
            default -> "VARCHAR";
        };
    }

    private int append(String name, List<TypedColumn> columns, Iterable<? extends List<?>> rows) throws IOException {
        send(Protocol.APPEND, name);
        Protocol.writeColumns(columns, child.out);
        for (List<?> row : rows) {
            child.out.writeByte(Protocol.ROW);
            for (Object value : row) {
                Protocol.writeValue(value, child.out);
            }
        }
        child.out.writeByte(Protocol.END);
        child.out.flush();
        return Protocol.readKind(child.in, Protocol.END);
    }

    private void execute(String sql) {
        exchange(() -> {
            send(Protocol.EXECUTE, sql);
            child.out.flush();
            return Protocol.readKind(child.in, Protocol.END);
        });
    }

    private void send(int kind, String text) throws IOException {
        child.out.writeByte(kind);
        Protocol.writeText(text, child.out);
    }

    private <T> T exchange(Exchange<T> exchange) {
        boolean isReplyRead = false;
        try {
            T result = exchange.run();
            isReplyRead = true;
            return result;
        } catch (DuckDbException e) {
            isReplyRead = e.kind() != TOO_LARGE;
            throw e;
        } catch (IOException | NumberFormatException _) {
            throw isDecided.get()
                    ? new DuckDbException(
                            TOO_SLOW, "it was stopped, since it may take " + timeoutMillis + " ms at most")
                    : DuckDbException.outOfMemory(limits.queryBytes()); // Hardly anything else ends a child.
        } finally {
            isChildSpoilt |= !isReplyRead; // Otherwise the next session would read the rest.
        }
    }

    private void watch(BooleanSupplier isAbandoned) {
        var running = new RunningTime(System::nanoTime);
        try {
            for (long last = 0, worked = 0; !closed.await(WATCH_MILLIS, TimeUnit.MILLISECONDS); ) {
                long now = running.millis();
                worked += isAwaitingRoom ? 0 : now - last;
                last = now;
                boolean isOver = worked > timeoutMillis || isAbandoned.getAsBoolean();
                if (isOver && isDecided.compareAndSet(false, true)) {
                    child.kill();
                }
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("nobody else knows this thread", e);
        }
    }
}
