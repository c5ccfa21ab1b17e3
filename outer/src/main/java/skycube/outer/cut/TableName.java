package skycube.outer.cut;

/**
 * A table's name as a query gives it.
 *
 * @param schema empty if the query names none
 */
public record TableName(String schema, String name) {
    /** A name in the schema {@code system}, as {@link SystemSchema} spells it. */
    public static TableName inSystem(String name) {
        return new TableName(SystemSchema.IN_DUCKDB, name);
    }

    /** As users write it. */
    public String writtenSchema() {
        return schema.equals(SystemSchema.IN_DUCKDB) ? SystemSchema.WRITTEN : schema;
    }

    @Override
    public String toString() {
        return schema.isEmpty() ? name : writtenSchema() + "." + name;
    }
}
