package skycube.hub.catalog;

import static java.util.Objects.requireNonNull;
import static skycube.hub.catalog.CatalogWriter.CONFIRM_MILLIS;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import skycube.cube.Now;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Feature;
import skycube.wire.QueryDefinition;

/**
 * Holds back the finals of each confirmed replacement until this process knows that a quorum has stored the confirmation. Until then it may be on
 * one hub's disk alone, and if that is lost, the other hub can still withdraw the proposal. Nor does such a definition show the finals that another
 * query with the same plan has. After a start the hub asks about every replacement again, but goes on showing the finals of those that it has not noted.
 *
 * <pre>
 * '?' id:8     nothing      this hub has never known a quorum to have the confirmation of that definition
 * </pre>
 */
final class StoredConfirmations {
    private final CatalogWriter writer;
    private final Store store;
    private final Consumer<List<DefinitionPeriod>> onReleased;

    /** All go by the ids of the definitions. */
    private final Map<Long, DefinitionPeriod> held = new TreeMap<>();

    private final Set<Long> stored = new HashSet<>();

    /** Those of the held ones that have never shown a final at this hub. */
    private final Set<Long> withheld = new HashSet<>();

    private boolean isStoring;

    StoredConfirmations(CatalogWriter writer, Store store, Consumer<List<DefinitionPeriod>> onReleased) {
        this.writer = writer;
        this.store = store;
        this.onReleased = onReleased;
    }

    /** Returns those periods, with all windows contested in those that are held. */
    List<DefinitionPeriod> onStart(List<DefinitionPeriod> periods) {
        for (DefinitionPeriod period : periods) {
            long id = period.definition().id();
            if (period.definition().replacement().isPresent()) {
                held.put(id, period);
                if (store.get(keyOf(id)) != null) {
                    withheld.add(id);
                }
            }
        }
        return asHeld(periods);
    }

    /** Follows a change of the catalog. Returns the added periods, as {@link #onStart} does. */
    List<DefinitionPeriod> onChange(List<DefinitionPeriod> removed, List<DefinitionPeriod> added) {
        Set<Long> gone =
                removed.stream().map(period -> period.definition().id()).collect(Collectors.toSet());
        for (DefinitionPeriod period : added) {
            long id = period.definition().id();
            gone.remove(id);
            if (period.definition().replacement().isPresent() && !stored.contains(id) && held.put(id, period) == null) {
                withhold(id);
            }
        }
        gone.forEach(this::endHold);
        stored.removeAll(gone);
        return asHeld(added);
    }

    private List<DefinitionPeriod> asHeld(List<DefinitionPeriod> periods) {
        return periods.stream()
                .map(period -> withheld.contains(period.definition().id())
                        ? period.withFinalsWithheld()
                        : holds(period.definition()) ? period.whollyContested() : period)
                .toList();
    }

    private void withhold(long id) {
        withheld.add(id);
        if (writer.isOn(Feature.UNSTORED_CONFIRMATIONS)) {
            store.write(List.of(new Store.Put(keyOf(id), new byte[0])));
        }
    }

    private void endHold(long id) {
        held.remove(id);
        if (withheld.remove(id)) {
            store.write(List.of(new Store.Remove(keyOf(id))));
        }
    }

    private static byte[] keyOf(long id) {
        return StoreTable.UNSTORED_CONFIRMATIONS.key().fixed(id).toArray();
    }

    boolean holds(QueryDefinition definition) {
        return held.containsKey(definition.id());
    }

    void poll(Now now) {
        if (!isStoring && !held.isEmpty()) {
            isStoring = true;
            List<QueryDefinition> entries =
                    held.values().stream().map(DefinitionPeriod::definition).toList();
            var _ = writer.awaitStored(entries, now.elapsed() + CONFIRM_MILLIS).thenAccept(areStored -> {
                isStoring = false;
                if (areStored) {
                    release(entries);
                }
            });
        }
    }

    private void release(List<QueryDefinition> entries) {
        List<DefinitionPeriod> periods = entries.stream()
                .filter(this::holds)
                .map(entry -> requireNonNull(held.get(entry.id())))
                .toList();
        for (DefinitionPeriod period : periods) {
            endHold(period.definition().id());
            stored.add(period.definition().id());
        }
        onReleased.accept(periods);
    }
}
