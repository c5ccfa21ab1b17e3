package skycube.outer;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import skycube.cube.Digest;
import skycube.duckdb.JsonValue;
import skycube.duckdb.ResultTable;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.CutQuery;
import skycube.sql.Row;
import skycube.sql.Rows;

/** The rows that the outer SQL gave, with the bounds that its {@link CutQuery} allows. */
public final class OuterRows implements Rows {
    private final ResultTable result;
    private final CutQuery cut;
    private final boolean isExact;
    /** The main part's rows. It is null if the result is exact, or if that part is behind another. */
    private final @Nullable Rows part;

    private OuterRows(ResultTable result, CutQuery cut, boolean isExact, @Nullable Rows part) {
        this.result = result;
        this.cut = cut;
        this.isExact = isExact;
        this.part = part;
    }

    static OuterRows exact(ResultTable result, CutQuery cut) {
        return new OuterRows(result, cut, true, null);
    }

    static OuterRows bounded(ResultTable result, CutQuery cut, @Nullable Rows part) {
        return new OuterRows(result, cut, false, part);
    }

    /** No rows, for an answer that can say nothing of them. */
    public static OuterRows unknown(CutQuery cut) {
        return ofBlocks(List.of(), cut);
    }

    /** The exact rows whose {@link #blocks} those are. */
    public static OuterRows ofBlocks(List<byte[]> blocks, CutQuery cut) {
        var columns = new ArrayList<>(cut.typedColumns());
        if (cut.membership().hasRowColumn()) {
            columns.add(new TypedColumn(CutQuery.ROW_COLUMN, "BIGINT"));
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
        Row source = part != null
                        && cut.membership().hasRowColumn()
                        && values.get(cut.columns().size()) instanceof Long place
                ? part.page(place.intValue(), 1).getFirst()
                : null;
        var shown = new ArrayList<Row.Value>();
        for (CutQuery.Output column : cut.columns()) {
            Object value = values.get(shown.size());
            shown.add(isExact ? exact(value) : bounded(column, value, values, source));
        }
        return new Row(shown, !isExact && !isSure(values, source));
    }

    private boolean isSure(List<@Nullable Object> values, @Nullable Row source) {
        int column = cut.membership().sureColumn();
        return (0 < column && column < values.size() && Objects.equals(values.get(column), true))
                || (followsPart() && (source == null ? !cut.membership().hasRowColumn() : !source.maybe()));
    }

    private static Row.Value exact(@Nullable Object value) {
        return new Row.Exact(value instanceof JsonValue(String text) ? new Row.Json(text) : value);
    }

    /** The row lacks its ends if the SQL for them has failed. */
    private static Row.Value bounded(
            CutQuery.Output column, @Nullable Object value, List<@Nullable Object> row, @Nullable Row source) {
        if (column.bounds() == CutQuery.Bounds.KEY) {
            return exact(value);
        }
        if (column.bounds() == CutQuery.Bounds.OF_PART && source != null) {
            return source.values().get(column.partColumn());
        }
        int ends = column.endsColumn();
        return ends < 0 || ends >= row.size()
                ? new Row.Bounded(number(value), null, null)
                : new Row.Bounded(number(value), number(row.get(ends)), number(row.get(ends + 1)));
    }

    private static @Nullable Number number(@Nullable Object value) {
        return value instanceof Number number ? number : null;
    }
}
