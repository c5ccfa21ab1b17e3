package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;

/**
 * A scratch DuckDB, set to the meaning of SQL in {@code docs/sql.md}. Its files go when it is closed. For one thread.
 */
final class ScratchDatabase implements AutoCloseable {
    private final Path folder;
    private final Connection connection;

    ScratchDatabase(Path scratch) throws IOException, SQLException {
        folder = Files.createTempDirectory(Files.createDirectories(scratch), "audit");
        var settings = new Properties();
        settings.setProperty("jdbc_stream_results", "true");
        connection = DriverManager.getConnection("jdbc:duckdb:" + folder.resolve("audit.duckdb"), settings);
        execute("SET ieee_floating_point_ops = false; SET memory_limit = '4GB'; SET preserve_insertion_order = false;"
                + " SET autoinstall_known_extensions = false; SET threads = least(8, current_setting('threads'))");
    }

    Path file(String name) {
        return folder.resolve(name);
    }

    /** A connection for another thread. */
    DuckDBConnection connectAgain() throws SQLException {
        return connection.unwrap(DuckDBConnection.class).duplicate();
    }

    void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    List<JsonNode> rows(String sql) throws SQLException {
        try (Rows rows = open(sql)) {
            return rows.next(Integer.MAX_VALUE);
        }
    }

    /** The next statement ends the result. */
    Rows open(String sql) throws SQLException {
        Statement statement = connection.createStatement();
        return new Rows(statement, statement.executeQuery(sql));
    }

    /** A result that is read in pieces, in the form that an answer gives its rows. */
    static final class Rows implements AutoCloseable {
        private final Statement statement;
        private final ResultSet results;
        private final List<String> names = new ArrayList<>();

        private Rows(Statement statement, ResultSet results) throws SQLException {
            this.statement = statement;
            this.results = results;
            for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
                names.add(results.getMetaData().getColumnLabel(column));
            }
        }

        /** Returns null at the end. */
        @Nullable
        JsonNode next() throws SQLException {
            if (!results.next()) {
                return null;
            }
            ObjectNode row = NodeHttpClient.JSON.createObjectNode();
            for (int column = 0; column < names.size(); column++) {
                put(row, names.get(column), results.getObject(column + 1));
            }
            return row;
        }

        /** Returns fewer rows only at the end. */
        List<JsonNode> next(int count) throws SQLException {
            var rows = new ArrayList<JsonNode>();
            for (JsonNode row; rows.size() < count && (row = next()) != null; ) {
                rows.add(row);
            }
            return rows;
        }

        @Override
        public void close() throws SQLException {
            statement.close();
        }
    }

    static String quote(Object text) {
        return "'" + text.toString().replace("'", "''") + "'";
    }

    /** A list literal, which unlike a parenthesised list may be empty. */
    static String list(Collection<String> texts) {
        return texts.stream().map(ScratchDatabase::quote).collect(Collectors.joining(", ", "[", "]::VARCHAR[]"));
    }

    static String type(Column column) {
        return column.type() == Column.Type.TEXT ? "VARCHAR" : "BIGINT";
    }

    @Override
    public void close() throws IOException, SQLException {
        connection.close();
        Folders.delete(folder);
    }

    private static void put(ObjectNode row, String name, @Nullable Object value) {
        switch (value) {
            case null -> row.putNull(name);
            case Double real -> row.put(name, real);
            case java.math.BigDecimal decimal -> row.put(name, decimal.doubleValue());
            case java.math.BigInteger whole -> row.put(name, whole);
            case Number whole -> row.put(name, whole.longValue());
            default -> row.put(name, value.toString());
        }
    }
}
