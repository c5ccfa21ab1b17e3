package skycube.postgres;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.net.InetAddress;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import skycube.duckdb.SharedCapacity;
import skycube.postgres.protocol.SqlState;

/** Counts the open connections against their limits. A <em>stranger</em> is one that has yet to show a token. Safe for any thread. */
final class ConnectionLimiter {
    private final SecureRandom random = new SecureRandom();
    private final PostgresServer.Limits limits;
    /** The oldest is first. */
    private final Set<Connection> strangers = new LinkedHashSet<>();

    private final Map<Long, Connection> sessionsByKey = new HashMap<>();
    private final Map<Connection, String> owners = new HashMap<>();
    private final SharedCapacity places;

    ConnectionLimiter(PostgresServer.Limits limits) {
        this.limits = limits;
        places = new SharedCapacity(limits.sessions());
    }

    /** If there are too many, the oldest goes of the address that has the most. So strangers cannot keep a token's holder out. */
    synchronized void addStranger(Connection connection) {
        if (strangers.size() >= limits.strangers()) {
            Map<InetAddress, Long> counts = strangers.stream().collect(groupingBy(Connection::address, counting()));
            long most = Collections.max(counts.values());
            remove(strangers.stream()
                    .filter(one -> counts.getOrDefault(one.address(), 0L) == most)
                    .findFirst()
                    .orElseThrow());
        }
        strangers.add(connection);
    }

    /** Returns the secret by which its statements can be cancelled. Its upper half passes for a process id, so it is positive. */
    synchronized long promote(Connection connection, String owner) {
        if (!places.tryTake(owner, 1)) {
            throw SqlState.TOO_MANY_CONNECTIONS.error("this token has its share of the hub's " + limits.sessions()
                    + " sessions; close some, or ask the other hub");
        }
        owners.put(connection, owner);
        strangers.remove(connection);
        long key = random.longs(0, Long.MAX_VALUE)
                .filter(drawn -> !sessionsByKey.containsKey(drawn))
                .findFirst()
                .orElseThrow();
        sessionsByKey.put(key, connection);
        return key;
    }

    synchronized void cancel(long key) {
        if (sessionsByKey.get(key) instanceof Connection connection) {
            connection.cancel();
        }
    }

    synchronized void remove(Connection connection) {
        strangers.remove(connection);
        sessionsByKey.values().remove(connection);
        if (owners.remove(connection) instanceof String owner) {
            places.giveBack(owner, 1);
        }
        connection.close();
    }

    synchronized int sessions() {
        return sessionsByKey.size();
    }

    synchronized List<Connection> all() {
        return Stream.concat(strangers.stream(), sessionsByKey.values().stream())
                .toList();
    }
}
