package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.aliased;
import static skycube.outer.tree.NodeFactory.allOf;
import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.ascending;
import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.modified;
import static skycube.outer.tree.NodeFactory.noTable;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.subqueryTable;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.NodeFactory;

/** Writes the outer SQL of an aggregation: the same SELECT, but over {@link GroupTableUnion} in the records' place. */
final class OuterAggregationWriter {
    private final DuckDbSyntaxService syntax;
    private final GroupTableUnion tables;
    private final Selection selection;
    private final UnaryOperator<JsonNode> cutSubqueries;
    private final List<JsonNode> groups;

    /** @param selection its aggregates are formulas wherever they can be */
    OuterAggregationWriter(
            DuckDbSyntaxService syntax,
            GroupTableUnion tables,
            Selection selection,
            UnaryOperator<JsonNode> cutSubqueries) {
        this.syntax = syntax;
        this.tables = tables;
        this.selection = selection;
        this.cutSubqueries = cutSubqueries;
        groups = tables.groups();
    }

    /**
     * The SELECT without its table, which can be finished once this has asked for its columns.
     *
     * @param dropsLimit whether all the part's rows are shown, which are more than the LIMIT while some are in doubt
     */
    JsonNode draft(ClausePushdown clausePushdown, boolean dropsLimit, boolean hasRowColumn) {
        JsonNode row = syntax.template("min(_0)", tables.mainTable().row());
        List<JsonNode> items = selection.items().stream()
                .map(item -> aliased(item(item.value()), item.name()))
                .toList();
        selection.laterOrder().forEach(this::overTable);
        ObjectNode select = selectFrom(
                Lists.concat(items, hasRowColumn ? List.of(aliased(row, CutQuery.ROW_COLUMN)) : List.of()), noTable());
        select.set("group_expressions", array(groups));
        select.set("group_sets", selection.groupSets());
        select.set(
                "having",
                allOf(Lists.concat(
                        clausePushdown.having().stream().map(this::overTable).toList(),
                        List.of(tables.isRealGroup(clausePushdown.prunes())))));
        select.set("qualify", selection.qualify().map(this::overTable).orElse(null));
        return modified(
                select,
                selection.distinct().map(this::overTable).map(this::withoutBareConstants),
                order(
                        clausePushdown.isOrdered() && selection.distinct().isEmpty()
                                ? List.of(ascending(row))
                                : selection.order().stream()
                                        .map(this::overTable)
                                        .toList()),
                selection.limit().filter(_ -> !dropsLimit).map(cutSubqueries));
    }

    /** @param further values of the groups to give after the draft's columns */
    JsonNode complete(JsonNode draft, List<JsonNode> further) {
        var items = new ArrayList<>(elements(draft.get("select_list")));
        further.forEach(value -> items.add(aliased(overTable(value), "_end" + items.size())));
        List<JsonNode> sorts = selection.laterOrder();
        IntStream.range(0, sorts.size())
                .forEach(place -> items.add(aliased(overTable(sorts.get(place).get("expression")), "_sort" + place)));
        JsonNode select = with(with(draft, "select_list", items), "from_table", tables.table());
        return sorts.isEmpty() ? select : sortedAgain(select, sorts);
    }

    /** In DISTINCT ON, DuckDB takes a bare integer for a column's place. */
    private JsonNode withoutBareConstants(JsonNode distinct) {
        List<JsonNode> terms = distinct.get("distinct_on_targets")
                .valueStream()
                .map(term -> Constant.isConstant(term) ? syntax.template("CAST(0 AS BIGINT)") : term)
                .toList();
        return with(distinct, "distinct_on_targets", terms);
    }

    /** Ties go by the groups. After DISTINCT or unnest, and between grouping sets, they go by all columns too. */
    private List<JsonNode> order(List<JsonNode> sorts) {
        List<JsonNode> asked = sorts.stream()
                .filter(sort -> !Constant.isConstant(sort.get("expression")))
                .toList();
        boolean isPlainDistinct = selection
                .distinct()
                .filter(distinct -> distinct.get("distinct_on_targets").isEmpty())
                .isPresent();
        if (isPlainDistinct) {
            return Lists.concat(
                    asked.stream()
                            .filter(sort -> !sort.has(RecordQueryFinder.BREAKS_TIES))
                            .toList(),
                    TieBreaker.byPlace(selection.items().size()));
        }
        boolean hasTiesLeft = !selection.hasPlainGroups() || !selection.treatsGroupsApart();
        return Stream.of(
                        asked,
                        groups.stream().map(NodeFactory::ascending).toList(),
                        TieBreaker.byPlace(hasTiesLeft ? selection.items().size() : 0))
                .flatMap(List::stream)
                .toList();
    }

    private JsonNode sortedAgain(JsonNode select, List<JsonNode> sorts) {
        ObjectNode star = (ObjectNode) syntax.template("*");
        var order = new ArrayList<JsonNode>();
        for (JsonNode sort : sorts) {
            star.withArray("exclude_list").add("_sort" + order.size());
            order.add(with(sort, "expression", columnRef("_sort" + order.size())));
        }
        return modified(
                selectFrom(List.of(star), subqueryTable(select, "_limited", List.of())),
                Optional.empty(),
                order,
                Optional.empty());
    }

    /** A constant is a group's only if it is a whole item, since grouping sets then make it null. */
    private JsonNode item(JsonNode value) {
        return tables.groupOf(value).orElseGet(() -> overTable(value));
    }

    private JsonNode overTable(JsonNode tree) {
        return rewrite(tree, node -> {
            if (node.has(GroupTable.OVER_TABLE)) {
                return node;
            }
            if (isQuery(node)) {
                return cutSubqueries.apply(rewrite(node, this::groupWithin));
            }
            return is(node, "TOTAL") || Builtins.isAggregate(node) ? tables.aggregate(node) : groupWithin(node);
        });
    }

    private @Nullable JsonNode groupWithin(JsonNode node) {
        return isExpression(node)
                ? tables.groupOf(node)
                        .filter(_ -> !Constant.isConstant(node)
                                || contains(node, part -> part.has(RecordQueryFinder.COLUMN_PLACE)))
                        .orElse(null)
                : null;
    }
}
