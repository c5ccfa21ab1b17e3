package skycube.site.uplink;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.Chain;
import skycube.wire.Connection;
import skycube.wire.Dialing;
import skycube.wire.LinkControl;
import skycube.wire.Message;
import skycube.wire.Message.Facts;
import skycube.wire.Message.Outlook;
import skycube.wire.Session;

/** The site's connection to one hub, and the frames that are on it. */
final class HubLine {
    private static final long PULSE_MILLIS = 5_500;

    /** A turn of the site's own loop that takes longer keeps acknowledgements unread. */
    private static final long LONG_TURN_MILLIS = 200;
    /** The most that passes from the end of one turn to the next poll. */
    private static final long BETWEEN_TURNS_MILLIS = 75;

    private record Sent(Chain chain, long number, LinkControl.Flight flight) {
        Sent noSoonerThan(long time) {
            return new Sent(chain, number, flight.without(time - flight.sentAt()));
        }
    }

    private final String hub;
    private final Dialing dialing;
    private final LinkControl budget;
    private final List<Sent> inFlight = new ArrayList<>();
    private @Nullable Session session;
    private long polledAt;
    private Outlook outlook = new Outlook(false, Long.MIN_VALUE, Long.MAX_VALUE, List.of());

    HubLine(String hub, Connection.Dialer dialer, LinkControl budget) {
        this.hub = hub;
        this.dialing = new Dialing(dialer, hub);
        this.budget = budget;
    }

    String hub() {
        return hub;
    }

    Dialing dialing() {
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

    boolean relays() {
        return isUp() && outlook.relays();
    }

    /** What the hub last said. */
    Outlook outlook() {
        return outlook;
    }

    void onOutlook(Outlook news) {
        outlook = news;
    }

    void poll(long term, Catalog catalog, Now now) {
        dialing.poll(term, catalog, now);
        // What the last turn sent left only when that turn was over.
        inFlight.replaceAll(sent ->
                sent.flight().sentAt() >= polledAt ? sent.noSoonerThan(now.elapsed() - BETWEEN_TURNS_MILLIS) : sent);
        polledAt = now.elapsed();
        if (session != dialing.session()) {
            inFlight.forEach(sent -> budget.onAbandoned(sent.flight()));
            inFlight.clear();
            session = dialing.session();
        }
        if (session != null) {
            session.keepAlive(PULSE_MILLIS, now);
        }
        if (!inFlight.isEmpty()) {
            budget.onWaiting(inFlight.getFirst().flight(), now);
        }
    }

    void send(Message message, Now now) {
        if (session == null) {
            return;
        }
        session.send(message, now);
        if (message instanceof Facts facts && facts.frame().length > 0) {
            inFlight.add(new Sent(facts.chain(), facts.number(), budget.onSent(facts.frame().length, now)));
        }
    }

    /** The hub has answered for that chain's frames before {@code next}, and so for all that were sent before them. */
    void onDelivered(Chain chain, long next, long waitedMillis, Now now) {
        while (!inFlight.isEmpty()) {
            Sent sent = inFlight.getFirst();
            int age = sent.chain().compareTo(chain);
            if (age > 0 || (age == 0 && sent.number() >= next)) {
                return;
            }
            LinkControl.Flight flight = inFlight.removeFirst().flight().without(waitedMillis);
            if (now.since(polledAt) > LONG_TURN_MILLIS) {
                budget.onDeliveredLate(flight, now);
            } else {
                budget.onDelivered(flight, now);
            }
        }
    }

    /** Frames that the hub will not acknowledge as they are, since it could not apply them. */
    void abandon(Chain chain) {
        while (!inFlight.isEmpty() && inFlight.getFirst().chain().compareTo(chain) <= 0) {
            budget.onAbandoned(inFlight.removeFirst().flight());
        }
    }
}
