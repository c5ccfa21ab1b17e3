package skycube.postgres.protocol;

/** A column of a result. */
public record Field(String name, PgType type) {}
