/**
 * Translates a client's statement into DuckDB's SQL. What PostgreSQL would accept gets PostgreSQL's value, or is refused with a spelling
 * that works. What only DuckDB accepts keeps DuckDB's meaning. The order of nulls and ties, percentiles and division by zero are Skycube's own.
 */
package skycube.postgres.dialect;
