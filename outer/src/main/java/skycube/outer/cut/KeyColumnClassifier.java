package skycube.outer.cut;

import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.texts;
import static skycube.outer.tree.Trees.visit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import skycube.duckdb.TypedColumn;
import skycube.outer.tree.Builtins;

/**
 * Tells the columns that say which row a row is from those that are computed from totals, in a query of any shape. It goes by
 * names alone, and in doubt takes a column for a computed one, which costs only its use as a label.
 */
final class KeyColumnClassifier {
    private final Set<String> computed = new HashSet<>();
    private boolean hasUnknownNames;

    KeyColumnClassifier(JsonNode query) {
        for (int known = -1; known < computed.size(); ) {
            known = computed.size();
            visit(query, this::learnFrom);
        }
    }

    /** @param query the whole one, with its columns' names */
    List<Boolean> of(JsonNode query, List<TypedColumn> columns) {
        return IntStream.range(0, columns.size())
                .mapToObj(place -> !computed.contains(lower(columns.get(place).name()))
                        && !isComputedAt(place, query)
                        && !(hasUnknownNames && !columns.get(place).type().equals("VARCHAR")))
                .toList();
    }

    private void learnFrom(JsonNode node) {
        hasUnknownNames |= is(node, "PIVOT")
                || (is(node, "STAR")
                        && (node.get("columns").asBoolean()
                                || !node.get("replace_list").isEmpty()
                                || !node.path("rename_list").isEmpty()));
        for (int place = 0; isQuery(node) && place < itemsOf(node).size(); place++) {
            JsonNode item = itemsOf(node).get(place);
            if (isComputedAt(place, node) && !is(item, "STAR")) {
                computed.add(lower(
                        !aliasOf(item).isEmpty()
                                ? aliasOf(item)
                                : String.join(
                                        ".",
                                        namesOf(item).stream()
                                                .skip(Math.max(0, namesOf(item).size() - 1))
                                                .toList())));
            }
        }
        List<String> aliases = texts(node.path("column_name_alias"));
        for (int place = 0; node.has("subquery") && place < aliases.size(); place++) {
            if (isComputedAt(place, node.at("/subquery/node"))) {
                computed.add(lower(aliases.get(place)));
            }
        }
    }

    private static List<JsonNode> itemsOf(JsonNode query) {
        return query.has("left") ? itemsOf(query.get("left")) : elements(query.path("select_list"));
    }

    private boolean isComputedAt(int place, JsonNode query) {
        if (query.has("left")) {
            return isComputedAt(place, query.get("left")) || isComputedAt(place, query.get("right"));
        }
        List<JsonNode> items = itemsOf(query);
        if (items.stream().anyMatch(item -> is(item, "STAR"))) {
            JsonNode inner = query.at("/from_table/subquery/node");
            hasUnknownNames |= items.size() > 1
                    || !isQuery(inner)
                    || !items.getFirst().get("exclude_list").isEmpty();
            return isQuery(inner) && isComputedAt(place, inner);
        }
        return place < items.size()
                && contains(
                        items.get(place),
                        node -> Builtins.isAggregate(node)
                                || isWindow(node)
                                || isSubquery(node)
                                || namesOf(node).stream()
                                        .anyMatch(name -> computed.contains(lower(name)) || name.contains("(")));
    }
}
