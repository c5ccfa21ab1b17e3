package skycube.hub.model;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import skycube.wire.Catalog;
import skycube.wire.QueryDefinition;
import skycube.wire.SignedEntry;

/** The {@link QueryHistory} of each standing query and one-time question in a catalog. It is immutable. */
public final class QueryHistories {
    public static final QueryHistories EMPTY = new QueryHistories(TreePMap.empty());

    /** What a change of the catalog has done. A period that it has only altered is in both lists. */
    public record Change(QueryHistories after, List<DefinitionPeriod> removed, List<DefinitionPeriod> added) {}

    private final TreePMap<Long, QueryHistory> byQueryId;

    /** It is worked out when it is first asked for. */
    private volatile @Nullable List<QueryDefinition> readers;

    /** So is this. */
    private volatile @Nullable List<DefinitionPeriod> derivedPeriods;

    private QueryHistories(TreePMap<Long, QueryHistory> byQueryId) {
        this.byQueryId = byQueryId;
    }

    /** It has no periods if there is no such query. */
    public QueryHistory of(long queryId) {
        return byQueryId.getOrDefault(queryId, QueryHistory.NONE);
    }

    public Collection<QueryHistory> all() {
        return byQueryId.values();
    }

    public Stream<DefinitionPeriod> periods() {
        return all().stream().flatMap(history -> history.periods().stream());
    }

    /** It is empty if the query is gone, or that definition is only proposed. */
    public Optional<DefinitionPeriod> periodOf(QueryDefinition definition) {
        return of(definition.queryId()).periods().stream()
                .filter(period -> period.definition().id() == definition.id())
                .findFirst();
    }

    /** Those ids, and those of all the queries whose answers any definition of these reads, directly or through others. */
    public Set<Long> upstreamOf(List<Long> queryIds) {
        var found = new LinkedHashSet<Long>();
        for (var left = new ArrayDeque<>(queryIds); left.poll() instanceof Long id; ) {
            if (found.add(id)) {
                of(id).entries().forEach(entry -> left.addAll(entry.sources()));
            }
        }
        return found;
    }

    /** The periods of all the queries whose answers that definition reads, directly or through others. */
    public Stream<DefinitionPeriod> upstreamPeriodsOf(QueryDefinition definition) {
        return upstreamOf(definition.sources()).stream().flatMap(id -> of(id).periods().stream());
    }

    /** The definitions over the records that this one rests on. That is its own alone, unless it is derived. */
    public List<DefinitionPeriod> rootsOf(QueryDefinition definition) {
        return !definition.isDerived()
                ? periodOf(definition).stream().toList()
                : upstreamPeriodsOf(definition)
                        .filter(period -> !period.definition().isDerived())
                        .toList();
    }

    /** The derived definitions that may have a window to make. */
    public List<QueryDefinition> readers() {
        List<QueryDefinition> known = readers;
        if (known == null) {
            known = all().stream()
                    .filter(history -> !history.periods().isEmpty())
                    .flatMap(history -> Stream.concat(
                            history.periods().stream()
                                    .filter(period -> !period.isSettled())
                                    .map(DefinitionPeriod::definition),
                            history.proposals()))
                    .filter(QueryDefinition::isDerived)
                    .toList();
            readers = known;
        }
        return known;
    }

    /** The periods of all derived definitions. It gives the same list each time. */
    public List<DefinitionPeriod> derivedPeriods() {
        List<DefinitionPeriod> known = derivedPeriods;
        if (known == null) {
            known = periods().filter(period -> period.definition().isDerived()).toList();
            derivedPeriods = known;
        }
        return known;
    }

    public Stream<QueryDefinition> readersOf(long queryId) {
        return readers().stream().filter(reader -> reader.sources().contains(queryId));
    }

    /** The arguments are those of {@link Catalog#removedSince} and {@link Catalog#addedSince}. */
    public Change after(Stream<SignedEntry> removed, Stream<SignedEntry> added) {
        Map<Long, List<QueryDefinition>> lost = byQuery(removed);
        Map<Long, List<QueryDefinition>> gained = byQuery(added);
        var changed = new TreeSet<>(lost.keySet());
        changed.addAll(gained.keySet());
        TreePMap<Long, QueryHistory> next = byQueryId;
        for (long id : changed) {
            Set<QueryDefinition> gone = Set.copyOf(lost.getOrDefault(id, List.of()));
            var history = QueryHistory.of(Stream.concat(
                    of(id).entries().stream().filter(entry -> gone.isEmpty() || !gone.contains(entry)),
                    gained.getOrDefault(id, List.of()).stream()));
            next = history.entries().isEmpty() ? next.minus(id) : next.plus(id, history);
        }
        var after = changed.isEmpty() ? this : new QueryHistories(next);
        return new Change(after, periodsUnlike(after, changed), after.periodsUnlike(this, changed));
    }

    private List<DefinitionPeriod> periodsUnlike(QueryHistories other, Set<Long> queryIds) {
        return queryIds.stream()
                .flatMap(id -> {
                    Set<DefinitionPeriod> others = Set.copyOf(other.of(id).periods());
                    return of(id).periods().stream().filter(period -> others.isEmpty() || !others.contains(period));
                })
                .toList();
    }

    private static Map<Long, List<QueryDefinition>> byQuery(Stream<SignedEntry> entries) {
        return entries.flatMap(signed -> signed.entry() instanceof QueryDefinition one
                                && !one.deleted()
                                && one.lookupPiece().isEmpty()
                                && one.bundle().isEmpty()
                        ? Stream.of(one)
                        : Stream.empty())
                .collect(Collectors.groupingBy(QueryDefinition::queryId, TreeMap::new, Collectors.toList()));
    }
}
