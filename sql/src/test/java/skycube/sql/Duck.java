package skycube.sql;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import skycube.cube.Column;
import skycube.cube.Schema;

/** DuckDB, which defines what the SQL means. */
final class Duck implements AutoCloseable {
    private final Connection connection = DriverManager.getConnection("jdbc:duckdb:");

    Duck() throws SQLException {
        run("SET threads = 1; SET ieee_floating_point_ops = false");
    }

    void load(List<Request> requests) throws SQLException {
        List<Column> columns = Schema.CDN.columnsWithTimes();
        run(columns.stream()
                .map(column -> column.name()
                        + (column instanceof Column.Time
                                ? " TIMESTAMP"
                                : column.type() == Column.Type.TEXT ? " TEXT" : " BIGINT"))
                .collect(Collectors.joining(", ", "CREATE OR REPLACE TABLE requests (", ")")));
        try (var insert = connection.prepareStatement(columns.stream()
                .map(column -> column instanceof Column.Time ? "epoch_ms(?::BIGINT)" : "?")
                .collect(Collectors.joining(", ", "INSERT INTO requests VALUES (", ")")))) {
            for (Request request : requests) {
                for (int i = 0; i < columns.size(); i++) {
                    insert.setObject(i + 1, request.get(columns.get(i).name()));
                }
                insert.execute();
            }
        }
    }

    List<List<Object>> rows(String sql) throws SQLException {
        try (var statement = connection.createStatement();
                var result = statement.executeQuery(sql)) {
            var rows = new ArrayList<List<Object>>();
            while (result.next()) {
                var row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    Object value = result.getObject(column);
                    row.add(value instanceof Timestamp ? millis(result.getObject(column, LocalDateTime.class)) : value);
                }
                rows.add(row);
            }
            return rows;
        }
    }

    private static Object millis(LocalDateTime time) {
        return time.toInstant(ZoneOffset.UTC).toEpochMilli();
    }

    private void run(String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
