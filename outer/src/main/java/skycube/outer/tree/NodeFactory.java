package skycube.outer.tree;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the nodes of syntax trees. A new node shares its children with their other parents. */
public final class NodeFactory {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

    private NodeFactory() {}

    /** A copy of the node with another member. Null stands for JSON's. */
    public static ObjectNode with(JsonNode node, String name, @Nullable JsonNode value) {
        return JSON.objectNode().<ObjectNode>setAll((ObjectNode) node).set(name, value);
    }

    public static ObjectNode with(JsonNode node, String name, String text) {
        return with(node, name, JSON.textNode(text));
    }

    public static ObjectNode with(JsonNode node, String name, List<? extends JsonNode> values) {
        return with(node, name, array(values));
    }

    public static JsonNode aliased(JsonNode node, String alias) {
        return Trees.aliasOf(node).equals(alias) ? node : with(node, "alias", alias);
    }

    public static ArrayNode array(List<? extends JsonNode> values) {
        return JSON.arrayNode().addAll(values);
    }

    public static JsonNode columnRef(String... names) {
        ObjectNode node = expression("COLUMN_REF", "COLUMN_REF");
        Stream.of(names).forEach(node.putArray("column_names")::add);
        return node;
    }

    public static JsonNode integer(int value) {
        ObjectNode node = expression("CONSTANT", "VALUE_CONSTANT");
        ObjectNode constant = node.putObject("value");
        constant.putObject("type").put("id", "INTEGER").putNull("type_info");
        constant.put("is_null", false).put("value", value);
        return node;
    }

    /** @param type such as {@code COMPARE_EQUAL} */
    public static JsonNode comparison(String type, JsonNode left, JsonNode right) {
        return expression("COMPARISON", type).<ObjectNode>set("left", left).set("right", right);
    }

    /** The AND of those terms, or null if there are none. */
    public static @Nullable JsonNode allOf(List<JsonNode> terms) {
        return terms.size() <= 1
                ? terms.stream().findFirst().orElse(null)
                : expression("CONJUNCTION", "CONJUNCTION_AND").set("children", array(terms));
    }

    public static JsonNode ascending(JsonNode value) {
        return JSON.objectNode()
                .put("type", "ORDER_DEFAULT")
                .put("null_order", "ORDER_DEFAULT")
                .set("expression", value);
    }

    public static JsonNode orderBy(List<JsonNode> sorts) {
        return JSON.objectNode().put("type", "ORDER_MODIFIER").set("orders", array(sorts));
    }

    /** A query with those modifiers, of which an empty ORDER BY is left out. */
    public static ObjectNode modified(
            JsonNode query, Optional<JsonNode> distinct, List<JsonNode> sorts, Optional<JsonNode> limit) {
        Optional<JsonNode> order = sorts.isEmpty() ? Optional.empty() : Optional.of(orderBy(sorts));
        return with(
                query,
                "modifiers",
                Stream.of(distinct, order, limit).flatMap(Optional::stream).toList());
    }

    public static ObjectNode selectFrom(List<JsonNode> items, JsonNode table) {
        ObjectNode select = JSON.objectNode().put("type", "SELECT_NODE").put("aggregate_handling", "STANDARD_HANDLING");
        select.putObject("cte_map").putArray("map");
        Stream.of("modifiers", "group_expressions", "group_sets").forEach(select::putArray);
        return select.<ObjectNode>set("select_list", array(items)).set("from_table", table);
    }

    /** The rows of both queries. A column that only one of them has is null in the other's rows. */
    public static JsonNode unionByName(JsonNode left, JsonNode right) {
        ObjectNode union = JSON.objectNode()
                .put("type", "SET_OPERATION_NODE")
                .put("setop_type", "UNION_BY_NAME")
                .put("setop_all", true);
        union.putObject("cte_map").putArray("map");
        union.putArray("modifiers");
        return union.<ObjectNode>set("left", left).set("right", right);
    }

    /** The value of a query with one row and column. */
    public static JsonNode scalarSubquery(JsonNode query) {
        ObjectNode value = expression("SUBQUERY", "SUBQUERY")
                .put("subquery_type", "SCALAR")
                .put("comparison_type", "INVALID");
        value.putObject("subquery").set("node", query);
        return value;
    }

    public static JsonNode noTable() {
        return JSON.objectNode().put("type", "EMPTY");
    }

    public static ObjectNode namedTable(String name, String alias) {
        return JSON.objectNode()
                .put("type", "BASE_TABLE")
                .put("table_name", name)
                .put("alias", alias);
    }

    public static ObjectNode subqueryTable(JsonNode query, String alias, List<String> columnAliases) {
        ObjectNode table = JSON.objectNode().put("type", "SUBQUERY").put("alias", alias);
        table.putObject("subquery").set("node", query);
        columnAliases.forEach(table.putArray("column_name_alias")::add);
        return table;
    }

    private static ObjectNode expression(String kind, String type) {
        return JSON.objectNode().put("class", kind).put("type", type).put("alias", "");
    }
}
