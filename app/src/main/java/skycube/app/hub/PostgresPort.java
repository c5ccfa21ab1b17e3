package skycube.app.hub;

import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.CommandFailure;
import skycube.app.NodeSetup;
import skycube.app.ProcessLimits;
import skycube.app.http.Metrics;
import skycube.app.security.AuditLog;
import skycube.app.security.Tls;
import skycube.app.security.TokenGrant;
import skycube.app.security.Tokens;
import skycube.app.topology.Address;
import skycube.hub.model.HeapShare;
import skycube.postgres.PostgresServer;
import skycube.postgres.QueryBackend;

/** A hub's port for PostgreSQL's protocol. It has the HTTP port's certificate and tokens. */
record PostgresPort(PostgresServer server) {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresPort.class);

    /** A TLS connection with its buffers. */
    private static final long STRANGER_BYTES = 64 << 10;

    /** A session whose prepared statements take all that they may. */
    private static final long SESSION_BYTES = 1 << 20;

    /** Empty unless the topology gives this hub such a port. */
    static Optional<PostgresPort> open(NodeSetup node, OuterSqlComponents sql, AuditLog audit) {
        return node.topology()
                .hub(node.name())
                .postgres()
                .map(address -> open(node, node.listenOn(address), sql, audit));
    }

    void report(Metrics metrics) {
        metrics.gauge(
                "skycube_postgres_sessions", "Clients that are logged in by PostgreSQL's protocol.", server.sessions());
        metrics.counter(
                "skycube_postgres_failures_total",
                "PostgreSQL sessions that ended by a fault of the hub's own.",
                server.failures());
    }

    private static PostgresPort open(NodeSetup node, Address address, OuterSqlComponents sql, AuditLog audit) {
        Tokens tokens = node.tokens();
        QueryBackend.Login login = token -> tokens.grantOf(token)
                .filter(grant -> grant.role() != TokenGrant.Role.INGEST)
                .map(grant -> new QueryBackend.Access(grant.owner(), new PostgresQueryAdapter(sql, grant, audit)));
        var process = ProcessLimits.current();
        var limits = new PostgresServer.Limits(
                process.connections(STRANGER_BYTES, HeapShare.POSTGRES_STRANGERS, 32),
                process.connections(SESSION_BYTES, HeapShare.POSTGRES_SESSIONS, 16),
                HeapShare.POSTGRES_RESULTS.of(process.heapBytes()));
        try {
            var server = new PostgresServer(
                    address.resolve(), node.credentials().httpsTls().map(Tls::context), login, limits);
            LOG.info("Hub {} serves PostgreSQL's protocol on {}", node.name(), address);

            return new PostgresPort(server);
        } catch (IOException e) {
            throw new CommandFailure(
                    CommandFailure.UNAVAILABLE,
                    "cannot listen on " + address + " for PostgreSQL's protocol: " + e.getMessage());
        }
    }
}
