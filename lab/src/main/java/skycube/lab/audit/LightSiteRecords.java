package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import skycube.cube.Batch;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.sql.Row;

/**
 * The records of light sites, in DuckDB. Those sites play few batches many times, so the table {@code records} holds
 * each batch once, and {@code plays} says where and when it counts.
 */
public final class LightSiteRecords implements AutoCloseable {
    /** Doubles, which may differ in their last digits, do not count. */
    private static final Comparator<JsonNode> BY_VALUES_AS_TEXT = Comparator.comparing(
            row -> row.valueStream().filter(value -> !value.isDouble()).toList().toString());

    private final Schema schema;
    private final ToDoubleFunction<String> floodParts;
    private final ScratchDatabase duck;

    /** @param floodParts says, by a query's text, how much of a flood it gets */
    public LightSiteRecords(Schema schema, List<PlayedBatch> batches, ToDoubleFunction<String> floodParts, Path scratch)
            throws IOException, SQLException {
        this.schema = schema;
        this.floodParts = floodParts;
        duck = new ScratchDatabase(scratch);
        addPlays(batches);
        addRecords(batches);
    }

    /**
     * Where those rows differ from DuckDB's for any SQL over the window's records.
     *
     * @param sql its rows are compared in their order only if it ends in an ORDER BY. It must then break its ties
     */
    public Optional<String> difference(String sql, Span window, List<Row> rows) throws SQLException {
        showOnly(window);
        var expected = new ArrayList<JsonNode>();
        for (JsonNode row : duck.rows(sql)) {
            expected.add(byPlace(row.valueStream().toList()));
        }
        var actual = new ArrayList<JsonNode>();
        for (Row row : rows) {
            actual.add(byPlace(row.values().stream().map(Row.Value::shown).toList()));
        }
        if (!sql.matches("(?is).* ORDER BY [^()]*(\\([^()]*\\)[^()]*)*")) {
            expected.sort(BY_VALUES_AS_TEXT);
            actual.sort(BY_VALUES_AS_TEXT);
        }
        return ValueComparison.difference(expected, actual);
    }

    /** DuckDB's rows for any SQL over the span's records. */
    public List<List<?>> rows(String sql, Span span) throws SQLException {
        showOnly(span);
        return duck.rows(sql).stream()
                .<List<?>>map(row -> row.valueStream()
                        .map(value -> value.isNumber() ? value.numberValue() : value.asText())
                        .toList())
                .toList();
    }

    private void showOnly(Span window) throws SQLException {
        duck.execute("""
                CREATE OR REPLACE VIEW %s AS SELECT *, epoch_ms(booked) AS ts FROM records JOIN plays USING (batch)
                WHERE booked >= %d AND booked < %d""".formatted(schema.table(), window.start(), window.end()));
    }

    private static JsonNode byPlace(List<?> values) {
        ObjectNode row = NodeHttpClient.JSON.createObjectNode();
        values.forEach(value -> row.set("column " + row.size(), NodeHttpClient.JSON.valueToTree(value)));
        return row;
    }

    /** The truth as the query with that text sees it. */
    Oracle seenBy(String sql) {
        String seen = " AND flood_part IN (0, '%s'::DOUBLE)".formatted(floodParts.applyAsDouble(sql));
        return new Oracle() {
            @Override
            public Schema schema() {
                return schema;
            }

            @Override
            public ScratchDatabase.Rows open(SelectClauses select, String covered) throws SQLException {
                return duck.open(new WeightedQueryRewriter(select).over(covered + seen));
            }
        };
    }

    @Override
    public void close() throws IOException, SQLException {
        duck.close();
    }

    private void addPlays(List<PlayedBatch> batches) throws IOException, SQLException {
        Path file = duck.file("plays.csv");
        try (Writer out = Files.newBufferedWriter(file)) {
            for (int number = 0; number < batches.size(); number++) {
                PlayedBatch batch = batches.get(number);
                for (PlayedBatch.Play play : batch.plays()) {
                    out.write(number + "," + batch.floodPart() + ","
                            + play.place().site() + "," + play.place().region() + "," + play.position() + ","
                            + play.bookedMillis() + "\n");
                }
            }
        }
        duck.execute("""
                CREATE TABLE plays AS FROM read_csv(%s, header = false, columns = {batch: INT, flood_part: DOUBLE,
                    site: VARCHAR, region: VARCHAR, position: BIGINT, booked: BIGINT})""".formatted(ScratchDatabase.quote(file)));
    }

    private void addRecords(List<PlayedBatch> batches) throws SQLException {
        duck.execute(schema.fields().stream()
                .map(field -> RawRecords.valueOf(field) + " " + ScratchDatabase.type(field))
                .collect(Collectors.joining(", ", "CREATE TABLE fields (batch INT, ", ")")));
        IntStream.range(0, batches.size())
                .parallel()
                .forEach(number -> append(number, batches.get(number).batch()));
        duck.execute(schema.columns().stream()
                .filter(column -> !(column instanceof Column.Location))
                .map(column -> RawRecords.valueOf(column) + " AS \"" + column.name() + '"')
                .collect(Collectors.joining(", ", "CREATE VIEW records AS SELECT batch, ", " FROM fields")));
    }

    private void append(int number, Batch batch) {
        try (DuckDBConnection own = duck.connectAgain();
                DuckDBAppender rows = own.createAppender("fields")) {
            for (int record = 0; record < batch.size(); record++) {
                rows.beginRow().append(number);
                for (Column.Field field : schema.fields()) {
                    if (field.type() == Column.Type.TEXT) {
                        rows.append(batch.texts(field).text(record));
                    } else {
                        rows.append(batch.integers(field)[record]);
                    }
                }
                rows.endRow();
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
