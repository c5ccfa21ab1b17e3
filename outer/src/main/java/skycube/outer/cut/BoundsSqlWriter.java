package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.aliased;
import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.castTypeOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * Writes certain bounds on a value that the hub computes from several of a part's rows. What the sites have sent is a lower bound of a count or
 * sum, and all that they withhold may belong to any one group. A withheld record adds one distinct value at most.
 *
 * @param withheld the most that withheld records can add to a count or sum
 */
record BoundsSqlWriter(DuckDbSyntaxService syntax, Function<JsonNode, Optional<JsonNode>> withheld) {
    /** An end that is null is no limit. */
    record Ends(JsonNode low, JsonNode high, boolean isNeverNegative) {
        Ends map(UnaryOperator<JsonNode> rising) {
            return new Ends(rising.apply(low), rising.apply(high), isNeverNegative);
        }
    }

    /** Whether it is the same for a group however many records that has, as a lookup's threshold is. */
    static boolean isOfKeysOnly(JsonNode expression) {
        return !contains(
                expression,
                node -> is(node, "TOTAL") || Builtins.isAggregate(node) || isWindow(node) || isSubquery(node));
    }

    Optional<Ends> of(JsonNode value) {
        return SiteAggregate.of(value).flatMap(total -> ofTotal(value, total)).or(() -> ofNumber(value));
    }

    private Optional<Ends> ofTotal(JsonNode value, SiteAggregate total) {
        return switch (total.merge()) {
            case SUM, NONZERO_ROWS -> Optional.of(ofSum(value));
            case MAX -> Optional.of(new Ends(value, noLimit(), true));
            case MIN -> Optional.of(new Ends(noLimit(), value, true));
            case KEY, NONE -> Optional.empty();
        };
    }

    private Ends ofSum(JsonNode value) {
        JsonNode low = syntax.template("coalesce(_0, 0)", aliased(value, ""));
        return new Ends(
                low, syntax.template("_0 + _1", low, withheld.apply(value).orElseGet(this::noLimit)), true);
    }

    private Optional<Ends> ofNumber(JsonNode value) {
        List<JsonNode> operands = childrenOf(value);
        if (SiteAggregate.of(value).orElse(null) instanceof SiteAggregate total) {
            return Constant.isNumberType(total.type()) ? ofTotal(value, total) : Optional.empty();
        }
        if (Constant.isConstant(value)) {
            return syntax.evaluate(value)
                    .flatMap(Constant::number)
                    .map(number -> new Ends(value, value, number.signum() >= 0));
        }
        return switch (is(value, "FUNCTION")
                ? functionOf(value)
                : value.get("type").asText()) {
            case "count", "count_star", "countif" -> Optional.of(ofSum(value));
            case "+", "-", "*", "/", "//" ->
                Lists.eachOrNone(operands, this::ofNumber)
                        .filter(ends -> ends.size() == 2)
                        .flatMap(ends -> ofArithmetic(value, ends.getFirst(), ends.getLast()));
            case "round", "floor", "ceil" ->
                ofRounded(value, operands.getFirst(), operands.subList(1, operands.size()));
            case "OPERATOR_CAST" ->
                ofNumber(value.get("child"))
                        .filter(_ -> Constant.isNumberType(castTypeOf(value)))
                        .map(ends -> ends.map(end -> with(value, "child", end).put("try_cast", true)));
            case "OPERATOR_COALESCE" -> isSumOrZero(operands) ? ofNumber(operands.getFirst()) : Optional.empty();
            case "CASE_EXPR" -> onlyBranchOf(value).flatMap(this::ofNumber);
            default -> Optional.empty();
        };
    }

    private static Optional<Ends> ofArithmetic(JsonNode call, Ends left, Ends right) {
        String operator = functionOf(call);
        boolean areNeverNegative = left.isNeverNegative && right.isNeverNegative;
        boolean risesWithRight = operator.matches("[+*]");
        return Optional.of(new Ends(
                        with(call, "children", List.of(left.low, risesWithRight ? right.low : right.high)),
                        with(call, "children", List.of(left.high, risesWithRight ? right.high : right.low)),
                        areNeverNegative && !operator.equals("-")))
                .filter(_ -> areNeverNegative || operator.matches("[+-]"));
    }

    private Optional<Ends> ofRounded(JsonNode call, JsonNode value, List<JsonNode> places) {
        return ofNumber(value)
                .filter(_ -> Constant.isConstant(array(places)))
                .map(ends -> ends.map(end -> with(call, "children", Lists.concat(List.of(end), places))));
    }

    private boolean isSumOrZero(List<JsonNode> choices) {
        return choices.size() == 2
                && SiteAggregate.of(choices.getFirst())
                        .filter(total -> total.merge().addsUp())
                        .isPresent()
                && same(choices.getLast(), integer(0));
    }

    /** The value of a CASE whose other branches are all null, as that of {@code nullif} is. */
    private static Optional<JsonNode> onlyBranchOf(JsonNode choice) {
        List<JsonNode> branches = Stream.concat(
                        choice.get("case_checks").valueStream().map(check -> check.get("then_expr")),
                        Stream.of(choice.get("else_expr")))
                .filter(branch -> !branch.at("/value/is_null").asBoolean())
                .toList();
        return branches.size() == 1 ? Optional.of(branches.getFirst()) : Optional.empty();
    }

    private JsonNode noLimit() {
        return syntax.template("CAST(NULL AS BIGINT)");
    }
}
