package skycube.postgres.dialect;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** The types of a query's columns by their places. Each holds the values of all sides of a UNION, or of all rows of a VALUES. */
final class SelectedColumns {
    private final List<String> names = new ArrayList<>();
    private final List<ValueType> types = new ArrayList<>();
    private int next;
    private boolean arePlacesKnown = true;

    /** For each SELECT, and each row of a VALUES. */
    void beginRow() {
        next = 0;
    }

    /** @param name it may be empty, and only the first row's counts */
    void add(String name, ValueType type) {
        if (next == types.size()) {
            names.add(name.toLowerCase(Locale.ROOT));
            types.add(type);
        }
        types.set(next, Collections.max(List.of(types.get(next), type)));
        next++;
    }

    /** For a star, or a UNION by name. */
    void forgetPlaces() {
        arePlacesKnown = false;
    }

    /** It is empty if the places are not known. */
    List<ValueType> types() {
        return arePlacesKnown ? types : List.of();
    }

    ValueType firstType() {
        return types.isEmpty() || types.getFirst() == ValueType.UNTYPED ? ValueType.UNKNOWN : types.getFirst();
    }

    /** @param ofFirstSelect the types by name that the first SELECT has by itself */
    Map<String, ValueType> byName(Map<String, ValueType> ofFirstSelect) {
        var columns = new HashMap<>(ofFirstSelect);
        IntStream.range(0, types().size()).forEach(place -> columns.replace(names.get(place), types.get(place)));
        return columns;
    }
}
