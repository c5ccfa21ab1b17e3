package skycube.hub.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.pcollections.TreePMap;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.QueryHistory;
import skycube.wire.QueryDefinition;

/**
 * Says which standing query has which name, from a catalog alone, so that hubs with equal catalogs agree.
 *
 * <p>A definition gets its name if nothing held that name when it was created. Otherwise it is {@code NAME~ID}, also
 * after the holder is deleted: a DELETE that is repeated must not find another query under the name. Immutable.
 */
final class NameIndex {
    static final NameIndex EMPTY = new NameIndex(TreePMap.empty(), TreePMap.empty(), QueryHistories.EMPTY);

    /** Each query's newest definition. Its first alone decides which name it has. */
    private final TreePMap<String, QueryDefinition> live;

    /** Every definition that was given a name or deleted under it, oldest first. */
    private final TreePMap<String, List<QueryDefinition>> claims;

    private final QueryHistories histories;

    private NameIndex(
            TreePMap<String, QueryDefinition> live,
            TreePMap<String, List<QueryDefinition>> claims,
            QueryHistories histories) {
        this.live = live;
        this.claims = claims;
        this.histories = histories;
    }

    QueryHistories histories() {
        return histories;
    }

    /** Call it for a change of the catalog, and then {@link #after} for each of its entries. */
    NameIndex with(QueryHistories next) {
        return new NameIndex(live, claims, next);
    }

    /** The index once the catalog has gained that definition, or has lost it. */
    NameIndex after(QueryDefinition changed, boolean isGained) {
        String name = changed.name();
        if (name.startsWith("~")) {
            return this;
        }
        List<QueryDefinition> before = claims.getOrDefault(name, List.of());
        List<QueryDefinition> oldestFirst = Stream.concat(
                        before.stream().filter(claim -> claim.id() != changed.id()),
                        Stream.of(changed)
                                .filter(_ -> isGained && changed.replacement().isEmpty()))
                .sorted(Comparator.comparingLong(QueryDefinition::createdAt).thenComparingLong(QueryDefinition::id))
                .toList();
        return new NameIndex(
                live.minusAll(holdersAmong(before).keySet()).plusAll(holdersAmong(oldestFirst)),
                oldestFirst.isEmpty() ? claims.minus(name) : claims.plus(name, oldestFirst),
                histories);
    }

    /** The live ones of one name's claims, by the names that they get. */
    private Map<String, QueryDefinition> holdersAmong(List<QueryDefinition> oldestFirst) {
        var holders = new HashMap<String, QueryDefinition>();
        long heldUntil = Long.MIN_VALUE;
        for (QueryDefinition definition : oldestFirst) {
            boolean isFree = heldUntil <= definition.createdAt();
            heldUntil = isFree ? definition.deletedAt() : heldUntil;
            if (!definition.deleted()) {
                QueryHistory history = histories.of(definition.id());
                holders.put(
                        isFree ? definition.name() : displacedName(definition),
                        history.periods().isEmpty() ? definition : history.newest());
            }
        }
        return holders;
    }

    SortedMap<String, QueryDefinition> live() {
        return live;
    }

    /** Empty if the definition has been deleted. */
    Optional<String> nameOf(QueryDefinition definition) {
        return Optional.of(definition.name())
                .filter(name ->
                        live.get(name) instanceof QueryDefinition holder && holder.queryId() == definition.queryId())
                .or(() -> Optional.of(displacedName(definition)).filter(live::containsKey));
    }

    /** The tombstones of the queries that were deleted under that name. */
    List<QueryDefinition> deletedAs(String name) {
        return claims.getOrDefault(name, List.of()).stream()
                .filter(QueryDefinition::deleted)
                .toList();
    }

    /** How many queries have been deleted under that name. The oldest tombstone knows of those that no longer have one. */
    long deletionsOf(String name) {
        List<QueryDefinition> tombstones = deletedAs(name);
        return tombstones.size()
                + tombstones.stream()
                        .mapToLong(QueryDefinition::priorDeletions)
                        .min()
                        .orElse(0);
    }

    /** The tombstones on which no live query's name depends, the most recently deleted first. */
    List<QueryDefinition> dispensableTombstones() {
        var dispensable = new ArrayList<QueryDefinition>();
        for (List<QueryDefinition> oldestFirst : claims.values()) {
            // A claim matters if it is live, or if it still stood when a later one that matters was made.
            long mattersFrom = Long.MAX_VALUE;
            for (QueryDefinition claim : oldestFirst.reversed()) {
                if (claim.deleted() && claim.deletedAt() <= mattersFrom) {
                    dispensable.add(claim);
                } else {
                    mattersFrom = claim.createdAt();
                }
            }
        }
        dispensable.sort(Comparator.comparingLong(QueryDefinition::deletedAt)
                .thenComparingLong(QueryDefinition::id)
                .reversed());
        return dispensable;
    }

    /** A time, that one if it will do, after every known creation and deletion under the name. Clocks can be wrong. */
    long timeOfNextChange(String name, long time) {
        return claims.getOrDefault(name, List.of()).stream()
                .mapToLong(claim -> (claim.deleted() ? claim.deletedAt() : claim.createdAt()) + 1)
                .reduce(time, Math::max);
    }

    private static String displacedName(QueryDefinition definition) {
        return definition.name() + "~" + definition.queryIdText();
    }
}
