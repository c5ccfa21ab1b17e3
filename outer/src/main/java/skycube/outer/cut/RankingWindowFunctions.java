package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.isUnnest;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.limitOf;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.NodeFactory;
import skycube.outer.tree.Trees;

/** Knows the window functions with which top lists are written, so that such a list need not have every group. */
record RankingWindowFunctions(DuckDbSyntaxService syntax, Selection selection) {
    private static final String RANKS = "row_number|rank|dense_rank|rank_dense";

    /** The same rows, with an ORDER BY for a sort by a rank, and a LIMIT for a test of {@code row_number()}. */
    Selection asOrderAndLimit() {
        if (selection.distinct().isPresent() || !selection.has(RankingWindowFunctions::isRank)) {
            return selection;
        }
        Selection untied = selection.rewritten(tree -> rewrite(
                tree,
                node -> isQuery(node)
                        ? node
                        : isRowNumber(node) ? with(node, "orders", untied(elements(node.get("orders")))) : null));
        List<JsonNode> order = untied.order().stream()
                .flatMap(sort -> isRank(sort.get("expression")) && !is(sort, "DESCENDING")
                        ? sort.at("/expression/orders").valueStream()
                        : Stream.of(sort))
                .toList();
        return untied.qualify()
                .filter(_ -> untied.limit().isEmpty())
                .flatMap(test -> limitOfTest(test)
                        .map(limit -> untied.withConditions(untied.having(), Optional.empty(), Optional.empty())
                                .withOrder(elements(test.at("/left/orders")), Optional.of(limit), untied(order))))
                .orElseGet(() -> untied.withOrder(order, untied.limit(), untied.laterOrder()));
    }

    /** Whether the first rows would be the same without all later groups. */
    boolean needsOnlyFirstGroups() {
        return selection.qualify().isEmpty()
                && selection.distinct().isEmpty()
                && !selection.has(node -> isUnnest(node) || (isWindow(node) && !looksOnlyBack(node)));
    }

    /** The aggregate over all records that a window function gives, as {@code sum(count(*)) OVER ()} gives {@code count(*)}. */
    Optional<JsonNode> grandTotalOf(JsonNode node) {
        return childrenOf(node).stream()
                .findFirst()
                .filter(call -> addsAllGroups(node) && NestedAggregationMerger.addsUp(call));
    }

    /** Whether it is a window function that sums a value over all the groups that have records. */
    boolean addsAllGroups(JsonNode node) {
        return isUnpartitioned(node, "sum")
                && selection.having().isEmpty()
                && selection.hasPlainGroups()
                && node.get("orders").isEmpty()
                && hasWholeFrame(node)
                && !node.get("distinct").asBoolean()
                && !node.hasNonNull("filter_expr");
    }

    private boolean looksOnlyBack(JsonNode window) {
        List<JsonNode> own = elements(window.get("orders"));
        List<JsonNode> ofRows = untied(selection.order());
        boolean endsAtRow = isRank(window)
                || (isUnpartitioned(window, "lag") && !window.hasNonNull("offset_expr"))
                || (isUnpartitioned(window, "sum|count|avg|min|max")
                        && frameOf(window).equals("UNBOUNDED_PRECEDING CURRENT_ROW_ROWS NO_OTHER"));
        return endsAtRow
                && own.size() <= ofRows.size()
                && IntStream.range(0, own.size()).allMatch(place -> isSameSort(own.get(place), ofRows.get(place)));
    }

    /** Ties go by the terms of GROUP BY. */
    private List<JsonNode> untied(List<JsonNode> sorts) {
        return Lists.concat(
                sorts,
                selection.groups().stream()
                        .filter(group -> !Constant.isConstant(group)
                                && sorts.stream().noneMatch(sort -> same(sort.get("expression"), group)))
                        .map(NodeFactory::ascending)
                        .toList());
    }

    private Optional<JsonNode> limitOfTest(JsonNode test) {
        if (!isRowNumber(test.path("left"))) {
            return Optional.empty();
        }
        JsonNode number = test.at("/right/value/value");
        int count = is(test, "COMPARE_LESSTHAN") ? number.asInt() - 1 : number.asInt();
        boolean keepsFirst = is(test, "COMPARE_LESSTHAN")
                || is(test, "COMPARE_LESSTHANOREQUALTO")
                || (is(test, "COMPARE_EQUAL") && count == 1);
        return keepsFirst
                        && count >= 0
                        && test.at("/right/value/type/id").asText().equals("INTEGER")
                ? limitOf(syntax.parse("SELECT 1 LIMIT " + count))
                : Optional.empty();
    }

    private static boolean isSameSort(JsonNode one, JsonNode other) {
        return same(one.get("expression"), other.get("expression"))
                && is(one, "DESCENDING") == is(other, "DESCENDING")
                && Trees.hasNullsFirst(one) == Trees.hasNullsFirst(other);
    }

    /** Whether it is a window function whose value may depend on the order of its rows, and that gives none itself. */
    static boolean takesRowsAsTheyCome(JsonNode node) {
        return isWindow(node)
                && node.get("orders").isEmpty()
                && !(isUnpartitioned(node, "sum|count(_star)?|avg|min|max") && hasWholeFrame(node));
    }

    /** For a window function without an ORDER BY. */
    private static boolean hasWholeFrame(JsonNode window) {
        return frameOf(window).matches("UNBOUNDED_PRECEDING (CURRENT_ROW_RANGE|UNBOUNDED_FOLLOWING) NO_OTHER");
    }

    /** Whether it numbers the rows from 1, of all groups or of each partition. */
    static boolean isAnyRank(JsonNode node) {
        return isWindow(node)
                && lower(node.get("function_name").asText()).matches(RANKS)
                && node.path("arg_orders").isEmpty();
    }

    private static boolean isRank(JsonNode node) {
        return isUnpartitioned(node, RANKS) && !node.get("orders").isEmpty();
    }

    private static boolean isRowNumber(JsonNode node) {
        return isRank(node) && isUnpartitioned(node, "row_number");
    }

    private static boolean isUnpartitioned(JsonNode node, String functions) {
        return isWindow(node)
                && lower(node.get("function_name").asText()).matches(functions)
                && node.get("partitions").isEmpty()
                && node.path("arg_orders").isEmpty();
    }

    private static String frameOf(JsonNode window) {
        return String.join(
                " ",
                Stream.of("start", "end", "exclude_clause")
                        .map(part -> window.path(part).asText())
                        .toList());
    }
}
