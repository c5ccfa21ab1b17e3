package skycube.outer.cut;

/**
 * A table's name as a query gives it.
 *
 * @param schema empty if the query names none
 */
public record TableName(String schema, String name) {
    @Override
    public String toString() {
        return schema.isEmpty() ? name : schema + "." + name;
    }
}
