package skycube.outer.cut;

import static skycube.cube.FormulaOperator.ABS;
import static skycube.cube.FormulaOperator.ADD;
import static skycube.cube.FormulaOperator.CEIL;
import static skycube.cube.FormulaOperator.COALESCE;
import static skycube.cube.FormulaOperator.DIVIDE;
import static skycube.cube.FormulaOperator.FLOOR;
import static skycube.cube.FormulaOperator.GREATEST;
import static skycube.cube.FormulaOperator.HAS_VALUE;
import static skycube.cube.FormulaOperator.IS_EQUAL;
import static skycube.cube.FormulaOperator.IS_LESS;
import static skycube.cube.FormulaOperator.LEAST;
import static skycube.cube.FormulaOperator.LN;
import static skycube.cube.FormulaOperator.LOG10;
import static skycube.cube.FormulaOperator.MULTIPLY;
import static skycube.cube.FormulaOperator.ONLY_IF;
import static skycube.cube.FormulaOperator.REMAINDER;
import static skycube.cube.FormulaOperator.ROUND;
import static skycube.cube.FormulaOperator.SQRT;
import static skycube.cube.FormulaOperator.SUBTRACT;
import static skycube.cube.FormulaOperator.TO_DOUBLE;
import static skycube.cube.FormulaOperator.TO_INTEGER;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import skycube.cube.Column;
import skycube.cube.Formula;
import skycube.cube.FormulaOperator;
import skycube.cube.FormulaRange;
import skycube.outer.tree.Constant;

/** Binds an expression over a record, once, into a {@link Formula} with the same value. DuckDB says which type each step has. */
final class FormulaBinder {
    private static final Formula ZERO = new Formula.Whole(0);
    private static final Formula ONE = new Formula.Whole(1);

    private static final Map<String, FormulaOperator> FUNCTIONS = Map.ofEntries(
            Map.entry("+", ADD),
            Map.entry("-", SUBTRACT),
            Map.entry("*", MULTIPLY),
            Map.entry("/", DIVIDE),
            Map.entry("//", DIVIDE),
            Map.entry("%", REMAINDER),
            Map.entry("abs", ABS),
            Map.entry("floor", FLOOR),
            Map.entry("ceil", CEIL),
            Map.entry("ceiling", CEIL),
            Map.entry("round", ROUND),
            Map.entry("sqrt", SQRT),
            Map.entry("greatest", GREATEST),
            Map.entry("least", LEAST));

    /** The expression has no formula. */
    private static final class NoFormula extends RuntimeException {
        private static final long serialVersionUID = 1;

        NoFormula() {
            super(null, null, false, false);
        }
    }

    /** A number of that type. The formula of a decimal gives its digits, of which so many are places. */
    private record Value(Formula formula, NumberType type, int places) {}

    private final RecordsRead read;
    private int nodes;

    private FormulaBinder(RecordsRead read) {
        this.read = read;
    }

    /** It is empty unless the expression is an integer or a double, and the formula has all its bits. */
    static Optional<Formula> exact(JsonNode expression, RecordsRead read) {
        return attempt(() -> {
            Value value = new FormulaBinder(read).bind(expression);
            require(!(value.type instanceof NumberType.Decimal));
            return value.formula;
        });
    }

    /** For a sum of doubles, to which a value's last bit does not matter. A decimal becomes a double, and the last step may be a logarithm or a square. */
    static Optional<Formula> forSum(JsonNode expression, RecordsRead read) {
        return attempt(() -> {
            var binder = new FormulaBinder(read);
            List<JsonNode> operands = childrenOf(expression);
            return switch (functionOf(expression) + "/" + operands.size()) {
                case "ln/1" -> apply(LN, asDouble(binder.bind(operands.getFirst())));
                case "log/1", "log10/1" -> apply(LOG10, asDouble(binder.bind(operands.getFirst())));
                case "log2/1" ->
                    apply(
                            DIVIDE,
                            apply(LN, asDouble(binder.bind(operands.getFirst()))),
                            new Formula.Real(StrictMath.log(2)));
                case "pow/2", "power/2", "**/2", "^/2" -> {
                    require(asDouble(binder.bind(operands.getLast())).equals(new Formula.Real(2)));
                    Formula base = asDouble(binder.bind(operands.getFirst()));
                    yield apply(MULTIPLY, base, base);
                }
                default -> {
                    Value value = binder.bind(expression);
                    yield value.places > 0 ? asDouble(value) : value.formula;
                }
            };
        });
    }

    private static Optional<Formula> attempt(Supplier<Formula> binding) {
        try {
            return Optional.of(binding.get());
        } catch (NoFormula _) {
            return Optional.empty();
        }
    }

