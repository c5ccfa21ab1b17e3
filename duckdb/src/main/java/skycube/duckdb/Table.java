package skycube.duckdb;

import java.util.List;
import java.util.Optional;

/**
 * A table to be given to a session.
 *
 * @param schema empty for the default
 * @param rows they are read once, while they are sent. A value is null, a Boolean, a String or a Number, and a time or
 *     date is its milliseconds since the epoch. Text is cast to its column's type
 * @param version if present, tables with that version have the same rows, so a child keeps them for later sessions
 */
public record Table(
        String schema,
        String name,
        List<TypedColumn> columns,
        Iterable<? extends List<?>> rows,
        Optional<String> version) {
    public Table(String schema, String name, List<TypedColumn> columns, Iterable<? extends List<?>> rows) {
        this(schema, name, columns, rows, Optional.empty());
    }

    String qualifiedName() {
        return (schema.isEmpty() ? "" : Quoting.identifier(schema) + ".") + Quoting.identifier(name);
    }
}
