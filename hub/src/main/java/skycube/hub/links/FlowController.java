package skycube.hub.links;

import java.util.List;
import java.util.function.ToLongFunction;
import skycube.cube.Now;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.model.HubCapacity;
import skycube.wire.Catalog;
import skycube.wire.FlowMessage;
import skycube.wire.FlowMessage.FlowControl;

/** Tells each site how fast it may send, which windows are full, and what it must keep. */
final class FlowController {
    private final HubCapacity capacity;
    private final BacklogPace pace;
    private final SyncedWindows windows;
    private final SiteReceiverRegistry sites;
    private final Connections connections;
    private final CatalogExchange catalogs;

    FlowController(
            HubCapacity capacity,
            BacklogPace pace,
            SyncedWindows windows,
            SiteReceiverRegistry sites,
            Connections connections,
            CatalogExchange catalogs) {
        this.capacity = capacity;
        this.pace = pace;
        this.windows = windows;
        this.sites = sites;
        this.connections = connections;
        this.catalogs = catalogs;
    }

    /**
     * A site that the fleet lacks is told nothing, so it lets none of its records expire.
     *
     * @param hasWholeCatalog whether no query or version of the fleet can be missing from the catalog
     * @param neededFrom by site, the start of the oldest window that still needs it
     */
    void tellSites(Catalog catalog, boolean hasWholeCatalog, ToLongFunction<String> neededFrom, Now now) {
        long behind = sites.active().stream()
                .filter(site -> site.traffic().isBehind(now))
                .count();
        List<FlowMessage.Full> full = windows.full().stream()
                .map(id -> new FlowMessage.Full(id.view(), id.window()))
                .toList();
        long granted = pace.bytesPerSecond(now);
        for (SiteSession session : connections.siteSessions()) {
            if (sites.find(session.site()).orElse(null) instanceof SiteReceiver receiver) {
                long shares = sharesFor(receiver, behind, now);
                session.tell(
                        new FlowControl(
                                connections.peer().relays(now),
                                neededFrom.applyAsLong(session.site()),
                                hasWholeCatalog && catalogs.hasCaughtUp(session, catalog, now),
                                granted / shares,
                                Math.min(granted, capacity.openBytesPerSecond()) / shares,
                                full),
                        now);
            }
        }
    }

    /**
     * Into how many shares the hub's pace is divided for that site. Sites with a backlog share alike, in coarse steps so that
     * it is seldom news. Any other must reckon with all sites falling behind at once.
     */
    private long sharesFor(SiteReceiver receiver, long sitesBehind, Now now) {
        int all = Math.max(1, sites.active().size());
        return receiver.traffic().isBehind(now) ? Math.min(all, Long.highestOneBit(2 * sitesBehind - 1)) : all;
    }
}
