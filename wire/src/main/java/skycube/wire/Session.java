package skycube.wire;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.Message.Definitions;
import skycube.wire.Message.Hello;
import skycube.wire.Message.Pulse;
import skycube.wire.Message.Stored;

/**
 * What every connection does, between a site and a hub or between two hubs: it greets, shows that it is alive, and
 * keeps the two ends' catalogs alike. Catalogs that agree at the start cost eight bytes; after that only news crosses.
 */
public final class Session {
    private final Connection connection;
    private final long openedAt;
    private final Catalog greetedWith;
    /** For each {@link Definitions} received and not yet confirmed, what it held. */
    private final Deque<List<Catalog.Entry>> unstored = new ArrayDeque<>();
    /** For each one sent and not yet confirmed, the catalog that it completed. */
    private final Deque<Catalog> unconfirmed = new ArrayDeque<>();

    private @Nullable Hello greeting;
    /** The peer has on disk what it sent, and what it has confirmed. What was offered may be on its way. */
    private Catalog heard = Catalog.EMPTY;

    private Catalog confirmed = Catalog.EMPTY;
    private @Nullable Catalog offered;
    private boolean hasTheirCatalog;
    private long storedMessages;
    private long confirmedMessages;
    private long sentAt;

    /** The arguments after the first are those of the {@link Hello}. */
    public Session(Connection connection, String self, long term, Catalog catalog, boolean reachesOtherHub, Now now) {
        this.connection = connection;
        this.openedAt = now.elapsed();
        this.greetedWith = catalog;
        send(new Hello(self, term, catalog.digest(), reachesOtherHub), now);
    }

    public Connection connection() {
        return connection;
    }

    public boolean isGreeted() {
        return greeting != null;
    }

    public long peerTerm() {
        return greeting == null ? 0 : greeting.term();
    }

    public boolean peerReachesOtherHub() {
        return greeting != null && greeting.reachesOtherHub();
    }

    /** Whether all that the peer had at the start has arrived. */
    public boolean hasTheirCatalog() {
        return hasTheirCatalog;
    }

    public boolean hasOffered() {
        return offered != null;
    }

    public boolean peerHasStored(Catalog.Entry entry) {
        return confirmed.has(entry) || heard.has(entry);
    }

    /** What has arrived and is not yet known to be on this end's disk. */
    public List<Catalog.Entry> unstored() {
        return unstored.stream().flatMap(List::stream).toList();
    }

    public long silentMillis(Now now) {
        return now.since(Math.max(openedAt, connection.heardAt()));
    }

    public void send(Message message, Now now) {
        byte[] bytes = Messages.encode(message);
        connection.send(bytes);
        sentAt = now.elapsed();
    }

    /** Returns whether the message was the session's own business. */
    public boolean handle(Message message) {
        switch (message) {
            case Hello hello -> onHello(hello);
            case Pulse() -> {}
            case Definitions(var entries) -> {
                heard = heard.with(entries);
                unstored.add(entries);
                hasTheirCatalog = true;
            }
            case Stored(long messages) -> {
                for (; confirmedMessages < messages && !unconfirmed.isEmpty(); confirmedMessages++) {
                    confirmed = unconfirmed.remove();
                }
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Confirms what this catalog, which must be on disk, has of the peer's entries. */
    public void confirm(Catalog durable, Now now) {
        long before = storedMessages;
        for (; !unstored.isEmpty() && unstored.element().stream().allMatch(durable::has); storedMessages++) {
            unstored.remove();
        }
        if (storedMessages > before) {
            send(new Stored(storedMessages), now);
        }
    }

    /** Sends what the peer lacks of this catalog, which must be on disk. */
    public void offer(Catalog durable, Now now) {
        if (greeting == null || durable == offered) {
            return;
        }
        List<Catalog.Entry> news = durable.beyond(offered == null ? Catalog.EMPTY : offered).stream()
                .filter(one -> !heard.has(one))
                .toList();
        // A peer whose catalog differed waits for one message, even an empty one, to know that it has ours.
        if (!news.isEmpty() || offered == null) {
            send(new Definitions(news), now);
            unconfirmed.add(durable);
        }
        offered = durable;
    }

    public void keepAlive(long everyMillis, Now now) {
        if (now.since(sentAt) >= everyMillis) {
            send(new Pulse(), now);
        }
    }

    private void onHello(Hello hello) {
        greeting = hello;
        if (hello.catalogDigest() == greetedWith.digest()) {

            confirmed = greetedWith;
            offered = greetedWith;
            hasTheirCatalog = true;
        }
    }
}
