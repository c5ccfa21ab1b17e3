package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.aliased;
import static skycube.outer.tree.NodeFactory.ascending;
import static skycube.outer.tree.NodeFactory.orderBy;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.rewriteChildren;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/**
 * Computes the aggregates for which sites have no totals. Their arguments cross as further keys, and each of the part's rows
 * weighs as much as it has records.
 */
final class WeightedAggregates {
    private static final Set<String> IGNORE_WEIGHTS =
            Set.of("bool_or", "bool_and", "bit_or", "bit_and", "first", "last", "any_value", "arbitrary");
    private static final Pattern EXTREME = Pattern.compile("min|max");
    private static final Pattern EXTREME_BY = Pattern.compile("arg_?(min|max).*|(min|max)_by");

    private static final Map<String, String> SPREADS = Map.of(
            "var_pop", "_0 / _1",
            "var_samp", "_0 / (_1 - 1)",
            "variance", "_0 / (_1 - 1)",
            "stddev_pop", "sqrt(_0 / _1)",
            "stddev_samp", "sqrt(_0 / (_1 - 1))",
            "stddev", "sqrt(_0 / (_1 - 1))");

    private final RecordsRead read;
    private final DuckDbSyntaxService syntax;
    private final RecordPredicateTranslator predicates;
    private final GroupTable table;
    /** The columns that are grouped by. It is empty for grouping sets, over which no window can be partitioned. */
    private final Optional<List<JsonNode>> partition;

    WeightedAggregates(
            RecordsRead read,
            RecordPredicateTranslator predicates,
            GroupTable table,
            Optional<List<JsonNode>> partition) {
        this.read = read;
        this.predicates = predicates;
        this.table = table;
        this.partition = partition;
        syntax = read.syntax();
    }

    /** What the hub needs of each record to compute the aggregate. */
    static List<JsonNode> inputsOf(JsonNode call, RecordPredicateTranslator predicates) {
        Optional<JsonNode> filter = member(call, "filter")
                .filter(condition -> predicates.passingOnlyRecords(condition).isEmpty());
        return Lists.concat(
                List.of(call.get("children"), call.get("order_bys")),
                filter.stream().toList());
    }

    /** Whether the aggregate has no weighted form, so that it must see each record. */
    boolean needsEachRecord(JsonNode call) {
        return !ignoresWeights(call) && weighted(call).isEmpty();
    }

    /** The count whose withheld records bound what that call's own count may still gain. */
    SiteAggregate recordsOf(JsonNode call) {
        return SiteAggregate.count(
                member(call, "filter").flatMap(predicates::passingOnlyRecords).orElse(RecordPredicate.TRUE));
    }

    JsonNode of(JsonNode call) {
        if (ignoresWeights(call)) {
            return filtered(ordered(call), syntax.template("_0 > 0", weightOf(call)));
        }
        return weighted(call).orElseGet(() -> filtered(call, syntax.template("_0 < _1", table.copy(), weightOf(call))));
    }

    private static boolean ignoresWeights(JsonNode call) {
        String name = functionOf(call);
        int arguments = childrenOf(call).size();
        return call.get("distinct").asBoolean()
                || IGNORE_WEIGHTS.contains(name)
                || (EXTREME.matcher(name).matches() && arguments == 1)
                || (EXTREME_BY.matcher(name).matches() && arguments == 2);
    }

    /** A list of distinct values has them in ascending order, unless the query gives another. */
    private static JsonNode ordered(JsonNode call) {
        return RecordExpressionCheck.needsOrder(call)
                ? with(
                        call,
                        "order_bys",
                        orderBy(List.of(ascending(childrenOf(call).getFirst()))))
                : call;
    }

    /** The same call over the table's columns, for the rows that pass the condition. */
    private JsonNode filtered(JsonNode call, JsonNode condition) {
        Trees.Rule columns =
                node -> isExpression(node) ? (Constant.isConstant(node) ? node : table.value(aliased(node, ""))) : null;
        return with(rewriteChildren(with(call, "filter", (JsonNode) null), columns), "filter", condition);
    }

    /** How many of a row's records pass the call's FILTER. */
    private JsonNode weightOf(JsonNode call) {
        JsonNode filter = member(call, "filter").orElse(null);
        if (filter == null) {
            return table.weight();
        }
        return predicates
                .passingOnlyRecords(filter)
                .map(test -> syntax.template("coalesce(_0, 0)", table.total(SiteAggregate.count(test))))
                .orElseGet(() -> syntax.template("if(_0, _1, 0)", table.value(filter), table.weight()));
    }

