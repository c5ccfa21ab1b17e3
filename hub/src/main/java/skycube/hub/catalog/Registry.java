package skycube.hub.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.CatalogKeys;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WorkerPool;
import skycube.wire.Catalog;
import skycube.wire.Definition;
import skycube.wire.DeletedIds;
import skycube.wire.Proof;
import skycube.wire.SignedEntry;

/**
 * The hub's copy of the catalog. Besides standing queries it holds each look back while it lasts, under a name that no
 * operator can give. Every entry has a proof under the present secrets: those of an earlier release, or from before the
 * secrets were replaced, are signed anew at the start. The fleet in it is stored by {@link skycube.hub.fleet.ActiveFleet}.
 */
public final class Registry {

    private static final StoreTable DEFINITIONS = StoreTable.DEFINITIONS;
    private static final StoreTable DELETED_IDS = StoreTable.DELETED_IDS;

    private final Store store;
    private final CatalogKeys keys;
    private final WorkerPool workerPool;
    private final CatalogQuota quota = new CatalogQuota();
    private Catalog catalog;
    /** Replaced whole, so that any thread may read it. */
    private volatile NameIndex names;

    public Registry(Store store, CatalogKeys keys, WorkerPool workerPool) {
        this.store = store;
        this.keys = keys;
        this.workerPool = workerPool;
        var stored = new ArrayList<SignedEntry>();
        store.scan(DEFINITIONS.prefix(), (_, value) -> stored.add(load(value, Definition::read)));
        store.scan(DELETED_IDS.prefix(), (_, value) -> stored.add(load(value, DeletedIds::read)));
        catalog = Catalog.EMPTY.with(stored);
        stored.forEach(signed -> quota.add(signed.entry()));
        replaceBy(catalog);
        names = new NameIndex(catalog);
    }

    CatalogQuota quota() {
        return quota;
    }

    /** All of it is on disk. */
    public Catalog catalog() {
        return catalog;
    }

    public SortedMap<String, Definition> byName() {
        return names.live();
    }

    NameIndex names() {
        return names;
    }

    Stream<Definition> lookBacksBefore(long millis) {
        return catalog.live().stream().filter(definition -> definition.isLookBack() && definition.createdAt() < millis);
    }

    /** Takes entries that are known to be genuine, with or without a proof. Returns whether any of them was news. */
    boolean add(List<SignedEntry> entries) {
        Catalog merged = catalog.with(
                entries.stream().filter(one -> !catalog.has(one.entry())).toList());
        if (merged == catalog) {
            return false;
        }
        replaceBy(merged);
        names = new NameIndex(catalog);
        return true;
    }

    /** Joins its ranges of deleted ids, signs what needs it, and stores the difference. */
    private void replaceBy(Catalog merged) {
        Catalog joined = merged.with(SignedEntry.unsigned(merged.joinedRanges()));
        List<SignedEntry> toSign = joined.signedEntries().stream()
                .filter(one -> one.proof().authority() != keys.authority())
                .toList();
        Catalog before = catalog;
        catalog = joined.with(workerPool.map(toSign, one -> keys.sign(one.entry())));
        if (catalog != before) {
            storeChangesSince(before);
        }
    }

    private void storeChangesSince(Catalog before) {
        var changes = new ArrayList<Store.Change>();
        before.withoutFleet().filter(old -> !catalog.lists(old)).forEach(old -> {
            changes.add(new Store.Delete(key(old.entry())));
            quota.remove(old.entry());
        });
        catalog.withoutFleet().filter(added -> !before.lists(added)).forEach(added -> {
            changes.add(save(added));
            quota.add(added.entry());
        });
        store.write(changes);
        store.sync();
    }

    private static Store.Put save(SignedEntry signed) {
        var out = new ByteWriter();
        signed.entry().write(out);
        signed.proof().write(out);
        return new Store.Put(key(signed.entry()), out.toArray());
    }

    /** An earlier release stored no proof after the entry. */
    private static SignedEntry load(byte[] value, Function<ByteReader, Catalog.Entry> readEntry) {
        var in = new ByteReader(value);
        return new SignedEntry(readEntry.apply(in), in.remaining() > 0 ? Proof.read(in) : Proof.NONE);
    }

    private static byte[] key(Catalog.Entry entry) {
        return entry instanceof DeletedIds ids
                ? DELETED_IDS.key().fixed(ids.first()).toArray()
                : DEFINITIONS.key().fixed(((Definition) entry).id()).toArray();
    }
}
