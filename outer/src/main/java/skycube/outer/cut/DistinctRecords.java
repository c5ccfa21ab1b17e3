package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.NodeFactory.orderBy;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.NodeFactory;
import skycube.outer.tree.Trees;

/**
 * Writes a SELECT DISTINCT over records as an aggregation. A value that the groups do not decide is taken from the group's first record.
 *
 * @param groups the terms of DISTINCT ON, or else all the items
 * @param sorts those of ORDER BY. Records that tie in them go by the items, from left to right
 */
record DistinctRecords(DuckDbSyntaxService syntax, List<JsonNode> groups, List<Field> items, List<JsonNode> sorts) {
    List<Field> itemsOfGroups() {
        return items.stream()
                .map(item -> new Field(item.table(), item.name(), ofFirstRecord(item.value())))
                .toList();
    }

    List<JsonNode> sortsOfGroups() {
        return sorts.stream()
                .<JsonNode>map(sort -> with(sort, "expression", ofFirstRecord(sort.get("expression"))))
                .toList();
    }

    private JsonNode ofFirstRecord(JsonNode value) {
        if (followsFromGroups(value)) {
            return value;
        }
        List<JsonNode> order = orderWithinGroup();
        JsonNode leading = order.getFirst();
        return same(leading.get("expression"), value) && !Trees.hasNullsFirst(leading)
                ? syntax.template(is(leading, "DESCENDING") ? "max(_0)" : "min(_0)", value)
                : syntax.counted(with(syntax.template("first(_0)", value), "order_bys", orderBy(order)));
    }

    private List<JsonNode> orderWithinGroup() {
        List<JsonNode> ties = Field.values(items).stream()
                .filter(item -> sorts.stream().noneMatch(sort -> same(sort.get("expression"), item)))
                .map(NodeFactory::ascending)
                .toList();
        return Lists.concat(sorts, ties).stream()
                .filter(sort -> !followsFromGroups(sort.get("expression")))
                .toList();
    }

    private boolean followsFromGroups(JsonNode value) {
        return Constant.isConstant(rewrite(
                value,
                node -> isExpression(node) && groups.stream().anyMatch(group -> same(group, node))
                        ? integer(0)
                        : null));
    }
}
