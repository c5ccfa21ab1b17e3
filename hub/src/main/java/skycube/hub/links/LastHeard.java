package skycube.hub.links;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.Store;

/**
 * Stores when each site was last heard, so that a restart of the hub does not make a silent site look reachable.
 *
 * <pre>
 * version count (site wallTime)*
 * </pre>
 */
final class LastHeard {
    private static final byte[] KEY = {'H'};
    private static final int VERSION = 1;
    private static final long SAVE_MILLIS = 1_000;

    private final Store store;
    private final Map<String, Long> stored = new HashMap<>();
    private long savedAt = Now.LONG_AGO;

    LastHeard(Store store) {
        this.store = store;
        if (store.get(KEY) instanceof byte[] bytes && bytes[0] == VERSION) {
            var in = new ByteReader(bytes);
            in.oneByte();
            in.list(() -> Map.entry(in.text(), in.signed()))
                    .forEach(entry -> stored.put(entry.getKey(), entry.getValue()));
        }
    }

    /** How long the site had been silent before this process knew of it. One that was never heard counts as long silent. */
    long silentMillis(String site, Now now) {
        return stored.get(site) instanceof Long time ? Math.max(0, now.wall() - time) : -Now.LONG_AGO;
    }

    /** It does not sync, because the next frame's commit does. */
    void save(Collection<SiteLine> lines, Now now) {
        if (now.since(savedAt) < SAVE_MILLIS) {
            return;
        }
        long since = now.since(savedAt);
        savedAt = now.elapsed();
        List<SiteLine> heard = lines.stream()
                .filter(line -> line.hasBeenHeard() && line.silentMillis(now) <= since)
                .toList();
        if (!heard.isEmpty()) {
            heard.forEach(line -> stored.put(line.site().name(), now.wall() - line.silentMillis(now)));
            var out = new ByteWriter().oneByte(VERSION);
            out.list(
                    List.copyOf(stored.entrySet()),
                    entry -> out.text(entry.getKey()).signed(entry.getValue()));
            store.write(List.of(new Store.Put(KEY, out.toArray())));
        }
    }
}
