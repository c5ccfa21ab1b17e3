package skycube.outer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import skycube.cube.Digest;
import skycube.duckdb.JsonValue;
import skycube.duckdb.ResultTable;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.Cut;
import skycube.sql.Row;
import skycube.sql.Rows;

/** The rows that the outer SQL gave, with the bounds that its {@link Cut} allows. */
public final class OuterRows implements Rows {
    private final ResultTable result;
    private final Cut cut;
    /** The first part's rows, or null if the result is exact. */
    private final @Nullable Rows part;

    private OuterRows(ResultTable result, Cut cut, @Nullable Rows part) {
        this.result = result;
        this.cut = cut;
        this.part = part;
    }

    static OuterRows exact(ResultTable result, Cut cut) {
        return new OuterRows(result, cut, null);
    }

    static OuterRows bounded(ResultTable result, Cut cut, Rows part) {
        return new OuterRows(result, cut, part);
    }

    /** No rows, for an answer that can say nothing of them. */
    public static OuterRows unknown(Cut cut) {
        return ofBlocks(List.of(), cut);
    }

    /** The exact rows whose {@link #blocks} those are. */
    public static OuterRows ofBlocks(List<byte[]> blocks, Cut cut) {
        var columns = new ArrayList<>(cut.typedColumns());
        if (cut.membership().hasRowColumn()) {
            columns.add(new TypedColumn(Cut.ROW_COLUMN, "BIGINT"));
        }
        return exact(ResultTable.ofBlocks(columns, blocks), cut);
    }

    /** The values, without their bounds. */
    public List<byte[]> blocks() {
        return result.blocks();
    }

    /** Whether they are not exact, and only the part's own doubts keep a row of the truth from being among them. */
    boolean followsPart() {
        return part != null && cut.membership().followsPart();
    }

    @Override
    public int count() {
        return result.size();
    }

    @Override
    public OptionalLong fingerprint() {
        return OptionalLong.of(Digest.of(cut.parts() + cut.outer() + cut.names()) ^ result.checksum());
    }

    @Override
    public long memoryBytes() {
        return result.memoryBytes() + (part == null ? 0 : part.memoryBytes());
    }

    @Override
    public List<Row> page(int offset, int limit) {
        return result.subList(offset, (int) Math.min(count(), (long) offset + limit)).stream()
                .map(this::row)
                .toList();
    }

    @Override
    public List<Row> portion(int offset, int limit) {
        int size = 0;
        for (long bytes = 0; size < Math.min(limit, count() - offset) && bytes < PORTION_BYTES; size++) {
            bytes += result.bytesOf(offset + size);
        }
        return page(offset, size);
    }

    private Row row(List<@Nullable Object> values) {
        Row source = part != null && cut.membership().hasRowColumn() && values.getLast() instanceof Long place
                ? part.page(place.intValue(), 1).getFirst()
                : null;
        var shown = new ArrayList<Row.Value>();
        boolean maybe = part != null && (!cut.membership().followsPart() || (source != null && source.maybe()));
        for (Cut.Output column : cut.columns()) {
            Object value = values.get(shown.size());
            shown.add(part == null ? exact(value) : bounded(column, value, source));
            maybe |= part != null && column.bounds() == Cut.Bounds.NONE;
        }
        return new Row(shown, maybe);
    }

    private static Row.Value exact(@Nullable Object value) {
        return new Row.Exact(value instanceof JsonValue(String text) ? new Row.Json(text) : value);
    }

    private static Row.Value bounded(Cut.Output column, @Nullable Object value, @Nullable Row source) {
        Number estimate = value instanceof Number number ? number : null;
        return switch (column.bounds()) {
            case KEY -> exact(value);
            case OF_PART -> requireNonNull(source).values().get(column.partColumn());
            case AT_LEAST -> new Row.Bounded(estimate, estimate, null);
            case NONE -> new Row.Bounded(estimate, null, null);
        };
    }
}
