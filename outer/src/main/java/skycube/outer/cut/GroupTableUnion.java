package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.subqueryTable;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.NodeFactory;

/**
 * The rows of all parts of one aggregation, one below the other. They share the columns of the groups, and each aggregate reads only
 * the other columns of its own part, which are null in all other rows.
 */
final class GroupTableUnion {
    private final RecordsRead read;
    private final DuckDbSyntaxService syntax;
    private final RecordPredicateTranslator predicates;
    private final AggregationPartPlanner partPlanner;
    private final Selection selection;
    private final List<GroupTable> tables = new ArrayList<>();

    GroupTableUnion(
            RecordsRead read,
            RecordPredicateTranslator predicates,
            AggregationPartPlanner partPlanner,
            UnaryOperator<JsonNode> cutSubqueries) {
        this.read = read;
        this.predicates = predicates;
        this.partPlanner = partPlanner;
        syntax = read.syntax();
        selection = partPlanner.selection();
        for (AggregationPartPlanner.Share share : partPlanner.shares()) {
            var table = new GroupTable(read, share.keys(), tables.size(), cutSubqueries);
            share.groups().stream()
                    .map(this::placeOf)
                    .distinct()
                    .forEach(place -> table.addGroup(
                            nameOfGroup(place), selection.groups().get(place)));
            tables.add(table);
        }
    }

    GroupTable mainTable() {
        return tables.getFirst();
    }

    /** The column of each term of GROUP BY. */
    List<JsonNode> groups() {
        return selection.groups().stream()
                .map(group -> groupOf(group).orElseThrow())
                .toList();
    }

    Optional<JsonNode> groupOf(JsonNode expression) {
        return Optional.of(placeOf(expression)).filter(place -> place >= 0).map(place -> columnRef(nameOfGroup(place)));
    }

    /** Gives that call a row for each record if it needs one, and says whether it does. It comes before any {@link #aggregate}. */
    boolean repeatRowsFor(JsonNode call) {
        boolean needsEach = weighted(call).needsEachRecord(call);
        if (needsEach) {
            tables.get(shareOf(call)).repeatRows();
        }
        return needsEach;
    }

    /** A {@link SiteAggregate} or a call without a formula, as an aggregate over the tables. */
    JsonNode aggregate(JsonNode node) {
        if (SiteAggregate.of(node).orElse(null) instanceof SiteAggregate total) {
            return total.merge() == OutputMergeRule.NONE && !selection.hasPlainGroups()
                    ? ofEachSet(table -> table.merged(total))
                    : mainTable().merged(total);
        }
        return asTotal(node)
                .map(tables.get(shareOf(node))::merged)
                .orElseGet(() -> weighted(node).of(node));
    }

    /** The most that withheld records can add to a count or sum. The tables must be finished. */
    Optional<JsonNode> withheld(JsonNode node) {
        if (!read.records().keepsRecordsOnce()) {
            return Optional.empty();
        }
        return SiteAggregate.of(node)
                .map(mainTable()::withheld)
                .or(() -> Optional.of(tables.get(shareOf(node))
                        .withheld(asTotal(node).orElseGet(() -> weighted(node).recordsOf(node)))));
    }

    /** Whether that call, which has no formula, aggregates a number that follows from the main part's keys. */
    boolean isNumberOfMainKeys(JsonNode call) {
        return !selection.groups().isEmpty()
                && shareOf(call) == 0
                && !call.hasNonNull("filter")
                && !contains(call, node -> is(node, "TOTAL"))
                && read.typeOf(call).filter(Constant::isNumberType).isPresent();
    }

    /** The most that a count, a sum or a count of distinct values can come to over all groups. The tables must be finished. */
    Optional<JsonNode> mostOfAllGroups(JsonNode node) {
        return SiteAggregate.of(node)
                .filter(total -> total.merge().addsUp())
                .map(mainTable()::mostOfAllGroups)
                .or(() -> shareOf(node) < 0
                        ? Optional.empty()
                        : asTotal(node).map(tables.get(shareOf(node))::mostOfAllGroups));
    }

    /**
     * The condition that a group is one of the query's. The rows of a coarser set's part would otherwise make groups of their own
     * in the finer sets. As HAVING it also makes a SELECT of constants an aggregation.
     *
     * @param isPruned whether the main part has dropped groups that the others still have
     */
    JsonNode isRealGroup(boolean isPruned) {
        if (isPruned && tables.size() > 1) {
            return syntax.template("count(_0) > 0", mainTable().weight());
        }
        return selection.hasPlainGroups() || selection.groups().isEmpty() || tables.size() == 1
                ? syntax.template("count(*) >= 0")
                : syntax.template("count(_0) > 0 OR _1", mainTable().weight(), isSet(List.of()));
    }

    /** Adds the parts, once all their outputs have been asked for. */
    void finish(Function<PartKeys, SiteQueryDraft> partOf, SiteQueryCollector parts) {
        tables.forEach(table -> table.finish(
                partOf.apply(table.keys()), table.keys().all().isEmpty() && !partPlanner.isMainPartAligned(), parts));
    }

    /** The rows of all the finished tables, with the columns that have been asked for so far. */
    JsonNode table() {
        return subqueryTable(
                tables.stream()
                        .map(GroupTable::select)
                        .reduce(NodeFactory::unionByName)
                        .orElseThrow(),
                "_groups",
                List.of());
    }

    /** Each grouping set takes the value from its own part. */
    JsonNode ofEachSet(Function<GroupTable, JsonNode> value) {
        JsonNode choice = syntax.template("NULL");
        for (List<JsonNode> set : selection.groupingSets()) {
            choice = syntax.template(
                    "if(_0, _1, _2)", isSet(set), value.apply(tables.get(partPlanner.shareOfSet(set))), choice);
        }
        return choice;
    }

    private JsonNode isSet(List<JsonNode> set) {
        return selection.groups().stream()
                .map(group -> syntax.template(
                        set.stream().anyMatch(member -> same(member, group)) ? "grouping(_0) = 0" : "grouping(_0) = 1",
                        groupOf(group).orElseThrow()))
                .reduce(syntax.template("true"), (left, right) -> syntax.template("_0 AND _1", left, right));
    }

    private Optional<SiteAggregate> asTotal(JsonNode call) {
        return partPlanner.asTotal(call, partPlanner.shares().get(shareOf(call)));
    }

    private WeightedAggregates weighted(JsonNode call) {
        return new WeightedAggregates(
                read,
                predicates,
                tables.get(shareOf(call)),
                Optional.of(groups()).filter(_ -> selection.hasPlainGroups()));
    }

    private int shareOf(JsonNode call) {
        return Lists.placeWhere(
                partPlanner.shares(), share -> share.calls().stream().anyMatch(own -> same(own, call)));
    }

    private int placeOf(JsonNode expression) {
        return Lists.placeWhere(selection.groups(), group -> same(group, expression));
    }

    private String nameOfGroup(int place) {
        return read.records().alias() + "_g" + place;
    }
}
