package skycube.hub.links;

import java.util.Optional;
import skycube.cube.Now;
import skycube.wire.PeerMessage.Relayed;
import skycube.wire.Session;
import skycube.wire.TailMessage;
import skycube.wire.TailMessage.TailPage;

/** The ways by which a site's tails can come to this hub, and go on to the other. */
public final class TailLinks {
    /** A session with that site, or with the other hub about that site. */
    public record Way(String site, Session session, boolean isThroughPeer) {
        public void send(TailMessage message, Now now) {
            session.send(isThroughPeer ? new Relayed(site, message) : message, now);
        }
    }

    private final Connections connections;
    private final Peer peer;
    private final SiteRoster sites;

    TailLinks(Connections connections, SiteRoster sites) {
        this.connections = connections;
        this.sites = sites;
        peer = connections.peer();
    }

    /**
     * The way to fetch by. There is none while the site's log is refused.
     *
     * @param mayUsePeer whether to go through the other hub if that one leads the site
     */
    public Optional<Way> wayTo(String site, boolean mayUsePeer, Now now) {
        return sites.find(site).filter(receiver -> receiver.fork().isEmpty()).flatMap(receiver -> {
            boolean followsPeer = !receiver.leads() && (receiver.isRelayed() || peer.relays(now));
            return wayThroughPeer(site)
                    .filter(_ -> mayUsePeer && followsPeer)
                    .or(() -> connections.sessionOf(site).map(session -> new Way(site, session, false)));
        });
    }

    public Optional<Way> wayThroughPeer(String site) {
        return Optional.ofNullable(peer.session()).map(session -> new Way(site, session, true));
    }

    public boolean isOpen(Way way) {
        return way.isThroughPeer
                ? way.session == peer.session()
                : connections.sessionsOf(way.site).stream().anyMatch(one -> one.session() == way.session);
    }

    public boolean hasRoomToPeer() {
        return peer.hasSpareRoom();
    }

    public void offerToPeer(String site, TailPage page, Now now) {
        peer.offer(new Relayed(site, page), page.piece().page().size(), now);
    }
}
