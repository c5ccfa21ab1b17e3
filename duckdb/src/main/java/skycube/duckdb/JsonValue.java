package skycube.duckdb;

/** A list, struct or map in a result, as JSON text. */
public record JsonValue(String text) {}
