package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.allOf;
import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.castTypeOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * Carries certain bounds through an expression, and tests a condition at them. It writes none for an operation that it does not know.
 *
 * @param isFixed whether an expression's value in a row is the same however many records are withheld
 * @param leaves gives the ends of an aggregate, a column or a subquery, and none for any other node
 */
record BoundsSqlWriter(
        DuckDbSyntaxService syntax, Predicate<JsonNode> isFixed, Function<JsonNode, Optional<Ends>> leaves) {
    private static final Map<String, String> NEGATIONS =
            Map.of("<", ">=", "<=", ">", ">", "<=", ">=", "<", "=", "<>", "<>", "=");

    /** Whether it is the same for a group however many records that has, as a lookup's threshold is. */
    static boolean isOfKeysOnly(JsonNode expression) {
        return !contains(
                expression,
                node -> is(node, "TOTAL") || Builtins.isAggregate(node) || isWindow(node) || isSubquery(node));
    }

    /** As {@link #isOfKeysOnly}, but it may have subqueries that read neither records nor, by their names, those items that are no keys. */
    static boolean needsNoTotals(JsonNode expression, List<Field> items) {
        Predicate<JsonNode> namesTotal = node -> namesOf(node).size() == 1
                && items.stream()
                        .anyMatch(item -> item.isCalled("", namesOf(node).getFirst()) && !isOfKeysOnly(item.value()));
        return !containsOwn(
                        expression,
                        node -> Builtins.isAggregate(node)
                                || isWindow(node)
                                || (isSubquery(node) && contains(node, namesTotal)))
                && !contains(expression, node -> is(node, "TOTAL"))
                && !ColumnLineage.readsRecords(expression);
    }

    Optional<Ends> of(JsonNode value) {
        return isFixed.test(value)
                ? Optional.of(ofFixed(value))
                : isSubquery(value) && !member(value, "child").stream().allMatch(isFixed)
                        ? Optional.empty()
                        : leaves.apply(value).or(() -> ofOperation(value));
    }

    /** A test that is true only if all those conditions are true of the truth. */
    JsonNode surely(List<JsonNode> conditions) {
        return and(conditions.stream().map(condition -> surely(condition, true)).toList());
    }

    JsonNode and(List<JsonNode> tests) {
        JsonNode always = syntax.template("true");
        return Objects.requireNonNullElse(
                allOf(tests.stream().filter(test -> !same(always, test)).toList()), always);
    }

    private JsonNode surely(JsonNode condition, boolean outcome) {
        if (isFixed.test(condition)) {
            return syntax.template(outcome ? "CAST(_0 AS BOOLEAN)" : "NOT _0", condition);
        }
        List<JsonNode> operands = childrenOf(condition);
        Optional<JsonNode> test = switch (condition.get("type").asText()) {
            case "CONJUNCTION_AND" -> Optional.of(junction(operands, outcome, outcome));
            case "CONJUNCTION_OR" -> Optional.of(junction(operands, outcome, !outcome));
            case "COMPARE_BETWEEN" ->
                Optional.of(junction(RecordPredicateTranslator.between(condition), outcome, outcome));
            case "OPERATOR_NOT" -> Optional.of(surely(operands.getFirst(), !outcome));
            case "OPERATOR_CAST" ->
                Optional.of(surely(condition.get("child"), outcome))
                        .filter(_ -> castTypeOf(condition).equals("BOOLEAN"));
            case "SUBQUERY" ->
                Optional.of(condition)
                        .filter(_ -> outcome
                                && !condition.get("subquery_type").asText().equals("SCALAR"))
                        .flatMap(this::of)
                        .map(Ends::low);
            case "OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL" ->
                of(operands.getFirst())
                        .map(Ends::hasValue)
                        .filter(_ -> outcome == is(condition, "OPERATOR_IS_NOT_NULL"));
            default ->
                Optional.ofNullable(RecordPredicateTranslator.COMPARISONS.get(
                                condition.get("type").asText()))
                        .map(operator -> outcome ? operator : NEGATIONS.get(operator))
                        .flatMap(operator -> of(condition.get("left"))
                                .flatMap(left ->
                                        of(condition.get("right")).map(right -> compared(left, operator, right))));
        };
        return test.orElseGet(() -> syntax.template("false"));
    }

    private JsonNode junction(List<JsonNode> terms, boolean outcome, boolean needsAll) {
        List<JsonNode> tests = terms.stream().map(term -> surely(term, outcome)).toList();
        return needsAll ? and(tests) : with(syntax.template("true OR true"), "children", tests);
    }

    private JsonNode compared(Ends left, String operator, Ends right) {
        String atEnds = switch (operator) {
            case "<", "<=" -> "_1 " + operator + " _2";
            case ">", ">=" -> "_0 " + operator + " _3";
            case "=" -> "_1 <= _2 AND _0 >= _3";
            default -> "_1 < _2 OR _0 > _3";
        };
        return and(List.of(
                left.hasValue(),
                right.hasValue(),
                syntax.template(atEnds, left.low(), left.high(), right.low(), right.high())));
    }

    private Ends ofFixed(JsonNode value) {
        Optional<BigDecimal> number = syntax.evaluate(value).flatMap(Constant::number);
        return number.isPresent()
                ? new Ends(
                        value,
                        value,
                        syntax.template("true"),
                        true,
                        number.get().signum() >= 0)
                : new Ends(value, value, syntax.template("_0 IS NOT NULL", value), !Constant.isConstant(value), false);
    }

    private Optional<Ends> ofNumber(JsonNode value) {
        return of(value).filter(Ends::isNumber);
    }

    private Optional<Ends> ofOperation(JsonNode value) {
        List<JsonNode> operands = childrenOf(value);
        return switch (is(value, "FUNCTION")
                ? functionOf(value)
                : value.get("type").asText()) {
            case "+", "-", "*", "/", "//" ->
                reduced(operands, (left, right) -> ofArithmetic(value, left, right))
                        .filter(_ -> operands.size() == 2);
            case "round", "floor", "ceil" -> ofRising(value, operands.getFirst(), operands.subList(1, operands.size()));
            case "atan", "tanh", "asinh", "cbrt", "exp" -> ofRising(value, operands.getFirst(), List.of());
            case "abs" -> ofNumber(operands.getFirst()).map(this::ofMagnitude);
            case "sqrt", "ln", "log", "log2", "log10" ->
                ofNumber(operands.getFirst())
                        .filter(_ -> operands.size() == 1)
                        .map(ends -> ofRisingAboveZero(value, ends));
            case "greatest", "least" -> reduced(operands, (left, right) -> ofExtreme(functionOf(value), left, right));
            case "OPERATOR_CAST" ->
                ofNumber(value.get("child"))
                        .filter(_ -> Constant.isNumberType(castTypeOf(value)))
                        .map(ends -> ends.map(end -> with(value, "child", end).put("try_cast", true)))
                        .map(ends ->
                                value.get("try_cast").asBoolean() ? ends.withValueIf(syntax.template("false")) : ends);
            case "OPERATOR_COALESCE" ->
                reduced(
                        operands,
                        (first, second) -> either(first.hasValue(), first, syntax.template("false"), second)
                                .withValueIf(eitherHasValue(first, second)));
            case "CASE_EXPR" -> ofChoice(value);
            default -> Optional.empty();
        };
    }

    private Optional<Ends> reduced(List<JsonNode> operands, BinaryOperator<Ends> operation) {
        return Lists.eachOrNone(operands, this::ofNumber)
                .flatMap(ends -> ends.stream().reduce(operation));
    }

    private Ends ofArithmetic(JsonNode call, Ends left, Ends right) {
        String operator = functionOf(call);
        boolean areNeverNegative = left.isNeverNegative() && right.isNeverNegative();
        boolean risesWithRight = operator.matches("[+*]");
        JsonNode isDefined = syntax.template(operator.startsWith("/") ? "_0 > 0" : "true", right.low());
        var ends = new Ends(
                with(call, "children", List.of(left.low(), risesWithRight ? right.low() : right.high())),
                with(call, "children", List.of(left.high(), risesWithRight ? right.high() : right.low())),
                and(List.of(left.hasValue(), right.hasValue(), isDefined)),
                true,
                areNeverNegative && !operator.equals("-"));
        return areNeverNegative || operator.matches("[+-]")
                ? ends
                : ends.map(end ->
                        syntax.template("CASE WHEN _0 >= 0 AND _1 >= 0 THEN _2 END", left.low(), right.low(), end));
    }

    private Optional<Ends> ofRising(JsonNode call, JsonNode value, List<JsonNode> constants) {
        return ofNumber(value)
                .filter(_ -> Constant.isConstant(array(constants)))
                .map(ends -> ends.map(end -> with(call, "children", Lists.concat(List.of(end), constants))));
    }

    private Ends ofMagnitude(Ends ends) {
        return new Ends(
                syntax.template("greatest(_0, -_1, 0)", ends.low(), ends.high()),
                syntax.template("CASE WHEN _0 <= _1 THEN greatest(-_0, _1) END", ends.low(), ends.high()),
                ends.hasValue(),
                true,
                true);
    }

    private Ends ofRisingAboveZero(JsonNode call, Ends ends) {
        Ends image =
                ends.map(end -> with(call, "children", List.of(syntax.template("CASE WHEN _0 > 0 THEN _0 END", end))));
        return new Ends(
                image.low(),
                image.high(),
                ends.hasValue(),
                true,
                functionOf(call).equals("sqrt"));
    }

    /** A value that is surely there bounds the result on its side. */
    private Ends ofExtreme(String function, Ends left, Ends right) {
        Ends both = either(syntax.template("false"), left, syntax.template("false"), right);
        Function<Function<Ends, JsonNode>, JsonNode> nearer = end -> syntax.template(
                function + "(CASE WHEN _0 THEN _1 END, CASE WHEN _2 THEN _3 END)",
                left.hasValue(),
                end.apply(left),
                right.hasValue(),
                end.apply(right));
        boolean isGreatest = function.equals("greatest");
        return new Ends(
                isGreatest ? nearer.apply(Ends::low) : both.low(),
                isGreatest ? both.high() : nearer.apply(Ends::high),
                eitherHasValue(left, right),
                true,
                both.isNeverNegative());
    }

    private Optional<Ends> ofChoice(JsonNode choice) {
        List<JsonNode> checks = elements(choice.get("case_checks"));
        JsonNode test = checks.getFirst().get("when_expr");
        JsonNode first = checks.getFirst().get("then_expr");
        JsonNode rest = checks.size() == 1
                ? choice.get("else_expr")
                : with(choice, "case_checks", checks.subList(1, checks.size()));
        if (isNull(first) || isNull(rest)) {
            return ofNumber(isNull(rest) ? first : rest)
                    .map(ends -> ends.withValueIf(and(List.of(surely(test, isNull(rest)), ends.hasValue()))));
        }
        return reduced(
                List.of(first, rest), (one, other) -> either(surely(test, true), one, surely(test, false), other));
    }

    private static boolean isNull(JsonNode value) {
        return value.at("/value/is_null").asBoolean();
    }

    /** One of two values. The bounds hold both unless a test says which it surely is. */
    private Ends either(JsonNode isOne, Ends one, JsonNode isOther, Ends other) {
        String known = "CASE WHEN _0 THEN _1 WHEN _2 THEN _3 ";
        return new Ends(
                syntax.template(
                        known + "WHEN _1 <= _3 THEN _1 WHEN _1 > _3 THEN _3 END",
                        isOne,
                        one.low(),
                        isOther,
                        other.low()),
                syntax.template(
                        known + "WHEN _1 >= _3 THEN _1 WHEN _1 < _3 THEN _3 END",
                        isOne,
                        one.high(),
                        isOther,
                        other.high()),
                syntax.template(known + "ELSE _1 AND _3 END", isOne, one.hasValue(), isOther, other.hasValue()),
                true,
                one.isNeverNegative() && other.isNeverNegative());
    }

    private JsonNode eitherHasValue(Ends one, Ends other) {
        return syntax.template("_0 OR _1", one.hasValue(), other.hasValue());
    }
}
