/**
 * Serves one-time SQL by version 3 of PostgreSQL's protocol, so that psql, drivers and dashboards can ask it. {@link
 * skycube.postgres.PostgresServer} owns the port, and each connection is a {@code Session} on a thread of its own. Questions go to a {@link
 * skycube.postgres.QueryBackend}; this module knows nothing of hubs. Nothing that a client sends can write, and all that it holds is bounded.
 */
package skycube.postgres;
