package skycube.hub.links;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FlowMessage.Watched;
import skycube.wire.FreshnessBudget;
import skycube.wire.Session;

/**
 * Tells the other hub which views this one watches, and tells the sites which either watches. So a reader at one hub wakes a site
 * that reaches only the other. What a lost hub watched stays watched for as long as after a read, since its readers will come here.
 */
public final class WatchedViewsExchange {
    /** Each change costs a message to every site, so those that follow one another within this time go together. */
    private static final long GAP_MILLIS = 200;

    private final WatchedViewsSender toPeer = new WatchedViewsSender();
    private final WatchedViewsSender toSites = new WatchedViewsSender();

    /** By tag, the elapsed time at which the other hub named it in the present session. */
    private final Int2LongMap peersSince = new Int2LongOpenHashMap();

    /** By tag that the other hub watched when a session with it ended, the elapsed time of that. */
    private final Int2LongMap peerLostAt = new Int2LongOpenHashMap();

    /** By tag that this hub watches, the elapsed time at which either hub began to. */
    private final Int2LongMap ownSince = new Int2LongOpenHashMap();

    private IntSet toldToPeer = IntSet.of();
    private IntSet toldToSites = IntSet.of();
    private boolean hasChanged;
    private boolean isOn;
    private long toldAt = Now.LONG_AGO;
    private long polledAt;

    /** Has this hub watch those tags too. Returns the elapsed time from which the sites have had reason to keep all their views live. */
    public long watch(IntSet tags, Now now) {
        int known = ownSince.size();
        long liveSince = tags.intStream()
                .mapToLong(tag -> ownSince.computeIfAbsent(tag, (int _) -> peersSince.getOrDefault(tag, now.elapsed())))
                .reduce(Now.LONG_AGO, Math::max);
        hasChanged |= ownSince.size() > known;
        return isOn ? liveSince : Now.LONG_AGO;
    }

    public void unwatchAllBut(IntSet tags) {
        hasChanged |= ownSince.keySet().retainAll(tags);
    }

    void onFleet(Fleet fleet) {
        isOn = Feature.UNWATCHED_VIEWS.isOnIn(fleet);
    }

    void onPeerMessage(Watched change, Now now) {
        change.removed().forEach((int tag) -> peersSince.remove(tag));
        change.added().forEach((int tag) -> peersSince.put(tag, now.elapsed()));
        hasChanged = true;
    }

    void onPeerSessionChanged() {
        peersSince.keySet().forEach((int tag) -> peerLostAt.put(tag, polledAt));
        peersSince.clear();
    }

    void poll(Connections connections, Now now) {
        polledAt = now.elapsed();
        if (!isOn) {
            return;
        }
        hasChanged |= peerLostAt.values().removeIf((long at) -> now.since(at) > FreshnessBudget.WATCHED_MILLIS);
        if (hasChanged && now.since(toldAt) >= GAP_MILLIS) {
            hasChanged = false;
            toldAt = now.elapsed();
            toldToPeer = new IntOpenHashSet(ownSince.keySet());
            toldToSites = new IntOpenHashSet(toldToPeer);
            toldToSites.addAll(peersSince.keySet());
            toldToSites.addAll(peerLostAt.keySet());
        }
        toPeer.tell(toldToPeer, greeted(Stream.ofNullable(connections.peer().session())), now);
        toSites.tell(toldToSites, greeted(connections.siteSessions().stream().map(SiteSession::session)), now);
    }

    private static List<Session> greeted(Stream<Session> sessions) {
        return sessions.filter(Session::isGreeted).toList();
    }
}
