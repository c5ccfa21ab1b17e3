package skycube.outer.cut;

import static skycube.outer.tree.Nodes.ascending;
import static skycube.outer.tree.Nodes.integer;
import static skycube.outer.tree.Nodes.orderBy;
import static skycube.outer.tree.Nodes.with;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import skycube.outer.tree.Constant;

/** Writes out the clauses that change no meaning, but show that a query needs no single record or order of records. */
final class ImpliedClauses {
    private ImpliedClauses() {}

    /** IN and EXISTS ask only which values there are. */
    static JsonNode withDistinct(JsonNode subquery) {
        String kind = subquery.get("subquery_type").asText();
        JsonNode select = subquery.at("/subquery/node");
        if (!kind.matches("ANY|EXISTS")
                || !is(select, "SELECT_NODE")
                || !select.get("modifiers").isEmpty()
                || Analyzer.aggregates(select)
                || !contains(select, Normalizer::isRecords)) {
            return subquery;
        }
        boolean isStar = select.get("select_list").size() == 1 && is(select.at("/select_list/0"), "STAR");
        JsonNode values = kind.equals("EXISTS") && isStar ? with(select, "select_list", List.of(integer(1))) : select;
        ObjectNode distinct = JsonNodeFactory.instance.objectNode().put("type", "DISTINCT_MODIFIER");
        distinct.putArray("distinct_on_targets");
        return with(
                subquery,
                "subquery",
                with(subquery.get("subquery"), "node", with(values, "modifiers", List.of(distinct))));
    }

    /** DuckDB's parser turns {@code list(x ORDER BY x)} into {@code list_sort(list(x))}, and the list is given its order back. */
    static JsonNode withOrder(JsonNode listSort) {
        var arguments = new ArrayList<>(childrenOf(listSort));
        JsonNode list = arguments.getFirst();
        if (functionOf(list).matches("list|array_agg")
                && RecordRules.needsOrder(list)
                && !Constant.isConstant(list.get("children"))) {
            arguments.set(
                    0,
                    with(
                            list,
                            "order_bys",
                            orderBy(List.of(ascending(childrenOf(list).getFirst())))));
        }
        return with(listSort, "children", arguments);
    }
}
