package skycube.outer.cut;

import static skycube.outer.tree.Trees.castTypeOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import skycube.duckdb.Quoting;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/** Prints an expression over a part's groups in the sites' dialect, so that the part itself can compute, test and sort by it. */
record GroupExpressionPrinter(
        DuckDbSyntaxService syntax, PartKeys keys, Predicate<String> isValue, Predicate<String> isCondition) {
    private static final Set<String> FUNCTIONS = Set.of("round", "floor", "ceil", "abs", "greatest", "least");

    /** It is empty unless the dialect has the expression, whose aggregates must have become {@link SiteAggregate}s. */
    Optional<String> value(JsonNode expression) {
        return print(expression).filter(isValue);
    }

    Optional<String> condition(JsonNode expression) {
        return print(expression).filter(isCondition);
    }

    private Optional<String> print(JsonNode node) {
        if (Constant.isConstant(node)) {
            return syntax.evaluate(node).flatMap(constant -> literal(constant, node));
        }
        return SiteAggregate.of(node)
                .map(SiteAggregate::sql)
                .or(() -> keys.equalTo(node).map(PartKeys.Key::sql))
                .or(() -> operation(node));
    }

    private Optional<String> operation(JsonNode node) {
        List<JsonNode> operands = childrenOf(node);
        return switch (node.get("type").asText()) {
            case "FUNCTION" -> call(functionOf(node).replace("ceiling", "ceil"), operands);
            case "OPERATOR_IS_NULL" -> format("coalesce(%s * 0, 1) = 1", operands);
            case "OPERATOR_IS_NOT_NULL" -> format("coalesce(%s * 0, 1) = 0", operands);
            case "OPERATOR_CAST" ->
                castTypeOf(node).equals("BOOLEAN")
                        ? condition(node.get("child"))
                        : castType(node)
                                .flatMap(type -> format("CAST(%s AS " + type + ")", List.of(node.get("child"))));
            case "OPERATOR_COALESCE" -> list("coalesce(", ", ", operands);
            case "CASE_EXPR" -> choice(elements(node.get("case_checks")), node.get("else_expr"));
            case "CONJUNCTION_AND" -> list("(", " AND ", operands);
            case "CONJUNCTION_OR" -> list("(", " OR ", operands);
            case "OPERATOR_NOT" -> format("NOT %s", operands);
            case "COMPARE_BETWEEN" ->
                format("%s BETWEEN %s AND %s", List.of(node.get("input"), node.get("lower"), node.get("upper")));
            case "COMPARE_IN", "COMPARE_NOT_IN" ->
                print(operands.getFirst())
                        .flatMap(subject -> list(
                                subject + (is(node, "COMPARE_IN") ? " IN (" : " NOT IN ("),
                                ", ",
                                operands.subList(1, operands.size())));
            default ->
                Optional.ofNullable(RecordPredicateTranslator.COMPARISONS.get(
                                node.get("type").asText()))
                        .flatMap(operator ->
                                format("%s " + operator + " %s", List.of(node.get("left"), node.get("right"))));
        };
    }

    private Optional<String> call(String function, List<JsonNode> operands) {
        return switch (function) {
            case "/" -> list("(", " / ", List.of(operands.getFirst(), withoutNullIfZero(operands.getLast())));
            case "+", "-", "*" ->
                operands.size() == 1
                        ? format("(" + function + " %s)", operands)
                        : list("(", " " + function + " ", operands);
            case "//" -> list("divide(", ", ", operands);
            case "~~" -> format("%s LIKE %s", operands);
            case "!~~" -> format("%s NOT LIKE %s", operands);
            default -> FUNCTIONS.contains(function) ? list(function + "(", ", ", operands) : Optional.empty();
        };
    }

    /** Dividing by zero gives null anyway, and a plain share has narrower bounds. */
    private JsonNode withoutNullIfZero(JsonNode divisor) {
        JsonNode bare = divisor.path("else_expr");
        return is(divisor, "CASE_EXPR")
                        && same(syntax.template("CASE WHEN _0 = 0 THEN NULL ELSE _0 END", bare), divisor)
                ? bare
                : divisor;
    }

    private Optional<String> choice(List<JsonNode> checks, JsonNode otherwise) {
        if (checks.isEmpty()) {
            return print(otherwise);
        }
        JsonNode check = checks.getFirst();
        return format("if(%s, %s, ", List.of(check.get("when_expr"), check.get("then_expr")))
                .flatMap(start ->
                        choice(checks.subList(1, checks.size()), otherwise).map(rest -> start + rest + ")"));
    }

    private static Optional<String> castType(JsonNode cast) {
        JsonNode details = cast.at("/cast_type/type_info");
        if (cast.get("try_cast").asBoolean() || !Constant.isNumberType(castTypeOf(cast))) {
            return Optional.empty();
        }
        return Optional.of(castTypeOf(cast)
                + (details.has("width") ? "(" + details.get("width") + ", " + details.get("scale") + ")" : ""));
    }

    private Optional<String> literal(Constant constant, JsonNode node) {
        if (!(constant.text() instanceof String text)) {
            return Optional.of("nullif(0, 0)").filter(_ -> constant.type().equals("\"NULL\""));
        }
        if (Constant.isTimeType(constant.type())) {
            return syntax.evaluate(syntax.template("CAST(_0 AS TIMESTAMP)", node))
                    .map(time -> "TIMESTAMP '" + time.text() + "'");
        }
        return switch (constant.type()) {
            case "VARCHAR" ->
                Optional.of(Quoting.literal(text)).filter(_ -> !contains(node, part -> is(part, "COLLATE")));
            case "DOUBLE" -> constant.number().map(_ -> text.contains("e") ? text : text + "e0");
            case "FLOAT" -> Optional.empty();
            default -> constant.number().map(BigDecimal::toPlainString);
        };
    }

    private Optional<String> format(String format, List<JsonNode> operands) {
        return Lists.eachOrNone(operands, this::print).map(texts -> format.formatted(texts.toArray()));
    }

    private Optional<String> list(String start, String separator, List<JsonNode> operands) {
        return Lists.eachOrNone(operands, this::print).map(texts -> start + String.join(separator, texts) + ")");
    }
}
