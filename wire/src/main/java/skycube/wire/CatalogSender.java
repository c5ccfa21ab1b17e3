package skycube.wire;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.wire.CatalogMessage.CatalogListing;
import skycube.wire.CatalogMessage.Definitions;
import skycube.wire.SessionMessage.Hello;

/**
 * Sends the peer of one {@link Session} what it lacks of the catalog, and knows what it has stored. The entries go in
 * pieces, of which only a few may be unconfirmed, so frames and pulses never wait long behind them.
 */
final class CatalogSender {
    /** Before compression. A larger entry goes alone. */
    static final int PIECE_BYTES = 32 << 10;

    /** No piece is begun while this much is unconfirmed. It takes a link of 2 Mbit/s a quarter of a second. */
    static final int WINDOW_BYTES = 64 << 10;

    static final int WINDOW_PIECES = 32;

    interface Link {
        /** Returns the message's length. */
        int send(Message message);
    }

    /** @param completes the catalog that the peer has in full once it has stored this piece */
    private record Piece(
            List<SignedEntry> entries, int bytes, @Nullable Catalog completes) {}

    private final Catalog greetedWith;
    private final Deque<Piece> unconfirmed = new ArrayDeque<>();
    private Deque<SignedEntry> unsent = new ArrayDeque<>();

    /** All of it is at the peer, on its way or in {@link #unsent}. It is null until the difference is known. */
    private @Nullable Catalog offered;

    /** The peer has these two on disk. The first is shared with other sessions, and the second holds only the rest. */
    private Catalog storedInFull = Catalog.EMPTY;

    private Catalog storedBesides = Catalog.EMPTY;
    /** The peer has these too. They join {@link #storedBesides} only when somebody asks, which before the last piece is rare. */
    private final List<SignedEntry> storedLately = new ArrayList<>();

    private @Nullable CatalogListing listing;
    private boolean owesSummary;
    private boolean owesFleet;
    private boolean owesLastPiece;
    private long confirmedPieces;

    CatalogSender(Catalog greetedWith) {
        this.greetedWith = greetedWith;
    }

    void onHello(Hello hello) {
        if (hello.catalogDigest() == greetedWith.digest()) {
            storedInFull = greetedWith;
            offered = greetedWith;
            return;
        }
        owesSummary = true;
        owesFleet = hello.fleetDigest() != greetedWith.fleetDigest();
        if (!owesFleet) {
            onPeerHas(greetedWith.signedFleet().stream().toList());
        }
    }

    void onListing(CatalogListing reply) {
        listing = reply;
    }

    void onPeerHas(List<SignedEntry> entries) {
        storedBesides = storedBesides.with(entries);
    }

    void onStored(long pieces) {
        for (; confirmedPieces < pieces && !unconfirmed.isEmpty(); confirmedPieces++) {
            Piece piece = unconfirmed.remove();
            if (piece.completes() instanceof Catalog whole) {
                onPeerHasAll(whole);
            } else {
                storedLately.addAll(piece.entries());
            }
        }
    }

    boolean peerHasStoredAll(Catalog catalog) {
        return storedInFull == catalog;
    }

    /** Those of its entries that the peer may lack, and perhaps some more. */
    List<SignedEntry> unconfirmedOf(Catalog catalog) {
        return catalog.beyond(storedInFull);
    }

    boolean hasSentAll(Catalog catalog) {
        return offered == catalog && unsent.isEmpty();
    }

    boolean peerHasStored(Catalog.Entry entry) {
        onPeerHas(storedLately);
        storedLately.clear();
        return storedInFull.has(entry) || storedBesides.has(entry);
    }

    /**
     * Sends what the window has room for.
     *
     * @param addsNews whether to take up changes that the catalog has had since the difference was found
     */
    void poll(Catalog durable, boolean addsNews, Link link) {
        if (offered == null) {
            findDifference(durable, link);
        } else if (addsNews && durable != offered) {
            enqueue(durable.beyond(offered), durable);
        }
        if (offered instanceof Catalog whole) {
            while ((owesLastPiece || !unsent.isEmpty()) && hasRoom()) {
                sendPiece(whole, link);
            }
            if (unsent.isEmpty() && unconfirmed.isEmpty() && storedInFull != whole) {
                onPeerHasAll(whole);
            }
        }
    }

    private void findDifference(Catalog durable, Link link) {
        if (owesSummary) {
            owesSummary = false;
            // The fleet does not wait for the round trip, because it decides what the peer does with all other
            // messages.
            if (durable.signedFleet().orElse(null) instanceof SignedEntry fleet
                    && (owesFleet || !greetedWith.has(fleet))) {
                send(List.of(fleet), null, link);
            }
            link.send(CatalogDiff.summarize(greetedWith));
        } else if (listing != null) {
            unsent.addAll(CatalogDiff.missing(greetedWith, listing));
            enqueue(durable.beyond(greetedWith), durable);
            listing = null;
            owesLastPiece = true;
        }
    }

    /** The fleet and deletions go first, and lookups last. New definitions go before older ones, since a client may be waiting. */
    private void enqueue(List<SignedEntry> news, Catalog durable) {
        unsent = new ArrayDeque<>(Stream.concat(news.stream(), unsent.stream().filter(durable::lists))
                .sorted(Comparator.comparing(signed -> signed.entry() instanceof QueryDefinition one && !one.deleted()
                        ? (one.lookupPiece().isPresent() ? 2 : 1)
                        : 0))
                .toList());
        offered = durable;
    }

    private boolean hasRoom() {
        return unconfirmed.size() < WINDOW_PIECES
                && unconfirmed.stream().mapToLong(Piece::bytes).sum() < WINDOW_BYTES;
    }

    private void sendPiece(Catalog whole, Link link) {
        var entries = new ArrayList<SignedEntry>();
        int bytes = 0;
        while (!unsent.isEmpty()) {
            SignedEntry next = unsent.element();
            if (!storedBesides.has(next)) {
                bytes += next.bytesAfter(
                        entries.isEmpty() ? EntryProof.NONE : entries.getLast().proof());
                if (bytes > PIECE_BYTES && !entries.isEmpty()) {
                    send(entries, null, link);
                    return;
                }
                entries.add(next);
            }
            unsent.remove();
        }
        // A peer whose catalog differed waits for a last piece, even an empty one, to know that it has all of ours.
        if (owesLastPiece || !entries.isEmpty()) {
            send(entries, whole, link);
        }
        owesLastPiece = false;
    }

    private void send(List<SignedEntry> entries, @Nullable Catalog completes, Link link) {
        unconfirmed.add(new Piece(entries, link.send(new Definitions(entries, completes != null)), completes));
    }

    private void onPeerHasAll(Catalog whole) {
        storedInFull = whole;
        storedLately.clear();
        storedBesides = Catalog.EMPTY.with(storedBesides.beyond(whole));
    }
}
