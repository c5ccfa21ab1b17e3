package skycube.wire;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteWriter;

/**
 * The newest {@link Fleet}, the live definitions, and what has been deleted: recent deletions as tombstones, and all others
 * as {@link DeletedIds}. Immutable. Merging is commutative and idempotent, refuses nothing and never undoes a deletion.
 *
 * <p>Each entry keeps its {@link EntryProof}, so merging never makes an entry of its own. Of two copies of one entry that were
 * signed under different authorities, the one that was merged last stays. That is how new secrets reach the sites' copies.
 */
public final class Catalog {
    /** What catalogs exchange, each as a {@link SignedEntry}. */
    public sealed interface Entry permits QueryDefinition, DeletedIds, Fleet {
        void write(ByteWriter out);

        /** Its length before compression. */
        default int bytes() {
            var out = new ByteWriter();
            write(out);
            return out.size();
        }
    }

    public static final Catalog EMPTY = new Catalog(CatalogEntryMap.EMPTY, CatalogEntryMap.EMPTY, Optional.empty(), 0);

    private final CatalogEntryMap byId;
    /** By their first ids. None lies within another, or holds an id of {@link #byId}. */
    private final CatalogEntryMap deletedIds;

    private final Optional<SignedEntry> fleet;
    private final long fleetDigest;
    private final long digest;

    /** A hub asks the same for each of its sites. */
    private volatile @Nullable Excess lastExcess;

    private record Excess(long overDigest, List<SignedEntry> entries) {}

    private Catalog(CatalogEntryMap byId, CatalogEntryMap deletedIds, Optional<SignedEntry> fleet, long fleetDigest) {
        this.byId = byId;
        this.deletedIds = deletedIds;
        this.fleet = fleet;
        this.fleetDigest = fleetDigest;
        this.digest = byId.digest() + deletedIds.digest() + fleetDigest;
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
        return fleet.map(Catalog::fleetIn);
    }

    public Optional<SignedEntry> signedFleet() {
        return fleet;
    }

    public List<SignedEntry> signedEntries() {
        return Stream.concat(fleet.stream(), withoutFleet()).toList();
    }

    public List<Entry> entries() {
        return signedEntries().stream().map(SignedEntry::entry).toList();
    }

    public Stream<SignedEntry> withoutFleet() {
        return Stream.concat(deletedIds.entries().values().stream(), byId.entries().values().stream());
    }

    /** The live definitions and the tombstones, in the order of their ids. */
    public List<QueryDefinition> all() {
        return byId.entries().values().stream().map(Catalog::definitionIn).toList();
    }

    public List<QueryDefinition> live() {
        return all().stream().filter(definition -> !definition.deleted()).toList();
    }

    /** What sites and hubs total for the live definitions: see {@link QueryDefinition#parts}. */
    public List<QueryDefinition> liveParts() {
        return livePartsOf(withoutFleet());
    }

    /** The same for those entries. */
    public static List<QueryDefinition> livePartsOf(Stream<SignedEntry> entries) {
        return entries.flatMap(signed -> signed.entry() instanceof QueryDefinition one && !one.deleted()
                        ? one.parts().stream()
                        : Stream.empty())
                .toList();
    }

    /** The live definition or the tombstone with that id. */
    public Optional<QueryDefinition> find(long id) {
        return Optional.ofNullable(byId.get(id)).map(Catalog::definitionIn);
    }

    /** Its entries, other than the fleet, that the earlier catalog does not list. It is quick if this one was made from that one. */
    public Stream<SignedEntry> addedSince(Catalog earlier) {
        return Stream.concat(deletedIds.addedSince(earlier.deletedIds), byId.addedSince(earlier.byId));
    }

    /** Likewise, the entries of the earlier catalog that this one has dropped or replaced. */
    public Stream<SignedEntry> removedSince(Catalog earlier) {
        return Stream.concat(deletedIds.removedSince(earlier.deletedIds), byId.removedSince(earlier.byId));
    }

    /** Whether the catalog has that entry, with any proof, or one that replaces it. */
    public boolean has(Entry entry) {
        return switch (entry) {
            case QueryDefinition definition ->
                byId.get(definition.id()) instanceof SignedEntry known
                        ? QueryDefinition.PRECEDENCE.compare(definitionIn(known), definition) <= 0
                        : has(DeletedIds.of(definition));
            case DeletedIds ids -> rangeAround(ids) != null;
            case Fleet other -> fleet.isPresent() && !other.supersedes(fleetIn(fleet.get()));
        };
    }

