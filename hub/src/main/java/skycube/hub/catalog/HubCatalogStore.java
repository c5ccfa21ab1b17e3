package skycube.hub.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.CatalogSigner;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WorkerPool;
import skycube.wire.Catalog;
import skycube.wire.DeletedIds;
import skycube.wire.EntryProof;
import skycube.wire.QueryDefinition;
import skycube.wire.QueryDefinitionFormat;
import skycube.wire.SignedEntry;

/**
 * Stores the hub's copy of the catalog. Besides standing queries it holds each one-time question while that lasts,
 * under a name that no operator can give. Every entry is signed under the present secrets: those of an earlier release,
 * or from before the secrets were replaced, are signed anew at the start. {@link skycube.hub.fleet.ActiveFleet} stores
 * the fleet.
 */
public final class HubCatalogStore {

    private static final StoreTable DEFINITIONS = StoreTable.DEFINITIONS;
    private static final StoreTable DELETED_IDS = StoreTable.DELETED_IDS;

    private final Store store;
    private final CatalogSigner signer;
    private final WorkerPool workerPool;
    private final CatalogQuota quota = new CatalogQuota();
    private final DeletedNames deletedNames = new DeletedNames();
    private Consumer<QueryHistories.Change> listener = _ -> {};
    private volatile Catalog catalog;
    private Catalog synced = Catalog.EMPTY;
    /** Present while a hub that was removed has yet to rejoin: the entries that it has been sent, or has made, since it found out. */
    private @Nullable Catalog sinceRemoval;

    /** Replaced whole, so that any thread may read it. */
    private volatile NameIndex names = NameIndex.EMPTY;

    public HubCatalogStore(Store store, CatalogSigner signer, WorkerPool workerPool) {
        this.store = store;
        this.signer = signer;
        this.workerPool = workerPool;
        var stored = new ArrayList<SignedEntry>();
        store.scan(DEFINITIONS.prefix(), (_, value) -> stored.add(load(value, QueryDefinitionFormat::read)));
        store.scan(DELETED_IDS.prefix(), (_, value) -> stored.add(load(value, DeletedIds::read)));
        catalog = Catalog.EMPTY.with(stored);
        account(List.of(), catalog.withoutFleet().toList());
        replaceBy(signed(catalog, Catalog.EMPTY));
        sync();
    }

    CatalogQuota quota() {
        return quota;
    }

    /** Its latest changes may not be on disk yet, so no other node may hear of it. */
    Catalog catalog() {
        return catalog;
    }

    /** What other nodes may hear of, as of the last {@link #sync}. */
    public Catalog synced() {
        return synced;
    }

    /** Puts all changes on disk together, however many requests have made them, and returns what other nodes may hear of. */
    public Catalog sync() {
        Catalog shared = requireNonNullElse(sinceRemoval, catalog);
        if (synced != shared) {
            store.sync();
            synced = shared;
        }
        return synced;
    }

    /**
     * Keeps the present entries from other nodes, until those send them again. They stay in force at this hub meanwhile, since it
     * deletes a query's finals with the query, and may have the only copies of some.
     */
    void withholdEntries() {
        sinceRemoval = Catalog.EMPTY.with(catalog.signedFleet().stream().toList());
    }

    boolean isWithholding() {
        return sinceRemoval != null;
    }

    /** Drops the entries that no node has sent since {@link #withholdEntries}. */
    void dropWithheldEntries() {
        replaceBy(requireNonNull(sinceRemoval));
        sinceRemoval = null;
    }

    public SortedMap<String, QueryDefinition> byName() {
        return names.live();
    }

    /** Any thread may ask. */
    public QueryHistories histories() {
        return names.histories();
    }

    /** The listener is told of each later change, once it is in force. */
    void listen(Consumer<QueryHistories.Change> next) {
        listener = next;
    }

    DeletedNames deletedNames() {
        return deletedNames;
    }

    NameIndex names() {
        return names;
    }

    Stream<QueryDefinition> lookBacksBefore(long millis) {
        return catalog.live().stream().filter(definition -> definition.isLookBack() && definition.createdAt() < millis);
    }

    /** Takes entries that are known to be genuine, with or without a proof. */
    void add(List<SignedEntry> entries) {
        if (sinceRemoval != null) {
            sinceRemoval = merged(sinceRemoval, entries);
        }
        Catalog merged = merged(catalog, entries);
        if (merged != catalog) {
            replaceBy(merged);
        }
    }

    private Catalog merged(Catalog known, List<SignedEntry> entries) {
        Catalog merged = known.with(
                entries.stream().filter(one -> !known.has(one.entry())).toList());
        return merged == known ? known : signed(merged, known);
    }

    /**
     * Joins its ranges of deleted ids, and signs what needs it.
     *
     * @param signed a catalog whose entries need no new signature
     */
    private Catalog signed(Catalog merged, Catalog signed) {
        Catalog joined = merged.with(SignedEntry.unsigned(merged.joinedRanges()));
        List<SignedEntry> toSign = Stream.concat(joined.signedFleet().stream(), joined.addedSince(signed))
                .filter(one -> one.proof().authority() != signer.authority())
                .toList();
        return joined.with(workerPool.map(toSign, one -> signer.sign(one.entry())));
    }

    /** Stores the difference. */
    private void replaceBy(Catalog next) {
        workerPool.failures().write(() -> storeAndAnnounce(next));
    }

    private void storeAndAnnounce(Catalog next) {
        Catalog before = catalog;
        catalog = next;
        List<SignedEntry> removed = catalog.removedSince(before).toList();
        List<SignedEntry> added = catalog.addedSince(before).toList();
        store.write(Stream.<Store.Change>concat(
                        removed.stream().map(old -> new Store.Delete(key(old.entry()))),
                        added.stream().map(HubCatalogStore::save))
                .toList());
        account(removed, added);
    }

    private void account(List<SignedEntry> removed, List<SignedEntry> added) {
        QueryHistories.Change change = names.histories().after(removed.stream(), added.stream());
        NameIndex next = names.with(change.after());
        for (SignedEntry old : removed) {
            quota.remove(old.entry());
            deletedNames.onRemoved(old.entry());
            next = old.entry() instanceof QueryDefinition one ? next.after(one, false) : next;
        }
        for (SignedEntry news : added) {
            quota.add(news.entry());
            deletedNames.onAdded(news.entry());
            next = news.entry() instanceof QueryDefinition one ? next.after(one, true) : next;
        }
        names = next;
        listener.accept(change);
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
        return new SignedEntry(readEntry.apply(in), in.remaining() > 0 ? EntryProof.read(in) : EntryProof.NONE);
    }

    private static byte[] key(Catalog.Entry entry) {
        return entry instanceof DeletedIds ids
                ? DELETED_IDS.key().fixed(ids.first()).toArray()
                : DEFINITIONS.key().fixed(((QueryDefinition) entry).id()).toArray();
    }
}
