package skycube.hub.links;

import static skycube.hub.links.SessionCatalogSync.NO_REQUEST;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.CatalogMessage.ChangesSent;
import skycube.wire.CatalogMessage.ChangesWanted;
import skycube.wire.Feature;
import skycube.wire.PeerMessage.Relayed;
import skycube.wire.Session;

/**
 * Begins each {@link CatalogSync} with a site. If this hub does not hear the site, the other hub does the work: it takes this hub's
 * entries, exchanges catalogs with the site, and hands back what it has learnt.
 */
public final class CatalogSyncs {
    private static final long RESEND_MILLIS = 2_000;

    /** The other hub repeats its request for as long as it waits. */
    private static final long RELAY_LIFE_MILLIS = 10_000;

    private record SyncForOtherHub(Session peer, String site, long request, CatalogSync sync, long beganAt) {}

    private final Connections connections;
    private final SiteReceiverRegistry sites;
    private final List<SyncForOtherHub> forOtherHub = new ArrayList<>();

    /** By site, the newest of this hub's requests that the other hub has carried out. */
    private final Map<String, Long> relayedRequests = new HashMap<>();

    CatalogSyncs(Connections connections, SiteReceiverRegistry sites) {
        this.connections = connections;
        this.sites = sites;
    }

    /** A wait until the site has stored those entries. */
    public CatalogSync push(String site, List<? extends Catalog.Entry> entries) {
        return new SiteSync(site, _ -> entries, NO_REQUEST);
    }

    /** A wait until this hub has stored all that the site has now. */
    public CatalogSync pull(String site, long request) {
        return new SiteSync(site, _ -> List.of(), request);
    }

    /** A wait until the other hub has stored those entries, and this one all that the other has when that request reaches it. */
    public CatalogSync withOtherHub(List<? extends Catalog.Entry> entries, long request) {
        return new SessionCatalogSync(this::peer, _ -> entries, request);
    }

    /**
     * A wait until this hub and the site have each stored all that the other has now. Later changes do not prolong it, so it ends
     * even if the two catalogs are never equal at one moment.
     */
    CatalogSync exchange(String site, Catalog catalog) {
        return new SiteSync(site, session -> session.unconfirmedEntriesOf(catalog), connections.newRequest());
    }

    /** The other hub does not hear the site, and asks this one to exchange catalogs with it. */
    void onRelayWanted(String site, long request, Catalog catalog, Now now) {
        var sync = new SessionCatalogSync(
                () -> connections.sessionOf(site),
                session -> session.unconfirmedEntriesOf(catalog),
                connections.newRequest());
        peer().ifPresent(peer -> forOtherHub.add(new SyncForOtherHub(peer, site, request, sync, now.elapsed())));
    }

    void onRelayDone(String site, long request) {
        relayedRequests.merge(site, request, Math::max);
    }

    void poll(Now now) {
        forOtherHub.removeIf(one -> {
            if (one.peer != connections.peer().session() || now.since(one.beganAt) > RELAY_LIFE_MILLIS) {
                return true;
            }
            boolean isDone = one.sync.isDone(now);
            if (isDone) {
                one.peer.send(new Relayed(one.site, new ChangesSent(one.request)), now);
            }
            return isDone;
        });
    }

    private Optional<Session> peer() {
        return Optional.ofNullable(connections.peer().session());
    }

    /** Takes the way by which the site is in reach at each moment, as its votes do. */
    private final class SiteSync implements CatalogSync {
        private final String site;
        private final CatalogSync direct;
        private final CatalogSync toOtherHub;
        private @Nullable CatalogSync fromOtherHub;
        private long firstRequest = Long.MAX_VALUE;
        private long askedAt = Now.LONG_AGO;

        SiteSync(String site, Function<Session, List<? extends Catalog.Entry>> entriesToStore, long request) {
            this.site = site;
            direct = new SessionCatalogSync(() -> connections.sessionOf(site), entriesToStore, request);
            toOtherHub = new SessionCatalogSync(CatalogSyncs.this::peer, entriesToStore, NO_REQUEST);
        }

        @Override
        public boolean hasSiteStored(Now now) {
            return connections.isInReach(site, now) ? direct.hasSiteStored(now) : hasOtherHubExchanged(now);
        }

        @Override
        public boolean isDone(Now now) {
            if (connections.isInReach(site, now)) {
                return direct.isDone(now);
            }
            if (fromOtherHub == null && hasOtherHubExchanged(now)) {
                fromOtherHub = withOtherHub(List.of(), connections.newRequest());
            }
            return fromOtherHub != null && fromOtherHub.isDone(now);
        }

        private boolean hasOtherHubExchanged(Now now) {
            if (relayedRequests.getOrDefault(site, 0L) >= firstRequest) {
                return true;
            }
            if (!toOtherHub.isDone(now)) {
                return false;
            }
            if (!Feature.CATALOG_BY_QUORUM.isOnIn(sites.fleet())) {
                return true; // The other hub may not know the request, so its own catalog stands in for the site's.
            }
            if (now.since(askedAt) >= RESEND_MILLIS) {
                askedAt = now.elapsed();
                long request = connections.newRequest();
                firstRequest = Math.min(firstRequest, request);
                connections.peer().send(new Relayed(site, new ChangesWanted(request)), now);
            }
            return false;
        }
    }
}