    private Optional<JsonNode> weighted(JsonNode call) {
        String name = functionOf(call);
        if (childrenOf(call).isEmpty()) {
            return Optional.of(count(weightOf(call))).filter(_ -> name.matches("count(_star)?"));
        }
        Optional<Percentile> percentile = Percentile.of(call, read);
        JsonNode argument =
                percentile.map(Percentile::value).orElse(childrenOf(call).getFirst());
        JsonNode value = table.value(name.equals("countif") ? syntax.cast(argument, "BOOLEAN") : argument);
        JsonNode weight = syntax.template("if(_0 IS NULL, 0, _1)", value, weightOf(call));
        if (percentile.isPresent() && Trees.contains(argument, node -> Trees.is(node, "COLLATE"))) {
            return Optional.empty(); // DuckDB's percentiles ignore a collation, which a sort by weights would heed.
        }
        if (name.equals("count")) {
            return Optional.of(count(weight));
        }
        return read.typeOf(call)
                .flatMap(type -> read.typeOf(argument)
                        .flatMap(argumentType -> percentile.isPresent()
                                ? percentiles(percentile.get(), value, weight, argumentType)
                                : moment(name, value, weight, name.equals("countif") ? "BOOLEAN" : argumentType))
                        .map(result -> syntax.cast(result, type)));
    }

    private JsonNode count(JsonNode weight) {
        return syntax.template("CAST(coalesce(_0, 0) AS BIGINT)", table.sumOnce(weight));
    }

    private Optional<JsonNode> moment(String name, JsonNode value, JsonNode weight, String type) {
        if (!Constant.isNumberType(type) && !type.equals("BOOLEAN")) {
            return Optional.empty();
        }
        JsonNode number = type.startsWith("DECIMAL")
                ? value
                : syntax.cast(value, type.matches("FLOAT|DOUBLE") ? "DOUBLE" : "HUGEINT");
        JsonNode product = syntax.template("_0 * CAST(nullif(_1, 0) AS HUGEINT)", number, weight);
        return switch (name) {
            case "sum", "countif", "fsum", "kahan_sum", "sumkahan" -> Optional.of(table.sumOnce(product));
            case "avg", "favg" ->
                Optional.of(syntax.template("_0 / _1", table.sumOnce(product), table.sumOnce(weight)));
            default ->
                Optional.ofNullable(SPREADS.get(name))
                        .flatMap(formula -> partition.map(groups -> {
                            // Rounding must not move the mean out of the values' range, or equal values would vary.
                            JsonNode counted = syntax.template("if(_0 > 0, _1, NULL)", weight, number);
                            JsonNode mean = syntax.template(
                                    "least(greatest(_0 / _1, _2), _3)",
                                    over("sum(_0) OVER ()", product, groups),
                                    over("sum(_0) OVER ()", weight, groups),
                                    over("min(_0) OVER ()", counted, groups),
                                    over("max(_0) OVER ()", counted, groups));
                            JsonNode squares = table.sumOnce(
                                    syntax.template("pow(_0 - _1, 2) * nullif(_2, 0)", number, mean, weight));
                            return syntax.template(formula, squares, table.sumOnce(weight));
                        }));
        };
    }

    /** A value has a rank if the weights up to it, in ascending order, reach that rank. */
    private Optional<JsonNode> percentiles(Percentile percentile, JsonNode value, JsonNode weight, String type) {
        if (partition.isEmpty()
                || (percentile.isContinuous() && !Constant.isIntegerType(type) && !type.equals("DOUBLE"))) {
            return Optional.empty();
        }
        JsonNode running = syntax.template("sum(_0) OVER (ORDER BY _1)", weight, value);
        JsonNode upTo = table.window(with(running, "partitions", partition.get()));
        JsonNode count = over("sum(_0) OVER ()", weight, partition.get());
        List<JsonNode> values = percentile.fractions().stream()
                .map(fraction -> syntax.template(
                        percentileTemplate(fraction, percentile.isContinuous()), value, weight, upTo, count))
                .toList();
        return Optional.of(
                percentile.isList()
                        ? syntax.template(
                                "if(sum(_0) > 0, _1, NULL)",
                                weight,
                                with(syntax.template("list_value()"), "children", values))
                        : values.getFirst());
    }

    /** Its arguments are the value, its weight, the weights up to it, and those of its whole group. */
    private static String percentileTemplate(BigDecimal fraction, boolean isContinuous) {
        String share = fraction.abs().toPlainString();
        UnaryOperator<String> at = rank -> "min(_0) FILTER (WHERE _1 > 0 AND _2 >= "
                + (fraction.signum() < 0 ? "_3 + 1 - " : "") + "(" + rank + "))";
        if (!isContinuous) {
            return at.apply("greatest(1, ceil(_3 * " + share + "))");
        }
        String place = "(CAST(%s - 1 AS DOUBLE) * CAST(" + share + " AS DOUBLE))";
        String before = at.apply("1 + floor(" + place.formatted("_3") + ")");
        String after = at.apply("1 + ceil(" + place.formatted("_3") + ")");
        String between = "(%1$s - floor(%1$s))".formatted(place.formatted("max(_3)"));
        return "if(%3$s = 0, CAST(%1$s AS DOUBLE), %1$s * (1 - %3$s) + %2$s * %3$s)".formatted(before, after, between);
    }

    private JsonNode over(String window, JsonNode value, List<JsonNode> groups) {
        return table.window(with(syntax.template(window, value), "partitions", groups));
    }
}
