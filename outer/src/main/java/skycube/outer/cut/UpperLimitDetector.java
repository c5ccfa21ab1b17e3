package skycube.outer.cut;

import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.limitOf;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.sortsOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Stream;

/**
 * Tells whether a query can have a row only for want of records, as under {@code HAVING count(*) < 100}. An alert on such a query
 * waits for complete windows. In doubt it says yes.
 */
final class UpperLimitDetector {
    private UpperLimitDetector() {}

    static boolean areIn(JsonNode query) {
        return contains(query, node -> isQuery(node) && readsRecords(node) && limitsFromAbove(node));
    }

    private static boolean limitsFromAbove(JsonNode query) {
        if (!is(query, "SELECT_NODE")) {
            return !query.path("setop_type").asText().startsWith("UNION");
        }
        var monotonicity = new MonotonicityAnalyzer(query);
        return Stream.of("where_clause", "having", "qualify")
                        .anyMatch(clause -> member(query, clause)
                                .filter(test -> !isLowerLimit(test, monotonicity.in(clause)))
                                .isPresent())
                || joinsOnAbsence(query.get("from_table"), monotonicity.in("where_clause"))
                || (limitOf(query).isPresent() && monotonicity.prefersSmall(sortsOf(query)));
    }

    private static boolean joinsOnAbsence(JsonNode table, MonotonicityAnalyzer monotonicity) {
        if (!is(table, "JOIN")) {
            return false;
        }
        String type = table.get("join_type").asText();
        return (type.matches("LEFT|FULL|ANTI") && readsRecords(table.get("right")))
                || (type.matches("RIGHT|FULL") && readsRecords(table.get("left")))
                || member(table, "condition")
                        .filter(test -> !isLowerLimit(test, monotonicity))
                        .isPresent()
                || joinsOnAbsence(table.get("left"), monotonicity)
                || joinsOnAbsence(table.get("right"), monotonicity);
    }

    /** A limit on what does not grow with the records counts as a lower one, whichever way it points. */
    private static boolean isLowerLimit(JsonNode test, MonotonicityAnalyzer monotonicity) {
        if (is(test, "CONJUNCTION_AND") || is(test, "CONJUNCTION_OR")) {
            return childrenOf(test).stream().allMatch(term -> isLowerLimit(term, monotonicity));
        }
        String operator = RecordPredicateTranslator.COMPARISONS.getOrDefault(
                test.get("type").asText(), "");
        if (!operator.matches("[<>]=?")) {
            return monotonicity.of(test).isSteady();
        }
        MonotonicityAnalyzer.Kind greater = monotonicity.of(test.get(operator.startsWith(">") ? "left" : "right"));
        MonotonicityAnalyzer.Kind lesser = monotonicity.of(test.get(operator.startsWith(">") ? "right" : "left"));
        return (lesser.isSteady() && greater != MonotonicityAnalyzer.Kind.UNKNOWN)
                || (lesser == MonotonicityAnalyzer.Kind.RISES_WITH_ALL && greater == MonotonicityAnalyzer.Kind.RISES);
    }

    private static boolean readsRecords(JsonNode tree) {
        return contains(tree, Normalizer::isRecords);
    }
}
