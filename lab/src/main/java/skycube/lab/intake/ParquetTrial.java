package skycube.lab.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** What Parquet with zstd costs, as DuckDB's native code writes and reads it on one thread: the best case for Java. */
final class ParquetTrial implements AutoCloseable {
    private static final int ROUNDS = 5;

    private final Connection duck = DriverManager.getConnection("jdbc:duckdb:");
    private final Path file = Files.createTempFile("skycube", ".trial");
    private final long records;

    ParquetTrial(List<byte[]> bodies) throws IOException, SQLException {
        for (byte[] body : bodies) {
            Files.write(file, body, StandardOpenOption.APPEND);
        }
        records = bodies.stream()
                .mapToLong(body -> new String(body, UTF_8).lines().count())
                .sum();
        run("SET threads = 1");
        run("CREATE TABLE records AS FROM read_ndjson('%s')".formatted(file));
    }

    CostPerRecord measure(int rowsInGroup) throws IOException, SQLException {
        String options = "FORMAT parquet, PARQUET_VERSION v2, COMPRESSION zstd, COMPRESSION_LEVEL 1, ROW_GROUP_SIZE ";
        double write = nanosPerRecord("COPY records TO '%s' (%s)".formatted(file, options + rowsInGroup));
        double read = nanosPerRecord("SELECT max(COLUMNS(*)) FROM read_parquet('%s')".formatted(file));
        return new CostPerRecord((double) Files.size(file) / records, write, read);
    }

    @Override
    public void close() throws IOException, SQLException {
        duck.close();
        Files.delete(file);
    }

    private double nanosPerRecord(String sql) throws SQLException {
        long fastest = Long.MAX_VALUE;
        for (int round = 0; round < ROUNDS; round++) {
            long began = System.nanoTime();
            run(sql);
            fastest = Math.min(fastest, System.nanoTime() - began);
        }
        return (double) fastest / records;
    }

    private void run(String sql) throws SQLException {
        try (var statement = duck.createStatement()) {
            statement.execute(sql);
        }
    }
}
