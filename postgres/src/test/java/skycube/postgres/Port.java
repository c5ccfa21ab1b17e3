package skycube.postgres;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A server on a free port of the loopback, without TLS. */
final class Port implements AutoCloseable {
    static final String TOKEN = "sesame";
    static final PostgresServer.Limits ROOMY =
            new PostgresServer.Limits(100, 100, 64 << 20, 10_000, 3_600_000, 60_000, 600_000);

    final Set<String> tokens = ConcurrentHashMap.newKeySet();
    final PostgresServer server;

    Port(QueryBackend database, PostgresServer.Limits limits) {
        tokens.add(TOKEN);
        try {
            server = new PostgresServer(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    Optional.empty(),
                    token -> tokens.contains(token)
                            ? Optional.of(new QueryBackend.Access(token, database))
                            : Optional.empty(),
                    limits);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Each row's values as text, between bars. */
    static List<String> lines(ResultSet rows, String... columns) throws SQLException {
        var lines = new ArrayList<String>();
        while (rows.next()) {
            var values = new ArrayList<String>();
            for (int place = 0;
                    place
                            < (columns.length > 0
                                    ? columns.length
                                    : rows.getMetaData().getColumnCount());
                    place++) {
                values.add(columns.length > 0 ? rows.getString(columns[place]) : rows.getString(place + 1));
            }
            lines.add(String.join("|", values));
        }
        return lines;
    }

    static List<String> lines(java.sql.Connection connection, String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            return statement.execute(sql) ? lines(statement.getResultSet()) : List.of();
        }
    }

    java.sql.Connection connect(String options) throws SQLException {
        return connect(TOKEN, options);
    }

    java.sql.Connection connect(String password, String options) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + server.port() + "/skycube?" + options, "anyone", password);
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
