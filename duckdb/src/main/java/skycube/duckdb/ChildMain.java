package skycube.duckdb;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.ValueColumn;

/** The child process. Its arguments are its parent's pid, and the three sizes and the threads of {@link DuckDbPool.Limits}. */
final class ChildMain {
    private static final Duration PARENT_CHECK = Duration.ofMillis(200);

    private static final String EVERY_KIND_OF_VALUE = """
            SELECT json_serialize_sql('SELECT 1'), now() AT TIME ZONE 'Europe/Berlin', now(), current_date, 1.5, 1.5::FLOAT,
                   1::HUGEINT, [{a: MAP {1: 2}}], INTERVAL 1 DAY, 'a'::BLOB, uuid(), TIME '12:00:00', try(1)
            """;

    private ChildMain() {}

    public static void main(String[] arguments) throws IOException, SQLException {
        var in = new DataInputStream(new BufferedInputStream(new FileInputStream(FileDescriptor.in), 1 << 16));
        var out = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16));
        int threads = Integer.parseInt(arguments[4]);
        if (threads > 1) {
            KernelLimits.yieldCores();
        }
        loadDecoders();
        var database = new ChildDatabase(
                Long.parseLong(arguments[1]),
                Long.parseLong(arguments[3]),
                threads,
                new BlockScanFunction(in, out, threads));
        removeUnpackedLibrary();
        endWithParent(Long.parseLong(arguments[0]));
        loadAllThatIsNeeded(database);
        KernelLimits.confine(Long.parseLong(arguments[2]));
        try {
            for (out.writeByte(Protocol.END); ; database.serve(in, out)) {
                out.flush();
            }
        } catch (EOFException _) {
            Runtime.getRuntime().halt(0);
        }
    }

    /** Zstd unpacks a library too. */
    private static void loadDecoders() {
        byte[] chunk = ValueColumn.encode(ColumnBlock.MAX_ROWS, row -> "text" + row % 3, true);
        var _ = ColumnBlock.read(new ColumnBlock(ColumnBlock.MAX_ROWS, List.of(chunk)).toBytes())
                .column(0)
                .get(0);
    }

    /** The driver unpacks its library into this process's own temporary folder, and a killed process would leave it there. */
    private static void removeUnpackedLibrary() throws IOException {
        ChildProcess.removeFolder(Path.of(System.getProperty("java.io.tmpdir")));
    }

    /** An idle child sees its input end. This is for one that is busy. */
    private static void endWithParent(long parent) {
        Thread.ofPlatform().daemon().start(() -> {
            while (KernelLimits.parentPid() == parent) {
                LockSupport.parkNanos(PARENT_CHECK.toNanos());
            }
            Runtime.getRuntime().halt(0);
        });
    }

    /** Once the process is confined, it can read no time zones, and no class that lies outside an open jar. */
    private static void loadAllThatIsNeeded(ChildDatabase database) throws SQLException, IOException {
        database.query(
                EVERY_KIND_OF_VALUE, Set.of(), Long.MAX_VALUE, new DataOutputStream(OutputStream.nullOutputStream()));
        for (Class<?> type : List.of(
                Protocol.class,
                DuckDbException.class,
                JdbcValues.class,
                ChildDatabase.class,
                JsonValue.class,
                StatementGate.class,
                Quoting.class,
                BlockScanFunction.class,
                VectorWriter.class)) {
            var _ = type.getNestMembers();
        }
    }
}
