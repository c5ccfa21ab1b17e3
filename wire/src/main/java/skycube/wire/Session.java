package skycube.wire;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.wire.CatalogMessage.CatalogListing;
import skycube.wire.CatalogMessage.CatalogSummary;
import skycube.wire.CatalogMessage.ChangesSent;
import skycube.wire.CatalogMessage.ChangesWanted;
import skycube.wire.CatalogMessage.Definitions;
import skycube.wire.CatalogMessage.Stored;
import skycube.wire.SessionMessage.Hello;
import skycube.wire.SessionMessage.Pulse;

/**
 * The part of the protocol that all connections share, between a site and a hub or between two hubs. A session greets,
 * sends heartbeats, and keeps the two ends' catalogs alike. Catalogs that agree at the start cost 16 bytes. Otherwise
 * {@link CatalogDiff} finds what each end lacks, and {@link CatalogSender} sends that and all later changes.
 */
public final class Session {
    /** A piece that is not stored for so long may never be, and the rest of the peer's catalog waits behind it. */
    private static final long HELD_UP_MILLIS = 3_000;

    private final Connection connection;
    private final boolean isSite;
    private final long openedAt;
    private final Catalog greetedWith;
    /** Those that were received and are not yet confirmed. */
    private final Deque<Definitions> unstored = new ArrayDeque<>();

    private final CatalogSender sender;
    private final NewMessageGate gate = new NewMessageGate();
    private final PeerClockTranslator peersTime = new PeerClockTranslator();

    private RecentPieces sentPieces = RecentPieces.NONE;
    private RecentPieces receivedPieces = RecentPieces.NONE;
    private @Nullable Hello greeting;
    private @Nullable CatalogSummary unanswered;
    private boolean hasTheirCatalogArrived;
    private boolean hasTheirCatalog;
    private boolean reachesOtherHub;
    private boolean peerReachesOtherHub;
    private boolean hasSummarized;
    private long unstoredBytes;
    private long storedMessages;
    /** When it last confirmed a piece of the peer's catalog, or had none to confirm. */
    private long keptUpAt;

    /** It goes in place of the next pulse, since a write of its own would cost five times its bytes. */
    private @Nullable Message unhurried;

    private long unhurriedSince;
    private long sentAt;
    private long toldTimeAt = Now.LONG_AGO;
    private boolean isPaddingUnderWay;
    private boolean owesPaddingHeard;

    /** The numbers of this end's newest {@link ChangesWanted}, and of the newest that the peer has answered. */
    private long ownRequest;

    private long answeredRequest;
    private @Nullable ChangesWanted peersRequest;
    private boolean hasRepliedToRequest;

    /** The arguments after the first are those of the {@link Hello}. */
    public Session(Connection connection, String self, long term, Catalog catalog, boolean reachesOtherHub, Now now) {
        this.connection = connection;
        this.isSite = term > 0;
        this.openedAt = now.elapsed();
        this.keptUpAt = now.elapsed();
        this.greetedWith = catalog;
        this.reachesOtherHub = reachesOtherHub;
        this.sender = new CatalogSender(catalog);
        followFleet(catalog, now);
        send(new Hello(self, term, catalog.digest(), catalog.fleetDigest(), reachesOtherHub), now);
    }

    public Connection connection() {
        return connection;
    }

    public boolean isGreeted() {
        return greeting != null;
    }

    /** The newest version of the link protocol that both ends speak. Until the greeting it is this end's oldest. */
    public int version() {
        return greeting == null ? FormatVersions.LINK.oldest() : FormatVersions.LINK.agreeWith(greeting.versions());
    }

    public long peerTerm() {
        return greeting == null ? 0 : greeting.term();
    }

    public boolean peerReachesOtherHub() {
        return peerReachesOtherHub;
    }

    /** For a site: tells the hub if that has changed. */
    public void setReachesOtherHub(boolean isReached, Now now) {
        if (isReached != reachesOtherHub) {
            reachesOtherHub = isReached;
            send(new SessionMessage.OtherHub(isReached), now);
        }
    }

    /** Whether all that the peer had at the start has arrived, and is on this end's disk. */
    public boolean hasTheirCatalog() {
        return hasTheirCatalog;
    }

    /** It says no until the peer's catalog has arrived, which may show that the entry was deleted or has a rival. */
    public boolean peerHasStored(Catalog.Entry entry) {
        return (hasTheirCatalog || entry instanceof Fleet) && sender.peerHasStored(entry);
    }

    /** Whether the peer has confirmed all of that catalog. */
    public boolean peerHasStoredAll(Catalog catalog) {
        return hasTheirCatalog && sender.peerHasStoredAll(catalog);
    }

    /** The peer has stored all of that catalog once {@link #peerHasStored} is true of each of these. */
    public List<Catalog.Entry> unconfirmedEntriesOf(Catalog catalog) {
        return sender.unconfirmedOf(catalog).stream().map(SignedEntry::entry).toList();
    }

