package skycube.hub.links;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.KeptFrom;

/**
 * What each site has said of the times from which it keeps the schema's added fields.
 *
 * <pre>
 * '+' site     see {@link KeptFrom}
 * </pre>
 */
public final class FieldStartTimeStore {
    private final Store store;
    private final Map<String, KeptFrom> bySite = new HashMap<>();

    FieldStartTimeStore(Store store) {
        this.store = store;
        store.scan(StoreTable.KEPT_FIELDS.prefix(), (key, value) -> {
            var name = new ByteReader(key);
            name.skip(1);
            bySite.put(name.text(), KeptFrom.read(new ByteReader(value)));
        });
    }

    public KeptFrom of(String site) {
        return bySite.getOrDefault(site, KeptFrom.NONE);
    }

    /** Call it with a chain's first frame, whose sync makes this last too. */
    void note(String site, KeptFrom said) {
        KeptFrom all = said.with(of(site));
        if (!all.equals(of(site))) {
            bySite.put(site, all);
            var value = new ByteWriter();
            all.write(value);
            store.write(List.of(
                    new Store.Put(StoreTable.KEPT_FIELDS.key().text(site).toArray(), value.toArray())));
        }
    }
}
