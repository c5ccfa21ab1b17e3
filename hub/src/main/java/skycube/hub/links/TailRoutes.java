package skycube.hub.links;

import java.util.Optional;
import skycube.cube.Now;
import skycube.wire.PeerMessage.Relayed;
import skycube.wire.Session;
import skycube.wire.TailMessage;
import skycube.wire.TailMessage.TailPage;

/** The ways by which a site's tails can come to this hub, and go on to the other. */
public final class TailRoutes {
    /** A session with that site, or with the other hub about that site. */
    public record Way(String site, Session session, boolean isThroughPeer) {
        public void send(TailMessage message, Now now) {
            session.send(isThroughPeer ? new Relayed(site, message) : message, now);
        }
    }

    private final Connections connections;
    private final PeerHub peer;
    private final SiteReceiverRegistry sites;

    TailRoutes(Connections connections, SiteReceiverRegistry sites) {
        this.connections = connections;
        this.sites = sites;
        peer = connections.peer();
    }

    /** There is none while the site's log is refused. */
    public Optional<Way> directWay(String site) {
        return sites.find(site)
                .filter(receiver -> receiver.fork().isEmpty())
                .flatMap(_ -> connections.sessionOf(site))
                .map(session -> new Way(site, session, false));
    }

    /** That is through the other hub if it leads the site or has been delivering, unless the link between the hubs is full. */
    public Optional<Way> bestWay(String site, boolean isPeerDelivering, Now now) {
        return sites.find(site)
                .filter(receiver ->
                        receiver.isRelayed() || ((isPeerDelivering || !receiver.leads()) && peer.relays(now)))
                .flatMap(_ -> wayThroughPeer(site))
                .or(() -> directWay(site));
    }

    public Optional<Way> wayThroughPeer(String site) {
        return Optional.ofNullable(peer.session()).map(session -> new Way(site, session, true));
    }

    public boolean isOpen(Way way) {
        return way.isThroughPeer
                ? way.session == peer.session()
                : connections.sessionsOf(way.site).stream().anyMatch(one -> one.session() == way.session);
    }

    /** Charges the view for a page that has come from the site itself. */
    public void onPageFrom(String site, long view, TailPage page, Now now) {
        sites.find(site)
                .ifPresent(from ->
                        from.traffic().onOwnBytes(view, page.piece().page().size(), now));
    }

    public boolean hasRoomToPeer() {
        return peer.hasSpareRoom();
    }

    public void offerToPeer(String site, TailPage page, Now now) {
        peer.offer(new Relayed(site, page), page.piece().page().size(), now);
    }
}
