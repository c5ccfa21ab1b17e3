package skycube.wire;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * The newest {@link Fleet}, the live definitions, and what has been deleted: recent deletions as tombstones, and all others
 * as {@link DeletedIds}. Immutable. Merging is commutative and idempotent, refuses nothing and never undoes a deletion.
 */
public final class Catalog {
    /** What catalogs exchange. As bytes it is 0 for a definition, 1 for a fleet or 2 for deleted ids, and then its own. */
    public sealed interface Entry permits Definition, DeletedIds, Fleet {
        void write(ByteWriter out);

        /** Its length before compression. */
        default int bytes() {
            var out = new ByteWriter();
            write(out);
            return out.size();
        }
    }

    public static final Catalog EMPTY = new Catalog(new TreeMap<>(), new TreeMap<>(), Optional.empty(), 0);

    private final NavigableMap<Long, Definition> byId;
    /** By their first ids. They neither overlap nor touch, and hold no id of {@link #byId}. */
    private final NavigableMap<Long, DeletedIds> deletedIds;

    private final Optional<Fleet> fleet;
    private final long fleetDigest;
    private final long digest;

    /** A hub asks the same for each of its sites. */
    private volatile @Nullable Excess lastExcess;

    private record Excess(long overDigest, List<Entry> entries) {}

    private Catalog(
            NavigableMap<Long, Definition> byId,
            NavigableMap<Long, DeletedIds> deletedIds,
            Optional<Fleet> fleet,
            long fleetDigest) {
        this.byId = byId;
        this.deletedIds = deletedIds;
        this.fleet = fleet;
        this.fleetDigest = fleetDigest;
        this.digest = withoutFleet().mapToLong(Catalog::digestOf).sum() + fleetDigest;
    }

    /** Ids are consecutive, so they are scrambled: otherwise different sets of them would have equal sums. */
    static long digestOf(Entry entry) {
        return switch (entry) {
            case Fleet fleet -> fleet.digest();
            case DeletedIds(long first, long last) -> scramble(~scramble(first) + last);
            case Definition tombstone
            when tombstone.deleted() ->
                scramble(scramble(scramble(tombstone.id()) + tombstone.deletedAt())
                        + tombstone.name().hashCode());
            case Definition live -> scramble(live.id());
        };
    }

    private static long scramble(long value) {
        long mixed = value + 1;
        for (int round = 0; round < 3; round++) {
            mixed = (mixed ^ mixed >>> 31) * 0x9e3779b97f4a7c15L;
        }
        return mixed ^ mixed >>> 31;
    }

    /** Equal for equal catalogs, so that two nodes can tell in eight bytes that they agree. */
    public long digest() {
        return digest;
    }

    /** It is 0 without a fleet. */
    long fleetDigest() {
        return fleetDigest;
    }

    /** Empty until a hub has founded the cluster, and word of that has come. */
    public Optional<Fleet> fleet() {
        return fleet;
    }

    public List<Entry> entries() {
        return Stream.concat(fleet.stream(), withoutFleet()).toList();
    }

    public Stream<Entry> withoutFleet() {
        return Stream.concat(deletedIds.values().stream(), byId.values().stream());
    }

    /** The live definitions and the tombstones, in the order of their ids. */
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
            case Definition definition ->
                byId.get(definition.id()) instanceof Definition known
                        ? Definition.PRECEDENCE.compare(known, definition) <= 0
                        : has(DeletedIds.of(definition));
            case DeletedIds(long first, long last) -> {
                Map.Entry<Long, DeletedIds> before = deletedIds.floorEntry(first);
                yield before != null && before.getValue().last() >= last;
            }
            case Fleet other -> fleet.isPresent() && !other.supersedes(fleet.get());
        };
    }

    /** Whether that very entry is one of {@link #entries}, and has not been replaced by a later one. */
    public boolean lists(Entry entry) {
        return entry.equals(
                switch (entry) {
                    case Definition definition -> byId.get(definition.id());
                    case DeletedIds ids -> deletedIds.get(ids.first());
                    case Fleet _ -> fleet.orElse(null);
                });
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
        List<? extends Entry> news = entries.stream().filter(one -> !has(one)).toList();
        if (news.isEmpty()) {
            return this;
        }
        var definitions = new TreeMap<>(byId);
        var ranges = new TreeMap<>(deletedIds);
        Optional<Fleet> newest = fleet;
        for (Entry entry : news) {
            switch (entry) {
                case Definition one -> definitions.merge(one.id(), one, BinaryOperator.minBy(Definition.PRECEDENCE));
                case DeletedIds ids -> join(ids, ranges);
                case Fleet one ->
                    newest = newest.filter(known -> !one.supersedes(known)).or(() -> Optional.of(one));
            }
        }
        for (Entry entry : news) {
            if (entry instanceof DeletedIds(long first, long last)) {
                definitions.subMap(first, true, last, true).clear();
            }
        }
        return new Catalog(
                definitions,
                ranges,
                newest,
                newest.equals(fleet) ? fleetDigest : newest.orElseThrow().digest());
    }

    /** Adds the range, joined with all that it overlaps or touches. */
    private static void join(DeletedIds added, NavigableMap<Long, DeletedIds> ranges) {
        long first = added.first();
        long last = added.last();
        var neighbours =
                ranges.headMap(successor(last), true).descendingMap().values().iterator();
        while (neighbours.hasNext()) {
            DeletedIds neighbour = neighbours.next();
            if (successor(neighbour.last()) < added.first()) {
                break;
            }
            first = Math.min(first, neighbour.first());
            last = Math.max(last, neighbour.last());
            neighbours.remove();
        }
        ranges.put(first, new DeletedIds(first, last));
    }

    private static long successor(long id) {
        return id == Long.MAX_VALUE ? id : id + 1;
    }

    public static ByteWriter write(List<? extends Entry> entries, ByteWriter out) {
        return out.list(
                entries,
                entry -> entry.write(out.oneByte(
                        switch (entry) {
                            case Definition _ -> 0;
                            case Fleet _ -> 1;
                            case DeletedIds _ -> 2;
                        })));
    }

    public static List<Entry> read(ByteReader in) {
        return in.list(() -> switch (in.below(3)) {
            case 0 -> Definition.read(in);
            case 1 -> Fleet.read(in);
            default -> DeletedIds.read(in);
        });
    }
}
