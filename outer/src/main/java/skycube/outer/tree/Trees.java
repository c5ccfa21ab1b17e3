package skycube.outer.tree;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads, searches and copies syntax trees. */
public final class Trees {
    /**
     * Aliases, WITH and macros can double a tree with each use, so its size is limited as it grows. A shared branch counts once for each
     * use, since printing copies it. This is room for 120,000 nodes, or for texts of 2 million letters.
     */
    private static final int MAX_BYTES = 8 << 20;

    /** About what a node takes as JSON, with the names of its members and its short texts. */
    private static final int NODE_BYTES = 64;

    private static final int SHORT_TEXT = 32;

    /** So many copies of a text exist at once while it is printed and sent. */
    private static final int TEXT_COPIES = 4;

    private static final int MAX_DEPTH = 600;

    /** Gives a node's replacement, or null to have its children visited. */
    public interface Rule {
        @Nullable
        JsonNode apply(JsonNode node);
    }

    private Trees() {}

    public static boolean is(JsonNode node, String type) {
        return node.path("type").asText().equals(type);
    }

    public static boolean isExpression(JsonNode node) {
        return node.has("class");
    }

    /** Whether it is a SELECT, a set operation or a recursive query. */
    public static boolean isQuery(JsonNode node) {
        return node.has("cte_map");
    }

    public static boolean isWindow(JsonNode node) {
        return node.path("class").asText().equals("WINDOW");
    }

    public static boolean isSubquery(JsonNode node) {
        return node.path("class").asText().equals("SUBQUERY");
    }

    public static boolean isUnnest(JsonNode node) {
        return functionOf(node).equals("unnest") || functionOf(node).equals("unlist");
    }

    /** The name of the function or operator that it calls. It is empty for any other node, and for a window function. */
    public static String functionOf(JsonNode node) {
        return is(node, "FUNCTION") ? lower(node.get("function_name").asText()) : "";
    }

    public static List<JsonNode> childrenOf(JsonNode node) {
        return elements(node.path("children"));
    }

    public static List<JsonNode> elements(JsonNode array) {
        return array.valueStream().toList();
    }

    public static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    /** The parts of a column's name. The list is empty for any other node. */
    public static List<String> namesOf(JsonNode node) {
        return texts(node.path("column_names"));
    }

    public static String aliasOf(JsonNode node) {
        return node.path("alias").asText();
    }

    /** The name by which a query refers to a table of its FROM clause. */
    public static String tableAliasOf(JsonNode table) {
        return aliasOf(table).isEmpty() ? table.path("table_name").asText() : aliasOf(table);
    }

    public static Optional<JsonNode> member(JsonNode node, String name) {
        return node.hasNonNull(name) ? Optional.of(node.get(name)) : Optional.empty();
    }

    /** @param type such as {@code LIMIT_MODIFIER} */
    public static Optional<JsonNode> modifier(JsonNode query, String type) {
        return query.get("modifiers").valueStream().filter(one -> is(one, type)).findFirst();
    }

    public static Optional<JsonNode> limitOf(JsonNode query) {
        return modifier(query, "LIMIT_MODIFIER").or(() -> modifier(query, "LIMIT_PERCENT_MODIFIER"));
    }

    public static List<JsonNode> sortsOf(JsonNode query) {
        return modifier(query, "ORDER_MODIFIER")
                .map(order -> elements(order.get("orders")))
                .orElse(List.of());
    }

    public static boolean hasNullsFirst(JsonNode sort) {
        return sort.get("null_order").asText().equals("NULLS FIRST");
    }

    /** The name of the type that a CAST gives, without its precision. It is empty for any other node. */
    public static String castTypeOf(JsonNode node) {
        return node.at("/cast_type/id").asText();
    }

    /** The terms of an AND, or else the condition itself. */
    public static List<JsonNode> conjuncts(JsonNode condition) {
        return is(condition, "CONJUNCTION_AND")
                ? childrenOf(condition).stream()
                        .flatMap(term -> conjuncts(term).stream())
                        .toList()
                : List.of(condition);
    }

    public static String lower(String name) {
        return name.toLowerCase(Locale.ROOT);
    }

    /** The first such node, from the top down. */
    public static Optional<JsonNode> find(JsonNode tree, Predicate<JsonNode> test) {
        return find(tree, test, _ -> true);
    }

    /** As {@link #find}, but it does not look into subqueries. */
    public static Optional<JsonNode> findOwn(JsonNode tree, Predicate<JsonNode> test) {
        return find(tree, test, node -> !isQuery(node));
    }

    public static boolean contains(JsonNode tree, Predicate<JsonNode> test) {
        return find(tree, test).isPresent();
    }

