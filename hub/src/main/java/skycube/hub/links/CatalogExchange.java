package skycube.hub.links;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.WorkerPool;
import skycube.wire.Catalog;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.PeerMessage;
import skycube.wire.Session;
import skycube.wire.SignedEntry;

/** Says whose catalogs this hub has, and who has stored its entries. It also passes on the entries that others send. */
public final class CatalogExchange {
    /** For the catalog entries that one site's sessions hold. They hold only what the hub has not stored. */
    private static final long MAX_ENTRY_BYTES = 96 << 20;

    private final Connections connections;
    private final PeerHub peer;
    private final SiteReceiverRegistry sites;
    private final SiteAdmission admission;
    private final CatalogEntryVerifier entryCheck;
    /** The session on which the other hub last finished telling what it has heard of the sites' logs. */
    private @Nullable Session logsHeardOn;

    CatalogExchange(
            HubDependencies parts,
            Connections connections,
            SiteReceiverRegistry sites,
            SiteAdmission admission,
            WorkerPool workerPool) {
        this.admission = admission;
        this.connections = connections;
        this.sites = sites;
        peer = connections.peer();
        entryCheck = new CatalogEntryVerifier(parts.signer(), parts.store(), workerPool);
    }

    public CatalogEntryVerifier entryCheck() {
        return entryCheck;
    }

    /** It also waits for what the other hub has heard of the sites' logs. */
    public boolean hasPeersCatalog() {
        return peer.session() instanceof Session session && session.hasTheirCatalog() && session == logsHeardOn;
    }

    public boolean hasHeardPeerSince(long elapsed) {
        return hasPeersCatalog() && requireNonNull(peer.session()).connection().heardAt() >= elapsed;
    }

    public boolean hasCatalogOf(String site) {
        return connections.sessionOf(site).filter(Session::hasTheirCatalog).isPresent();
    }

    /** A site from which this hub takes no entries does not count. */
    public boolean hasAnySitesCatalog() {
        return sitesWhere(Session::hasTheirCatalog).anyMatch(site -> !isGivenUp(site));
    }

    /** Whether a site that is in service has greeted, and has yet to send the end of its catalog. */
    public boolean isSitesCatalogArriving(Now now) {
        return sites.inService(now).stream()
                .flatMap(receiver -> connections.sessionOf(receiver.site().name()).stream())
                .anyMatch(session -> isArriving(session, now));
    }

    /**
     * Whether every acknowledged query has reached this hub. Without the other hub, the catalogs of all sites show that.
     */
    public boolean hasAllQueries(Now now) {
        if (peer.name().isEmpty() || hasPeersCatalog()) {
            return true;
        }
        Set<String> heard = sitesWhere(Session::hasTheirCatalog).collect(Collectors.toSet());
        return sites.inService(now).stream()
                .allMatch(receiver -> heard.contains(receiver.site().name()));
    }

    public boolean isStoredElsewhere(Catalog.Entry entry) {
        return connections.sessions().anyMatch(session -> session.peerHasStored(entry));
    }

    /** What the other hub has sent and is not yet confirmed, and such entries from the sites as have passed the check. */
    public List<SignedEntry> provedEntries(Catalog catalog, Now now) {
        List<Session> ofSites =
                connections.siteSessions().stream().map(SiteSession::session).toList();
        return Stream.of(
                        Stream.ofNullable(peer.session()).flatMap(session -> session.unstored().stream()),
                        entryCheck.provedNews(ofSites, catalog, this::isGivenUp, now).stream(),
                        admission.takeProvedFleets().stream())
                .flatMap(entries -> entries)
                .toList();
    }

    /** Tells the other ends which of their entries that catalog has. It must be on disk. */
    public void confirmEntries(Catalog catalog, Now now) {
        if (peer.session() instanceof Session session) {
            session.confirmWithAnyProof(catalog, now);
        }
        connections.siteSessions().forEach(one -> entryCheck.confirm(one.session(), catalog, now));
    }

    void onLogsHeard(PeerMessage.LogsHeard heard) {
        logsHeardOn = heard.isLast() ? peer.session() : logsHeardOn;
    }

    /** Whether more of that site's catalog can be expected soon. */
    boolean isArriving(Session session, Now now) {
        return !session.hasTheirCatalog() && !isHeldUp(session, now);
    }

    /** Once a site has caught up, news reaches it within moments, and is not worth two more flow control messages each time. */
    boolean hasCaughtUp(SiteSession site, Catalog catalog, Now now) {
        return site.wasToldThatItKnowsAllQueries()
                || (site.session().peerHasStoredAll(catalog)
                        && connections
                                .sessions()
                                .allMatch(session -> session.unstored().isEmpty() || isHeldUp(session, now)));
    }

    /** @throws CorruptException if the site's sessions hold more entries than a catalog can have */
    void requireRoomForEntries(String site) {
        long bytes = connections.sessionsOf(site).stream()
                .mapToLong(one -> one.session().heapBytes())
                .sum();
        if (bytes > MAX_ENTRY_BYTES) {
            throw new CorruptException("it has sent more entries than a catalog can have");
        }
    }

    /** A site that is written off brings back no entry, unless no site votes any more: it may then have the only copies. */
    private boolean isGivenUp(String site) {
        Fleet fleet = sites.fleet();
        return fleet.site(site).flatMap(FleetSite::writeOff).isPresent()
                && !fleet.voters().isEmpty();
    }

    private boolean isHeldUp(Session session, Now now) {
        return entryCheck.isHeldUp(session.connection().peer(), now);
    }

    private Stream<String> sitesWhere(Predicate<Session> condition) {
        return connections.siteSessions().stream()
                .filter(one -> condition.test(one.session()))
                .map(SiteSession::site);
    }
}
