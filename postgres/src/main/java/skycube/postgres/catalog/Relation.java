package skycube.postgres.catalog;

import java.util.List;
import skycube.duckdb.TypedColumn;

/** A table that questions may read. */
public record Relation(String schema, String name, List<TypedColumn> columns) {
    /** The schema of the tables that need none in a question. */
    public static final String PUBLIC = "public";

    /** The columns of those tables that have that name, in any schema. */
    public static List<TypedColumn> columnsOf(String name, List<Relation> tables) {
        return tables.stream()
                .filter(table -> table.name.equalsIgnoreCase(name))
                .flatMap(table -> table.columns.stream())
                .toList();
    }
}
