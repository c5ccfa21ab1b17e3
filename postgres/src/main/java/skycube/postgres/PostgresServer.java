package skycube.postgres;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.SharedCapacity;
import skycube.postgres.protocol.PostgresError;
import skycube.postgres.protocol.SqlState;

/** Listens on a port, and serves each connection on a virtual thread. */
public final class PostgresServer implements AutoCloseable {
    /**
     * @param strangers connections that have yet to show a token
     * @param resultBytes for the rows that wait for their clients
     * @param loginMillis from a connection's opening until it has shown a token
     * @param idleMillis for a session's next message
     * @param writeMillis for a client to take the next piece of a reply
     * @param revokedMillis for a session whose token is refused. Meanwhile its next statement is told why, and a token's file can be
     *     copied anew
     */
    public record Limits(
            int strangers,
            int sessions,
            long resultBytes,
            long loginMillis,
            long idleMillis,
            long writeMillis,
            long revokedMillis) {
        public Limits(int strangers, int sessions, long resultBytes) {
            this(strangers, sessions, resultBytes, 10_000, 3_600_000, 60_000, 2_000);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(PostgresServer.class);
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final int BACKLOG = 512;

    /** A client's SQL about the catalog runs in children of their own, which have seen no lookup and no answer. */
    private final DuckDbPool catalogPool = new DuckDbPool(DuckDbPool.Limits.of(2));

    private final ServerSocket listener = new ServerSocket();
    private final LongAdder failures = new LongAdder();
    private final Optional<SSLContext> tls;
    private final QueryBackend.Login login;
    private final Limits limits;
    private final ConnectionLimiter connections;
    private final SharedCapacity resultHeap;

    /** @param tls if it is present, no client is served without it */
    public PostgresServer(InetSocketAddress address, Optional<SSLContext> tls, QueryBackend.Login login, Limits limits)
            throws IOException {
        this.tls = tls;
        this.login = login;
        this.limits = limits;
        connections = new ConnectionLimiter(limits);
        resultHeap = new SharedCapacity(limits.resultBytes());
        listener.setReuseAddress(true);
        listener.bind(address, BACKLOG);
        Thread.ofPlatform().name("postgres-accept").daemon().start(this::acceptAll);
        Thread.ofPlatform().name("postgres-deadlines").daemon().start(this::closeOverdue);
    }

    public int port() {
        return listener.getLocalPort();
    }

    public int sessions() {
        return connections.sessions();
    }

    /** How many connections have ended by a fault of the server's own. */
    public long failures() {
        return failures.sum();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        connections.all().forEach(Connection::close);
        catalogPool.close();
    }

    private void acceptAll() {
        while (!listener.isClosed()) {
            try {
                var connection = new Connection(listener.accept(), limits);
                connections.addStranger(connection);
                Thread.startVirtualThread(() -> serveAndClose(connection));
            } catch (IOException e) {
                LOG.debug("No connection could be accepted: {}", e.toString());
                LockSupport.parkNanos(PAUSE.toNanos()); // The process may have run out of files.
            }
        }
    }

    private void closeOverdue() {
        while (!listener.isClosed()) {
            LockSupport.parkNanos(PAUSE.toNanos());
            connections.all().stream().filter(Connection::isOverdue).forEach(Connection::close);
        }
    }

    private void serveAndClose(Connection connection) {
        try {
            try {
                serve(connection);
            } catch (PostgresError e) {
                connection.out().error(e, true);
            } catch (RuntimeException e) {
                failures.increment();
                LOG.error("A PostgreSQL session failed", e);
                connection.out().error(SqlState.INTERNAL_ERROR.error("the hub failed, and its log says why"), true);
            }
        } catch (IOException | InterruptedException e) {
            LOG.debug("The PostgreSQL client at {} is gone: {}", connection.address(), e.toString());
        } finally {
            connections.remove(connection);
        }
    }

    private void serve(Connection connection) throws IOException, InterruptedException {
        if (!(new Handshake(connection, tls, connections).run().orElse(null)
                instanceof Handshake.Credentials(var startup, String token))) {
            return;
        }
        String owner = ownerOf(token)
                .orElseThrow(() -> SqlState.INVALID_PASSWORD.error(
                        "password authentication failed: the password must be an operator's token"));
        var settings = new Settings(startup.parameters(), databaseOf(token).tolerance());
        long cancelKey = connections.promote(connection, owner);
        connection.onLogin(() -> ownerOf(token).filter(owner::equals).isPresent());
        connection.out().loggedIn(cancelKey);
        var budget = new ResultBudget(resultHeap, limits.resultBytes(), owner);
        try (var session =
                new Session(connection, settings, () -> databaseOf(token), catalogPool.shareOf(owner), budget)) {
            session.serve();
        }
    }

    private Optional<String> ownerOf(String token) {
        return login.open(token).map(QueryBackend.Access::owner);
    }

    private QueryBackend databaseOf(String token) {
        return login.open(token)
                .map(QueryBackend.Access::backend)
                .orElseThrow(() -> SqlState.INVALID_AUTHORIZATION.error("the session's token has been revoked"));
    }
}
