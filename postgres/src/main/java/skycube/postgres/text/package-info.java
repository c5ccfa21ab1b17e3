/** A client's SQL as tokens, which is enough to cut it into statements, to fill in parameters and to respell what DuckDB writes otherwise. */
package skycube.postgres.text;
