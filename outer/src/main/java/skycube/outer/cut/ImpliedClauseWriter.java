package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.ascending;
import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.NodeFactory.orderBy;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.conjuncts;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/** Writes out the clauses that change no meaning, but show that a query needs no single record or order of records. */
final class ImpliedClauseWriter {
    private ImpliedClauseWriter() {}

    /** IN and EXISTS ask only which values there are. */
    static JsonNode withDistinct(JsonNode subquery) {
        String kind = subquery.get("subquery_type").asText();
        JsonNode select = subquery.at("/subquery/node");
        if (!kind.matches("ANY|EXISTS") || !canBeDistinct(select)) {
            return subquery;
        }
        boolean isStar = select.get("select_list").size() == 1 && is(select.at("/select_list/0"), "STAR");
        JsonNode values = kind.equals("EXISTS") && isStar ? with(select, "select_list", List.of(integer(1))) : select;
        return with(subquery, "subquery", with(subquery.get("subquery"), "node", distinct(values)));
    }

    /** So do INTERSECT and EXCEPT, of both their sides. */
    static JsonNode withDistinctSides(JsonNode query) {
        if (!query.path("setop_type").asText().matches("INTERSECT|EXCEPT")
                || query.get("setop_all").asBoolean()) {
            return query;
        }
        UnaryOperator<JsonNode> side = select -> canBeDistinct(select) ? distinct(select) : select;
        return with(with(query, "left", side.apply(query.get("left"))), "right", side.apply(query.get("right")));
    }

    private static boolean canBeDistinct(JsonNode select) {
        return is(select, "SELECT_NODE")
                && select.get("modifiers").isEmpty()
                && !RecordQueryFinder.aggregates(select)
                && contains(select, Normalizer::isRecords);
    }

    private static JsonNode distinct(JsonNode select) {
        ObjectNode distinct = JsonNodeFactory.instance.objectNode().put("type", "DISTINCT_MODIFIER");
        distinct.putArray("distinct_on_targets");
        return with(select, "modifiers", List.of(distinct));
    }

    /** Tools learn a table's columns by a WHERE that is never true, which is as good as a LIMIT of 0. */
    static JsonNode withLimit(JsonNode query, DuckDbSyntaxService syntax) {
        boolean isEmpty = query.hasNonNull("where_clause")
                && query.get("modifiers").isEmpty()
                && !RecordQueryFinder.aggregates(query)
                && conjuncts(query.get("where_clause")).stream()
                        .flatMap(term -> syntax.evaluate(term).stream())
                        .anyMatch(new Constant("BOOLEAN", "false")::equals);
        return isEmpty
                ? with(query, "modifiers", syntax.parse("SELECT 1 LIMIT 0").get("modifiers"))
                : query;
    }

    /** DuckDB's parser turns {@code list(x ORDER BY x)} into {@code list_sort(list(x))}, and the list is given its order back. */
    static JsonNode withOrder(JsonNode listSort) {
        var arguments = new ArrayList<>(childrenOf(listSort));
        JsonNode list = arguments.getFirst();
        if (functionOf(list).matches("list|array_agg")
                && RecordExpressionCheck.needsOrder(list)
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
