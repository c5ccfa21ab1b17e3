package skycube.hub.links;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.AddedFieldStartTimes;

/**
 * Stores from when each site has kept the fields that were added to the schema.
 *
 * <pre>
 * '+' site     see {@link AddedFieldStartTimes}
 * </pre>
 */
public final class FieldStartTimeStore {
    private final Store store;
    private final Map<String, AddedFieldStartTimes> bySite = new HashMap<>();

    FieldStartTimeStore(Store store) {
        this.store = store;
        store.scan(StoreTable.KEPT_FIELDS.prefix(), (key, value) -> {
            var name = new ByteReader(key);
            name.skip(1);
            bySite.put(name.text(), AddedFieldStartTimes.read(new ByteReader(value)));
        });
    }

    public AddedFieldStartTimes of(String site) {
        return bySite.getOrDefault(site, AddedFieldStartTimes.NONE);
    }

    /** Call it with a chain's first frame, whose sync makes this last too. */
    void note(String site, AddedFieldStartTimes said) {
        AddedFieldStartTimes all = said.with(of(site));
        if (!all.equals(of(site))) {
            bySite.put(site, all);
            var value = new ByteWriter();
            all.write(value);
            store.write(List.of(
                    new Store.Put(StoreTable.KEPT_FIELDS.key().text(site).toArray(), value.toArray())));
        }
    }
}
