package skycube.wire;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Every definition ever heard of, tombstones included, except that only the newest look backs are kept: a script may
 * make one a second for years. Immutable; merging is commutative and idempotent.
 */
public final class Catalog {
    private static final int LOOK_BACKS_KEPT = 1_000;
    private static final Comparator<Definition> BY_AGE =
            Comparator.comparingLong(Definition::createdAt).thenComparingLong(Definition::id);

    public static final Catalog EMPTY = new Catalog(new TreeMap<>());

    private final SortedMap<Long, Definition> byId;
    /** The oldest look back that is kept, once there are so many that older ones are not. */
    private final @Nullable Definition horizon;

    private final long digest;

    /** A hub asks the same for each of its sites. */
    private volatile @Nullable Excess lastExcess;

    private record Excess(long overDigest, List<Definition> definitions) {}

    private Catalog(SortedMap<Long, Definition> byId) {
        List<Definition> lookBacks = byId.values().stream()
                .filter(Definition::isLookBack)
                .sorted(BY_AGE.reversed())
                .toList();
        lookBacks.stream().skip(LOOK_BACKS_KEPT).forEach(old -> byId.remove(old.id()));
        this.horizon = lookBacks.size() < LOOK_BACKS_KEPT ? null : lookBacks.get(LOOK_BACKS_KEPT - 1);
        this.byId = byId;
        this.digest = byId.values().stream().mapToLong(Catalog::digestOf).sum();
    }

    private static long digestOf(Definition definition) {
        return definition.deleted()
                ? Long.rotateLeft(~definition.id(), 17)
                        + (definition.id() | 1)
                                * (31 * definition.deletedAt()
                                        + definition.name().hashCode())
                : definition.id();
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
        return known == null
                ? horizon != null && definition.isLookBack() && BY_AGE.compare(definition, horizon) < 0
                : Definition.PRECEDENCE.compare(known, definition) <= 0;
    }

    /** What that catalog lacks of this one. */
    public List<Definition> beyond(Catalog other) {
        Excess excess = lastExcess;
        if (excess == null || excess.overDigest != other.digest) {
            excess = new Excess(
                    other.digest,
                    byId.values().stream().filter(one -> !other.has(one)).toList());
            lastExcess = excess;
        }
        return excess.definitions;
    }

    /** This very catalog, if none of them is news. */
    public Catalog with(Collection<Definition> definitions) {
        if (definitions.stream().allMatch(this::has)) {
            return this;
        }
        var merged = new TreeMap<>(byId);
        definitions.forEach(news -> merged.merge(news.id(), news, BinaryOperator.minBy(Definition.PRECEDENCE)));
        return new Catalog(merged);
    }
}
