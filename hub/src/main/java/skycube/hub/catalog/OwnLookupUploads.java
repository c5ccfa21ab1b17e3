package skycube.hub.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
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

    private final Store store;
    private final Map<Long, Boolean> isAnnouncedById = new HashMap<>();

    OwnLookupUploads(Store store) {
        this.store = store;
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
        isAnnouncedById.put(id, isAnnounced);
        changes.add(new Store.Put(keyOf(id), new ByteWriter().flag(isAnnounced).toArray()));
        store.write(changes);
    }

    private static byte[] keyOf(long id) {
        return TABLE.key().fixed(id).toArray();
    }
}
