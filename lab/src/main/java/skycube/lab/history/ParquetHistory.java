package skycube.lab.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * The design that lost (journal/decisions/history-store.md), and the yardstick for the one that won: a Parquet file for each query and day,
 * sorted by key, under a DuckDB with all cores.
 */
final class ParquetHistory implements AutoCloseable {
    private final DuckDBConnection connection = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:");

    private ParquetHistory() throws SQLException {
        execute("SET threads = %d; CREATE SCHEMA answers"
                .formatted(Runtime.getRuntime().availableProcessors()));
    }

    /** Offers that folder's files as {@code answers.traffic}. */
    ParquetHistory(Path folder) throws SQLException {
        this();
        execute("CREATE VIEW answers.traffic AS SELECT *, true AS final FROM '%s/*.parquet'".formatted(folder));
    }

    static void write(MonthOfFinals month, Path folder) throws SQLException, IOException {
        try (var writer = new ParquetHistory()) {
            writer.writeDays(month, Files.createDirectories(folder));
        }
    }

    private void writeDays(MonthOfFinals month, Path folder) throws SQLException {
        for (int day = 0; day < month.days(); day++) {
            execute("CREATE TABLE day (window_start TIMESTAMP, customer VARCHAR, step TIMESTAMP, volume BIGINT)");
            try (DuckDBAppender rows = connection.createAppender("day")) {
                for (long start : month.minutesOf(day).toArray()) {
                    for (MonthOfFinals.Usage usage : month.rowsOf(start)) {
                        rows.beginRow()
                                .appendEpochMicros(start * 1_000)
                                .append(usage.customer())
                                .appendEpochMicros(usage.step() * 1_000)
                                .append(usage.volume())
                                .endRow();
                    }
                }
            }
            execute(
                    "COPY (FROM day ORDER BY customer, window_start) TO '%s/%d.parquet' (COMPRESSION zstd); DROP TABLE day"
                            .formatted(folder, day));
        }
    }

    /** Each row must hold only integers. */
    List<List<Long>> ask(String sql) throws SQLException {
        var rows = new ArrayList<List<Long>>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                var row = new ArrayList<Long>();
                while (row.size() < result.getMetaData().getColumnCount()) {
                    row.add(result.getLong(row.size() + 1));
                }
                rows.add(row);
            }
        }
        return rows;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
