package skycube.outer.cut;

import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.outer.cut.RecordsRelation.Join;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Trees;

/**
 * Decides which parts an aggregation needs. Aggregates that need different keys with many values get a part each, since one part would
 * send every combination of those values, which is nearly a row for each record. Percentiles likewise stay out of the way of such keys.
 *
 * <p>A part is <em>aligned</em> if each of its groups is one of the query's. Only then can it have percentiles, HAVING and LIMIT.
 */
final class AggregationPartPlanner {
    /**
     * One part.
     *
     * @param groups the terms of GROUP BY that follow from its keys
     * @param calls the aggregates without a formula that are computed from its rows
     */
    record Share(PartKeys keys, List<JsonNode> groups, List<JsonNode> calls) {}

    private final RecordsRead read;
    private final RecordPredicateTranslator predicates;
    private final Selection written;
    private final Selection selection;
    private final List<Share> shares = new ArrayList<>();

    /** @param maxParts how many it may take */
    AggregationPartPlanner(RecordsRead read, RecordPredicateTranslator predicates, Selection written, int maxParts) {
        this.read = read;
        this.predicates = predicates;
        this.written = written;
        Selection ifAligned = withFormulas(false);
        Share whole = shareOf(written.groups(), ifAligned.calls());
        if (written.hasPlainGroups() && isAligned(whole)) {
            selection = ifAligned;
            shares.add(whole);
            return;
        }
        Selection merged = withFormulas(true);
        boolean hasPercentiles = ifAligned.calls().size() < merged.calls().size();
        List<Share> aligned =
                hasPercentiles || picksGroupsByTotals(ifAligned) ? alignedShares(maxParts - 1) : List.of();
        selection = aligned.isEmpty() ? merged : ifAligned;
        shares.addAll(aligned);
        callsByKeys(maxParts - aligned.size()).forEach(calls -> shares.add(shareOf(written.groups(), calls)));
        if (shares.isEmpty()) {
            shares.add(shareOf(written.groups(), List.of()));
        }
    }

    /** The aggregation, whose aggregates are formulas wherever they can be. */
    Selection selection() {
        return selection;
    }

    /** The first is the main part. It has all groups, and all totals that can be merged. */
    List<Share> shares() {
        return shares;
    }

    boolean isMainPartAligned() {
        return written.hasPlainGroups() && isAligned(shares.getFirst());
    }

    /** The place of the aligned part of each grouping set, if the selection has percentiles. */
    int shareOfSet(List<JsonNode> groups) {
        return shares.stream().map(Share::groups).toList().indexOf(groups);
    }

    /**
     * A count of distinct values as a total, if each of the part's rows within a group stands for another value. The values themselves
     * are then never loaded, so their number is not limited by memory.
     */
    Optional<SiteAggregate> asTotal(JsonNode call, Share share) {
        if (!functionOf(call).equals("count")
                || !call.get("distinct").asBoolean()
                || childrenOf(call).size() != 1
                || !written.hasPlainGroups()
                || !read.records().keepsRecordsOnce()) {
            return Optional.empty();
        }
        JsonNode value = childrenOf(call).getFirst();
        boolean isTuple = functionOf(value).equals("row");
        if (!share.keys().areToldApartBy(Lists.concat(share.groups(), isTuple ? childrenOf(value) : List.of(value)))) {
            return Optional.empty();
        }
        Optional<RecordPredicate> hasValue = isTuple
                ? Optional.of(RecordPredicate.TRUE)
                : share.keys()
                        .computed(value)
                        .map(key -> key.isNull().not())
                        .or(() -> predicates.pieces().of(value).map(PiecewiseSplitter.Split::whereDefined));
        return hasValue.flatMap(test -> member(call, "filter")
                        .map(predicates::passing)
                        .orElse(Optional.of(RecordPredicate.TRUE))
                        .map(test::and))
                .map(SiteAggregate::groupsWith);
    }

    private Selection withFormulas(boolean mustMerge) {
        boolean hasRecords =
                !read.records().areOptional() && written.groupingSets().stream().noneMatch(List::isEmpty);
        var formulas = new AggregateFormulas(read, predicates, mustMerge, hasRecords);
        return written.rewritten(tree -> rewrite(
                tree,
                node -> isQuery(node)
                        ? node
                        : Builtins.isAggregate(node)
                                ? formulas.of(node).orElseGet(() -> formulas.withExtremeAsTotal(node))
                                : null));
    }

