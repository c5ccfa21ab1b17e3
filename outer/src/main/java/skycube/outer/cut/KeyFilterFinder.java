package skycube.outer.cut;

import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import skycube.cube.columns.KeyFilter;
import skycube.outer.cut.TableCatalog.KeyColumn;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * Turns the comparisons of a table's {@linkplain TableCatalog.Entry#keyColumns group columns} with constants into a {@link KeyFilter}. Any
 * other test passes every row. So does a constant of another type than its column's, since DuckDB might then cast the column.
 *
 * @param columnOf the name of the table's column that a node is, in lower case. It is empty for any other node
 */
record KeyFilterFinder(DuckDbSyntaxService syntax, Map<String, KeyColumn> keys, Function<JsonNode, String> columnOf) {
    KeyFilter allOf(List<JsonNode> terms) {
        return KeyFilter.allOf(terms.stream().map(this::of).toList());
    }

    private KeyFilter of(JsonNode test) {
        return switch (test.path("type").asText()) {
            case "CONJUNCTION_AND" -> allOf(childrenOf(test));
            case "CONJUNCTION_OR" ->
                KeyFilter.anyOf(childrenOf(test).stream().map(this::of).toList());
            case "COMPARE_IN" ->
                in(
                        childrenOf(test).getFirst(),
                        childrenOf(test).stream().skip(1).toList());
            case "COMPARE_EQUAL" ->
                KeyFilter.allOf(List.of(
                        in(test.get("left"), List.of(test.get("right"))),
                        in(test.get("right"), List.of(test.get("left")))));
            case "COMPARE_BETWEEN" ->
                filter(
                        test.get("input"),
                        List.of(test.get("lower"), test.get("upper")),
                        (column, ends) -> new KeyFilter.Between(column, ends.getFirst(), ends.getLast()));
            case "COMPARE_LESSTHAN", "COMPARE_LESSTHANOREQUALTO" -> atMost(test.get("left"), test.get("right"));
            case "COMPARE_GREATERTHAN", "COMPARE_GREATERTHANOREQUALTO" -> atMost(test.get("right"), test.get("left"));
            default -> KeyFilter.ALL;
        };
    }

    private KeyFilter in(JsonNode column, List<JsonNode> values) {
        return filter(column, values, KeyFilter.In::of);
    }

    private KeyFilter atMost(JsonNode lesser, JsonNode greater) {
        return KeyFilter.allOf(List.of(
                filter(lesser, List.of(greater), (column, end) -> new KeyFilter.Between(column, null, end.getFirst())),
                filter(
                        greater,
                        List.of(lesser),
                        (column, end) -> new KeyFilter.Between(column, end.getFirst(), null))));
    }

    private KeyFilter filter(
            JsonNode column, List<JsonNode> constants, BiFunction<Integer, List<Object>, KeyFilter> make) {
        return Optional.ofNullable(keys.get(columnOf.apply(column)))
                .flatMap(key -> Lists.eachOrNone(constants, constant -> valueOf(constant, key.type()))
                        .map(values -> make.apply(key.place(), values)))
                .orElse(KeyFilter.ALL);
    }

    /** A time is rounded to milliseconds. No stored time lies between it and the truth, and the filter's ends are included. */
    private Optional<Object> valueOf(JsonNode expression, String type) {
        if (contains(expression, node -> is(node, "COLLATE"))) {
            return Optional.empty();
        }
        Optional<Constant> constant = syntax.evaluate(expression);
        return switch (type) {
            case "VARCHAR" -> constant.flatMap(Constant::varchar).map(Object.class::cast);
            case "BIGINT", "HUGEINT" -> constant.flatMap(KeyFilterFinder::integer);
            case "TIMESTAMP" ->
                constant.filter(time -> Constant.isTimeType(time.type()))
                        .flatMap(_ -> syntax.evaluate(syntax.template("epoch_ms(CAST(_0 AS TIMESTAMP))", expression)))
                        .flatMap(KeyFilterFinder::integer);
            default -> Optional.empty();
        };
    }

    private static Optional<Object> integer(Constant constant) {
        return constant.number()
                .filter(_ -> Constant.isIntegerType(constant.type()))
                .map(BigDecimal::toBigInteger)
                .filter(number -> number.bitLength() < Long.SIZE)
                .map(BigInteger::longValue);
    }
}
