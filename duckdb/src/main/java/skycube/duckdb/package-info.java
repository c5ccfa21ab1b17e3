/**
 * Runs DuckDB in child processes, so that no SQL can harm the node. A child can open no file or socket, has a hard limit
 * on its memory, is killed when its time is up, and ends with its parent. {@link skycube.duckdb.DuckDbPool} starts children
 * when they are needed, and lends each to one {@link skycube.duckdb.DuckDbSession} at a time. The package knows nothing of
 * records, plans or hubs.
 */
package skycube.duckdb;
