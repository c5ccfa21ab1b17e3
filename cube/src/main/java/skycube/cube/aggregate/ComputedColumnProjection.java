package skycube.cube.aggregate;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.cube.PartialTotals;
import skycube.cube.ScalarExpression;
import skycube.cube.SiteLocation;
import skycube.cube.View;

/**
 * Computes a view that has {@link Column.Computed} columns from a plain one, its <em>source</em>, which is grouped by the columns
 * that the expressions read. So records are totalled without waiting for any expression, and an expression sees only the groups
 * that the plain conditions have left. It is immutable.
 */
public final class ComputedColumnProjection {
    /** Gives the values of expressions. */
    public interface Values {
        /** For each {@link GroupKeyBuilder} of the expression's columns, a key that holds just its value. */
        List<byte[]> of(ScalarExpression scalar, List<byte[]> arguments);
    }

    private final View view;
    private final SiteLocation place;
    private final View source;
    private final List<Column.Computed> computed;
    /** Those of a {@link ComputedColumnTable}: the source's keys, and then the computed ones. */
    private final List<Column> columns;
    /** What the source has left untested of each of {@link View#filters}. */
    private final List<Predicate<byte[][]>> tests;

    /**
     * It is empty for a view that is plain itself.
     *
     * @param view bound to that place by {@link ViewLocationSpecializer}
     */
    public static Optional<ComputedColumnProjection> of(View view, SiteLocation place) {
        return view.computedColumns().findAny().map(_ -> new ComputedColumnProjection(view, place));
    }

    private ComputedColumnProjection(View view, SiteLocation place) {
        this.view = view;
        this.place = place;
        computed = view.computedColumns().toList();
        List<Filter> untested =
                view.filters().map(filter -> termsOf(filter, true)).toList();
        source = plain(
                view,
                Stream.concat(view.keys().stream(), untested.stream().flatMap(Filter::columns))
                        .flatMap(column -> column instanceof Column.Computed(var scalar)
                                ? scalar.at(place).columns().stream()
                                : Stream.of(column))
                        .distinct()
                        .toList());
        columns = Stream.concat(source.keys().stream(), computed.stream()).toList();
        tests = untested.stream()
                .map(filter -> ComputedColumnTable.test(filter, columns))
                .toList();
    }

    public View view() {
        return view;
    }

    /** It has the view's measures and distributions, in their order. */
    public View source() {
        return source;
    }

    /** The view's totals over the records that those of the source are about. */
    public PartialTotals apply(PartialTotals from, Values values) {
        ComputedColumnTable groups = valuesOf(from.groups().keys(), values);
        PartialTotals to = PartialTotals.empty(view.shape());
        for (int row = 0; row < from.groups().size(); row++) {
            if (tests.getFirst().test(groups.of(row))) {
                mergeMeasures(groups, from.groups(), row, to.groups());
            }
        }
        for (int distribution = 0; distribution < from.histograms().size(); distribution++) {
            KeyedTotals cells = from.histograms().get(distribution);
            KeyedTotals merged = to.histograms().get(distribution);
            for (int cell = 0; cell < cells.size(); cell++) {
                if (keyOfCell(groups, distribution, cells.keys().get(cell)) instanceof byte[] key) {
                    merged.merge(merged.row(key, 0, key.length), cells, cell);
                }
            }
        }
        return to;
    }

    /** The same for a chunk. A part that was not read stays empty. */
    public EncodedTotals apply(EncodedTotals chunk, Values values) {
        byte[] totals = chunk.totals();
        if (totals.length > 0) {
            PartialTotals from = PartialTotals.empty(source.shape());
            EncodedTotals.addTotals(totals, from);
            totals = EncodedTotals.totalsOf(apply(from, values));
        }
        List<Column.Type> types = source.shape().keys();
        var keys = new NumberedKeySet();
        EncodedTotals.readValues(chunk.values(), (_, cell, _) -> keys.add(cell, 0, GroupKeyBuilder.skip(types, cell)));
        ComputedColumnTable groups = valuesOf(keys, values);
        return new EncodedTotals(
                totals,
                EncodedTotals.withOtherKeys(
                        chunk.values(), (distribution, cell) -> keyOfCell(groups, distribution, cell)));
    }

    private ComputedColumnTable valuesOf(NumberedKeySet keys, Values values) {
        var groups = new ComputedColumnTable(keys, source.keys().size(), columns, view.keys());
        computed.forEach(column -> groups.compute(column, column.scalar().at(place), values));
        return groups;
    }

    private void mergeMeasures(ComputedColumnTable groups, KeyedTotals from, int row, KeyedTotals to) {
        int target = to.row(groups.keyOf(row));
        for (int measure = 0; measure < to.width(); measure++) {
            if (tests.get(1 + measure).test(groups.of(row))) {
                to.merge(target, measure, from, row, measure);
            }
        }
    }

    /** A cell's key is its group's, and then its bucket. It is null if the distribution does not count that group. */
    private byte @Nullable [] keyOfCell(ComputedColumnTable groups, int distribution, byte[] cell) {
        int groupEnd = groups.endOfKeyIn(cell);
        int row = groups.keys().find(cell, 0, groupEnd);
        boolean counts = tests.getFirst().test(groups.of(row))
                && tests.get(1 + view.measures().size() + distribution).test(groups.of(row));
        return counts ? groups.keyOf(row).encoded(cell, groupEnd, cell.length).toArray() : null;
    }

    private static View plain(View view, List<Column> keys) {
        return new View(
                termsOf(view.filter(), false),
                keys,
                view.measures().stream()
                        .map(one -> new View.Measure(one.fold(), one.column(), termsOf(one.filter(), false)))
                        .toList(),
                view.distributions().stream()
                        .map(one -> new View.Distribution(one.column(), termsOf(one.filter(), false)))
                        .toList());
    }

    /** The AND of a filter's terms that test an expression, or else of those that do not. */
    private static Filter termsOf(Filter filter, boolean withExpression) {
        List<Filter> terms = (filter instanceof Filter.And(var all) ? all : List.of(filter))
                .stream()
                        .filter(term -> term.columns().anyMatch(Column.Computed.class::isInstance) == withExpression)
                        .toList();
        return terms.size() == 1 ? terms.getFirst() : new Filter.And(terms);
    }
}
