package skycube.duckdb;

/**
 * The name and type of a column.
 *
 * @param type as DuckDB prints it, such as {@code BIGINT} or {@code DECIMAL(18,3)}
 */
public record TypedColumn(String name, String type) {}
