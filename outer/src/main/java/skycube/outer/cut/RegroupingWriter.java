package skycube.outer.cut;

import static skycube.outer.tree.Nodes.aliased;
import static skycube.outer.tree.Nodes.allOf;
import static skycube.outer.tree.Nodes.array;
import static skycube.outer.tree.Nodes.ascending;
import static skycube.outer.tree.Nodes.columnRef;
import static skycube.outer.tree.Nodes.modified;
import static skycube.outer.tree.Nodes.noTable;
import static skycube.outer.tree.Nodes.selectFrom;
import static skycube.outer.tree.Nodes.subqueryTable;
import static skycube.outer.tree.Nodes.with;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.outer.cut.Relation.Selection;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Constant;
import skycube.outer.tree.Nodes;
import skycube.outer.tree.SqlEngine;

/** Writes the outer SQL of an aggregation: the same SELECT, but over a {@link GroupTable} in the records' place. */
final class RegroupingWriter {
    private final SqlEngine engine;
    private final GroupTable table;
    private final Selection selection;
    private final UnaryOperator<JsonNode> cutSubqueries;
    private final List<JsonNode> groups;
    private final WeightedAggregates weighted;

    /** @param selection its aggregates are formulas wherever they can be */
    RegroupingWriter(
            Read read,
            RecordTests tests,
            GroupTable table,
            Selection selection,
            UnaryOperator<JsonNode> cutSubqueries) {
        this.table = table;
        this.selection = selection;
        this.cutSubqueries = cutSubqueries;
        engine = read.engine();
        groups = selection.groups().stream().map(table::value).toList();
        weighted =
                new WeightedAggregates(read, tests, table, Optional.of(groups).filter(_ -> selection.hasPlainGroups()));
    }

    boolean needsEachRecord(JsonNode call) {
        return weighted.needsEachRecord(call);
    }

    /**
     * @param dropsLimit whether all the part's rows are shown, which are more than the LIMIT while some are in doubt
     * @param from gives the table, once all its columns have been asked for
     */
    JsonNode select(Folding folding, boolean dropsLimit, boolean hasRowColumn, Supplier<JsonNode> from) {
        JsonNode row = engine.template("min(_0)", table.row());
        List<JsonNode> items = selection.items().stream()
                .map(item -> aliased(item(item.value()), item.name()))
                .toList();
        boolean sortsAgain = !selection.laterOrder().isEmpty();
        List<JsonNode> later =
                selection.laterOrder().stream().map(this::overTable).toList();
        List<JsonNode> hidden = Lists.concat(
                hasRowColumn ? List.of(aliased(row, Cut.ROW_COLUMN)) : List.of(),
                IntStream.range(0, later.size())
                        .mapToObj(place -> aliased(later.get(place).get("expression"), "_sort" + place))
                        .toList());
        ObjectNode select = selectFrom(Lists.concat(items, hidden), noTable());
        select.set("group_expressions", array(groups));
        select.set("group_sets", selection.groupSets());
        // HAVING also makes a SELECT of constants an aggregation.
        select.set(
                "having",
                allOf(Lists.concat(
                        folding.having().stream().map(this::overTable).toList(),
                        List.of(engine.template("count(*) >= 0")))));
        select.set("qualify", selection.qualify().map(this::overTable).orElse(null));
        select = modified(
                select,
                selection.distinct().map(this::overTable),
                order(
                        folding.isOrdered() && selection.distinct().isEmpty()
                                ? List.of(ascending(row))
                                : selection.order().stream()
                                        .map(this::overTable)
                                        .toList()),
                selection.limit().filter(_ -> !dropsLimit).map(cutSubqueries));
        select.set("from_table", from.get());
        return sortsAgain ? sortedAgain(select, later) : select;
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
                            .filter(sort -> !sort.has(Analyzer.BREAKS_TIES))
                            .toList(),
                    Ties.byPlace(selection.items().size()));
        }
        boolean hasTiesLeft = !selection.hasPlainGroups() || !selection.treatsGroupsApart();
        return Stream.of(
                        asked,
                        groups.stream().map(Nodes::ascending).toList(),
                        Ties.byPlace(hasTiesLeft ? selection.items().size() : 0))
                .flatMap(List::stream)
                .toList();
    }

    private JsonNode sortedAgain(JsonNode select, List<JsonNode> sorts) {
        ObjectNode star = (ObjectNode) engine.template("*");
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
        return groupOf(value).orElseGet(() -> overTable(value));
    }

    private JsonNode overTable(JsonNode tree) {
        return rewrite(tree, node -> {
            if (isQuery(node)) {
                return cutSubqueries.apply(rewrite(node, this::groupWithin));
            }
            if (Total.of(node).orElse(null) instanceof Total total) {
                return merged(total);
            }
            return Builtins.isAggregate(node) ? weighted.of(node) : groupWithin(node);
        });
    }

    private @Nullable JsonNode groupWithin(JsonNode node) {
        return isExpression(node)
                ? groupOf(node).filter(_ -> !Constant.isConstant(node)).orElse(null)
                : null;
    }

    private Optional<JsonNode> groupOf(JsonNode expression) {
        return IntStream.range(0, groups.size())
                .filter(place -> same(selection.groups().get(place), expression))
                .mapToObj(groups::get)
                .findFirst();
    }

    /** A total that cannot be merged belongs to an aligned part, where each group has one row. */
    private JsonNode merged(Total total) {
        JsonNode column = table.total(total);
        if (!total.merge().equals("sum")) {
            return engine.template(total.merge().equals("max") ? "max(_0)" : "min(_0)", column);
        }
        JsonNode sum = weighted.sumOnce(column);
        return total.isCount() ? engine.template("CAST(coalesce(_0, 0) AS BIGINT)", sum) : sum;
    }
}
