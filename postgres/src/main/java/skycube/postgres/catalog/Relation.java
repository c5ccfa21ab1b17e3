package skycube.postgres.catalog;

import java.util.List;
import skycube.duckdb.TypedColumn;

/** A table that questions may read. */
public record Relation(String schema, String name, List<TypedColumn> columns) {
    /** The schema of the tables that need none in a question. */
    public static final String PUBLIC = "public";
}
