package skycube.hub;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.Catalog;
import skycube.wire.Definition;

/**
 * The hub's copy of the catalog. Besides standing queries it holds each look back while it lasts, under a name that no
 * operator can give. The fleet in it is stored by {@link skycube.hub.fleet.ActiveFleet}.
 */
final class Registry {

    private static final char TABLE = 'q';

    private final Store store;
    private Catalog catalog;
    /** Replaced whole, so that any thread may read it. */
    private volatile NameIndex names;

    Registry(Store store) {
        this.store = store;
        var stored = new ArrayList<Definition>();
        store.scan(new byte[] {TABLE}, (_, value) -> stored.add(Definition.read(new ByteReader(value))));
        catalog = Catalog.EMPTY.with(stored);
        names = new NameIndex(catalog);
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
        store.write(catalog.all().stream()
                .filter(definition -> !before.has(definition))
                .<Store.Change>map(Registry::save)
                .toList());
        Set<Long> kept = catalog.all().stream().map(Definition::id).collect(Collectors.toSet());
        store.write(before.all().stream()
                .filter(old -> !kept.contains(old.id()))
                .<Store.Change>map(old -> new Store.Delete(key(old)))
                .toList());
        store.sync();
        names = new NameIndex(catalog);
        return true;
    }

    private static Store.Put save(Definition definition) {
        var out = new ByteWriter();
        definition.write(out);
        return new Store.Put(key(definition), out.toArray());
    }

    private static byte[] key(Definition definition) {
        return new ByteWriter().oneByte(TABLE).fixed(definition.id()).toArray();
    }
}
