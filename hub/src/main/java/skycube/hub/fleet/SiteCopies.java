package skycube.hub.fleet;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.links.Links;
import skycube.hub.model.Store;
import skycube.wire.Fleet;
import skycube.wire.Message.SiteCopy;
import skycube.wire.Session;

/**
 * Tracks which sites have stored the fleet. One copy at a site lets a change outlive both hubs' disks. And a site that has
 * stored a hub's removal sends that hub nothing more, so once all have, it can make no final even if it still runs.
 */
final class SiteCopies {
    /** Holds the {@link Fleet#lastRemoval} that every site which may count has been seen to store. */
    private static final byte[] REMOVAL_KEY = {'W'};

    private final Store store;
    private final ActiveFleet active;
    private final Links links;

    private long removalAtAllSites;
    private long trackedRemoval;
    private final Set<String> sitesWithRemoval = new HashSet<>();

    private @Nullable Session toldOn;
    private @Nullable SiteCopy told;
    private @Nullable Session heardOn;
    private @Nullable SiteCopy heard;

    SiteCopies(Store store, ActiveFleet active, Links links) {
        this.store = store;
        this.active = active;
        this.links = links;
        removalAtAllSites = store.get(REMOVAL_KEY) instanceof byte[] stored ? new ByteReader(stored).varint() : 0;
    }

    void onPeersCopy(SiteCopy copy) {
        heard = copy;
        heardOn = links.peer().session();
    }

    void poll(Now now) {
        tellPeer(now);
        trackRemoval(now);
    }

    /** Whether a site has stored the present version, or neither hub has a site within reach. */
    boolean isAtSiteIfPossible(Now now) {
        Fleet fleet = active.get();
        if (anyCounts(links.catalogs().sitesThatStored(fleet), now)) {
            return true;
        }
        if (!links.peer().isUp()) {
            return !hasSiteInReach(now);
        }
        return heard != null
                && heardOn == links.peer().session()
                && heard.version() >= fleet.version()
                && (heard.isStored() || !hasSiteInReach(now));
    }

    /** Whether a site is known to have stored the present version, or none is in service that a hub would ask for it. */
    boolean isAtSiteIfAnyServes(Now now) {
        return links.sites().inService(now).isEmpty()
                || anyCounts(links.catalogs().sitesThatStored(active.get()), now)
                || new SiteCopy(active.get().version(), true).equals(heard);
    }

    /** Whether sites are in service, and none is heard, directly or through the other hub. */
    boolean areAllSitesAway(Now now) {
        return !links.sites().inService(now).isEmpty()
                && !hasSiteInReach(now)
                && links.sites().inService(now).stream().noneMatch(line -> line.isSpeaking(now));
    }

    /** The sites that may still report to a hub that was removed. */
    List<String> sitesLackingRemoval(Now now) {
        long removal = active.get().lastRemoval();
        return removal == 0 || removal == removalAtAllSites
                ? List.of()
                : links.sites().thatMayCount(now).stream()
                        .map(line -> line.site().name())
                        .filter(site -> removal != trackedRemoval || !sitesWithRemoval.contains(site))
                        .toList();
    }

    private boolean hasSiteInReach(Now now) {
        return anyCounts(links.connections().sitesInReach(now), now);
    }

    /** A hub that has lost its disk asks only the sites in service, so others count only if there are none. */
    private boolean anyCounts(Stream<String> sites, Now now) {
        Set<String> inService = links.sites().inService(now).stream()
                .map(line -> line.site().name())
                .collect(Collectors.toSet());
        return sites.anyMatch(site -> inService.isEmpty() || inService.contains(site));
    }

    private void tellPeer(Now now) {
        Fleet fleet = active.get();
        if (!(links.peer().session() instanceof Session session)
                || (session == toldOn && new SiteCopy(fleet.version(), true).equals(told))) {
            return;
        }
        var copy = new SiteCopy(fleet.version(), anyCounts(links.catalogs().sitesThatStored(fleet), now));
        if ((copy.isStored() || !hasSiteInReach(now)) && (session != toldOn || !copy.equals(told))) {
            session.send(copy, now);
            toldOn = session;
            told = copy;
        }
    }

    private void trackRemoval(Now now) {
        Fleet fleet = active.get();
        long removal = fleet.lastRemoval();
        if (removal == 0 || removal == removalAtAllSites) {
            return;
        }
        if (removal != trackedRemoval) {
            trackedRemoval = removal;
            sitesWithRemoval.clear();
        }
        links.catalogs().sitesThatStored(fleet).forEach(sitesWithRemoval::add);
        if (sitesLackingRemoval(now).isEmpty()) {
            removalAtAllSites = removal;
            store.write(List.of(
                    new Store.Put(REMOVAL_KEY, new ByteWriter().varint(removal).toArray())));
            store.sync();
        }
    }
}