    /**
     * Whether plain totals decide which groups are listed. In a part with further keys, any withheld record may belong to any group,
     * so a flood would leave that in doubt.
     */
    private boolean picksGroupsByTotals(Selection ifAligned) {
        Stream<JsonNode> firstSort =
                ifAligned.order().stream().limit(written.limit().isPresent() ? 1 : 0);
        return written.hasPlainGroups()
                && !written.groups().isEmpty()
                && Stream.concat(ifAligned.having().stream(), firstSort)
                        .anyMatch(term -> Trees.containsOwn(term, node -> Trees.is(node, "TOTAL")))
                && isAligned(shareOf(written.groups(), List.of()));
    }

    /** An aligned part for all groups and for each grouping set, or none if that cannot be. */
    private List<Share> alignedShares(int maxParts) {
        List<List<JsonNode>> sets = Lists.concat(List.of(written.groups()), written.groupingSets()).stream()
                .distinct()
                .toList();
        return sets.size() > maxParts
                ? List.of()
                : Lists.eachOrNone(
                                sets,
                                groups -> Stream.of(false, true)
                                        .map(computesAll -> shareOf(groups, List.of(), computesAll))
                                        .filter(this::isAligned)
                                        .findFirst())
                        .orElse(List.of());
    }

    /** Calls share a part if the columns with many values that one of them adds include those of the others. Those with one {@link RecordRanking} always do. */
    private List<List<JsonNode>> callsByKeys(int maxParts) {
        List<PartKeys.Key> ofGroups =
                shareOf(written.groups(), List.of()).keys().all();
        var columnsByCall = new LinkedHashMap<JsonNode, Set<Column>>();
        for (JsonNode call : selection.calls()) {
            List<JsonNode> together = RecordRanking.callsRankedLike(call, selection.calls());
            Stream<PartKeys.Key> keys = shareOf(written.groups(), together).keys().all().stream();
            columnsByCall.put(call, PartKeys.wideColumnsOf(keys.filter(key -> !ofGroups.contains(key))));
        }
        var byColumns = new LinkedHashMap<Set<Column>, List<JsonNode>>();
        columnsByCall.forEach((call, own) -> {
            Set<Column> widest = columnsByCall.values().stream()
                    .filter(other -> other.containsAll(own))
                    .max(Comparator.comparingInt(Set::size))
                    .orElseThrow();
            boolean hasRoom = byColumns.size() < maxParts || byColumns.containsKey(widest);
            byColumns
                    .computeIfAbsent(hasRoom ? widest : byColumns.lastEntry().getKey(), _ -> new ArrayList<>())
                    .add(call);
        });
        return List.copyOf(byColumns.values());
    }

    private Share shareOf(List<JsonNode> groups, List<JsonNode> calls) {
        return shareOf(groups, calls, false);
    }

    private Share shareOf(List<JsonNode> groups, List<JsonNode> calls, boolean sitesComputeAllGroups) {
        var keys = new PartKeys(read);
        if (sitesComputeAllGroups) {
            keys.requireOwnGroups(groups);
        } else {
            keys.requireGroups(groups, written.limit().isPresent());
        }
        read.records().filters().forEach(keys::require);
        if (read.records().areOptional()) {
            // A part without keys would have a row even without records.
            keys.require(read.records().isPresent(read.syntax()));
        }
        read.records().joins().forEach(join -> member(join.node(), "condition").ifPresent(keys::require));
        calls.forEach(call -> WeightedAggregates.inputsOf(call, predicates).forEach(keys::require));
        return new Share(keys, groups, calls);
    }

    private boolean isAligned(Share share) {
        boolean isOneRow = share.groups().isEmpty()
                && read.records().filters().isEmpty()
                && read.records().joins().isEmpty();
        return read.records().joins().stream().allMatch(Join::matchesOnce)
                && (share.keys().all().isEmpty() ? isOneRow : share.keys().areToldApartBy(share.groups()));
    }
}
