package skycube.cube.aggregate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.Batch;
import skycube.cube.Column;
import skycube.cube.Formula;
import skycube.cube.PositionedBatch;

/** The columns of the batch at hand. Each is worked out when the first view needs it, and then shared by all. */
final class BatchColumnCache {
    private final Map<Column, TextColumn> texts = new HashMap<>();
    private final Map<Column, IntegerColumn> integers = new HashMap<>();
    private final Map<Formula, FormulaValues> formulas = new HashMap<>();
    private Batch batch = new Batch(0, new long[0], List.of());
    private List<PositionedBatch> parts = List.of();
    private long turn;

    /** @param next the records of those parts in one batch, with the times at which they are booked */
    void turnTo(Batch next, List<PositionedBatch> nextParts) {
        batch = next;
        parts = nextParts;
        turn++;
    }

    Batch batch() {
        return batch;
    }

    List<PositionedBatch> parts() {
        return parts;
    }

    /** Changes with each batch, which tells a cache that it is stale. It is 0 before the first. */
    long turn() {
        return turn;
    }

    TextColumn text(Column column) {
        return texts.computeIfAbsent(column, _ -> new TextColumn(this, column));
    }

    IntegerColumn integer(Column column) {
        return integers.computeIfAbsent(column, _ -> new IntegerColumn(this, column));
    }

    FormulaValues formula(Formula formula) {
        return formulas.computeIfAbsent(formula, _ -> new FormulaValues(this, formula));
    }

    DictionaryColumn coded(Column column) {
        return column.type() == Column.Type.TEXT ? text(column) : integer(column);
    }

    /** The field that a column is, or is computed from. */
    static Column.Field source(Column column) {
        return switch (column) {
            case Column.Field field -> field;
            case Column.Level level -> level.source();
            case Column.Time _, Column.Arrival _, Column.SortKey _, Column.Computed _, Column.Derived _ ->
                throw new IllegalArgumentException(column.name() + " comes from no field");
            case Column.Location _ -> throw new IllegalArgumentException(column.name() + " must be bound first");
        };
    }
}