    private Value bind(JsonNode node) {
        require(++nodes <= Formula.MAX_NODES);
        if (Constant.isConstant(node)) {
            return ofConstant(read.syntax().evaluate(node).orElseThrow(NoFormula::new));
        }
        NumberType type = read.typeOf(node).flatMap(NumberType::of).orElseThrow(NoFormula::new);
        if (read.columnOf(node).orElse(null) instanceof Column column) {
            return new Value(new Formula.Input(column), type, 0);
        }
        List<JsonNode> operands = childrenOf(node);
        Value value = switch (node.get("type").asText()) {
            case "FUNCTION" -> ofCall(functionOf(node), operands, type);
            case "OPERATOR_CAST" -> ofCast(bind(node.get("child")), type);
            case "OPERATOR_COALESCE" -> reduced(COALESCE, bindEach(operands), type);
            case "CASE_EXPR" -> ofChoice(elements(node.get("case_checks")), node.get("else_expr"), type);
            default -> new Value(ofCondition(node), type, 0);
        };
        require(type.holds(value.formula.range(), value.places));
        return value;
    }

    private List<Value> bindEach(List<JsonNode> operands) {
        return operands.stream().map(this::bind).toList();
    }

    private static Value ofConstant(Constant constant) {
        NumberType type = NumberType.of(constant.type()).orElseThrow(NoFormula::new);
        BigDecimal number = constant.number().orElseThrow(NoFormula::new);
        if (type instanceof NumberType.Floating) {
            return new Value(new Formula.Real(number.doubleValue()), type, 0);
        }
        BigDecimal digits =
                number.setScale(Math.max(0, number.stripTrailingZeros().scale()));
        require(digits.unscaledValue().bitLength() < Long.SIZE);
        return new Value(new Formula.Whole(digits.unscaledValue().longValue()), type, digits.scale());
    }

    private Value ofCall(String function, List<JsonNode> operands, NumberType type) {
        List<Value> values = bindEach(operands);
        Value first = values.isEmpty() ? fail() : values.getFirst();
        if (function.matches("nullif|greatest|least")) {
            // These pass over an operand that is null, but not over one that fails.
            require(values.stream().skip(function.equals("nullif") ? 1 : 0).noneMatch(value -> mayFail(value.formula)));
        }
        return switch (function + "/" + values.size()) {
            case "nullif/2" ->
                new Value(
                        apply(ONLY_IF, isNotTrue(compared(IS_EQUAL, first, values.getLast())), first.formula),
                        first.type,
                        first.places);
            case "+/1" -> first;
            case "-/1" -> reduced(SUBTRACT, List.of(new Value(ZERO, first.type, 0), first), type);
            case "round/2" -> new Value(rounded(first, values.getLast()), type, 0);
            default -> {
                FormulaOperator operator =
                        Optional.ofNullable(FUNCTIONS.get(function)).orElseThrow(NoFormula::new);
                yield values.size() > 1
                        ? reduced(operator, values, type)
                        : new Value(apply(operator, as(type, first, first.places)), type, type.placesOf(first.places));
            }
        };
    }

    private static Formula rounded(Value value, Value places) {
        if (!(places.formula instanceof Formula.Whole(long count)) || count < 0 || count > NumberType.MAX_PLACES) {
            return fail();
        }
        var unit = new Formula.Real(BigDecimal.TEN.pow((int) count).doubleValue());
        return apply(DIVIDE, apply(ROUND, apply(MULTIPLY, value.formula, unit)), unit);
    }

    private static Value ofCast(Value value, NumberType type) {
        if (type instanceof NumberType.Integral && value.formula.isDouble()) {
            return new Value(apply(TO_INTEGER, value.formula), type, 0);
        }
        require(!(type instanceof NumberType.Condition));
        return new Value(as(type, value, value.places), type, type.placesOf(value.places));
    }

    private Value ofChoice(List<JsonNode> checks, JsonNode otherwise, NumberType type) {
        Formula test = ofTest(checks.getFirst().get("when_expr"));
        JsonNode then = checks.getFirst().get("then_expr");
        Optional<Value> first = isNull(then) ? Optional.empty() : Optional.of(onlyIf(test, bind(then)));
        Optional<Value> rest = checks.size() > 1
                ? Optional.of(ofChoice(checks.subList(1, checks.size()), otherwise, type))
                : isNull(otherwise) ? Optional.empty() : Optional.of(bind(otherwise));
        return reduced(
                COALESCE,
                Lists.concat(
                        first.stream().toList(),
                        rest.map(value -> onlyIf(isNotTrue(test), value)).stream()
                                .toList()),
                type);
    }

    static boolean isNull(JsonNode value) {
        return value.at("/value/is_null").asBoolean();
    }

