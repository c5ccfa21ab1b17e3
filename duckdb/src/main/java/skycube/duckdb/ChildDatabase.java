package skycube.duckdb;

import static skycube.duckdb.DuckDbException.Kind.INVALID;
import static skycube.duckdb.DuckDbException.Kind.TOO_LARGE;
import static skycube.duckdb.Protocol.TRUSTED;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;

/** The child's database, which lies in memory and serves the requests of {@link Protocol}. */
final class ChildDatabase {
    /** The disabled optimizers would move a repeated expression, or one before a long IN list, out of its {@code try} (journal/bugs/0.3.0/try-misses-repeated-expression.md). */
    private static final String SETTINGS = """
            SET disabled_optimizers = 'common_subexpressions,in_clause';
            SET temp_directory = ''; SET autoinstall_known_extensions = false; SET autoload_known_extensions = false;
            SET allow_community_extensions = false; SET ieee_floating_point_ops = false;
            SET default_null_order = 'nulls_last'; SET TimeZone = 'UTC'; SET Calendar = 'gregorian';
            SET errors_as_json = true; SET enable_external_access = false; SET lock_configuration = true
            """;

    private final DuckDBConnection connection;
    private final StatementParser parser;
    private final long memoryBytes;
    private final long maxResultBytes;

    ChildDatabase(long memoryBytes, long maxResultBytes, int threads, BlockScanFunction blocks) throws SQLException {
        var options = new Properties();
        options.setProperty("threads", Integer.toString(threads));
        options.setProperty("memory_limit", memoryBytes + "B");
        // The driver ends a streamed result early, and silently, if a later row fails.
        options.setProperty(DuckDBDriver.JDBC_STREAM_RESULTS, "false");
        this.connection = (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:", options);
        this.memoryBytes = memoryBytes;
        this.maxResultBytes = maxResultBytes;
        this.parser = new StatementParser(connection);
        blocks.register(connection);
        execute(TryGuard.DEFINITION);
        execute(SETTINGS);
    }

    /** Serves one request, and leaves the reply in the stream's buffer. */
    void serve(DataInputStream in, DataOutputStream out) throws IOException {
        try {
            switch (in.readByte()) {
                case Protocol.EXECUTE -> execute(Protocol.readText(in, TRUSTED));
                case Protocol.QUERY ->
                    query(Protocol.readText(in, TRUSTED), Protocol.readNames(in), in.readLong(), out);
                case Protocol.PLAN -> plan(Protocol.readText(in, TRUSTED), Protocol.readNames(in), in.readLong(), out);
                case Protocol.APPEND -> append(Protocol.readText(in, TRUSTED), in);
                default -> throw new IOException("the request is of an unknown kind");
            }
            out.writeByte(Protocol.END);
        } catch (SQLException e) {
            Protocol.writeFailure(explain(e), out);
        } catch (DuckDbException e) {
            Protocol.writeFailure(e, out);
        }
    }

    void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** @param tables those that the session has made, as the gate wants them */
    void query(String sql, Set<String> tables, long maxRowBytes, DataOutputStream out)
            throws SQLException, IOException {
        run(admitted(sql, tables), maxRowBytes, out);
    }

    private void plan(String sql, Set<String> tables, long maxBytes, DataOutputStream out)
            throws SQLException, IOException {
        run(
                "SELECT json_serialize_plan(" + Quoting.literal(admitted(sql, tables))
                        + ", optimize := false)::VARCHAR",
                maxBytes,
                out);
    }

    private void run(String sql, long maxRowBytes, DataOutputStream out) throws SQLException, IOException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<TypedColumn> columns = columnsOf(result);
            Protocol.writeColumns(columns, out);
            var row = new ByteArrayOutputStream();
            for (long bytes = 0; result.next(); row.reset()) {
                encodeRow(result, columns.size(), new DataOutputStream(row));
                bytes += row.size() + Long.BYTES;
                if (row.size() > maxRowBytes) {
                    throw new DuckDbException(TOO_LARGE, "a row takes more than " + (maxRowBytes >> 20) + " MiB");
                }
                if (bytes > maxResultBytes) {
                    throw new DuckDbException(
                            TOO_LARGE, "the result takes more than " + (maxResultBytes >> 20) + " MiB");
                }
                row.writeTo(out);
            }
        }
    }

    /** The text to run for a statement that passes the gate. */
    private String admitted(String sql, Set<String> tables) throws SQLException, IOException {
        Map<?, ?> written = parser.parse(sql);
        StatementGate gate = checked(written, tables);
        if (!gate.hasUnguardedTry()) {
            return sql;
        }
        String guarded = TryGuard.guarded(sql);
        Map<?, ?> tree = parser.parse(guarded);
        if (checked(tree, tables).tries() > 0 || TryGuard.changedText(written, tree)) {
            throw TryGuard.unreadable();
        }
        return guarded;
    }

    private static StatementGate checked(Map<?, ?> tree, Set<String> tables) {
        var gate = new StatementGate(tables);
        gate.check(tree);
        return gate;
    }

    private static List<TypedColumn> columnsOf(ResultSet result) throws SQLException {
        var columns = new ArrayList<TypedColumn>();
        var about = result.getMetaData();
        for (int column = 1; column <= about.getColumnCount(); column++) {
            columns.add(new TypedColumn(about.getColumnName(column), about.getColumnTypeName(column)));
        }
        return columns;
    }

    private static void encodeRow(ResultSet result, int width, DataOutputStream out) throws SQLException, IOException {
        out.writeByte(Protocol.ROW);
        for (int column = 1; column <= width; column++) {
            try {
                Protocol.writeValue(JdbcValues.toResult(result.getObject(column)), out);
            } catch (RuntimeException e) {
                throw new DuckDbException(
                        INVALID, "a value of column " + column + " cannot be shown; cast it to VARCHAR");
            }
        }
    }

    /** A failure leaves rows unread, so the parent ends a child whose APPEND has failed. */
    private void append(String table, DataInputStream in) throws SQLException, IOException {
        in.readByte();
        List<TypedColumn> columns = Protocol.readColumns(in);
        try (DuckDBAppender appender = connection.createAppender(DuckDbSession.STAGING, table)) {
            while (in.readByte() == Protocol.ROW) {
                appender.beginRow();
                for (TypedColumn column : columns) {
                    JdbcValues.append(Protocol.readValue(in, TRUSTED), column.type(), appender);
                }
                appender.endRow();
            }
            appender.flush();
        }
    }

    private DuckDbException explain(SQLException error) {
        String text = String.valueOf(error.getMessage());
        Map<String, String> fields = fieldsOf(text.substring(Math.max(0, text.indexOf("{\"exception_type\""))));
        if (fields.getOrDefault("exception_type", text).contains("Out of Memory")) {
            return DuckDbException.outOfMemory(memoryBytes);
        }
        return new DuckDbException(
                INVALID,
                fields.getOrDefault("exception_message", text),
                Integer.parseInt(fields.getOrDefault("position", "-1")));
    }

    /** The map is empty for the driver's own errors, which are plain text. */
    private static Map<String, String> fieldsOf(String error) {
        var fields = new HashMap<String, String>();
        try (JsonParser json = new JsonFactory().createParser(error)) {
            for (json.nextToken(); json.nextToken() == JsonToken.FIELD_NAME; ) {
                fields.put(json.currentName(), json.nextTextValue());
            }
            return fields;
        } catch (IOException _) {
            return Map.of();
        }
    }
}
