package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewriteChildren;
import static skycube.outer.tree.Trees.same;
import static skycube.outer.tree.Trees.texts;
import static skycube.outer.tree.Trees.visit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/**
 * Finds the {@link WindowTimeTests} of a query. It goes by names alone, whatever their scope, so no join, subquery or clause can hide a test.
 * It may take a test of another table for one of these windows. An instance is used once.
 */
final class WindowTimeTestFinder {
    static final String START = "window_start";
    private static final String END = "window_end";

    /** They stand for a value that is neither constant nor a window's time, and for one that follows from such a time in an unknown way. */
    private static final String OTHER = "_other";

    private static final String OF_A_TIME = "_of_a_time";

    private static final int MAX_CONDITIONS = 64;

    /** Names that stand for each other can double an expression many times. */
    private static final int MAX_NODES_SPELLED_OUT = 100_000;

    private final DuckDbSyntaxService syntax;
    private final TableName table;

    /** By each name that the query gives, the different expressions that have it. */
    private final Map<String, List<JsonNode>> meanings = new HashMap<>();

    private final Set<String> beingSpelled = new HashSet<>();
    private final Set<String> conditions = new LinkedHashSet<>();
    private int nodesSpelledOut;
    private boolean hasOthers;

    WindowTimeTestFinder(DuckDbSyntaxService syntax, TableName table) {
        this.syntax = syntax;
        this.table = table;
    }

    WindowTimeTests find(JsonNode query) {
        visit(query, this::noteNames);
        visit(query, node -> {
            if (isTest(node)) {
                examine(node);
            }
        });
        return hasOthers || conditions.size() > MAX_CONDITIONS
                ? new WindowTimeTests(List.of(), true)
                : new WindowTimeTests(List.copyOf(conditions), false);
    }

    private void noteNames(JsonNode node) {
        elements(node.path("select_list")).forEach(item -> note(aliasOf(item), item));
        List<String> names = Lists.concat(texts(node.path("column_name_alias")), texts(node.path("aliases")));
        List<JsonNode> items = is(node, "BASE_TABLE") && Normalizer.nameOf(node).equals(table)
                ? List.of(columnRef(START), columnRef(END))
                : names.isEmpty() ? List.of() : itemsOf(node);
        boolean hasStar = items.stream().anyMatch(item -> is(item, "STAR"));
        for (int place = 0; place < (hasStar ? names.size() : Math.min(names.size(), items.size())); place++) {
            note(names.get(place), hasStar ? columnRef(OF_A_TIME) : items.get(place));
        }
    }

    private static List<JsonNode> itemsOf(JsonNode subquery) {
        return Trees.find(
                        subquery.has("subquery") ? subquery.get("subquery") : subquery, node -> is(node, "SELECT_NODE"))
                .map(select -> elements(select.get("select_list")))
                .orElse(List.of());
    }

    private void note(String name, JsonNode value) {
        if (!name.isEmpty() && !nameOf(value).equals(lower(name))) {
            List<JsonNode> known = meanings.computeIfAbsent(lower(name), _ -> new ArrayList<>());
            if (known.stream().noneMatch(other -> same(other, value))) {
                known.add(value);
            }
        }
    }

    private static boolean isTest(JsonNode node) {
        return node.path("type").asText().startsWith("COMPARE_")
                || (isSubquery(node) && node.hasNonNull("child"))
                || functionOf(node)
                        .matches("!?~~[*~]?|\\^@|prefix|starts_with|contains|list_contains|regexp_(full_)?match(es)?");
    }

    private void examine(JsonNode test) {
        JsonNode spelled = isSubquery(test)
                ? syntax.template("_0 = _1", spelledOut(test.get("child")), valueOf(test))
                : rewriteChildren(test, this::spelling);
        List<String> columns = columnsIn(spelled);
        if (columns.stream().allMatch(OTHER::equals)
                || (spelled.has("left") && same(spelled.get("left"), spelled.get("right")))) {
            return;
        }
        if (columns.equals(List.of(START)) || columns.equals(List.of(END))) {
            conditions.add(syntax.printExpression(spelled));
        } else {
            hasOthers = true;
        }
    }

    /** That expression in terms of constants, a window's start and end, {@link #OTHER} and {@link #OF_A_TIME}. */
    private JsonNode spelledOut(JsonNode expression) {
        return Trees.rewrite(expression, this::spelling);
    }

    private @Nullable JsonNode spelling(JsonNode node) {
        if (Trees.isExpression(node) && ++nodesSpelledOut > MAX_NODES_SPELLED_OUT) {
            return columnRef(OF_A_TIME);
        }
        if (!Trees.isExpression(node) || Constant.isConstant(node)) {
            return null;
        }
        if (is(node, "COLUMN_REF")) {
            return meaningOf(nameOf(node));
        }
        if (isTest(node) || is(node, "STAR") || is(node, "POSITIONAL_REFERENCE")) {
            return columnRef(OTHER);
        }
        if (isSubquery(node)) {
            return node.path("subquery_type").asText().equals("SCALAR") ? valueOf(node) : columnRef(OTHER);
        }
        if (isWindow(node) || Builtins.isAggregate(node) || Trees.isUnnest(node)) {
            boolean picksOne = lower(node.path("function_name").asText())
                    .matches(
                            "min|max|first|last|any_value|arg_?(min|max)|(min|max)_by|(first|last|nth)_value|lag|lead");
            JsonNode picked = picksOne ? spelledOut(childrenOf(node).getFirst()) : columnRef(OTHER);
            return hasTime(picked) ? picked : columnRef(OTHER);
        }
        JsonNode spelled = rewriteChildren(node, this::spelling);
        boolean isLength = functionOf(node).matches("-|date_?(diff|sub)|age")
                && columnsIn(spelled).stream().sorted().toList().equals(List.of(END, START));
        return isLength ? columnRef(OTHER) : spelled;
    }

    private JsonNode valueOf(JsonNode subquery) {
        List<JsonNode> items = itemsOf(subquery);
        return items.size() == 1 ? spelledOut(items.getFirst()) : columnRef(OTHER);
    }

    private JsonNode meaningOf(String name) {

        if (!meanings.containsKey(name) || !beingSpelled.add(name)) {
            return columnRef(Set.of(START, END, OF_A_TIME).contains(name) ? name : OTHER);
        }
        List<JsonNode> spelled =
                meanings.get(name).stream().map(this::spelledOut).toList();
        beingSpelled.remove(name);
        boolean isTime =
                name.equals(START) || name.equals(END) || spelled.stream().anyMatch(WindowTimeTestFinder::hasTime);
        JsonNode first = spelled.getFirst();
        boolean isClear = spelled.stream().allMatch(one -> same(one, first)) && isTime == hasTime(first);
        return isClear ? first : columnRef(isTime ? OF_A_TIME : OTHER);
    }

    private static boolean hasTime(JsonNode spelled) {
        return contains(spelled, node -> is(node, "COLUMN_REF") && !nameOf(node).equals(OTHER));
    }

    private static List<String> columnsIn(JsonNode spelled) {
        var names = new ArrayList<String>();
        visit(spelled, node -> {
            if (is(node, "COLUMN_REF")) {
                names.add(nameOf(node));
            }
        });
        return names;
    }

    private static String nameOf(JsonNode node) {
        List<String> names = namesOf(node);
        return names.isEmpty() ? "" : lower(names.getLast());
    }
}
