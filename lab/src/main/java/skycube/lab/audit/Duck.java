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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.lab.client.Api;
import skycube.lab.client.Folders;

/** A scratch DuckDB, set to the contract's meaning of SQL, whose files go when it is closed. For one thread. */
final class Duck implements AutoCloseable {
    private final Path folder;
    private final Connection connection;

    Duck(Path scratch) throws IOException, SQLException {
        folder = Files.createTempDirectory(Files.createDirectories(scratch), "audit");
        connection = DriverManager.getConnection("jdbc:duckdb:" + folder.resolve("audit.duckdb"));
        execute("SET ieee_floating_point_ops = false; SET memory_limit = '4GB'; SET preserve_insertion_order = false;"
                + " SET autoinstall_known_extensions = false; SET threads = least(8, current_setting('threads'))");
    }

    Path file(String name) {
        return folder.resolve(name);
    }

    void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** The rows, in the form that an answer gives them. */
    List<JsonNode> rows(String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet results = statement.executeQuery(sql)) {
            var names = new ArrayList<String>();
            for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
                names.add(results.getMetaData().getColumnLabel(column));
            }
            var rows = new ArrayList<JsonNode>();
            while (results.next()) {
                ObjectNode row = Api.JSON.createObjectNode();
                for (int column = 0; column < names.size(); column++) {
                    put(row, names.get(column), results.getObject(column + 1));
                }
                rows.add(row);
            }
            return rows;
        }
    }

    static String quote(Object text) {
        return "'" + text.toString().replace("'", "''") + "'";
    }

    /** A list literal, which unlike a parenthesised list may be empty. */
    static String list(Collection<String> texts) {
        return texts.stream().map(Duck::quote).collect(Collectors.joining(", ", "[", "]::VARCHAR[]"));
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
