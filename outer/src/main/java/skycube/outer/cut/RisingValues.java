package skycube.outer.cut;

import static skycube.outer.tree.Nodes.array;
import static skycube.outer.tree.Trees.castTypeOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.isWindow;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Constant;
import skycube.outer.tree.SqlEngine;

/** Knows the values that more records can only raise. Computed from what the sites have sent so far, they are lower bounds. */
record RisingValues(SqlEngine engine) {
    boolean neverFalls(JsonNode value) {
        List<JsonNode> operands = childrenOf(value);
        if (Total.of(value).orElse(null) instanceof Total total) {
            return total.merge().equals("sum") || total.merge().equals("max");
        }
        if (Constant.isConstant(value)) {
            return engine.evaluate(value).flatMap(Constant::number).isPresent();
        }
        return switch (is(value, "FUNCTION")
                ? functionOf(value)
                : value.get("type").asText()) {
            case "count", "count_star", "countif" -> true;
            case "+" -> operands.stream().allMatch(this::neverFalls);
            case "*" -> isScaled(operands) || isScaled(operands.reversed());
            case "/", "//" -> isScaled(operands);
            case "round", "floor", "ceil" ->
                neverFalls(operands.getFirst()) && Constant.isConstant(array(operands.subList(1, operands.size())));
            case "OPERATOR_CAST" -> Constant.isNumberType(castTypeOf(value)) && neverFalls(value.get("child"));
            case "OPERATOR_COALESCE" ->
                Total.of(operands.getFirst())
                                .filter(total -> total.merge().equals("sum"))
                                .isPresent()
                        && isZero(operands.getLast())
                        && operands.size() == 2;
            case "CASE_EXPR" -> isNullWithoutRecords(value) && neverFalls(value.at("/case_checks/0/then_expr"));
            default -> false;
        };
    }

    /** Whether it is the same for a group however many records that has, as a lookup's threshold is. */
    static boolean isOfKeysOnly(JsonNode expression) {
        return !contains(
                expression,
                node -> is(node, "TOTAL") || Builtins.isAggregate(node) || isWindow(node) || isSubquery(node));
    }

    private boolean isScaled(List<JsonNode> operands) {
        return neverFalls(operands.getFirst())
                && engine.evaluate(operands.getLast())
                        .flatMap(Constant::number)
                        .filter(factor -> factor.signum() > 0)
                        .isPresent();
    }

    private boolean isZero(JsonNode value) {
        return engine.evaluate(value)
                .flatMap(Constant::number)
                .filter(number -> number.signum() == 0)
                .isPresent();
    }

    private static boolean isNullWithoutRecords(JsonNode choice) {
        return choice.get("case_checks").size() == 1
                && choice.at("/else_expr/value/is_null").asBoolean();
    }
}
