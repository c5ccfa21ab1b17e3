package skycube.duckdb;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.ValueColumn;

/**
 * The table function behind the view of a {@link BlockTable}. It runs in the child, on each of DuckDB's threads, which take turns at asking
 * the parent. Its arguments are the table's number, its columns' types and its rows. The {@link StatementGate} keeps it from users.
 */
final class BlockScanFunction
        implements DuckDBTableFunction<BlockScanFunction.Source, BlockScanFunction.Scan, BlockScanFunction.Cursor> {
    static final String NAME = "_blocks";

    record Source(int table, List<DuckDBColumnType> types) {}

    /** The child's own lock on the pipe guards {@code isOver}. */
    static final class Scan {
        final long number;
        final List<Integer> columns;
        boolean isOver;

        Scan(long number, List<Integer> columns) {
            this.number = number;
            this.columns = columns;
        }
    }

    /** One thread's blocks. */
    static final class Cursor {
        final Deque<byte[]> batch = new ArrayDeque<>();
        List<ValueColumn> columns = List.of();
        int rows;
        int next;
    }

    private final DataInputStream in;
    private final DataOutputStream out;
    private final int threads;
    private final AtomicLong scans = new AtomicLong();

    BlockScanFunction(DataInputStream in, DataOutputStream out, int threads) {
        this.in = in;
        this.out = out;
        this.threads = threads;
    }

    void register(Connection connection) throws SQLException {
        try (var builder = DuckDBFunctions.tableFunction()) {
            builder.withName(NAME)
                    .withParameters(DuckDBColumnType.INTEGER, DuckDBColumnType.VARCHAR, DuckDBColumnType.BIGINT)
                    .withProjectionPushdown()
                    .withFunction(this)
                    .register(connection);
        }
    }

    @Override
    public Source bind(DuckDBTableFunctionBindInfo call) {
        List<DuckDBColumnType> types = Stream.of(
                        call.getParameter(1).getString().split(","))
                .map(DuckDBColumnType::valueOf)
                .toList();
        IntStream.range(0, types.size()).forEach(place -> call.addResultColumn("c" + place, types.get(place)));
        call.setCardinality(call.getParameter(2).getLong(), false);
        return new Source(call.getParameter(0).getInt(), types);
    }

    @Override
    public Scan init(DuckDBTableFunctionInitInfo scan) {
        scan.setMaxThreads(threads);
        return new Scan(
                scans.incrementAndGet(),
                IntStream.range(0, (int) scan.getColumnCount())
                        .mapToObj(place -> (int) scan.getColumnIndex(place))
                        .toList());
    }

    @Override
    public Cursor localInit(DuckDBTableFunctionInitInfo scan) {
        return new Cursor();
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo call, DuckDBDataChunkWriter chunk) throws IOException {
        Source source = call.getBindData();
        Scan scan = call.getInitData();
        Cursor cursor = call.getLocalInitData();
        while (cursor.next == cursor.rows) {
            if (cursor.batch.isEmpty() && !fetch(source, scan, cursor.batch)) {
                return 0;
            }
            ColumnBlock block = ColumnBlock.read(cursor.batch.remove());
            cursor.columns = IntStream.range(0, scan.columns.size())
                    .mapToObj(block::column)
                    .toList();
            cursor.rows = block.rows();
            cursor.next = 0;
        }
        int rows = (int) Math.min(chunk.capacity(), cursor.rows - cursor.next);
        for (int place = 0; place < scan.columns.size(); place++) {
            VectorWriter.write(cursor.columns.get(place), cursor.next, rows, chunk.vector(place));
        }
        cursor.next += rows;
        return rows;
    }

    private synchronized boolean fetch(Source source, Scan scan, Deque<byte[]> batch) throws IOException {
        if (!scan.isOver) {
            out.writeByte(Protocol.BLOCKS);
            out.writeLong(scan.number);
            out.writeInt(source.table);
            out.writeInt(scan.columns.size());
            for (int column : scan.columns) {
                out.writeInt(column);
            }
            out.flush();
            for (int left = in.readInt(); left > 0; left--) {
                batch.add(new byte[in.readInt()]);
                in.readFully(batch.getLast());
            }
            scan.isOver = batch.isEmpty();
        }
        return !scan.isOver;
    }
}
