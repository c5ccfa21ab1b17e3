package skycube.hub.catalog;

import static java.util.Objects.requireNonNull;
import static skycube.hub.catalog.CatalogWriter.CONFIRM_MILLIS;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import skycube.cube.Now;
import skycube.hub.model.DefinitionPeriod;
import skycube.wire.QueryDefinition;

/**
 * Holds back the finals of each confirmed replacement until this process knows that a quorum has stored the confirmation. Until then it may be on
 * one hub's disk alone, and if that is lost, the other hub can still withdraw the proposal.
 */
final class StoredConfirmations {
    private final CatalogWriter writer;
    private final Consumer<List<DefinitionPeriod>> onReleased;

    /** Both go by the ids of the definitions. */
    private final Map<Long, DefinitionPeriod> held = new TreeMap<>();

    private final Set<Long> stored = new HashSet<>();
    private boolean isStoring;

    StoredConfirmations(CatalogWriter writer, Consumer<List<DefinitionPeriod>> onReleased) {
        this.writer = writer;
        this.onReleased = onReleased;
    }

    /** Follows a change of the catalog. Returns the added periods, with all windows contested in those that are held. */
    List<DefinitionPeriod> onChange(List<DefinitionPeriod> removed, List<DefinitionPeriod> added) {
        Set<Long> wereStored = new HashSet<>();
        for (DefinitionPeriod period : removed) {
            held.remove(period.definition().id());
            if (stored.remove(period.definition().id())) {
                wereStored.add(period.definition().id());
            }
        }
        for (DefinitionPeriod period : added) {
            long id = period.definition().id();
            if (wereStored.contains(id)) {
                stored.add(id);
            } else if (period.definition().replacement().isPresent()) {
                held.put(id, period);
            }
        }
        return added.stream()
                .map(period -> holds(period.definition()) ? period.whollyContested() : period)
                .toList();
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
                .map(entry -> requireNonNull(held.remove(entry.id())))
                .toList();
        periods.forEach(period -> stored.add(period.definition().id()));
        onReleased.accept(periods);
    }
}
