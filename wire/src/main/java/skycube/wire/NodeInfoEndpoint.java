package skycube.wire;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import skycube.cube.Now;
import skycube.wire.SessionMessage.Nodes;

/**
 * Wraps an endpoint, and exchanges {@link Nodes} on its connections: once after the greeting, and then at each change. That lets an
 * operator see at a hub what every node runs with. No answer depends on it.
 */
public final class NodeInfoEndpoint implements Endpoint {
    private static final long ROUND_MILLIS = 500;

    /** Nothing reports a connection that the endpoint has closed itself. A live one is never silent for this long. */
    private static final long SILENCE_MILLIS = 20_000;

    private final Endpoint inner;
    private final Supplier<Nodes> own;
    private final Predicate<String> isToldTo;
    private final Set<Connection> greeted = new HashSet<>();

    /** The newest comes last. A deposed leader may linger beside the new one. */
    private final SequencedMap<Connection, Nodes> heard = new LinkedHashMap<>();

    private volatile SortedMap<String, Nodes> byPeer = Collections.emptySortedMap();
    private Nodes told;
    private long roundAt = Now.LONG_AGO;

    /** @param isToldTo whether the peer of that name is told of this end's nodes */
    public NodeInfoEndpoint(Endpoint inner, Supplier<Nodes> own, Predicate<String> isToldTo) {
        this.inner = inner;
        this.own = own;
        this.isToldTo = isToldTo;
        told = own.get();
    }

    /** What each connected site or hub has said last. Any thread may ask. */
    public SortedMap<String, Nodes> byPeer() {
        return byPeer;
    }

    @Override
    public void onMessage(Connection from, byte[] message, Now now) {
        if (message.length > 0 && Byte.toUnsignedInt(message[0]) == SessionMessageFormats.NODES) {
            heard.putLast(from, (Nodes) MessageCodec.decodeFromSite(message));
            return;
        }
        inner.onMessage(from, message, now);
        if (greeted.add(from)) {
            tell(from);
        }
    }

    @Override
    public void onClose(Connection connection, Now now) {
        greeted.remove(connection);
        heard.remove(connection);
        inner.onClose(connection, now);
    }

    @Override
    public void poll(Now now) {
        inner.poll(now);
        if (now.since(roundAt) >= ROUND_MILLIS) {
            roundAt = now.elapsed();
            forgetSilentPeers(now);
            Nodes present = own.get();
            if (!present.equals(told)) {
                told = present;
                greeted.forEach(this::tell);
            }
        }
    }

    @Override
    public boolean discardOrders(Now now) {
        return inner.discardOrders(now);
    }

    @Override
    public boolean hasWork() {
        return inner.hasWork();
    }

    private void tell(Connection connection) {
        if (isToldTo.test(connection.peer())) {
            connection.send(MessageCodec.encode(told));
        }
    }

    private void forgetSilentPeers(Now now) {
        Predicate<Connection> isSilent = connection -> now.since(connection.heardAt()) > SILENCE_MILLIS;
        greeted.removeIf(isSilent);
        heard.keySet().removeIf(isSilent);
        var next = new TreeMap<String, Nodes>();
        heard.forEach((connection, nodes) -> next.put(connection.peer(), nodes));
        byPeer = Collections.unmodifiableSortedMap(next);
    }
}
