package skycube.site.uplink;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.Connection;
import skycube.wire.FlowMessage.FlowControl;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage.Ack;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.LinkControl;
import skycube.wire.LogThrottle;
import skycube.wire.Message;
import skycube.wire.Moment;
import skycube.wire.PeerMessage.Taken;
import skycube.wire.Session;
import skycube.wire.SessionMessage;
import skycube.wire.TailMessage.TailPage;
import skycube.wire.TailMessage.TailPiece;
import skycube.wire.TailMessage.TailRequest;

/** The site's connection to one hub, and the frames that are on it. */
final class HubConnection {
    private static final Logger LOG = LoggerFactory.getLogger(HubConnection.class);
    private static final long REFUSED_MILLIS = 5_000;
    /** Shorter than the usual refresh, so that the hub has just heard the site when a long turn of its loop begins. */
    private static final long PULSE_MILLIS = 4_000;

    private static final long SETTLING_MILLIS = 25_000;
    private static final long TOGETHER_MILLIS = 5_000;
    /** If a session ends while a frame has waited this long, its route may be one that opens and carries nothing. */
    private static final long STALL_MILLIS = 3_000;

    private record Held(FrameChainId chain, long number, long since) {}

    private final String hub;
    private final RouteSelector dialing;
    private final LinkControl budget;
    private final TailConnection tails;
    private final LogThrottle refusals = new LogThrottle();

    /** The frames that have reached the hub, and that it has yet to acknowledge. */
    private final Deque<Held> held = new ArrayDeque<>();

    /** Those on which the hub last said that it knows all queries. It may say so before a session is chosen. */
    private final Set<Session> knowingSessions = new HashSet<>();

    /** The frames of that chain before that number have set out for this hub by some way, or it has them. */
    private FrameChainId sentChain = FrameChainId.NONE;

    private long sentBefore;

    /** The hub has acknowledged the frames of that chain before that number. */
    private Ack newestAck = new Ack(FrameChainId.NONE, 0, false);

    /** It outlasts a refusal, since the hub counts from the start of the connection. */
    private @Nullable Session counted;

    private MessagesInFlight inFlight;

    /** The oldest frame on its way at the last poll, and what had been heard when it became that. */
    private Optional<LinkControl.Flight> oldestFrame = Optional.empty();

    private long heardBytesAtProgress;
    private @Nullable Session session;
    /** When the hub came back. A session that only takes another route does not count. */
    private long changedAt;

    private long refusedAt = Now.LONG_AGO;
    private long polledAt;
    private FlowControl flowControl =
            new FlowControl(false, Long.MIN_VALUE, false, Long.MAX_VALUE, Long.MAX_VALUE, List.of());

    HubConnection(
            String site,
            String hub,
            Connection.Dialer dialer,
            SortedMap<String, Connection.Dialer> tunnels,
            LinkControl budget) {
        this.hub = hub;
        this.dialing = new RouteSelector(site, hub, dialer, tunnels);
        this.budget = budget;
        tails = new TailConnection(budget);
        inFlight = new MessagesInFlight(budget);
    }

    TailConnection tails() {
        return tails;
    }

    String hub() {
        return hub;
    }

    RouteSelector dialing() {
        return dialing;
    }

    /** Null while the hub cannot be reached directly. */
    @Nullable
    Session session() {
        return session;
    }

    boolean isUp() {
        return session != null;
    }

    /** Whether it has only just come up, long after the other. Its hub may have restarted, and then has every site's names to learn. */
    boolean hasJustReturned(HubConnection other) {
        return isUp()
                && other.isUp()
                && polledAt - changedAt < SETTLING_MILLIS
                && changedAt - other.changedAt > TOGETHER_MILLIS;
    }

    /** Whether a frame has long been on its way. */
    boolean isStalled(Now now) {
        return now.since(confirmedUpTo(now)) >= STALL_MILLIS;
    }

    /** The frames that were sent before this elapsed time are known to have arrived. */
    long confirmedUpTo(Now now) {
        return inFlight.oldestFrame().map(LinkControl.Flight::sentAt).orElse(now.elapsed());
    }

    /** While it {@link #isStalled}: a rate, in bytes a second, at which the oldest frame would have been confirmed by now. Its receipt comes behind all else that the hub has sent. */
    long rateNotReached(Now now) {
        LinkControl.Flight flight = inFlight.oldestFrame().orElseThrow();
        long bytesAheadOfReceipt = heardBytes() - heardBytesAtProgress;
        return 1_000 * (flight.bytesAhead() + flight.bytes() + bytesAheadOfReceipt) / now.since(flight.sentAt());
    }

    /** How long the hub has had the oldest frame that it has yet to acknowledge, or 0. */
    long heldMillis(Now now) {
        return held.isEmpty() ? 0 : now.since(held.element().since());
    }

    boolean relays() {
        return isUp() && flowControl.relays();
    }

    /** What the hub last said. */
    FlowControl flowControl() {
        return flowControl;
    }

    void onFlowControl(Session from, FlowControl news) {
        flowControl = news;
        knowingSessions.removeIf(known -> known == from || dialing.sessionOn(known.connection()) == null);
        if (news.knowsAllQueries()) {
            knowingSessions.add(from);
        }
    }

    /** See {@link FlowControl#knowsAllQueries}. The hub's word holds only for the session on which it came. */
    boolean knowsAllQueries() {
        return isUp() && knowingSessions.contains(session);
    }

