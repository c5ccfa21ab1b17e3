package skycube.hub.links;

import java.util.Collection;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;

/**
 * Stores when each site was last heard, so that a restart of the hub does not make a silent site look reachable. The time is
 * that of the newest cut that its frames told of, so it also says how old the site's part in an answer is. Each site has a key of its own, so that those which have left are never written again.
 *
 * <pre>
 * 'H' version site     wallTime
 * </pre>
 */
final class LastHeardStore {
    private static final StoreTable TABLE = StoreTable.LAST_HEARD;
    private static final int VERSION = 2;
    private static final long SAVE_MILLIS = 1_000;

    private final Store store;
    private long savedAt = Now.LONG_AGO;

    LastHeardStore(Store store) {
        this.store = store;
    }

    /** How long the site had been silent before this process knew of it. One that was never heard counts as long silent. */
    long silentMillis(String site, Now now) {
        return store.get(key(site)) instanceof byte[] time
                ? Math.max(0, now.wall() - new ByteReader(time).signed())
                : -Now.LONG_AGO;
    }

    /** It does not sync, because the next frame's commit does. */
    void save(Collection<SiteReceiver> receivers, Now now) {
        if (now.since(savedAt) < SAVE_MILLIS) {
            return;
        }
        long since = now.since(savedAt);
        savedAt = now.elapsed();
        List<Store.Change> heard = receivers.stream()
                .filter(receiver ->
                        receiver.isSpeaking(now) && receiver.recency().silentMillis(now) <= since)
                .<Store.Change>map(receiver -> new Store.Put(
                        key(receiver.site().name()),
                        new ByteWriter()
                                .signed(now.wall() - receiver.recency().cutAgeMillis(now))
                                .toArray()))
                .toList();
        if (!heard.isEmpty()) {
            store.write(heard);
        }
    }

    private static byte[] key(String site) {
        return TABLE.key().oneByte(VERSION).text(site).toArray();
    }
}
