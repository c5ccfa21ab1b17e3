package skycube.hub.answers.stored;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.WindowSeries;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.Retention;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.QueryDefinition;

/**
 * Tracks the finals of each <em>reader</em>, which is a definition of a query over answers. The layer above the hub makes them, and says how
 * far it has got. Expiry and copying go by this class, as they go by {@code LiveQueryState} for other queries. Only the hub's thread calls it.
 *
 * <pre>
 * '>' definition:8     storedBefore madeBefore count (source:8 readsAfter)...
 * </pre>
 */
public final class ReaderProgressStore {
    /**
     * @param storedBefore each kept window that starts before this has its final here
     * @param madeBefore each that starts before this has it, or cannot be made here
     * @param readsAfter by source, a time. The remaining windows read none that ends by then
     */
    private record Progress(long storedBefore, long madeBefore, Map<Long, Long> readsAfter) {}

    private final Store store;
    private final Supplier<QueryHistories> catalog;
    private final Map<Long, Progress> byDefinition = new TreeMap<>();
    private final Map<Long, Long> fingerprints = new HashMap<>();
    private boolean isOn;
    private long timesLacking;

    public ReaderProgressStore(Store store, Supplier<QueryHistories> catalog) {
        this.store = store;
        this.catalog = catalog;
        store.scan(StoreTable.READER_PROGRESS.prefix(), (key, value) -> {
            var id = new ByteReader(key);
            id.skip(1);
            var in = new ByteReader(value);
            var progress = new Progress(in.signed(), in.signed(), new TreeMap<>());
            for (long left = in.varint(); left > 0; left--) {
                progress.readsAfter.put(in.fixed(), in.signed());
            }
            byDefinition.put(id.fixed(), progress);
        });
    }

    /** Until the fleet has confirmed {@code Feature.OWNED_READER_FINALS}, progress is kept only in memory. */
    public void setOn(boolean isConfirmed) {
        isOn = isConfirmed;
    }

    public boolean isOn() {
        return isOn;
    }

    public QueryHistories histories() {
        return catalog.get();
    }

    public List<DefinitionPeriod> readers() {
        return catalog.get().derivedPeriods();
    }

    /** It stands in a plan's place in the keys of the reader's finals. */
    public long fingerprintOf(QueryDefinition reader) {
        return fingerprints.computeIfAbsent(
                reader.id(), _ -> reader.cut().orElseThrow().fingerprint());
    }

    public long storedBefore(QueryDefinition reader) {
        return progressOf(reader).storedBefore;
    }

    public long madeBefore(QueryDefinition reader) {
        return progressOf(reader).madeBefore;
    }

    public boolean isFinished(DefinitionPeriod reader) {
        return madeBefore(reader.definition()) >= reader.until();
    }

    /** It rises whenever a window is passed that this hub cannot make. The other hub may have its final. */
    public long timesLacking() {
        return timesLacking;
    }

    /** By query, a time. Its windows that end later must not be deleted, since a reader has yet to read them. */
    public Map<Long, Long> holdsOnSources() {
        var holds = new TreeMap<Long, Long>();
        for (DefinitionPeriod reader : readers()) {
            if (!isFinished(reader)) {
                Map<Long, Long> readsAfter = progressOf(reader.definition()).readsAfter;
                reader.definition()
                        .sources()
                        .forEach(source -> holds.merge(source, readsAfter.getOrDefault(source, 0L), Math::min));
            }
        }
        return holds;
    }

    /** The reader's windows from the oldest that has not expired, or that another reader has yet to read. */
    public static WindowSeries neededWindows(DefinitionPeriod reader, Retention retention, Map<Long, Long> holds) {
        WindowSeries kept = retention.keptWindows(reader);
        WindowSeries held = holds.get(reader.definition().queryId()) instanceof Long after
                ? reader.definition().windows().endingAfter(after)
                : kept;
        return held.first() < kept.first() ? held : kept;
    }

    /**
     * Notes that the windows from the one start and before the other have been dealt with. It is ignored if finals have been discarded meanwhile.
     *
     * @param firstLacking the start of the first of them that has no final here, or a later time
     * @param readsAfter see {@link #holdsOnSources}. It is empty if that has not been worked out anew
     */
    public void noteMade(
            QueryDefinition reader, long from, long before, long firstLacking, Map<Long, Long> readsAfter) {
        Progress old = progressOf(reader);
        if (old.madeBefore == from) {
            timesLacking += firstLacking < before ? 1 : 0;
            put(
                    reader.id(),
                    new Progress(
                            old.storedBefore == from ? Math.min(firstLacking, before) : old.storedBefore,
                            before,
                            readsAfter.isEmpty() ? old.readsAfter : new TreeMap<>(readsAfter)));
        }
    }

    public void noteStored(QueryDefinition reader, long before) {
        Progress old = progressOf(reader);
        if (before > old.storedBefore) {
            put(reader.id(), new Progress(before, Math.max(before, old.madeBefore), old.readsAfter));
        }
    }

    /** Call it before the finals of the windows that end after that time are deleted. */
    public void startOverAfter(long time) {
        for (DefinitionPeriod reader : readers()) {
            Progress old = progressOf(reader.definition());
            long start = reader.definition().windows().endingAfter(time).first();
            if (start < old.madeBefore) {
                put(reader.definition().id(), new Progress(Math.min(start, old.storedBefore), start, Map.of()));
            }
        }
    }

    public void forgetDeleted() {
        Set<Long> live =
                readers().stream().map(reader -> reader.definition().id()).collect(Collectors.toSet());
        var changes = new ArrayList<Store.Change>();
        byDefinition.keySet().stream()
                .filter(id -> !live.contains(id))
                .forEach(id -> changes.add(new Store.Remove(keyOf(id))));
        byDefinition.keySet().retainAll(live);
        fingerprints.keySet().retainAll(live);
        if (!changes.isEmpty()) {
            store.write(changes);
        }
    }

    private Progress progressOf(QueryDefinition reader) {
        long first = reader.windows().first();
        return byDefinition.get(reader.id()) instanceof Progress known ? known : new Progress(first, first, Map.of());
    }

    /** The store loses no write but the newest, so progress never outlasts the finals that it speaks of. */
    private void put(long id, Progress progress) {
        byDefinition.put(id, progress);
        if (isOn) {
            ByteWriter out = new ByteWriter()
                    .signed(progress.storedBefore)
                    .signed(progress.madeBefore)
                    .varint(progress.readsAfter.size());
            progress.readsAfter.forEach((source, time) -> out.fixed(source).signed(time));
            store.write(List.of(new Store.Put(keyOf(id), out.toArray())));
        }
    }

    private static byte[] keyOf(long id) {
        return StoreTable.READER_PROGRESS.key().fixed(id).toArray();
    }
}