    /**
     * Asks the hub for its latest changes, now that the site has sealed that time. Returns the latest such time at which the
     * site is known to have had the whole catalog, or 0. That the hub is heard proves nothing, since its messages may be old.
     */
    long confirmCatalog(long sealedBefore, Now now) {
        if (session == null || !knowsAllQueries()) {
            return 0;
        }
        session.requestChanges(sealedBefore, now);
        return session.unstored().isEmpty() ? session.answeredRequest() : 0;
    }

    /** Whether the fleet lists this hub. One that it does not list gets the catalog, which tells it so, and no frames. */
    boolean isIn(Catalog catalog) {
        return catalog.fleet().map(fleet -> fleet.hub(hub).isPresent()).orElse(true);
    }

    /**
     * Says the reason in the log, once a minute, and sends frames again after a pause. The connection stays open, since the
     * hubs may need this site's vote to accept its loss.
     */
    void onRefused(String reason, Now now) {
        if (refusals.admits(reason, now)) {
            LOG.error("The hub {} refuses this site's reports: {}", hub, reason);
        }
        refusedAt = now.elapsed();
    }

    /**
     * This node's own way to the other hub has failed, so frames that wait on the direct route to this one are probably
     * stuck too. A hub that still sends may take 15 s to hang up for that.
     */
    void onOtherLineFailedOver(Now now) {
        if (dialing.isDirect() && inFlight.oldestFrame().isPresent()) {
            dialing.giveUpDirect(", frames wait for it, and this node's way to the other hub has failed", now);
        }
    }

    /** Returns whether a session has ended. */
    boolean poll(long term, Catalog catalog, boolean reachesOtherHub, Now now) {
        noteFlush();
        dialing.poll(term, catalog, reachesOtherHub, isStalled(now), now);
        tails.poll(dialing);
        if (counted != dialing.session()) {
            counted = dialing.session();
            inFlight.releaseAll();
            inFlight = new MessagesInFlight(budget);
        }
        Session next = isIn(catalog) && now.since(refusedAt) >= REFUSED_MILLIS ? dialing.session() : null;
        polledAt = now.elapsed();
        boolean hasEnded = session != null && session != next;
        if (session != next) {
            inFlight.releaseAll();
            held.clear();
            if (session == null && !dialing.hasFailedOver()) {
                changedAt = now.elapsed();
            }
            session = next;
        }
        if (dialing.session() instanceof Session open) {
            open.setReachesOtherHub(reachesOtherHub, now);
            open.keepAlive(PULSE_MILLIS, now);
        }
        inFlight.poll(now);
        if (!oldestFrame.equals(inFlight.oldestFrame())) {
            oldestFrame = inFlight.oldestFrame();
            heardBytesAtProgress = heardBytes();
        }
        return hasEnded;
    }

    /** Unlike {@link #send}, it also reaches a hub that takes no frames. */
    void sendVote(Message vote, Now now) {
        if (dialing.session() instanceof Session open) {
            open.send(vote, now);
        }
    }

    void send(Message message, Now now) {
        if (session == null) {
            return;
        }
        session.send(message instanceof EncodedFrame facts ? facts.datedFor(session) : message, now);
        if (message instanceof EncodedFrame facts) {
            inFlight.onFrameSent(facts, facts.chain().equals(sentChain) && facts.number() < sentBefore, now);
        }
    }

    /** See {@link TailConnection#sendNext}. */
    Optional<TailPage> sendPage(Function<TailRequest, Optional<TailPiece>> source, Now now) {
        return tails.sendNext(source, inFlight, now);
    }

    void onReceipt(Session from, SessionMessage.Arrived receipt) {
        if (from == counted) {
            noteFlush();
            inFlight.onReceipt(receipt, from.connection().messageArrival(), this::onArrived);
        }
    }

    void onTaken(Session from, Taken taken) {
        if (from == counted) {
            noteFlush();
            inFlight.onTaken(taken, from.connection().messageArrival());
        }
    }

    /** @param arrival of the acknowledgement, which the other hub may have relayed */
    void onAck(Ack ack, Moment arrival) {
        noteFlush();
        inFlight.onAck(ack, arrival);
        newestAck = isAcknowledged(ack.chain(), ack.next() - 1) ? newestAck : ack;
        held.removeIf(frame -> isAcknowledged(frame.chain(), frame.number()));
    }

    /** That chain's frames before that number have set out for this hub, directly or by way of the other. */
    void onSetOut(FrameChainId chain, long before) {
        sentBefore = chain.equals(sentChain) ? Math.max(sentBefore, before) : before;
        sentChain = chain;
    }

    /** The hub will not acknowledge those frames as they are, since it could not apply them. */
    void abandon(FrameChainId chain) {
        giveBackRoom(chain);
        held.removeIf(frame -> frame.chain().compareTo(chain) <= 0);
    }

    /** The frames that are on their way to this hub no longer count against the link. */
    void giveBackRoom(FrameChainId chain) {
        inFlight.releaseFrames(chain);
    }

    private void onArrived(FrameChainId chain, long number, long at) {
        if (!isAcknowledged(chain, number)) {
            held.add(new Held(chain, number, at));
        }
    }

    private boolean isAcknowledged(FrameChainId chain, long number) {
        int age = chain.compareTo(newestAck.chain());
        return age < 0 || (age == 0 && number < newestAck.next());
    }

    private long heardBytes() {
        return counted == null ? 0 : counted.connection().heardBytes();
    }

    /** What a turn sends leaves only when that turn is over. */
    private void noteFlush() {
        if (counted != null) {
            inFlight.onFlushed(counted.connection().flushedAt());
        }
    }
}
