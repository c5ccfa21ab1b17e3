package skycube.hub.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;

/**
 * Stores which uploads of lookups this hub has acknowledged itself. An upload is <em>announced</em> if the other hub cannot hear any
 * site without learning that this hub took that lookup's latest upload. {@link LookupUploader} says what follows from that.
 *
 * <pre>
 * 'l' id:8     isAnnounced
 * </pre>
 */
final class OwnLookupUploads {
    private static final StoreTable TABLE = StoreTable.OWN_UPLOADS;

    /** Until the fleet has this format, the other hub may be of a release that replaces a lookup without telling this one. */
    private static final int FIRST_FORMAT = 9;

    private final Store store;
    private final IntSupplier fleetFormat;
    private final Map<Long, Boolean> isAnnouncedById = new HashMap<>();

    OwnLookupUploads(Store store, IntSupplier fleetFormat) {
        this.store = store;
        this.fleetFormat = fleetFormat;
        store.scan(TABLE.prefix(), (key, value) -> {
            var in = new ByteReader(key);
            in.oneByte();
            isAnnouncedById.put(in.fixed(), new ByteReader(value).flag());
        });
    }

    boolean contains(long id) {
        return isAnnouncedById.containsKey(id);
    }

    boolean isAnnounced(long id) {
        return isAnnouncedById.getOrDefault(id, false);
    }

    /** @param isLatest says which of the earlier notes are still needed */
    void add(long id, boolean isAnnounced, LongPredicate isLatest) {
        var changes = new ArrayList<Store.Change>();
        for (long noted : isAnnouncedById.keySet().stream().sorted().toList()) {
            if (!isLatest.test(noted)) {
                isAnnouncedById.remove(noted);
                changes.add(new Store.Remove(keyOf(noted)));
            }
        }
        boolean hasFormat = fleetFormat.getAsInt() >= FIRST_FORMAT;
        isAnnouncedById.put(id, isAnnounced && hasFormat);
        if (hasFormat) {
            changes.add(
                    new Store.Put(keyOf(id), new ByteWriter().flag(isAnnounced).toArray()));
            store.write(changes);
        }
    }

    private static byte[] keyOf(long id) {
        return TABLE.key().fixed(id).toArray();
    }
}
