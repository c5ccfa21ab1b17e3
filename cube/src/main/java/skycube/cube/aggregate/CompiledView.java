package skycube.cube.aggregate;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import skycube.cube.Cells;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.Shape;
import skycube.cube.View;

/** One view, ready to add its records to a tally, one measure after another. */
final class CompiledView {
    /** What a measure or distribution reads. A count has no column, and most have no filter of their own. */
    private record Input(@Nullable IntegerColumn column, Conditions.@Nullable Condition condition) {
        /** The records that pass the filter, and have a value or else lack one. */
        Selection select(Selection all, boolean wantsNulls, Selection scratch) {
            boolean hasNulls = column != null && column.hasNulls();
            if (wantsNulls && !hasNulls) {
                scratch.size = 0;
                return scratch;
            }
            if (condition == null && !hasNulls) {
                return all;
            }
            scratch.copyOf(all);
            if (hasNulls) {
                scratch.keepBetween(
                        requireNonNull(column).values(),
                        wantsNulls ? Column.NULL : 0,
                        wantsNulls ? Column.NULL : Long.MAX_VALUE);
            }
            if (condition != null) {
                condition.narrow(scratch);
            }
            return scratch;
        }
    }

    private final Shape shape;
    private final Input[] measures;
    private final Input[] distributions;

    CompiledView(View view, Columns columns, Conditions conditions) {
        shape = view.shape();
        measures = view.measures().stream()
                .map(measure -> input(
                        measure.fold() == Fold.COUNT ? null : measure.column(), measure.filter(), columns, conditions))
                .toArray(Input[]::new);
        distributions = view.distributions().stream()
                .map(values -> input(values.column(), values.filter(), columns, conditions))
                .toArray(Input[]::new);
    }

    Shape shape() {
        return shape;
    }

    /** The rows are by record. The grouper has just found them, in the tally's keys. */
    void add(Selection selection, int[] rows, Grouper grouper, SliceTally tally, Selection scratch) {
        Cells groups = tally.partial().groups();
        groups.catchUp();
        grouper.countInto(groups);
        for (int measure = 1; measure < measures.length; measure++) {
            boolean countsNulls = shape.folds().get(measure) == Fold.NULLS;
            Selection counted = measures[measure].select(selection, countsNulls, scratch);
            IntegerColumn column = measures[measure].column;
            if (column == null || countsNulls) {
                groups.countEach(measure, counted.records, counted.size, rows);
            } else {
                groups.mergeEach(measure, counted.records, counted.size, rows, column.values());
            }
        }
        for (int distribution = 0; distribution < distributions.length; distribution++) {
            Input input = distributions[distribution];
            tally.samples(distribution)
                    .add(
                            input.select(selection, false, scratch),
                            rows,
                            requireNonNull(input.column).values());
        }
    }

    private static Input input(@Nullable Column column, Filter filter, Columns columns, Conditions conditions) {
        return new Input(
                column == null ? null : columns.integer(column),
                filter.equals(Filter.ALL) ? null : conditions.of(filter));
    }
}
