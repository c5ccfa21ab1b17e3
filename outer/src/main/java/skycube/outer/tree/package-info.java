/**
 * DuckDB's syntax trees, as the JSON that {@code json_serialize_sql} gives in version 1.5: reading them, building them, and
 * having DuckDB parse, print and type them. Nothing here changes a tree that it was given.
 */
package skycube.outer.tree;
