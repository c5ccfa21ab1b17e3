package skycube.app.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import skycube.app.CommandFailure;
import skycube.app.NativeLibraryFolder;
import skycube.app.http.Json;
import skycube.cube.FileOperations;

/**
 * Collects flat JSON objects that all have the same keys, and has DuckDB write them as Parquet. The rows wait in a compressed
 * draft beside the file, so memory does not limit their number. A column gets the narrowest type that holds all its values.
 */
final class ParquetFile implements Closeable {
    private static final int MAX_DECIMAL_DIGITS = 38;

    /** Each holds the values of those before it. DuckDB's own guess would turn text that looks like a date into one. */
    private enum Type {
        BOOLEAN("BOOLEAN"),
        INTEGER("BIGINT"),
        LARGE_INTEGER("DECIMAL(" + MAX_DECIMAL_DIGITS + ",0)"),
        FRACTION("DOUBLE"),
        TEXT("VARCHAR");

        private final String sql;

        Type(String sql) {
            this.sql = sql;
        }

        static Type of(JsonNode value) {
            if (value.isIntegralNumber()) {
                if (value.canConvertToLong()) {
                    return INTEGER;
                }
                return value.decimalValue().precision() <= MAX_DECIMAL_DIGITS ? LARGE_INTEGER : TEXT;
            }
            return value.isNull() || value.isBoolean() ? BOOLEAN : value.isNumber() ? FRACTION : TEXT;
        }
    }

    private final Path rowsDraft;
    private final Path parquetDraft;
    private final JsonGenerator rows;
    private final Map<String, Type> types = new LinkedHashMap<>();

    /** It overwrites the drafts that an interrupted export has left in that folder. */
    ParquetFile(Path folder, String source) throws IOException {
        NativeLibraryFolder.choose();
        rowsDraft = folder.toAbsolutePath().resolve("." + source + ".rows-draft");
        parquetDraft = rowsDraft.resolveSibling("." + source + ".parquet-draft");
        rows = Json.MAPPER
                .createGenerator(new ZstdOutputStream(Files.newOutputStream(rowsDraft), 1))
                .disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM)
                .setRootValueSeparator(null);
    }

    void add(JsonNode row) {
        row.forEachEntry((name, value) -> types.merge(name, Type.of(value), BinaryOperator.maxBy(Type::compareTo)));
        try {
            rows.writeTree(row);
            rows.writeRaw('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean hasRows() {
        return !types.isEmpty();
    }

    /** The file appears whole or not at all. It must have rows, since nothing else tells its columns. */
    void publishAs(Path file) throws IOException {
        rows.close();
        requireDistinctNames();
        convert();
        FileOperations.sync(parquetDraft);
        Files.move(parquetDraft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void close() throws IOException {
        try (rows) {
            Files.deleteIfExists(rowsDraft);
            Files.deleteIfExists(parquetDraft);
        }
    }

    private void requireDistinctNames() {
        var seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (String name : types.keySet()) {
            if (!seen.add(name)) {
                throw new CommandFailure(
                        CommandFailure.REFUSED,
                        "a Parquet file cannot have both the columns %s and %s, which differ only in case. Export as CSV, or use another alias"
                                .formatted(seen.floor(name), name));
            }
        }
    }

    private void convert() throws IOException {
        String columns = types.entrySet().stream()
                .map(column -> literal(column.getKey()) + ": " + literal(column.getValue().sql))
                .collect(Collectors.joining(", "));
        String withoutWildcards = rowsDraft.toString().replaceAll("[*?\\[]", "[$0]");
        try (var duckDb = DriverManager.getConnection("jdbc:duckdb:");
                var statement = duckDb.createStatement()) {
            statement.execute("""
                    SET autoinstall_known_extensions = false;
                    COPY (FROM read_ndjson(%s, compression = 'zstd', hive_partitioning = false, columns = {%s}))
                    TO %s (FORMAT parquet, COMPRESSION zstd)""".formatted(literal(withoutWildcards), columns, literal(parquetDraft.toString())));
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static String literal(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
