package skycube.outer.cut;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.outer.tree.Trees;
import skycube.outer.tree.UnsupportedQueryException;

/** Checks that each row of a query depends only on the records of its own group, so that it can be shown without the other rows. */
public final class SharingCheck {
    private SharingCheck() {}

    /** The refusal for a query that has that feature. */
    public static String refusalOf(String feature) {
        return "a query with " + feature + " cannot be shared, since one customer's rows would tell of the others'";
    }

    /**
     * Returns the place among the query's columns of each column of the records that it shows unchanged, by that one's name in lower case.
     *
     * @throws UnsupportedQueryException if the query relates rows to each other
     */
    static SortedMap<String, Integer> groupColumnsOf(JsonNode query, int width, ColumnLineage lineage) {
        var reads = new ArrayList<JsonNode>();
        Trees.visit(query, node -> {
            if (Normalizer.isRecords(node)) {
                reads.add(node);
            }
            (reads.size() > 1 ? Optional.of("a second read of the records") : relatingFeatureOf(node))
                    .ifPresent(feature -> {
                        throw new UnsupportedQueryException(node, refusalOf(feature));
                    });
        });
        // The other side of a set operation adds rows that stem from no record, with null in a column that it lacks.
        boolean addsRows =
                Trees.contains(query, node -> Trees.is(node, "SET_OPERATION_NODE") && ColumnLineage.readsRecords(node));
        List<ColumnLineage.Output> outputs = lineage.outputsOf(query)
                .filter(all -> all.size() == width && !addsRows)
                .orElse(List.of());
        var places = new TreeMap<String, Integer>();
        for (int place = 0; place < outputs.size(); place++) {
            if (RowLocations.recordColumnIn(outputs.get(place).definitions(), lineage)
                            .orElse(null)
                    instanceof String column) {
                places.putIfAbsent(Trees.lower(column), place);
            }
        }
        return places;
    }

    private static Optional<String> relatingFeatureOf(JsonNode node) {
        if (RowLocations.relatesRows(node)) {
            return Optional.of(Trees.isWindow(node) ? "a window function" : "a LIMIT, DISTINCT ON, or a join by order");
        }
        if (node.path("group_sets").size() > 1) {
            return Optional.of("ROLLUP, CUBE or GROUPING SETS");
        }
        if (Trees.is(node, "RECURSIVE_CTE_NODE") || (Trees.isSubquery(node) && ColumnLineage.readsRecords(node))) {
            return Optional.of("a recursive query, or a subquery over the records in an expression");
        }
        return Optional.of("a join that keeps the rows which no record matches")
                .filter(_ -> Trees.is(node, "JOIN") && addsUnmatchedRows(node));
    }

    private static boolean addsUnmatchedRows(JsonNode join) {
        String type = join.path("join_type").asText();
        return (ColumnLineage.readsRecords(join.path("left")) && !type.matches("INNER|LEFT|SEMI|ANTI"))
                || (ColumnLineage.readsRecords(join.path("right")) && !type.matches("INNER|RIGHT"));
    }
}
