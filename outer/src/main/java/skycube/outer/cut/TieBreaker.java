package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.ascending;
import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.NodeFactory.modified;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.limitOf;
import static skycube.outer.tree.Trees.modifier;
import static skycube.outer.tree.Trees.sortsOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.outer.tree.DuckDbSyntaxService;

/** Gives the rows of a query above the aggregations one order, so that both hubs show the same: ties go by all columns. */
record TieBreaker(DuckDbSyntaxService syntax) {
    static List<JsonNode> byPlace(int columns) {
        return IntStream.rangeClosed(1, columns)
                .mapToObj(place -> ascending(integer(place)))
                .toList();
    }

    /**
     * @param written the query as the user wrote it
     * @param cut the same over its parts
     * @param isWhole whether its rows are shown, so that their order matters even without ORDER BY or LIMIT
     */
    JsonNode broken(JsonNode written, JsonNode cut, boolean isWhole) {
        List<JsonNode> sorts = sortsOf(cut);
        boolean needsOrder = !sorts.isEmpty() || ((isWhole || limitOf(cut).isPresent()) && !isOrdered(written));
        if (!needsOrder || NameScope.isOrderByAll(sorts) || is(cut, "RECURSIVE_CTE_NODE")) {
            return cut;
        }
        int columns = syntax.describe(written).map(List::size).orElse(0);
        return modified(cut, modifier(cut, "DISTINCT_MODIFIER"), Lists.concat(sorts, byPlace(columns)), limitOf(cut));
    }

    /** DuckDB keeps a subquery's order through UNION ALL, and through a SELECT that hashes nothing. DISTINCT ON picks its rows in that order. */
    private boolean isOrdered(JsonNode query) {
        JsonNode inner = query.at("/from_table/subquery/node");
        boolean isUnionAll = query.path("setop_all").asBoolean()
                && query.path("setop_type").asText().startsWith("UNION");
        return !sortsOf(query).isEmpty()
                || (isUnionAll && (isOrdered(query.get("left")) || isOrdered(query.get("right"))))
                || (isQuery(inner)
                        && !RecordQueryFinder.aggregates(query)
                        && modifier(query, "DISTINCT_MODIFIER")
                                .filter(distinct ->
                                        distinct.get("distinct_on_targets").isEmpty())
                                .isEmpty()
                        && Stream.of("select_list", "where_clause")
                                .noneMatch(clause -> containsOwn(query.path(clause), this::mayShuffleRows))
                        && isOrdered(inner));
    }

    /** A subquery may, unless it is one value for all rows. */
    private boolean mayShuffleRows(JsonNode node) {
        return isSubquery(node)
                ? !node.get("subquery_type").asText().equals("SCALAR")
                        || syntax.describe(node.at("/subquery/node")).isEmpty()
                : isWindow(node) && !node.get("partitions").isEmpty();
    }
}
