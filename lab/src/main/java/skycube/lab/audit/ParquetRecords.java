package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.lab.client.Clients;

/** One site's records in a Parquet file that is sorted by minute, domain and path. DuckDB reads it as the table {@code requests}. */
public final class ParquetRecords implements AutoCloseable {
    private final Path file;
    private final ScratchDatabase duck;

    public ParquetRecords(Path file, int threads) throws IOException, SQLException {
        this.file = file;
        duck = new ScratchDatabase(file.resolveSibling("scratch"));
        duck.execute("SET threads = " + threads);
    }

    /** Exports the first site's records. The column {@code arrival} has the order in which the site saved them. */
    public void write(Clients clients, Span span) throws IOException, SQLException, InterruptedException {
        try (var raw = new RawRecords(Schema.CDN, file.resolveSibling("scratch"))) {
            raw.duck().execute("SET preserve_insertion_order = true");
            raw.fetch(
                    clients.places().getFirst(),
                    clients.nodesOf(clients.siteNames().getFirst()),
                    span);
            raw.duck()
                    .execute(
                            "COPY (SELECT *, booked AS ts, rowid AS arrival FROM records ORDER BY booked // 60000, domain, path) TO %s (COMPRESSION zstd)"
                                    .formatted(ScratchDatabase.quote(file)));
        }
    }

    public List<JsonNode> rows(String sql, Span span) throws SQLException {
        return duck.rows("WITH requests AS (FROM %s WHERE ts >= %d AND ts < %d) %s"
                .formatted(ScratchDatabase.quote(file), span.start(), span.end(), sql));
    }

    /** How an answer's rows differ from the truth, in which lines that tie go by their time and arrival. */
    public Optional<String> difference(String sql, Span span, JsonNode rows) throws SQLException {
        for (JsonNode row : rows) {
            row.properties().stream()
                    .filter(value ->
                            value.getKey().equals("ts") && value.getValue().isTextual())
                    .forEach(time -> time.setValue(LongNode.valueOf(
                            Instant.parse(time.getValue().asText()).toEpochMilli())));
        }
        String inOrder = sql.contains("GROUP BY") ? sql : sql.replace(" LIMIT", ", ts, arrival LIMIT");
        return ValueComparison.difference(
                rows(inOrder, span), rows.valueStream().toList());
    }

    @Override
    public void close() throws IOException, SQLException {
        duck.close();
    }
}
