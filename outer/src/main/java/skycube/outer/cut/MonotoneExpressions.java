package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.comparison;
import static skycube.outer.tree.Trees.castTypeOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import skycube.cube.Column;
import skycube.duckdb.ResultTable;
import skycube.outer.tree.Constant;
import skycube.outer.tree.Trees;

/**
 * Knows the expressions that only rise, or only fall, with one integer or time column. A comparison of such an expression
 * with a constant is a range of the column. DuckDB itself finds the range's ends, so its casts and rounding need no copy here.
 */
record MonotoneExpressions(RecordsRead read) {
    private static final Set<String> OF_FIRST_ARGUMENT = Set.of(
            "floor",
            "ceil",
            "ceiling",
            "round",
            "trunc",
            "sqrt",
            "epoch",
            "epoch_ms",
            "epoch_us",
            "to_timestamp",
            "/",
            "//",
            "year");

    private static final int VALUES_PER_SEARCH = 1_024;

    /** The column, if the expression is such a function of it. */
    Optional<Column> columnOf(JsonNode expression) {
        return read.columnOf(expression)
                .filter(column -> column.type() == Column.Type.INTEGER)
                .or(() -> operandOf(expression).flatMap(this::columnOf));
    }

    /** The records for which it is not null. It is empty if those are not the least values of its column. */
    Optional<RecordPredicate> whereDefined(JsonNode expression, Column column) {
        if (read.columnOf(expression).isPresent()) {
            return Optional.of(RecordPredicate.TRUE);
        }
        return read.valueAtEnd(expression, false)
                .filter(least -> least.text() != null)
                .flatMap(_ -> where(read.syntax().template("_0 IS NOT NULL", expression), column));
    }

    boolean rises(JsonNode expression) {
        JsonNode falls = comparison("COMPARE_GREATERTHAN", read.atEnd(expression, false), read.atEnd(expression, true));
        return read.syntax().evaluate(falls).map(Constant::text).equals(Optional.of("false"));
    }

    /**
     * The records that pass a condition which changes at most once as the column rises. Where the condition fails, the
     * outcome is arbitrary.
     */
    Optional<RecordPredicate> where(JsonNode condition, Column column) {
        Optional<String> atLeastValue = read.valueAtEnd(condition, false).map(Constant::text);
        return atLeastValue.flatMap(first -> firstChange(condition, column, first)
                .map(change -> read.atLeast(column, change))
                .map(changed -> first.equals("true") ? changed.not() : changed));
    }

    /** The least value for which the condition is not what it is for 0, or one beyond all. */
    private Optional<Long> firstChange(JsonNode condition, Column column, String first) {
        JsonNode ofValue = read.replacing(
                condition, _ -> read.syntax().template(column instanceof Column.Time ? "epoch_ms(_v)" : "_v"));
        String sql = read.syntax().printExpression(read.syntax().template("try(_0)", ofValue));
        long unchanged = 0;
        long changed = RecordColumns.greatest(column) + 1;
        while (changed - unchanged > 1) {
            long stride = Math.ceilDiv(changed - unchanged, VALUES_PER_SEARCH);
            Optional<ResultTable> found = read.syntax()
                    .constantQuery("SELECT min(_v) FROM range(%d, %d, %d) AS _values(_v) WHERE %s IS DISTINCT FROM %s"
                            .formatted(unchanged + stride, changed, stride, sql, first));
            if (found.isEmpty()) {
                return Optional.empty();
            }
            changed = found.get().getFirst().getFirst() instanceof Long value ? value : changed;
            unchanged += (changed - 1 - unchanged) / stride * stride;
        }
        return Optional.of(changed);
    }

    /** The one operand that is not constant, if the node is a monotone function of it. */
    private Optional<JsonNode> operandOf(JsonNode node) {
        if (Constant.isNumberType(castTypeOf(node)) || Constant.isTimeType(castTypeOf(node))) {
            return Optional.of(node.get("child"));
        }
        List<JsonNode> arguments = childrenOf(node);
        List<JsonNode> varying = arguments.stream()
                .filter(argument -> !Constant.isConstant(argument))
                .toList();
        if (varying.size() != 1) {
            return Optional.empty();
        }
        int place = arguments.indexOf(varying.getFirst());
        boolean isMonotone = switch (functionOf(node)) {
            case "*" -> true;
            case "+", "-" -> arguments.stream().noneMatch(this::hasMonths);
            case "date_trunc", "datetrunc", "time_bucket" -> place == 1;
            case "timezone" -> place == 1 && textOf(arguments.getFirst()).equals("utc");
            case "date_part", "datepart" ->
                place == 1 && textOf(arguments.getFirst()).matches("epoch|years?");
            default -> place == 0 && OF_FIRST_ARGUMENT.contains(functionOf(node));
        };
        return isMonotone ? Optional.of(varying.getFirst()) : Optional.empty();
    }

    private String textOf(JsonNode constant) {
        return read.syntax()
                .evaluate(constant)
                .flatMap(Constant::varchar)
                .map(Trees::lower)
                .orElse("");
    }

    /** Adding a month is not monotone: it takes January 30 at night and January 31 in the morning to the same day. */
    private boolean hasMonths(JsonNode operand) {
        return read.syntax()
                .evaluate(operand)
                .filter(value -> !Constant.isNumberType(value.type()) && !Constant.isTimeType(value.type()))
                .filter(_ ->
                        TimeGranularityFinder.millisOf(operand, read.syntax()).isEmpty())
                .isPresent();
    }
}
