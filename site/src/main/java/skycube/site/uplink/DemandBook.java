package skycube.site.uplink;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import skycube.cube.Demand;
import skycube.wire.Catalog;
import skycube.wire.Definition;

/** What the catalog asks of this site, by view. Each definition is compiled once. */
final class DemandBook {
    private record Entry(long view, Demand demand) {}

    private final Function<Definition, Optional<Demand>> compile;
    private Map<Long, Optional<Entry>> byDefinition = new LinkedHashMap<>();
    private Catalog catalog = Catalog.EMPTY;

    DemandBook(Function<Definition, Optional<Demand>> compile) {
        this.compile = compile;
    }

    /** Returns whether the catalog has changed. */
    boolean update(Catalog newest) {
        if (newest == catalog) {
            return false;
        }
        var entries = new LinkedHashMap<Long, Optional<Entry>>();
        for (Definition definition : newest.live()) {
            Optional<Entry> known = byDefinition.get(definition.id());
            entries.put(
                    definition.id(),
                    known != null
                            ? known
                            : compile.apply(definition)
                                    .map(demand -> new Entry(demand.view().id(), demand)));
        }
        byDefinition = entries;
        catalog = newest;
        return true;
    }

    SortedMap<Long, List<Demand>> byView() {
        return byDefinition.values().stream()
                .flatMap(Optional::stream)
                .collect(Collectors.groupingBy(
                        Entry::view, TreeMap::new, Collectors.mapping(Entry::demand, Collectors.toList())));
    }
}
