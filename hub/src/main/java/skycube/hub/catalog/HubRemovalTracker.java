package skycube.hub.catalog;

import java.util.List;
import java.util.OptionalLong;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Feature;
import skycube.wire.Fleet;

/**
 * Tells whether this hub has been removed from the fleet since its catalog was last a member's. It may have been added again meanwhile.
 *
 * <pre>
 * 'e'     the version of the fleet in which the hub had joined when its catalog was last a member's, or 0
 * </pre>
 */
final class HubRemovalTracker {
    private static final byte[] KEY = StoreTable.CATALOG_MEMBERSHIP.prefix();

    private final String self;
    private final Store store;
    private OptionalLong joinedIn = OptionalLong.empty();

    HubRemovalTracker(String self, Store store) {
        this.self = self;
        this.store = store;
        if (store.get(KEY) instanceof byte[] stored) {
            joinedIn = OptionalLong.of(new ByteReader(stored).varint());
        }
    }

    /** Call it in every turn. Under an earlier format, a removed hub may have the only copy of an acknowledged query, and keeps it. */
    boolean wasRemoved(Fleet fleet) {
        if (fleet.isDraft() || !Feature.CATALOG_BY_QUORUM.isOnIn(fleet)) {
            return false;
        }
        if (joinedIn.isEmpty()) {
            onRejoined(fleet);
        }
        return fleet.hub(self)
                .map(hub -> hub.joinedIn() > joinedIn.orElseThrow())
                .orElse(true);
    }

    /** Call it once the catalog holds nothing that the fleet lacks. */
    void onRejoined(Fleet fleet) {
        joinedIn = OptionalLong.of(fleet.hub(self).map(Fleet.Hub::joinedIn).orElse(0L));
        store.write(List.of(new Store.Put(
                KEY, new ByteWriter().varint(joinedIn.orElseThrow()).toArray())));
    }
}
