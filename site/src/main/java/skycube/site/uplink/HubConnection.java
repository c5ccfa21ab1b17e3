package skycube.site.uplink;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.Connection;
import skycube.wire.FlowMessage.FlowControl;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.LinkControl;
import skycube.wire.LogThrottle;
import skycube.wire.Message;
import skycube.wire.Session;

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

    /** A turn of the site's own loop that takes longer keeps acknowledgements unread. */
    private static final long LONG_TURN_MILLIS = 200;
    /** The most that passes from the end of one turn to the next poll. */
    private static final long BETWEEN_TURNS_MILLIS = 75;

    private record Sent(FrameChainId chain, long number, LinkControl.Flight flight) {
        Sent noSoonerThan(long time) {
            return with(flight.without(time - flight.sentAt()));
        }

        Sent with(LinkControl.Flight corrected) {
            return new Sent(chain, number, corrected);
        }
    }

    /** @param crossedAt when it should have left the link */
    private record Repeat(LinkControl.Flight flight, long crossedAt) {}

    private final String hub;
    private final RouteSelector dialing;
    private final LinkControl budget;
    private final TailConnection tails;
    private final LogThrottle refusals = new LogThrottle();
    private final List<Sent> inFlight = new ArrayList<>();
    private final List<Repeat> repeats = new ArrayList<>();
    /** Those on which the hub last said that it knows all queries. It may say so before a session is chosen. */
    private final Set<Session> knowingSessions = new HashSet<>();

    /** The frames of that chain before that number have been sent in this session, or acknowledged. */
    private FrameChainId knownChain = FrameChainId.NONE;

    private long knownBefore;

    /** The hub may also have got the frames of that chain before that number by another way. */
    private FrameChainId resentChain = FrameChainId.NONE;

    private long resentBefore;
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

    /** Whether a frame has long been waiting for its acknowledgement. */
    boolean isStalled(Now now) {
        return !inFlight.isEmpty() && now.since(inFlight.getFirst().flight().sentAt()) >= STALL_MILLIS;
    }

    /** While it {@link #isStalled}: a rate, in bytes a second, at which the oldest frame would have crossed by now. */
    long rateNotReached(Now now) {
        LinkControl.Flight flight = inFlight.getFirst().flight();
        return 1_000 * (flight.bytesAhead() + flight.bytes()) / now.since(flight.sentAt());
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
        if (dialing.isDirect() && !inFlight.isEmpty()) {
            dialing.giveUpDirect(", frames wait for it, and this node's way to the other hub has failed", now);
        }
    }

    /** Returns whether a session has ended. */
    boolean poll(long term, Catalog catalog, boolean reachesOtherHub, Now now) {
        dialing.poll(term, catalog, reachesOtherHub, isStalled(now), now);
        tails.poll(dialing, now);
        Session next = isIn(catalog) && now.since(refusedAt) >= REFUSED_MILLIS ? dialing.session() : null;
        // What the last turn sent left only when that turn was over.
        inFlight.replaceAll(sent ->
                sent.flight().sentAt() >= polledAt ? sent.noSoonerThan(now.elapsed() - BETWEEN_TURNS_MILLIS) : sent);
        polledAt = now.elapsed();
        boolean hasEnded = session != null && session != next;
        if (session != next) {
            inFlight.forEach(sent -> budget.onAbandoned(sent.flight()));
            inFlight.clear();
            knownChain = FrameChainId.NONE;
            if (session == null && !dialing.hasFailedOver()) {
                changedAt = now.elapsed();
            }
            session = next;
        }
        while (!repeats.isEmpty() && now.elapsed() >= repeats.getFirst().crossedAt()) {
            budget.onAbandoned(repeats.removeFirst().flight());
        }
        if (dialing.session() instanceof Session open) {
            open.setReachesOtherHub(reachesOtherHub, now);
            open.keepAlive(PULSE_MILLIS, now);
        }
        if (!inFlight.isEmpty()) {
            budget.onWaiting(inFlight.getFirst().flight(), now);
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
        if (message instanceof EncodedFrame facts && facts.frame().length > 0) {
            LinkControl.Flight flight = budget.onSent(facts.frame().length, now);
            // A frame that goes again, for the other hub, has no acknowledgement of its own.
            // The next one that came would seem to say that it had crossed in no time.
            if (facts.chain().equals(knownChain) && facts.number() < knownBefore) {
                long millis = 1_000 * (flight.bytesAhead() + flight.bytes()) / budget.bytesPerSecond();
                repeats.add(new Repeat(flight, now.elapsed() + millis));
            } else {
                inFlight.add(new Sent(facts.chain(), facts.number(), flight));
                know(facts.chain(), facts.number() + 1);
            }
        }
    }

    /** The hub has answered for that chain's frames before {@code next}, and so for all that were sent before them. */
    void onDelivered(FrameChainId chain, long next, long waitedAtHubMillis, Now now) {
        know(chain, next);
        boolean isLate = now.since(polledAt) > LONG_TURN_MILLIS;
        long unreadMillis = isLate && session != null
                ? now.since(Math.max(polledAt, session.connection().messageArrivedAt()))
                : 0;
        long waitedMillis = waitedAtHubMillis + Math.max(0, unreadMillis);
        while (!inFlight.isEmpty()) {
            Sent sent = inFlight.getFirst();
            int age = sent.chain().compareTo(chain);
            if (age > 0 || (age == 0 && sent.number() >= next)) {
                return;
            }
            LinkControl.Flight flight = withoutWait(inFlight.removeFirst(), waitedMillis, now);
            inFlight.replaceAll(later -> later.with(later.flight().given(flight, now.elapsed() - waitedMillis)));
            if (isLate) {
                budget.onDeliveredLate(flight, now);
            } else {
                budget.onDelivered(flight, now);
            }
        }
    }

    /** That chain's frames before that number have set out for this hub, and may now go again by another way. */
    void onResending(FrameChainId chain, long before) {
        resentBefore = chain.equals(resentChain) ? Math.max(resentBefore, before) : before;
        resentChain = chain;
    }

    /**
     * A frame that went again may be acknowledged for its earlier copy, and when a frame left after a long turn is only a guess. Neither
     * may pass for quicker than a round trip, or all others would seem late.
     */
    private LinkControl.Flight withoutWait(Sent sent, long waitedMillis, Now now) {
        boolean isInDoubt =
                sent.flight().waitedMillis() > 0 || (sent.chain().equals(resentChain) && sent.number() < resentBefore);
        LinkControl.Flight flight = sent.flight().without(waitedMillis);
        long latest = now.elapsed() - budget.roundTripMillis();
        return isInDoubt && flight.sentAt() > latest
                ? new LinkControl.Flight(flight.bytes(), flight.bytesAhead(), latest, flight.waitedMillis())
                : flight;
    }

    /** Frames that the hub will not acknowledge as they are, since it could not apply them. */
    void abandon(FrameChainId chain) {
        while (!inFlight.isEmpty() && inFlight.getFirst().chain().compareTo(chain) <= 0) {
            budget.onAbandoned(inFlight.removeFirst().flight());
        }
    }

    private void know(FrameChainId chain, long before) {
        if (chain.compareTo(knownChain) >= 0) {
            knownBefore = chain.equals(knownChain) ? Math.max(knownBefore, before) : before;
            knownChain = chain;
        }
    }
}