    /** Whether merging that entry would change nothing. */
    public boolean has(SignedEntry signed) {
        return copyOf(signed.entry()) instanceof SignedEntry copy
                ? copy.proof().authority() == signed.proof().authority()
                : has(signed.entry());
    }

    /** Whether that very entry is one of {@link #signedEntries}, and has not been replaced by a later one. */
    public boolean lists(SignedEntry signed) {
        return signed.equals(copyOf(signed.entry()));
    }

    /** This catalog's own copies of those entries, where it has one under the same authority. */
    List<SignedEntry> copiesOf(List<SignedEntry> entries) {
        return entries.stream()
                .filter(this::has)
                .flatMap(signed -> Stream.ofNullable(copyOf(signed.entry())))
                .toList();
    }

    /** What that catalog lacks of this one. */
    public List<SignedEntry> beyond(Catalog other) {
        Excess excess = lastExcess;
        if (excess == null || excess.overDigest != other.digest) {
            excess = new Excess(
                    other.digest,
                    Stream.concat(fleet.stream(), addedSince(other))
                            .filter(one -> !other.has(one))
                            .toList());
            lastExcess = excess;
        }
        return excess.entries;
    }

    /** This very catalog, if none of them is news. */
    public Catalog with(Collection<SignedEntry> entries) {
        Catalog merged = this;
        for (SignedEntry signed : entries) {
            merged = has(signed) || merged.has(signed) ? merged : merged.withNews(signed);
        }
        return merged;
    }

    private Catalog withNews(SignedEntry signed) {
        return switch (signed.entry()) {
            case QueryDefinition one -> new Catalog(byId.with(one.id(), signed), deletedIds, fleet, fleetDigest);
            case DeletedIds(long first, long last) ->
                new Catalog(
                        byId.without(first, last, _ -> true),
                        deletedIds
                                .without(first, last, other -> rangeIn(other).last() <= last)
                                .with(first, signed),
                        fleet,
                        fleetDigest);
            case Fleet _ -> new Catalog(byId, deletedIds, Optional.of(signed), signed.digest());
        };
    }

    /** Drops the entries with those {@linkplain SignedEntry#digest digests}. It returns this very catalog if there are none. */
    public Catalog without(Collection<Long> digests) {
        Set<Long> dropped = Set.copyOf(digests);
        List<SignedEntry> all = signedEntries();
        List<SignedEntry> kept =
                all.stream().filter(one -> !dropped.contains(one.digest())).toList();
        return kept.size() == all.size() ? this : EMPTY.with(kept);
    }

    /** One range for each run of several that overlap or touch. Only a hub can sign these, and they then replace the runs. */
    public List<DeletedIds> joinedRanges() {
        var runs = new ArrayList<DeletedIds>();
        for (SignedEntry signed : deletedIds.entries().values()) {
            DeletedIds next = rangeIn(signed);
            boolean continuesRun =
                    !runs.isEmpty() && next.first() - 1 <= runs.getLast().last();
            runs.add(continuesRun ? new DeletedIds(runs.removeLast().first(), next.last()) : next);
        }
        return runs.stream().filter(run -> !has(run)).toList();
    }

    /** The entry here that neither replaces that one nor is replaced by it. */
    private @Nullable SignedEntry copyOf(Entry entry) {
        return switch (entry) {
            case QueryDefinition one ->
                byId.get(one.id()) instanceof SignedEntry known
                                && QueryDefinition.PRECEDENCE.compare(definitionIn(known), one) == 0
                        ? known
                        : null;
            case DeletedIds ids ->
                deletedIds.get(ids.first()) instanceof SignedEntry known && ids.equals(known.entry()) ? known : null;
            case Fleet one -> fleet.filter(known -> one.equals(known.entry())).orElse(null);
        };
    }

    private @Nullable DeletedIds rangeAround(DeletedIds ids) {
        Map.Entry<Long, SignedEntry> before = deletedIds.entries().floorEntry(ids.first());
        return before != null && rangeIn(before.getValue()).last() >= ids.last() ? rangeIn(before.getValue()) : null;
    }

    private static QueryDefinition definitionIn(SignedEntry signed) {
        return (QueryDefinition) signed.entry();
    }

    private static DeletedIds rangeIn(SignedEntry signed) {
        return (DeletedIds) signed.entry();
    }

    private static Fleet fleetIn(SignedEntry signed) {
        return (Fleet) signed.entry();
    }
}
