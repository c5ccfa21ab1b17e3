package skycube.cube.aggregate;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.KeyedTotals;
import skycube.cube.View;
import skycube.cube.ViewShape;

/** One view, compiled to add its records to a {@link SliceAccumulator}, one measure after another. */
final class CompiledView {
    /** What a measure or distribution reads. A count has no column, and most have no filter of their own. */
    private record Input(@Nullable IntegerColumn column, FilterCompiler.@Nullable Condition condition) {
        /** The records that pass the filter, and have a value or else lack one. */
        SelectionVector select(SelectionVector all, boolean wantsNulls, SelectionVector scratch) {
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

    private final ViewShape shape;
    private final Input[] measures;
    private final Input[] distributions;

    CompiledView(View view, BatchColumnCache columns, FilterCompiler conditions) {
        shape = view.shape();
        measures = view.measures().stream()
                .map(measure -> input(
                        measure.fold() == Fold.COUNT ? null : measure.column(), measure.filter(), columns, conditions))
                .toArray(Input[]::new);
        distributions = view.distributions().stream()
                .map(values -> input(values.column(), values.filter(), columns, conditions))
                .toArray(Input[]::new);
    }

    ViewShape shape() {
        return shape;
    }

    /** The rows are by record. The grouper has just found them in the accumulator's keys. */
    void add(
            SelectionVector selection,
            int[] rows,
            Grouper grouper,
            SliceAccumulator accumulator,
            SelectionVector scratch) {
        KeyedTotals groups = accumulator.partial().groups();
        groups.catchUp();
        grouper.countInto(groups);
        for (int measure = 1; measure < measures.length; measure++) {
            boolean countsNulls = shape.folds().get(measure) == Fold.NULLS;
            SelectionVector counted = measures[measure].select(selection, countsNulls, scratch);
            IntegerColumn column = measures[measure].column;
            if (column == null || countsNulls) {
                groups.countEach(measure, counted.records, counted.size, rows);
            } else {
                groups.mergeEach(measure, counted.records, counted.size, rows, column.values());
            }
        }
        for (int distribution = 0; distribution < distributions.length; distribution++) {
            Input input = distributions[distribution];
            accumulator
                    .samples(distribution)
                    .add(
                            input.select(selection, false, scratch),
                            rows,
                            requireNonNull(input.column).values());
        }
    }

    private static Input input(
            @Nullable Column column, Filter filter, BatchColumnCache columns, FilterCompiler conditions) {
        return new Input(
                column == null ? null : columns.integer(column),
                filter.equals(Filter.all()) ? null : conditions.of(filter));
    }
}