    private static Value onlyIf(Formula test, Value value) {
        return new Value(apply(ONLY_IF, test, value.formula), value.type, value.places);
    }

    private Formula ofTest(JsonNode condition) {
        Value value = bind(condition);
        require(value.type instanceof NumberType.Condition);
        return value.formula;
    }

    private Formula ofCondition(JsonNode node) {
        if (is(node, "OPERATOR_IS_NULL") || is(node, "OPERATOR_IS_NOT_NULL")) {
            Formula hasValue = apply(HAS_VALUE, bind(childrenOf(node).getFirst()).formula);
            return is(node, "OPERATOR_IS_NULL") ? not(hasValue) : hasValue;
        }
        String comparison = RecordPredicateTranslator.COMPARISONS.getOrDefault(
                node.get("type").asText(), "");
        require(!comparison.isEmpty());
        Value left = bind(node.get("left"));
        Value right = bind(node.get("right"));
        Formula strict = switch (comparison) {
            case "=", "<>" -> compared(IS_EQUAL, left, right);
            case "<", ">=" -> compared(IS_LESS, left, right);
            default -> compared(IS_LESS, right, left);
        };
        return comparison.length() == 2 ? not(strict) : strict;
    }

    private static Formula not(Formula test) {
        return apply(IS_EQUAL, test, ZERO);
    }

    private static Formula isNotTrue(Formula test) {
        return apply(COALESCE, not(test), ONE);
    }

    private static Formula compared(FormulaOperator comparison, Value left, Value right) {
        int places = Math.max(left.places, right.places);
        return left.formula.isDouble() || right.formula.isDouble()
                ? apply(comparison, asDouble(left), asDouble(right))
                : apply(comparison, withPlaces(left, places), withPlaces(right, places));
    }

    /** Applies an operator from left to right, to operands that are first cast to the type of the result. */
    private static Value reduced(FormulaOperator operator, List<Value> values, NumberType type) {
        require(!values.isEmpty()
                && !(type instanceof NumberType.Decimal && (operator == DIVIDE || operator == REMAINDER)));
        int most = values.stream().mapToInt(Value::places).max().orElseThrow();
        int places =
                operator == MULTIPLY ? values.stream().mapToInt(Value::places).sum() : most;
        BinaryOperator<Formula> operation = (left, right) -> apply(operator, left, right);
        return new Value(
                values.stream()
                        .map(value -> as(type, value, operator == MULTIPLY ? value.places : most))
                        .reduce(operation)
                        .orElseThrow(),
                type,
                type.placesOf(places));
    }

    private static Formula as(NumberType type, Value value, int places) {
        if (type instanceof NumberType.Floating) {
            return asDouble(value);
        }
        require(!value.formula.isDouble() && places <= type.scale());
        return withPlaces(value, places);
    }

    private static Formula withPlaces(Value value, int places) {
        require(places <= NumberType.MAX_PLACES);
        if (places == value.places) {
            return value.formula;
        }
        Formula digits = apply(MULTIPLY, value.formula, new Formula.Whole(Math.powExact(10L, places - value.places)));
        require(!mayOverflow(digits));
        return digits;
    }

    /** DuckDB rounds twice where a decimal with a fraction, or a negative HUGEINT, has more digits than a double. */
    private static Formula asDouble(Value value) {
        if (value.formula.isDouble()) {
            return value.formula;
        }
        FormulaRange range = value.formula.range();
        require(
                value.places == 0
                        ? value.type.overflowsAsLong() || range.low() >= -FormulaRange.INEXACT
                        : range.most() * Math.pow(10, value.type.scale() - value.places) < FormulaRange.INEXACT);
        double unit = BigDecimal.TEN.pow(value.places).doubleValue();
        if (value.formula instanceof Formula.Whole(long digits)) {
            return new Formula.Real(digits / unit);
        }
        Formula whole = apply(TO_DOUBLE, value.formula);
        return value.places == 0 ? whole : apply(DIVIDE, whole, new Formula.Real(unit));
    }

    private static boolean mayFail(Formula formula) {
        return formula.nodes()
                .anyMatch(node -> mayOverflow(node) || (node instanceof Formula.Apply step && step.operator() == SQRT));
    }

    private static boolean mayOverflow(Formula formula) {
        return !formula.isDouble() && formula.range().most() >= FormulaRange.BEYOND_LONGS;
    }

    private static Formula apply(FormulaOperator operator, Formula... operands) {
        Formula result = operator.tryOn(operands).orElseThrow(NoFormula::new);
        require(result.nodes().count() <= Formula.MAX_NODES);
        return result;
    }

    private static void require(boolean holds) {
        if (!holds) {
            throw new NoFormula();
        }
    }

    private static <T> T fail() {
        throw new NoFormula();
    }
}