    public static boolean containsOwn(JsonNode tree, Predicate<JsonNode> test) {
        return findOwn(tree, test).isPresent();
    }

    public static void visit(JsonNode tree, Consumer<JsonNode> visitor) {
        if (tree.isObject()) {
            visitor.accept(tree);
        }
        tree.forEach(child -> visit(child, visitor));
    }

    /** As {@link #visit}, but it does not look into subqueries. */
    public static void visitOwn(JsonNode tree, Consumer<JsonNode> visitor) {
        if (tree.isObject() && !isQuery(tree)) {
            visitor.accept(tree);
        }
        if (!isQuery(tree)) {
            tree.forEach(child -> visitOwn(child, visitor));
        }
    }

    /** A copy with the rule's replacements, from the top down. A replaced expression keeps its alias. */
    public static JsonNode rewrite(JsonNode tree, Rule rule) {
        if (tree.isArray()) {
            ArrayNode copy = JsonNodeFactory.instance.arrayNode();
            tree.forEach(element -> copy.add(rewrite(element, rule)));
            return copy;
        }
        if (!tree.isObject()) {
            return tree;
        }
        if (rule.apply(tree) instanceof JsonNode replacement) {
            return isExpression(tree) ? NodeFactory.aliased(replacement, aliasOf(tree)) : replacement;
        }
        return rewriteChildren(tree, rule);
    }

    public static ObjectNode rewriteChildren(JsonNode node, Rule rule) {
        ObjectNode copy = JsonNodeFactory.instance.objectNode();
        node.forEachEntry((name, child) -> copy.set(name, rewrite(child, rule)));
        return copy;
    }

    /** Whether two expressions are equal but for their places and their own aliases. */
    public static boolean same(JsonNode one, JsonNode other) {
        return equalButForPlaces(NodeFactory.aliased(one, ""), NodeFactory.aliased(other, ""));
    }

    /** Whether each of the wanted nodes is the {@linkplain #same same} as one of the others. */
    public static boolean hasAll(List<JsonNode> nodes, List<JsonNode> wanted) {
        return wanted.stream().allMatch(node -> nodes.stream().anyMatch(one -> same(one, node)));
    }

    /** @throws UnsupportedQueryException if the tree is too large */
    public static <T extends JsonNode> T ofBoundedSize(T tree) {
        var _ = sizeOf(tree, MAX_BYTES);
        return tree;
    }

    /** @throws UnsupportedQueryException if it takes more bytes than that */
    static int sizeOf(JsonNode tree, int maxBytes) {
        int left = roomLeft(tree, maxBytes, MAX_DEPTH);
        if (left < 0) {
            throw new UnsupportedQueryException(
                    0,
                    "the query is too large or too deep once its aliases, WITH and macros are spelled out; split it");
        }
        return maxBytes - left;
    }

    private static Optional<JsonNode> find(JsonNode tree, Predicate<JsonNode> test, Predicate<JsonNode> mayEnter) {
        if (!tree.isContainerNode() || !mayEnter.test(tree)) {
            return Optional.empty();
        }
        Optional<JsonNode> found = tree.isObject() && test.test(tree) ? Optional.of(tree) : Optional.empty();
        for (Iterator<JsonNode> children = tree.iterator(); found.isEmpty() && children.hasNext(); ) {
            found = find(children.next(), test, mayEnter);
        }
        return found;
    }

    private static boolean equalButForPlaces(JsonNode one, JsonNode other) {
        if (one.isArray()) {
            return one.size() == other.size()
                    && IntStream.range(0, one.size()).allMatch(i -> equalButForPlaces(one.get(i), other.path(i)));
        }
        return !one.isObject()
                ? one.equals(other)
                : one.propertyStream()
                        .allMatch(field -> field.getKey().equals("query_location")
                                || equalButForPlaces(field.getValue(), other.path(field.getKey())));
    }

    private static int roomLeft(JsonNode tree, int bytes, int depth) {
        int left = depth == 0 ? -1 : bytes - (tree.isContainerNode() ? NODE_BYTES : 0);
        for (Iterator<JsonNode> children = tree.iterator(); left >= 0 && children.hasNext(); ) {
            JsonNode child = children.next();
            left = child.isTextual() && (tree.isArray() || child.asText().length() > SHORT_TEXT)
                    ? left - TEXT_COPIES * printedBytes(child.asText())
                    : roomLeft(child, left, depth - 1);
        }
        return left;
    }

    /** JSON escapes a control character in six bytes, and quotes are doubled. */
    private static int printedBytes(String text) {
        return 1
                + text.chars()
                        .map(c -> c < ' ' ? 6 : c > '~' ? 3 : c == '"' || c == '\'' || c == '\\' ? 2 : 1)
                        .sum();
    }
}
