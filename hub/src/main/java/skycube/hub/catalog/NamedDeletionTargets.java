package skycube.hub.catalog;

import java.util.ArrayList;
import java.util.function.Predicate;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;

/**
 * Stores which query a DELETE by name was meant for. While the request waits for a quorum, the name may pass to an older query
 * of the other hub, and no tombstone would keep the request, or a repeat of it, from deleting that one.
 *
 * <pre>
 * 'd' name     id:8
 * </pre>
 */
final class NamedDeletionTargets {
    private static final StoreTable TABLE = StoreTable.NAMED_DELETIONS;

    private final Store store;

    NamedDeletionTargets(Store store) {
        this.store = store;
    }

    /** It keeps an earlier note of that name, and drops those of the names that no query has any more. */
    void note(String name, long id, Predicate<String> isNameInUse) {
        if (store.get(keyOf(name)) != null) {
            return;
        }
        var changes = new ArrayList<Store.Change>();
        store.scan(TABLE.prefix(), (key, _) -> {
            var in = new ByteReader(key);
            in.oneByte();
            if (!isNameInUse.test(in.text())) {
                changes.add(new Store.Remove(key));
            }
        });
        changes.add(new Store.Put(keyOf(name), new ByteWriter().fixed(id).toArray()));
        store.write(changes);
        store.sync();
    }

    boolean isMeantForAnother(String name, long id) {
        return store.get(keyOf(name)) instanceof byte[] noted && new ByteReader(noted).fixed() != id;
    }

    private static byte[] keyOf(String name) {
        return TABLE.key().text(name).toArray();
    }
}
