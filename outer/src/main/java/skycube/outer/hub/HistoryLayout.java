package skycube.outer.hub;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skycube.cube.columns.KeyFilter;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.SourceColumn;
import skycube.outer.cut.TableCatalog.KeyColumn;
import skycube.outer.tree.Trees;

/**
 * The columns of {@code answers.NAME} over all definitions of a query: those of the newest, and then those that only earlier ones have.
 * Columns of one name are one column if their types are equal or both numbers. Otherwise the earlier gets a name of its own.
 */
final class HistoryLayout {
    private static final List<String> NUMBERS = SourceColumn.NUMBERS;

    private final List<TypedColumn> columns = new ArrayList<>();

    /** For each column, the name that it has in its definitions. */
    private final List<String> givenNames = new ArrayList<>();

    private final Map<String, KeyColumn> keys;

    HistoryLayout(List<AnswersLayout> oldestFirst) {
        oldestFirst.reversed().forEach(layout -> layout.columns().forEach(this::add));
        keys = new HashMap<>(oldestFirst.getLast().keys());
        columns.forEach(column -> keys.computeIfPresent(
                Trees.lower(column.name()), (_, key) -> key.type().equals(column.type()) ? key : null));
    }

    List<TypedColumn> columns() {
        return List.copyOf(columns);
    }

    /** They have the places that the newest definition gives them. */
    Map<String, KeyColumn> keys() {
        return keys;
    }

    /** For each column, its place among that definition's, or -1. */
    List<Integer> placesIn(AnswersLayout definition) {
        List<Integer> ofOwn = definition.columns().stream()
                .map(column -> placeOf(column).orElseThrow())
                .toList();
        return IntStream.range(0, columns.size()).mapToObj(ofOwn::indexOf).toList();
    }

    KeyFilter filterFor(AnswersLayout definition, KeyFilter filter) {
        var places = new HashMap<Integer, Integer>();
        keys.forEach((name, key) -> {
            if (definition.keys().get(name) instanceof KeyColumn own
                    && own.type().equals(key.type())) {
                places.put(key.place(), own.place());
            }
        });
        return KeyFilter.moved(filter, place -> places.getOrDefault(place, -1));
    }

    private void add(TypedColumn column) {
        if (placeOf(column).orElse(null) instanceof Integer place) {
            if (NUMBERS.indexOf(column.type())
                    > NUMBERS.indexOf(columns.get(place).type())) {
                columns.set(place, new TypedColumn(columns.get(place).name(), column.type()));
            }
        } else {
            var taken = columns.stream().map(other -> Trees.lower(other.name())).collect(Collectors.toSet());
            columns.add(new TypedColumn(CutQuery.freeName(column.name(), taken), column.type()));
            givenNames.add(column.name());
        }
    }

    private Optional<Integer> placeOf(TypedColumn column) {
        return IntStream.range(0, columns.size())
                .filter(place -> givenNames.get(place).equalsIgnoreCase(column.name()))
                .filter(place -> columns.get(place).type().equals(column.type())
                        || NUMBERS.containsAll(List.of(columns.get(place).type(), column.type())))
                .boxed()
                .findFirst();
    }
}
