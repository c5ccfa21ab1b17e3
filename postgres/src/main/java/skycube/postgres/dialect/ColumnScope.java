package skycube.postgres.dialect;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The types of the names that one SELECT can use. A column's table is not looked at, so a name that has two types has an unknown one. */
final class ColumnScope {
    private final @Nullable ColumnScope outer;
    private final Function<String, Map<String, ValueType>> storedTables;
    private final boolean isOfCatalog;
    private final Map<String, Map<String, ValueType>> definedTables = new HashMap<>();
    private final Map<String, ValueType> inputs = new HashMap<>();
    private final Map<String, ValueType> outputs = new HashMap<>();

    /** @param storedTables it gives the columns of the table with that name, or none */
    ColumnScope(Function<String, Map<String, ValueType>> storedTables, boolean isOfCatalog) {
        this(null, storedTables, isOfCatalog);
    }

    private ColumnScope(
            @Nullable ColumnScope outer, Function<String, Map<String, ValueType>> storedTables, boolean isOfCatalog) {
        this.outer = outer;
        this.isOfCatalog = isOfCatalog;
        this.storedTables = storedTables;
    }

    ColumnScope inner() {
        return new ColumnScope(this, storedTables, isOfCatalog);
    }

    boolean isOfCatalog() {
        return isOfCatalog;
    }

    void defineTable(String name, Map<String, ValueType> columns) {
        definedTables.put(key(name), columns);
    }

    Map<String, ValueType> table(String name) {
        return Optional.ofNullable(definedTables.get(key(name)))
                .orElseGet(() -> outer == null ? storedTables.apply(key(name)) : outer.table(name));
    }

    void addInputs(Map<String, ValueType> columns) {
        columns.forEach((name, type) -> inputs.merge(key(name), type, ColumnScope::either));
    }

    void addOutput(String name, ValueType type) {
        outputs.put(key(name), type);
    }

    /** For a star in the list of values. */
    void passInputsOn() {
        inputs.forEach(outputs::putIfAbsent);
    }

    Map<String, ValueType> outputs() {
        return outputs;
    }

    /** A column of a table comes before an alias, and that before the columns of an outer query. */
    ValueType typeOf(String name) {
        ValueType own = inputs.getOrDefault(key(name), outputs.get(key(name)));
        return own != null ? own : outer == null ? ValueType.UNKNOWN : outer.typeOf(name);
    }

    private static ValueType either(ValueType one, ValueType other) {
        return one == other ? one : ValueType.UNKNOWN;
    }

    private static String key(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
