package skycube.hub.fleet;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;

/**
 * Remembers, also across a reboot, up to which window this hub may have shown answers that use {@code region}. A proposal that the
 * hub learns of afterwards must not take a site out of those.
 *
 * <pre>
 * 'Z'     newestStart
 * </pre>
 */
final class ShownRegions {
    private static final byte[] KEY = StoreTable.SHOWN_REGIONS.prefix();

    private final Store store;
    private long newestStart;

    ShownRegions(Store store) {
        this.store = store;
        newestStart = store.get(KEY) instanceof byte[] stored ? new ByteReader(stored).signed() : Long.MIN_VALUE;
    }

    /** Call it before the hub shows such answers for the windows that have begun by that time. */
    void advanceTo(long time) {
        if (Span.sliceOf(time) != newestStart) {
            newestStart = Span.sliceOf(time);
            store.write(List.of(
                    new Store.Put(KEY, new ByteWriter().signed(newestStart).toArray())));
            store.sync();
        }
    }

    /** Whether one of those windows starts at that time or later. */
    boolean reach(long time) {
        return newestStart >= time;
    }
}
