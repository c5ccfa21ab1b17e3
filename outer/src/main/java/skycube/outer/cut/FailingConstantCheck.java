package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.isQuery;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Constant;
import skycube.outer.tree.UnsupportedQueryException;

/**
 * Refuses a constant that fails, such as a product that overflows, and a text that its function or cast cannot use, such as a misspelt unit, time zone or interval. An expression that fails on a record is
 * null for it, so such a slip would otherwise give an answer in which every record has a null.
 */
record FailingConstantCheck(RecordsRead read) {
    /** DuckDB cannot tell in advance that this table's only number is 0, so it evaluates what depends on that. */
    private static final String ONE_ROW = " FROM unnest([0]) AS _sample(_zero)";

    void check(Selection selection) {
        Stream.of(
                        selection.records().filters(),
                        selection.records().joins().stream()
                                .map(join -> join.node().path("condition"))
                                .toList(),
                        selection.groups(),
                        selection.expressions().toList())
                .flatMap(List::stream)
                .forEach(this::check);
    }

    private void check(JsonNode tree) {
        boolean failsOnPurpose = is(tree, "OPERATOR_TRY") || functionOf(tree).equals("error");
        if (isQuery(tree) || failsOnPurpose || is(tree, "VALUE_CONSTANT")) {
            return;
        }
        if (isExpression(tree) && Constant.isConstant(tree)) {
            if (read.syntax()
                    .evaluate(tree)
                    .filter(value -> value.text() != null)
                    .isEmpty()) {
                refuseIfFailing(tree, tree);
            }
            return;
        }
        if (is(tree, "CASE_EXPR")) {
            checkReachableBranches(tree);
            return;
        }
        tree.forEach(this::check);
        if (is(tree, "FUNCTION")
                && childrenOf(tree).stream().anyMatch(FailingConstantCheck::isText)
                && !contains(tree, node -> Builtins.isAggregate(node) || isQuery(node))) {
            refuseIfFailing(
                    with(
                            tree,
                            "children",
                            childrenOf(tree).stream().map(this::harmless).toList()),
                    tree);
        }
    }

    /** A constant condition may guard a constant that fails, as in a dashboard's filter that is left empty. */
    private void checkReachableBranches(JsonNode choice) {
        for (JsonNode branch : choice.get("case_checks")) {
            check(branch.get("when_expr"));
            Optional<String> condition =
                    read.syntax().evaluate(branch.get("when_expr")).map(Constant::text);
            if (!condition.equals(Optional.of("false"))) {
                check(branch.get("then_expr"));
            }
            if (condition.equals(Optional.of("true"))) {
                return;
            }
        }
        check(choice.get("else_expr"));
    }

    /** A value of the argument's type that is not itself a reason to fail: a time for a time, and otherwise null. */
    private JsonNode harmless(JsonNode argument) {
        if (Constant.isConstant(argument)) {
            return argument;
        }
        return read.columnOf(argument).orElse(null) instanceof Column.Time
                ? read.syntax().template("epoch_ms(_zero)")
                : read.syntax().template("CASE WHEN _zero > 0 THEN _0 END", read.withoutRecord(argument));
    }

    /** A sample that DuckDB cannot bind alone, as one with a lambda's parameter, says nothing of the query. */
    private void refuseIfFailing(JsonNode sample, JsonNode place) {
        String sql = "SELECT hash(" + read.syntax().printExpression(sample) + ")" + ONE_ROW;
        Optional<String> failure = read.syntax().failureOfConstantQuery(sql);
        if (failure.isPresent()
                && read.syntax().constantQuery("DESCRIBE " + sql).isPresent()) {
            throw new UnsupportedQueryException(place, "this fails for every record: " + failure.get());
        }
    }

    private static boolean isText(JsonNode node) {
        return is(node, "VALUE_CONSTANT") && node.at("/value/type/id").asText().equals("VARCHAR");
    }
}
