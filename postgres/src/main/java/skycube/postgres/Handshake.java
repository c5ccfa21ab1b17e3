package skycube.postgres;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import skycube.postgres.protocol.Request;
import skycube.postgres.protocol.SqlState;

/** Takes a connection from its first byte to its password. */
record Handshake(Connection connection, Optional<SSLContext> tls, ConnectionLimiter connections) {
    /** A client may ask for Kerberos and for TLS before it starts. */
    private static final int MAX_OPENINGS = 3;

    record Credentials(Request.Startup startup, String token) {}

    /** Empty if the client came only to cancel a statement. */
    Optional<Credentials> run() throws IOException {
        for (int opening = 0; opening < MAX_OPENINGS; opening++) {
            switch (connection.in().opening()) {
                case Request.KerberosRequest _ -> connection.out().encryption(false);
                case Request.TlsRequest _ -> offerTls();
                case Request.CancelRequest(long key) -> {
                    connections.cancel(key);
                    return Optional.empty();
                }
                case Request.Startup startup -> {
                    return Optional.of(askForToken(startup));
                }
            }
        }
        throw SqlState.PROTOCOL_VIOLATION.error("expected a startup message");
    }

    private void offerTls() throws IOException {
        boolean isGranted = tls.isPresent() && !connection.isEncrypted();
        connection.out().encryption(isGranted);
        if (isGranted) {
            connection.encrypt(tls.orElseThrow());
        }
    }

    private Credentials askForToken(Request.Startup startup) throws IOException {
        if (tls.isPresent() && !connection.isEncrypted()) {
            throw SqlState.INVALID_AUTHORIZATION.error(
                    "this port needs TLS; connect with sslmode=verify-full, or require");
        }
        List<String> extensions = startup.parameters().keySet().stream()
                .filter(name -> name.startsWith("_pq_."))
                .toList();
        if (startup.minorVersion() > 0 || !extensions.isEmpty()) {
            connection.out().oldestVersion(extensions);
        }
        connection.out().askForPassword();
        return new Credentials(startup, connection.in().password());
    }
}
