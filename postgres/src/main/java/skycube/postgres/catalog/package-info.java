/**
 * As much of PostgreSQL's catalog as clients need to find tables and columns. Their statements about it are respelled, and DuckDB runs
 * them over small tables that are made for each statement.
 */
package skycube.postgres.catalog;
