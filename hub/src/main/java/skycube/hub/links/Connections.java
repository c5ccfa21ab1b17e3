package skycube.hub.links;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.model.HubDependencies;
import skycube.wire.Catalog;
import skycube.wire.CatalogPieceEncoder;
import skycube.wire.Connection;
import skycube.wire.Dialing;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FrameChainId;
import skycube.wire.Message;
import skycube.wire.Session;

/** Holds a hub's sessions with the sites and with the other hub, and says who is connected. */
public final class Connections {
    /** Each change of the catalog costs a message to every site. So while the other hub runs, changes gather this long for each site. */
    private static final long NEWS_GAP_MILLIS_PER_SITE = 3;

    /** Up to so many sites hear of each change at once. */
    private static final int FEW_SITES = 20;

    private final String self;
    private final PeerHub peer;
    private final Map<Connection, SiteSession> byConnection = new LinkedHashMap<>();
    /** Oldest first. A deposed leader may linger beside the new one, so a site can have several. */
    private final Map<String, List<SiteSession>> bySite = new HashMap<>();

    private long requests;
    private long newsAt = Now.LONG_AGO;

    Connections(HubDependencies parts) {
        self = parts.name();
        peer = new PeerHub(parts.layout(), parts.name(), parts.dialer());
    }

    public PeerHub peer() {
        return peer;
    }

    /** A number for {@link Session#requestChanges} that is greater than all before it. */
    public long newRequest() {
        return ++requests;
    }

    /**
     * That of the newest leader. A leader may try several routes at once, so of its connections this takes the one that
     * brought the last frame, or else the newest.
     */
    public Optional<Session> sessionOf(String site) {
        return bestSessionOf(site).map(SiteSession::session);
    }

    /** Whether what is sent to the site goes to the very process that has sent frames of that chain. */
    boolean leadsToSenderOf(String site, FrameChainId chain, Now now) {
        return bestSessionOf(site)
                .filter(best -> best.isInReach(now) && best.lastChain().equals(chain))
                .isPresent();
    }

    private Optional<SiteSession> bestSessionOf(String site) {
        return sessionsOf(site).stream()
                .filter(one -> one.session().isGreeted())
                .reduce((older, newer) -> SiteSession.RANK.compare(newer, older) >= 0 ? newer : older);
    }

    public Stream<String> sitesInReach(Now now) {
        return siteSessions().stream().filter(one -> one.isInReach(now)).map(SiteSession::site);
    }

    /** Whether the site is heard on a connection of this hub's own. */
    boolean isInReach(String site, Now now) {
        return sessionsOf(site).stream().anyMatch(session -> session.isInReach(now));
    }

    /** Whether some site says that it is connected to the other hub. */
    boolean isPeerAtAnySite() {
        return sessions().anyMatch(Session::peerReachesOtherHub);
    }

    List<SiteSession> sessionsOf(String site) {
        return bySite.getOrDefault(site, List.of());
    }

    /** Oldest first. */
    Collection<SiteSession> siteSessions() {
        return byConnection.values();
    }

    /** The other hub's, and then the sites'. */
    Stream<Session> sessions() {
        return Stream.concat(
                Stream.ofNullable(peer.session()), siteSessions().stream().map(SiteSession::session));
    }

    boolean hasSessionOn(Connection connection) {
        return byConnection.containsKey(connection);
    }

    /** The session on a site's connection. Its first message opens it. */
    SiteSession siteSessionOn(Connection from, Catalog catalog, Now now) {
        return byConnection.computeIfAbsent(from, _ -> {
            var opened = new SiteSession(new Session(from, self, 0, catalog, false, now));
            bySite.computeIfAbsent(opened.site(), _ -> new ArrayList<>()).add(opened);
            return opened;
        });
    }

    /** Whether some site or the other hub waits to hear that its bulk has arrived. */
    boolean hasUnconfirmedBulk() {
        return peer.hasUnconfirmed()
                || siteSessions().stream().anyMatch(one -> one.pages().hasUnconfirmed());
    }

    void confirmBulk(Now now) {
        peer.confirm(now);
        siteSessions().forEach(one -> one.pages().confirm(one.session(), now));
    }

    void sendTo(String site, Message message, Now now) {
        sessionOf(site).ifPresent(session -> session.send(message, now));
    }

    void onClose(Connection connection, Now now) {
        forget(connection);
        peer.onClose(connection, now);
    }

    void hangUpOnLostSites(Now now) {
        for (SiteSession one : List.copyOf(siteSessions())) {
            if (one.isLost(now)) {
                one.session().connection().close();
                forget(one.session().connection());
            }
        }
    }

    public void hangUpOnAll(Now now) {
        byConnection.keySet().forEach(Connection::close);
        byConnection.clear();
        bySite.clear();
        peer.hangUp(now);
    }

    /** Ends the gathering of the catalog's changes for this turn, since a client waits for the sites to store one. */
    public void offerNewsAtOnce() {
        newsAt = Now.LONG_AGO;
    }

    /** Offers each session the catalog's news, and sends the pulses that are due. */
    void keepAlive(Catalog catalog, Now now) {
        boolean tellsSites =
                !peer.isUp() || now.since(newsAt) >= NEWS_GAP_MILLIS_PER_SITE * (byConnection.size() - FEW_SITES);
        newsAt = tellsSites ? now.elapsed() : newsAt;
        Optional<Fleet> receipts = catalog.fleet().filter(Feature.ARRIVAL_RECEIPTS::isOnIn);
        var encoder = new CatalogPieceEncoder();
        sessions().forEach(session -> {
            session.offer(catalog, tellsSites || session == peer.session(), encoder, now);
            session.tellElapsedTime(now);
            if (session.isGreeted()
                    && (session == peer.session()
                            || receipts.filter(session::peerHasStored).isPresent())) {
                session.connection().sendReceipts();
            }
            session.keepAlive(Dialing.HUB_PULSE_MILLIS, now);
        });
    }

    private void forget(Connection connection) {
        if (byConnection.remove(connection) instanceof SiteSession closed) {
            bySite.computeIfPresent(closed.site(), (_, open) -> open.remove(closed) && open.isEmpty() ? null : open);
        }
    }
}
