package skycube.lab.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.lab.client.Folders;

/**
 * The records of light sites, in DuckDB. Those sites play few batches many times, so the table {@code records} holds
 * each batch once, and {@code plays} says where and when it counts.
 */
public final class LightSiteRecords implements AutoCloseable {
    /** So many records, about 140 MB of text, lie on the disk at a time. */
    private static final int PIECE_RECORDS = 1_000_000;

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
        for (int first = 0, end = 0; first < batches.size(); first = end) {
            for (int records = 0; end < batches.size() && records < PIECE_RECORDS; end++) {
                records += batches.get(end).records();
            }
            addRecords(batches, first, end);
        }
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

    private void addRecords(List<PlayedBatch> batches, int first, int end) throws IOException, SQLException {
        Path folder = Files.createDirectory(duck.file("piece"));
        IntStream.range(first, end).parallel().forEach(batch -> {
            try {
                Files.write(
                        folder.resolve(Integer.toString(batch)),
                        batches.get(batch).lines());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        String columns = schema.columns().stream()
                .filter(column -> !(column instanceof Column.Location))
                .map(column -> RawRecords.valueOf(column) + " AS \"" + column.name() + '"')
                .collect(Collectors.joining(", "));
        duck.execute(
                "%s SELECT parse_filename(filename)::INT AS batch, %s FROM read_ndjson(%s, columns = %s, filename = true)"
                        .formatted(
                                first == 0 ? "CREATE TABLE records AS" : "INSERT INTO records",
                                columns,
                                ScratchDatabase.quote(folder.resolve("*")),
                                RawRecords.lineTypes(schema)));
        Folders.delete(folder);
    }
}
