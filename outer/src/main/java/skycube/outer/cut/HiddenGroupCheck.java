package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.Trees.castTypeOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.modifier;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.same;
import static skycube.outer.tree.Trees.visit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import skycube.outer.cut.ColumnLineage.Select;
import skycube.outer.tree.Constant;

/**
 * Finds out whether a query leaves out a term that its rows are grouped by, so that its keys cannot tell all rows apart. A term need
 * not be shown if it follows from those that are: as a function of them, by an equality, or as a column of a lookup that they pick a row of.
 */
record HiddenGroupCheck(ColumnLineage lineage, Map<TableName, TableCatalog.Entry> tables) {
    /** @param isKey for each of the query's columns */
    boolean hidesGroup(JsonNode query, List<Boolean> isKey) {
        List<ColumnLineage.Output> outputs = lineage.outputsOf(query).orElse(List.of());
        if (outputs.size() != isKey.size()) {
            return !isKey.contains(true)
                    && contains(query, node -> !node.path("group_expressions").isEmpty());
        }
        List<ColumnLineage.Definition> shown = IntStream.range(0, outputs.size())
                .filter(isKey::get)
                .boxed()
                .flatMap(place -> outputs.get(place).definitions().stream())
                .toList();
        return hides(query, shown);
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean hides(JsonNode query, List<ColumnLineage.Definition> shown) {
        if (is(query, "SET_OPERATION_NODE")) {
            boolean isUnion = query.get("setop_type").asText().startsWith("UNION");
            boolean isAllShown = !query.get("setop_all").asBoolean()
                    && lineage.outputsOf(query).stream()
                            .flatMap(List::stream)
                            .flatMap(output -> output.definitions().stream())
                            .allMatch(one -> shown.stream().anyMatch(other -> other.value() == one.value()));
            return !isAllShown
                    && (hides(query.get("left"), shown)
                            || (isUnion && (shown.isEmpty() || hides(query.get("right"), shown))));
        }
        if (!is(query, "SELECT_NODE") && !is(query, "PIVOT")) {
            return false;
        }
        Select select = lineage.selectOf(query);
        List<JsonNode> known = following(
                shown.stream()
                        .filter(one -> one.select() == select)
                        .map(ColumnLineage.Definition::value)
                        .toList(),
                select);
        boolean isDistinct =
                isQuery(query) && modifier(query, "DISTINCT_MODIFIER").isPresent();
        if (isDistinct && select.items().stream().allMatch(item -> follows(item.value(), known))) {
            return false;
        }
        List<ColumnLineage.Definition> within = known.stream()
                .flatMap(value -> lineage.inputOf(value).stream())
                .flatMap(input -> input.definitions().stream())
                .toList();
        return select.groups()
                .map(groups -> !groups.stream().allMatch(group -> followsWithLookups(group, known, select)))
                .orElseGet(() -> ColumnLineage.tablesOf(query.path(isQuery(query) ? "from_table" : "source"))
                        .filter(ColumnLineage::readsRecords)
                        .map(table -> is(table, "PIVOT") ? table : table.at("/subquery/node"))
                        .anyMatch(inner -> lineage.outputsOf(inner).isPresent() && hides(inner, within)));
    }

    /** Those values, and the ones that can be read off them or are equal to one. */
    private List<JsonNode> following(List<JsonNode> shown, Select select) {
        var known = new ArrayList<JsonNode>();
        shown.forEach(value -> addWithOperand(value, known));
        for (int before = -1; before < known.size(); ) {
            before = known.size();
            for (JsonNode test : Lists.<JsonNode>concat(select.joinConditions(), select.where())) {
                if ((is(test, "COMPARE_EQUAL") || is(test, "COMPARE_NOT_DISTINCT_FROM"))
                        && follows(test.get("left"), known) != follows(test.get("right"), known)) {
                    known.add(test.get(follows(test.get("left"), known) ? "right" : "left"));
                }
            }
        }
        return known;
    }

    /** A label that is put together from values, or that only names their null, is taken to show them. */
    private static void addWithOperand(JsonNode value, List<JsonNode> known) {
        known.add(value);

        if (castTypeOf(value).equals("VARCHAR")) {
            addWithOperand(value.get("child"), known);
        } else if (functionOf(value).matches("\\|\\||concat(_ws)?") || is(value, "OPERATOR_COALESCE")) {
            childrenOf(value).forEach(operand -> addWithOperand(operand, known));
        }
    }

    private boolean follows(JsonNode value, List<JsonNode> known) {
        return Constant.isConstant(rewrite(
                value,
                node -> isExpression(node) && known.stream().anyMatch(one -> same(one, node)) ? integer(0) : null));
    }

    private boolean isUnique(ColumnLineage.Input column) {
        return is(column.table(), "BASE_TABLE")
                && tables.get(Normalizer.nameOf(column.table())) instanceof TableCatalog.Entry table
                && table.isUnique(table.columns().get(column.place()).name());
    }

    /** As {@link #follows}, and a lookup's columns all follow from those that it is joined by, or from one without duplicates. */
    @SuppressWarnings("ReferenceEquality")
    private boolean followsWithLookups(JsonNode group, List<JsonNode> known, Select select) {
        var joinedByOthers = new ArrayList<JsonNode>();
        Lists.<JsonNode>concat(select.joinConditions(), select.where()).stream()
                .filter(test -> contains(
                        test,
                        node -> lineage.inputOf(node)
                                .filter(input -> ColumnLineage.readsRecords(input.table()))
                                .isPresent()))
                .filter(test -> is(test, "COMPARE_EQUAL") && !follows(test, known))
                .forEach(test -> visit(
                        test, node -> lineage.inputOf(node).ifPresent(input -> joinedByOthers.add(input.table()))));
        List<JsonNode> lookups = known.stream()
                .flatMap(value -> lineage.inputOf(value).stream())
                .filter(input -> isUnique(input) || joinedByOthers.stream().noneMatch(other -> other == input.table()))
                .filter(ColumnLineage.Input::isOfLookup)
                .map(ColumnLineage.Input::table)
                .toList();
        return follows(
                rewrite(
                        group,
                        node -> lineage.inputOf(node)
                                .filter(input -> lookups.stream().anyMatch(table -> table == input.table()))
                                .map(_ -> integer(0))
                                .orElse(null)),
                known);
    }
}