    /**
     * The {@link Replacement}s in that catalog which the peer may lack. No grant of a claim may reach a hub before these, or it could make a
     * window final under a definition that the window no longer has.
     */
    public List<Catalog.Entry> unconfirmedReplacementsOf(Catalog catalog) {
        return unconfirmedEntriesOf(catalog).stream()
                .filter(entry -> entry instanceof QueryDefinition one
                        && one.replacement().isPresent()
                        && !peerHasStored(one))
                .toList();
    }

    /** Whether this end has stored all that the peer had when that request, or a later one, reached it. */
    public boolean hasStoredReplyTo(long request) {
        return answeredRequest >= request && unstored.isEmpty();
    }

    /**
     * Asks the peer for the latest changes of its catalog, unless a request of that number or a later one has gone. A site asks at
     * every seal, so after the first its requests and their replies wait for the next pulse.
     */
    public void requestChanges(long request, Now now) {
        if (request > ownRequest) {
            sendOrPutOff(new ChangesWanted(request), isSite && ownRequest > 0, now);
            ownRequest = request;
        }
    }

    /** The newest request that the peer has answered, or 0. All has arrived that the peer had when that one reached it. */
    public long answeredRequest() {
        return answeredRequest;
    }

    /** What has arrived and is not yet known to be on this end's disk. */
    public List<SignedEntry> unstored() {
        return unstored.isEmpty()
                ? List.of()
                : unstored.stream().flatMap(piece -> piece.entries().stream()).toList();
    }

    /** About what it holds of the entries that the peer has sent, or more. */
    public long heapBytes() {
        return unstoredBytes;
    }

    public long ageMillis(Now now) {
        return now.since(openedAt);
    }

    public long silentMillis(Now now) {
        return now.since(Math.max(openedAt, connection.heardAt()));
    }

    public void send(Message message, Now now) {
        sendEncoded(MessageCodec.encode(message), now);
    }

    /** Sends what {@link MessageCodec#encode} has given, perhaps on another thread. */
    public void sendEncoded(byte[] message, Now now) {
        if (!gate.holds(message)) {
            transmit(message, now);
        } else if (gate.isOverfull()) {
            connection.close();
        }
    }

