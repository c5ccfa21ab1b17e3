package skycube.app.link;

import java.io.IOException;
import javax.net.ssl.SSLSocket;
import skycube.app.security.Identity;
import skycube.cube.Now;
import skycube.wire.ConnectionLimit;
import skycube.wire.RateLimit;

/** The links that one node has to this hub. It bounds their number, and for a site's node their memory and how fast they come. */
final class NodeLinkLimiter {
    /** A node needs few links at once. Those that it has abandoned are the oldest, and are dropped first. */
    static final int MAX_LINKS = 16;

    /** Each new link costs the hub a comparison of catalogs. A node that is refused dials three times a second. */
    static final int MAX_NEW_LINKS_AT_ONCE = 64;

    private static final long NEW_LINK_MILLIS = 200;

    /** A link counts as this much, or as the most that it has held. */
    private static final long LINK_BYTES = TlsConnection.MAX_WAITING_BYTES;

    private final Identity node;
    private final ConnectionLimit<TlsConnection> links =
            new ConnectionLimit<>(MAX_LINKS * LINK_BYTES, TlsConnection::evict);
    private final RateLimit newLinks = new RateLimit(MAX_NEW_LINKS_AT_ONCE, NEW_LINK_MILLIS);

    NodeLinkLimiter(Identity node) {
        this.node = node;
    }

    synchronized boolean admitsAnother(Now now) {
        return node.role() == Identity.Role.HUB || newLinks.admits(now);
    }

    /** Reads until the connection ends. */
    void run(TlsConnection connection, SSLSocket tls) throws IOException {
        links.add(connection, node.node(), LINK_BYTES);
        if (node.role() == Identity.Role.SITE) {
            connection.onHolding(bytes -> links.raiseCost(connection, bytes));
        }
        try {
            connection.run(tls);
        } finally {
            links.remove(connection);
        }
    }
}
