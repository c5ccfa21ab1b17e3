package skycube.hub;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.Catalog;
import skycube.wire.Definition;
import skycube.wire.DeletedIds;

/**
 * The hub's copy of the catalog. Besides standing queries it holds each look back while it lasts, under a name that no
 * operator can give. The fleet in it is stored by {@link skycube.hub.fleet.ActiveFleet}.
 */
final class Registry {

    private static final char DEFINITIONS = 'q';
    private static final char DELETED_IDS = 'Q';

    private final Store store;
    private final CatalogQuota quota = new CatalogQuota();
    private Catalog catalog;
    /** Replaced whole, so that any thread may read it. */
    private volatile NameIndex names;

    Registry(Store store) {
        this.store = store;
        var stored = new ArrayList<Catalog.Entry>();
        store.scan(new byte[] {DEFINITIONS}, (_, value) -> stored.add(Definition.read(new ByteReader(value))));
        store.scan(new byte[] {DELETED_IDS}, (_, value) -> stored.add(DeletedIds.read(new ByteReader(value))));
        catalog = Catalog.EMPTY.with(stored);
        stored.forEach(quota::add);
        names = new NameIndex(catalog);
    }

    CatalogQuota quota() {
        return quota;
    }

    /** All of it is on disk. */
    Catalog catalog() {
        return catalog;
    }

    SortedMap<String, Definition> byName() {
        return names.live();
    }

    NameIndex names() {
        return names;
    }

    Stream<Definition> lookBacksBefore(long millis) {
        return catalog.live().stream().filter(definition -> definition.isLookBack() && definition.createdAt() < millis);
    }

    /** Returns whether any of them was news. */
    boolean add(List<? extends Catalog.Entry> entries) {
        Catalog before = catalog;
        catalog = before.with(entries);
        if (catalog == before) {
            return false;
        }
        var changes = new ArrayList<Store.Change>();
        before.withoutFleet().filter(old -> !catalog.lists(old)).forEach(old -> {
            changes.add(new Store.Delete(key(old)));
            quota.remove(old);
        });
        catalog.withoutFleet().filter(entry -> !before.lists(entry)).forEach(entry -> {
            changes.add(save(entry));
            quota.add(entry);
        });
        store.write(changes);
        store.sync();
        names = new NameIndex(catalog);
        return true;
    }

    private static Store.Put save(Catalog.Entry entry) {
        var out = new ByteWriter();
        entry.write(out);
        return new Store.Put(key(entry), out.toArray());
    }

    private static byte[] key(Catalog.Entry entry) {
        return entry instanceof DeletedIds ids
                ? new ByteWriter().oneByte(DELETED_IDS).fixed(ids.first()).toArray()
                : new ByteWriter()
                        .oneByte(DEFINITIONS)
                        .fixed(((Definition) entry).id())
                        .toArray();
    }
}
