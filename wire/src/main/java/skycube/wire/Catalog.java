package skycube.wire;

import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Every definition ever heard of, tombstones included. Immutable; merging is commutative and idempotent. */
public final class Catalog {
    public static final Catalog EMPTY = new Catalog(new TreeMap<>());

    private final SortedMap<Long, Definition> byId;
    private final long digest;

    private Catalog(SortedMap<Long, Definition> byId) {
        this.byId = byId;
        this.digest = byId.values().stream()
                .mapToLong(definition -> definition.deleted() ? Long.rotateLeft(~definition.id(), 17) : definition.id())
                .sum();
    }

    /** Equal for equal catalogs, so that two nodes can tell in eight bytes that they agree. */
    public long digest() {
        return digest;
    }

    /** In the order of their ids. */
    public List<Definition> all() {
        return List.copyOf(byId.values());
    }

    public List<Definition> live() {
        return byId.values().stream()
                .filter(definition -> !definition.deleted())
                .toList();
    }

    /** Whether merging that definition would change nothing. */
    public boolean has(Definition definition) {
        Definition known = byId.get(definition.id());
        return known != null && (known.deleted() || !definition.deleted());
    }

    /** This very catalog, if none of them is news. */
    public Catalog with(Collection<Definition> definitions) {
        if (definitions.stream().allMatch(this::has)) {
            return this;
        }
        var merged = new TreeMap<>(byId);
        definitions.forEach(news -> merged.merge(news.id(), news, (known, _) -> known.deleted() ? known : news));
        return new Catalog(merged);
    }
}
