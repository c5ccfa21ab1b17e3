package skycube.hub.tails;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.hub.history.CountedLogPrefix;
import skycube.hub.ledger.WindowId;
import skycube.hub.links.TailRoutes;
import skycube.hub.model.HeapShare;
import skycube.hub.model.Store;
import skycube.wire.TailMessage;
import skycube.wire.TailMessage.TailPage;

/**
 * Fetches the tails that final answers need, and passes them on to the other hub. Their pace follows from credits: the pages on
 * their way share a part of the heap, and credit comes back only once they are on disk.
 */
public final class TailFetcher {

    /** With less, a round trip would bring only a page or two. */
    private static final long LEAST_SITE_CREDIT_BYTES = 64 << 10;

    /** Each sync of the sites' frames has to flush the pages that were written before it. */
    private static final int SLOW_DISK_DIVISOR = 8;

    /** The other hub may be behind with a window that is final here. */
    private static final long LINGER_MILLIS = 60_000;

    private final Store disk;
    private final TailStore store;
    private final TailRoutes links;
    private final long creditBytes;
    private final Map<String, SiteTailRequests> bySite = new HashMap<>();

    /** The sites of which either hub wants something. The first is the next to have a page passed on. */
    private final LinkedHashSet<String> active = new LinkedHashSet<>();

    private final Map<TailId, Long> unneededSince = new HashMap<>();

    public TailFetcher(Store disk, Function<String, CountedLogPrefix> logs, TailRoutes links, long heapBytes) {
        this.disk = disk;
        this.links = links;
        store = new TailStore(disk, logs);
        creditBytes = HeapShare.TAIL_PAGES.of(heapBytes);
    }

    public TailStore store() {
        return store;
    }

    /** @param groups about how many the tail has. A site's smaller tails go first. */
    public void want(TailId id, long groups) {
        activate(id.site()).want(id.window(), groups);
    }

    /** Deletes a tail that has turned out to be of no use. */
    public void discard(TailId id) {
        activate(id.site()).drop(id);
    }

    public void onMessage(TailRoutes.Way way, TailMessage message) {
        if (message instanceof TailPage page) {
            activate(way.site()).onPage(way, page);
        } else if (way.isThroughPeer()) {
            activate(way.site()).onPeersRequest(message);
        } else {
            throw new CorruptException(
                    "a site does not send " + message.getClass().getSimpleName());
        }
    }

    /** @param onWhole hears of each tail whose last page has been stored */
    public void poll(Consumer<TailId> onWhole, Now now) {
        if (active.isEmpty()) {
            return;
        }
        long share = Math.max(
                LEAST_SITE_CREDIT_BYTES, creditBytes / active.size() / (disk.isSlow() ? SLOW_DISK_DIVISOR : 1));
        long freeBytes = disk.freeBytes();
        for (String site : active) {
            tailsOf(site).storeArrivals(onWhole, now);
            tailsOf(site).notePeersWay();
            // The final answer will need as much room again, and one site must not take the others'.
            tailsOf(site).fetch(store.bytesOf(site) < freeBytes ? share : 0, now);
        }
        servePeer(now);
        active.removeIf(site -> tailsOf(site).isIdle());
    }

    /**
     * Stops fetching what no answer waits for, and deletes what has long been of no use.
     *
     * @param isUnfinished whether some answer of that window is not final, and so may yet want its tails
     */
    public void tidy(Predicate<TailId> isWanted, Predicate<WindowId> isUnfinished, Now now) {
        store.deleteLeftovers();
        active.forEach(site -> tailsOf(site).retainWanted(isWanted));
        List<TailId> unneeded = store.ids().stream()
                .filter(id -> !isUnfinished.test(id.window())
                        && tailsOf(id.site()).wantedByPeer().noneMatch(id::equals))
                .toList();
        unneededSince.keySet().retainAll(Set.copyOf(unneeded));
        for (TailId id : unneeded) {
            if (now.since(unneededSince.computeIfAbsent(id, _ -> now.elapsed())) >= LINGER_MILLIS) {
                discard(id);
            }
        }
    }

    /** The sites take turns, and pages use only the room that the relayed frames leave. */
    private void servePeer(Now now) {
        for (int withoutPage = 0; withoutPage < active.size() && links.hasRoomToPeer(); ) {
            String site = active.getFirst();
            active.addLast(site);
            withoutPage = tailsOf(site).serveOne(now) ? 0 : withoutPage + 1;
        }
    }

    private SiteTailRequests activate(String site) {
        active.add(site);
        return tailsOf(site);
    }

    private SiteTailRequests tailsOf(String site) {
        return bySite.computeIfAbsent(site, _ -> new SiteTailRequests(site, store, links));
    }
}
