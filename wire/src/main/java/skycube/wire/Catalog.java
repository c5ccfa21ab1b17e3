package skycube.wire;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * The newest {@link Fleet}, and every definition ever heard of, tombstones included, except that only the newest look backs are kept: a script may
 * make one a second for years. Immutable; merging is commutative and idempotent.
 */
public final class Catalog {
    /** What catalogs exchange. As bytes it is a flag, set for a fleet, and then the entry's own. */
    public sealed interface Entry permits Definition, Fleet {
        void write(ByteWriter out);
    }

    private static final int LOOK_BACKS_KEPT = 1_000;
    private static final Comparator<Definition> BY_AGE =
            Comparator.comparingLong(Definition::createdAt).thenComparingLong(Definition::id);

    public static final Catalog EMPTY = new Catalog(new TreeMap<>(), Optional.empty());

    private final SortedMap<Long, Definition> byId;
    private final Optional<Fleet> fleet;
    /** The oldest look back that is kept, once there are so many that older ones are not. */
    private final @Nullable Definition horizon;

    private final long digest;

    /** A hub asks the same for each of its sites. */
    private volatile @Nullable Excess lastExcess;

    private record Excess(long overDigest, List<Entry> entries) {}

    private Catalog(SortedMap<Long, Definition> byId, Optional<Fleet> fleet) {
        List<Definition> lookBacks = byId.values().stream()
                .filter(Definition::isLookBack)
                .sorted(BY_AGE.reversed())
                .toList();
        lookBacks.stream().skip(LOOK_BACKS_KEPT).forEach(old -> byId.remove(old.id()));
        this.horizon = lookBacks.size() < LOOK_BACKS_KEPT ? null : lookBacks.get(LOOK_BACKS_KEPT - 1);
        this.byId = byId;
        this.fleet = fleet;
        this.digest = byId.values().stream().mapToLong(Catalog::digestOf).sum()
                + fleet.map(Fleet::digest).orElse(0L);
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

    /** Empty until a hub has founded the cluster, and word of that has come. */
    public Optional<Fleet> fleet() {
        return fleet;
    }

    public List<Entry> entries() {
        return Stream.<Entry>concat(fleet.stream(), byId.values().stream()).toList();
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

    /** Whether merging that entry would change nothing. */
    public boolean has(Entry entry) {
        return switch (entry) {
            case Definition definition -> hasDefinition(definition);
            case Fleet other -> fleet.isPresent() && !other.supersedes(fleet.get());
        };
    }

    private boolean hasDefinition(Definition definition) {
        Definition known = byId.get(definition.id());
        return known == null
                ? horizon != null && definition.isLookBack() && BY_AGE.compare(definition, horizon) < 0
                : Definition.PRECEDENCE.compare(known, definition) <= 0;
    }

    /** What that catalog lacks of this one. */
    public List<Entry> beyond(Catalog other) {
        Excess excess = lastExcess;
        if (excess == null || excess.overDigest != other.digest) {
            excess = new Excess(
                    other.digest,
                    entries().stream().filter(one -> !other.has(one)).toList());
            lastExcess = excess;
        }
        return excess.entries;
    }

    /** This very catalog, if none of them is news. */
    public Catalog with(Collection<? extends Entry> entries) {
        if (entries.stream().allMatch(this::has)) {
            return this;
        }
        var merged = new TreeMap<>(byId);
        Optional<Fleet> newest = fleet;
        for (Entry entry : entries) {
            switch (entry) {
                case Definition news -> merged.merge(news.id(), news, BinaryOperator.minBy(Definition.PRECEDENCE));
                case Fleet news ->
                    newest = newest.filter(known -> !news.supersedes(known)).or(() -> Optional.of(news));
            }
        }
        return new Catalog(merged, newest);
    }

    public static ByteWriter write(List<? extends Entry> entries, ByteWriter out) {
        return out.list(entries, entry -> entry.write(out.flag(entry instanceof Fleet)));
    }

    public static List<Entry> read(ByteReader in) {
        return in.list(() -> in.flag() ? Fleet.read(in) : Definition.read(in));
    }
}
