package skycube.lab.audit;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import skycube.cube.CoarseningRule;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.load.Receipt;

/** The raw records of some sites over one span of time, in DuckDB. */
public final class RawRecords implements Oracle, AutoCloseable {
    /** An export is taken in pieces of this size, so that it never lies whole on a disk or in memory as text. */
    private static final int PIECE_BYTES = 64 << 20;

    private final Schema schema;
    private final ScratchDatabase duck;

    public RawRecords(Schema schema, Path scratch) throws IOException, SQLException {
        this.schema = schema;
        duck = new ScratchDatabase(scratch);
        duck.execute(schema.columns().stream()
                .map(column -> '"' + column.name() + "\" " + ScratchDatabase.type(column))
                .collect(Collectors.joining(", ", "CREATE TABLE records (position BIGINT, booked BIGINT, ", ")")));
    }

    /** Takes a site's records from the first of its nodes that gives them all. */
    public void fetch(SiteLocation place, List<NodeHttpClient> nodes, Span span)
            throws IOException, SQLException, InterruptedException {
        var failure = new IOException("no node of " + place.site() + " gave its records");
        for (NodeHttpClient node : nodes) {
            try (InputStream lines = node.open("/v1/records?from=" + span.start() + "&to=" + span.end())) {
                add(place, lines);
                return;
            } catch (IOException unavailable) {
                failure.addSuppressed(unavailable);
                duck.execute("DELETE FROM records WHERE site = " + ScratchDatabase.quote(place.site()));
            }
        }
        throw failure;
    }

    /** Adds records in the form of {@code GET /v1/records}. */
    public void add(SiteLocation place, InputStream lines) throws IOException, SQLException {
        byte[] piece = new byte[PIECE_BYTES];
        Path file = duck.file("piece.ndjson");
        for (int length, kept = 0; (length = kept + lines.readNBytes(piece, kept, piece.length - kept)) > 0; ) {
            int end = length;
            while (length == piece.length && piece[end - 1] != '\n') {
                end--;
            }
            try (OutputStream out = Files.newOutputStream(file)) {
                out.write(piece, 0, end);
            }
            duck.execute(insertion(place, file));
            kept = length - end;
            System.arraycopy(piece, end, piece, 0, kept);
        }
    }

    /** Checks that what the site holds in the span is what it gave receipts for: nothing lost, nothing twice. */
    public void checkReceipts(String site, List<Receipt> receipts, Span span, Findings findings) throws SQLException {
        var held = new HashMap<Long, Long>();
        duck.rows("SELECT position, count(*) AS saved FROM records WHERE site = %s GROUP BY ALL"
                        .formatted(ScratchDatabase.quote(site)))
                .forEach(row -> held.put(
                        row.path("position").asLong(), row.path("saved").asLong()));
        findings.count(
                "records recomputed",
                held.values().stream().mapToLong(count -> count).sum());
        for (Receipt receipt : receipts) {
            long count = Objects.requireNonNullElse(held.remove(receipt.position()), 0L);
            if (span.contains(receipt.firstBookedMillis()) && span.contains(receipt.lastBookedMillis())) {
                findings.count("receipts checked", 1);
                if (count != receipt.saved()) {
                    findings.violation("exactly-once", site + " holds " + count + " records for " + receipt);
                }
            }
        }
        if (!held.isEmpty()) {
            findings.violation("exactly-once", site + " holds batches without receipts, by position: " + held);
        }
    }

    @Override
    public ScratchDatabase.Rows open(SelectClauses select, String covered) throws SQLException {
        return duck.open(select.over("(FROM records WHERE " + covered + ")"));
    }

    static String table(Span window, String condition) {
        return "(FROM records WHERE %s AND (%s))".formatted(Oracle.within(window), condition);
    }

    @Override
    public Schema schema() {
        return schema;
    }

    ScratchDatabase duck() {
        return duck;
    }

    @Override
    public void close() throws IOException, SQLException {
        duck.close();
    }

    private String insertion(SiteLocation place, Path file) {
        String values = schema.columns().stream()
                .map(column -> column instanceof Column.Location location
                        ? ScratchDatabase.quote(location.of(place))
                        : valueOf(column))
                .collect(Collectors.joining(", "));
        return "INSERT INTO records SELECT position, booked, %s FROM read_ndjson(%s, columns = %s)"
                .formatted(values, ScratchDatabase.quote(file), lineTypes(schema));
    }

    /** The SQL that gives a field or a level from a line. */
    static String valueOf(Column column) {
        return column instanceof Column.Level level
                ? coarsened(valueOf(level.source()), level.rule())
                : '"' + column.name() + '"';
    }

    /** The {@code columns} that DuckDB reads from a line. */
    static String lineTypes(Schema schema) {
        return schema.fields().stream()
                .map(field -> ScratchDatabase.quote(field.name()) + ": " + ScratchDatabase.type(field))
                .collect(Collectors.joining(", ", "{'position': BIGINT, 'booked': BIGINT, ", "}"));
    }

    /** Written from the documents, not by calling the rule, so that a mistake in the rule shows. */
    private static String coarsened(String column, CoarseningRule rule) {
        return switch (rule) {
            case CoarseningRule.AfterFirst(char separator) ->
                "CASE WHEN contains(substr(%1$s, instr(%1$s, %2$s) + 1), %2$s) THEN substr(%1$s, instr(%1$s, %2$s) + 1) ELSE %1$s END"
                        .formatted(column, ScratchDatabase.quote(separator));
            case CoarseningRule.BeforeSecond(char separator) ->
                "CASE WHEN contains(%1$s, %2$s) THEN split_part(%1$s, %2$s, 1) || %2$s || split_part(%1$s, %2$s, 2) ELSE %1$s END"
                        .formatted(column, ScratchDatabase.quote(separator));
            case CoarseningRule.DivideBy(long divisor) -> column + " // " + divisor;
        };
    }
}
