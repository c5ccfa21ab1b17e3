package skycube.cube.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Filter;

/** Finds the records of each of a list of filters. Equal filters share one selection. */
final class FilterRouter {
    interface Receiver {
        /** The selection is not empty, and is only lent. */
        void accept(int filter, SelectionVector selection);
    }

    /** @param indexed the records that an index handed out, or null if the filter has to look at all of them */
    private record Route(@Nullable SelectionVector indexed, FilterCompiler.Condition rest, int[] numbers) {}

    private final Map<Column, FilterIndex> indexes = new LinkedHashMap<>();
    private final List<Route> routes = new ArrayList<>();
    private final SelectionVector scratch = new SelectionVector();

    FilterRouter(List<Filter> filters, BatchColumnCache columns, FilterCompiler conditions) {
        var numbersByFilter = new LinkedHashMap<Filter, IntArrayList>();
        for (int number = 0; number < filters.size(); number++) {
            numbersByFilter
                    .computeIfAbsent(filters.get(number), _ -> new IntArrayList())
                    .add(number);
        }
        numbersByFilter.remove(Filter.none());
        numbersByFilter.forEach((filter, sharing) -> {
            var terms = new ArrayList<>(terms(filter).toList());
            SelectionVector indexed = indexOneOf(terms, columns);
            routes.add(new Route(indexed, conditions.of(new Filter.And(terms)), sharing.toIntArray()));
        });
    }

    /** Must come first for each batch. */
    void prepare() {
        indexes.values().forEach(FilterIndex::prepare);
    }

    void route(SelectionVector offered, Receiver receiver) {
        indexes.values().forEach(index -> index.handOut(offered));
        for (Route route : routes) {
            SelectionVector selection = route.indexed != null ? route.indexed : scratch.copyOf(offered);
            if (selection.size > 0) {
                route.rest.narrow(selection);
            }
            for (int i = 0; i < route.numbers.length && selection.size > 0; i++) {
                receiver.accept(route.numbers[i], selection);
            }
            selection.size = 0;
        }
    }

    private static Stream<Filter> terms(Filter filter) {
        return filter instanceof Filter.And(var terms)
                ? terms.stream().flatMap(FilterRouter::terms)
                : Stream.of(filter);
    }

    /** Moves one term to an index, if any fits. Text goes first: it has more values, so each has fewer records. */
    private @Nullable SelectionVector indexOneOf(List<Filter> terms, BatchColumnCache columns) {
        for (Column.Type type : List.of(Column.Type.TEXT, Column.Type.INTEGER)) {
            for (int term = 0; term < terms.size(); term++) {
                var equality = FilterIndex.Equality.of(terms.get(term)).orElse(null);
                if (equality != null && equality.column().type() == type) {
                    var selection = new SelectionVector();
                    indexes.computeIfAbsent(equality.column(), column -> new FilterIndex(columns.coded(column)))
                            .subscribe(equality.values(), selection);
                    terms.remove(term);
                    return selection;
                }
            }
        }
        return null;
    }
}