    /** Returns whether the session has handled the message itself. */
    public boolean handle(Message message) {
        switch (message) {
            case Hello hello -> onHello(hello);
            case Pulse() -> {}
            case SessionMessage.OtherHub(boolean isReached) -> peerReachesOtherHub = isReached;
            case SessionMessage.ElapsedTime(long millis) -> peersTime.onReading(millis, connection.heardAt());
            case SessionMessage.Padding _ -> owesPaddingHeard = true;
            case SessionMessage.PaddingHeard() -> isPaddingUnderWay = false;
            case CatalogSummary summary -> onSummary(summary);
            case CatalogListing listing -> sender.onListing(listing);
            case Definitions piece -> onPiece(piece);
            case CatalogMessage.Differences(byte[] packed) -> {
                byte[] plain = receivedPieces.expand(packed);
                receivedPieces = receivedPieces.with(plain);
                var in = new ByteReader(plain);
                onPiece(new Definitions(SignedEntry.read(in), in.flag()));
            }
            case Stored(long messages) -> sender.onStored(messages);
            case ChangesWanted wanted -> peersRequest = wanted;
            case ChangesSent(long request) -> answeredRequest = Math.min(request, ownRequest);
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Confirms what this catalog, which must be on disk, has of the peer's entries. */
    public void confirm(Catalog durable, Now now) {
        confirm(durable, durable::has, now);
    }

    /** The same for a hub, which signs anew what has no proof under its own secrets. */
    public void confirmWithAnyProof(Catalog durable, Now now) {
        confirm(durable, signed -> durable.has(signed.entry()), now);
    }

    private void confirm(Catalog durable, Predicate<SignedEntry> isStored, Now now) {
        long before = storedMessages;
        for (; !unstored.isEmpty() && unstored.element().entries().stream().allMatch(isStored); storedMessages++) {
            Definitions piece = unstored.remove();
            unstoredBytes -= SignedEntry.heapBytesOf(piece.entries());
            hasTheirCatalog |= piece.isLast();
            // What the peer has sent is not kept, since it may be anything that the catalog has no need of.
            sender.onPeerHas(durable.copiesOf(piece.entries()));
        }
        if (storedMessages > before) {
            keptUpAt = now.elapsed();
            send(new Stored(storedMessages), now);
        }
    }

    /**
     * Sends the next pieces of what the peer lacks of this catalog, which must be on disk.
     *
     * @param addsNews false to hold back the catalog's latest changes, which the peer may be about to send itself
     */
    public void offer(Catalog durable, boolean addsNews, Now now) {
        offer(durable, addsNews, new CatalogPieceEncoder(), now);
    }

    /** The same, with an encoder that other sessions share. */
    public void offer(Catalog durable, boolean addsNews, CatalogPieceEncoder encoder, Now now) {
        followFleet(durable, now);
        // While the peer's catalog is arriving, most changes are entries that the peer has too.
        keptUpAt = unstored.isEmpty() ? now.elapsed() : keptUpAt;
        boolean isArriving = !hasTheirCatalogArrived && now.since(keptUpAt) < HELD_UP_MILLIS;
        sender.poll(durable, (addsNews || peersRequest != null) && !isArriving, message -> {
            var encoded = encoder.encode(
                    message,
                    sentPieces,
                    gate.isOpen()
                            && durable.fleet()
                                    .filter(Feature.CATALOG_DIFFERENCES::isOnIn)
                                    .isPresent());
            sentPieces = encoded.after();
            return transmit(encoded.bytes(), now);
        });
        if (peersRequest != null && sender.hasSentAll(durable)) {
            sendOrPutOff(new ChangesSent(peersRequest.request()), peerTerm() > 0 && hasRepliedToRequest, now);
            hasRepliedToRequest = true;
            peersRequest = null;
        }
        if (unanswered != null) {
            send(CatalogDiff.list(greetedWith, unanswered), now);
            unanswered = null;
        }
    }

    /** Tells the peer this end's elapsed time, unless it has lately been told. */
    public void tellElapsedTime(Now now) {
        tellElapsedTimeAfter(PeerClockTranslator.READING_GAP_MILLIS, now);
    }

    private void tellElapsedTimeAfter(long gapMillis, Now now) {
        if (now.since(toldTimeAt) >= gapMillis) {
            toldTimeAt = now.elapsed();
            send(new SessionMessage.ElapsedTime(now.elapsed()), now);
        }
    }

    /** See {@link PeerClockTranslator}. */
    long toPeersTime(long elapsed) {
        return peersTime.translate(elapsed);
    }

    /** Call it only while no other padding is under way. */
    public void sendPadding(int bytes, Now now) {
        isPaddingUnderWay = true;
        send(new SessionMessage.Padding(new byte[bytes]), now);
    }

    public boolean isPaddingUnderWay() {
        return isPaddingUnderWay;
    }

    /** Answers the peer's padding, and sends something if nothing has been sent for that long. A pulse goes only if nothing else is soon due. */
    public void keepAlive(long everyMillis, Now now) {
        if (owesPaddingHeard) {
            owesPaddingHeard = false;
            send(new SessionMessage.PaddingHeard(), now);
        }
        boolean isSilent = now.since(sentAt) >= everyMillis;
        if (isSilent && toldTimeAt != Now.LONG_AGO) {
            tellElapsedTimeAfter(PeerClockTranslator.READING_GAP_MILLIS - everyMillis, now);
        }
        if (unhurried != null && (isSilent || now.since(unhurriedSince) >= everyMillis)) {
            send(unhurried, now);
            unhurried = null;
        }
        if (now.since(sentAt) >= everyMillis) {
            send(new Pulse(), now);
        }
    }

    /** A message that is put off replaces the one that waits. */
    private void sendOrPutOff(Message message, boolean canWait, Now now) {
        if (canWait) {
            unhurriedSince = unhurried == null ? now.elapsed() : unhurriedSince;
            unhurried = message;
        } else {
            send(message, now);
        }
    }

    private void followFleet(Catalog own, Now now) {
        own.fleet().ifPresent(fleet -> gate.onFleet(fleet, sender).forEach(message -> transmit(message, now)));
    }

    private int transmit(byte[] bytes, Now now) {
        connection.send(bytes);
        sentAt = now.elapsed();
        return bytes.length;
    }

    private void onHello(Hello hello) {
        if (greeting != null) {
            throw new CorruptException("it has greeted twice");
        }
        greeting = hello;
        peerReachesOtherHub = hello.reachesOtherHub();
        hasTheirCatalog = hello.catalogDigest() == greetedWith.digest();
        hasTheirCatalogArrived = hasTheirCatalog;
        sender.onHello(hello);
    }

    private void onSummary(CatalogSummary summary) {
        if (hasSummarized) {
            throw new CorruptException("it has summarized its catalog twice");
        }
        hasSummarized = true;
        unanswered = summary;
    }

    private void onPiece(Definitions piece) {
        if (unstored.size() >= CatalogSender.WINDOW_PIECES) {
            throw new CorruptException("it has sent over " + unstored.size() + " unconfirmed pieces of its catalog");
        }
        if (piece.entries().size() > 1 && SignedEntry.bytesOf(piece.entries()) > CatalogSender.PIECE_BYTES) {
            throw new CorruptException("it has sent more entries in one piece than a node does");
        }
        // Two fleets of one version are told apart by their digests, which take long to work out.
        if (piece.entries().stream().filter(one -> one.entry() instanceof Fleet).count() > 1) {
            throw new CorruptException("it has sent several fleets in one piece");
        }
        unstored.add(piece);
        unstoredBytes += SignedEntry.heapBytesOf(piece.entries());
        hasTheirCatalogArrived |= piece.isLast();
    }
}
