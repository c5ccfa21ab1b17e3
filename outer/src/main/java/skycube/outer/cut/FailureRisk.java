package skycube.outer.cut;

import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import skycube.cube.Column;
import skycube.outer.tree.Constant;
import skycube.outer.tree.Trees;

/**
 * Tells whether an expression can fail on some record. It can unless each of its functions takes any argument, and each number and time is
 * sure to fit its type. A wrong yes costs only a question of {@link RecordFailureFinder}.
 */
record FailureRisk(RecordsRead read) {
    /** These fail only by a constant argument, which {@link FailingConstantCheck} refuses. */
    private static final Pattern NEVER_FAILING = Pattern.compile(
            "!?~~\\*?|.*like_escape|\\^@|\\|\\||regexp_.*|lower|upper|length|strpos|position|ascii|left|right|[lr]?trim|substr(ing)?|replace"
                    + "|split_part|string_split.*|starts_with|ends_with|contains|concat(_ws)?|md5|hash|row|list_value|array_extract"
                    + "|date_trunc|date_part|time_bucket|timezone|strftime|epoch(_us)?|sign|>>|&|\\|");

    /** These fail only if the result is too large. */
    private static final Pattern ARITHMETIC =
            Pattern.compile("[-+*%]|//?|abs|floor|ceil(ing)?|round|trunc|greatest|least|to_timestamp");

    private static final Map<String, Integer> INTEGER_BITS =
            Map.of("TINYINT", 7, "SMALLINT", 15, "INTEGER", 31, "BIGINT", 63, "HUGEINT", 127);

    boolean canFail(JsonNode tree) {
        if (is(tree, "OPERATOR_TRY") || Trees.isQuery(tree) || (Trees.isExpression(tree) && !read.usesRecords(tree))) {
            return false;
        }
        return tree.valueStream().anyMatch(this::canFail) || canFailItself(tree);
    }

    private boolean canFailItself(JsonNode node) {
        if (is(node, "OPERATOR_CAST")) {
            String from = typeOf(node.get("child"));
            String to = typeOf(node);
            boolean keepsKind = (Constant.isNumberType(from) && Constant.isNumberType(to))
                    || (Constant.isTimeType(from) && Constant.isTimeType(to));
            return !node.get("try_cast").asBoolean()
                    && !to.equals("VARCHAR")
                    && !from.equals("BOOLEAN")
                    && !(keepsKind && fits(node));
        }
        String name = functionOf(node);
        return !name.isEmpty()
                && !NEVER_FAILING.matcher(name).matches()
                && !(ARITHMETIC.matcher(name).matches() && fits(node));
    }

    /** DuckDB casts an interval's factor to an INTEGER. */
    private boolean fits(JsonNode node) {
        String type = typeOf(node);
        boolean hasLargeFactor = type.equals("INTERVAL")
                && childrenOf(node).stream()
                        .anyMatch(operand ->
                                Constant.isNumberType(typeOf(operand)) && sizeOf(operand) > Integer.MAX_VALUE);
        return type.equals("DOUBLE") || (!hasLargeFactor && sizeOf(node) < capacityOf(type));
    }

    /** The most that its absolute value can be. Times and intervals count in microseconds. */
    private double sizeOf(JsonNode node) {
        if (Constant.isConstant(node)) {
            return sizeOfConstant(node).orElse(Double.POSITIVE_INFINITY);
        }
        if (read.columnOf(node).orElse(null) instanceof Column column) {
            return RecordColumns.greatest(column) * (column instanceof Column.Time ? 1e3 : 1);
        }
        List<JsonNode> operands = childrenOf(node);
        return switch (is(node, "FUNCTION")
                ? functionOf(node)
                : node.get("type").asText()) {
            case "+", "-" -> operands.stream().mapToDouble(this::sizeOf).sum();
            case "*" -> sizeOf(operands.getFirst()) * sizeOf(operands.getLast());
            case "/", "//" -> sizeOf(operands.getFirst()) / leastOf(operands.getLast());
            case "%" -> operands.stream().mapToDouble(this::sizeOf).min().orElseThrow();
            case "abs", "floor", "ceil", "ceiling", "round", "trunc" -> sizeOf(operands.getFirst()) + 1;
            case "OPERATOR_CAST" ->
                typeOf(node.get("child")).equals("VARCHAR") ? capacityOf(typeOf(node)) : sizeOf(node.get("child")) + 1;
            case "greatest", "least", "OPERATOR_COALESCE" -> greatestOf(operands);
            case "CASE_EXPR" ->
                greatestOf(Lists.concat(
                        node.get("case_checks")
                                .valueStream()
                                .map(check -> check.get("then_expr"))
                                .toList(),
                        List.of(node.get("else_expr"))));
            case "date_trunc", "time_bucket", "timezone" -> sizeOf(operands.get(1));
            case "to_timestamp" -> sizeOf(operands.getFirst()) * 1e6;
            case "epoch" -> sizeOf(operands.getFirst()) / 1e6;
            case "date_part" -> isEpoch(operands.getFirst()) ? sizeOf(operands.getLast()) / 1e6 : 6e7;
            case "length", "strpos", "position", "ascii" -> Integer.MAX_VALUE;
            default -> capacityOf(typeOf(node));
        };
    }

    private double greatestOf(List<JsonNode> values) {
        return values.stream().mapToDouble(this::sizeOf).max().orElseThrow();
    }

    /** The least absolute value of a divisor. Dividing by 0 gives null. */
    private double leastOf(JsonNode divisor) {
        return sizeOfConstant(divisor)
                .filter(size -> size > 0)
                .orElseGet(() -> Constant.isIntegerType(typeOf(divisor)) ? 1.0 : 0.0);
    }

    private Optional<Double> sizeOfConstant(JsonNode node) {
        return read.syntax().evaluate(node).flatMap(value -> {
            boolean isTime = Constant.isTimeType(value.type()) || value.type().equals("INTERVAL");
            return value.text() == null
                    ? Optional.of(0.0)
                    : isTime
                            ? sizeOfConstant(read.syntax().template("epoch_us(_0)", node))
                            : value.number().map(BigDecimal::abs).map(BigDecimal::doubleValue);
        });
    }

    private boolean isEpoch(JsonNode unit) {
        return read.syntax()
                .evaluate(unit)
                .flatMap(Constant::varchar)
                .orElse("epoch")
                .equalsIgnoreCase("epoch");
    }

    /** No value of that type is as large. It is NaN for a type that is not known, so that nothing fits. */
    private static double capacityOf(String type) {
        if (type.startsWith("DECIMAL(")) {
            String[] size = type.split("[(,)]", -1);
            return Math.pow(10, Integer.parseInt(size[1]) - Integer.parseInt(size[2]));
        }
        return switch (type) {
            case "DOUBLE" -> Double.POSITIVE_INFINITY;
            case "FLOAT" -> Float.MAX_VALUE;
            case "BOOLEAN" -> 2;
            default ->
                INTEGER_BITS.get(type) instanceof Integer bits
                        ? Math.pow(2, bits)
                        : Constant.isTimeType(type) || type.equals("INTERVAL") ? Long.MAX_VALUE : Double.NaN;
        };
    }

    private String typeOf(JsonNode expression) {
        return read.typeOf(expression).orElse("");
    }
}
