package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import skycube.cube.FormulaEncoding;
import skycube.cube.FormulaOperator;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * A call of {@code median}, {@code quantile_disc} or {@code quantile_cont}, however it was spelled.
 *
 * @param fractions one is negative to count from the greatest value down, as in DuckDB
 * @param isList whether the call gives a list, with a value for each fraction
 */
record Percentile(JsonNode value, List<BigDecimal> fractions, boolean isList, boolean isContinuous) {
    /** The most that the dialect takes. */
    private static final int MAX_PLACES = 15;

    static boolean isCall(JsonNode node) {
        return functionOf(node).matches("median|quantile_(disc|cont)");
    }

    static Optional<Percentile> of(JsonNode call, RecordsRead read) {
        List<JsonNode> arguments = childrenOf(call);
        String name = functionOf(call);
        if (name.equals("median")) {
            return read.typeOf(arguments.getFirst())
                    .map(type -> new Percentile(
                            arguments.getFirst(), List.of(new BigDecimal("0.5")), false, !type.equals("VARCHAR")));
        }
        JsonNode within = call.at("/order_bys/orders/0");
        if (!name.matches("quantile_(disc|cont)") || arguments.size() != (within.isMissingNode() ? 2 : 1)) {
            return Optional.empty();
        }
        JsonNode given = arguments.getLast();
        boolean isList = functionOf(given).equals("list_value");
        return Lists.eachOrNone(
                        isList ? childrenOf(given) : List.of(given), fraction -> fractionOf(fraction, read.syntax()))
                .filter(fractions -> !fractions.isEmpty())
                .map(fractions -> new Percentile(
                        within.isMissingNode() ? arguments.getFirst() : within.get("expression"),
                        is(within, "DESCENDING")
                                ? fractions.stream().map(BigDecimal::negate).toList()
                                : fractions,
                        isList,
                        name.equals("quantile_cont")));
    }

    /** @param values a column or a formula, in the sites' dialect */
    JsonNode total(BigDecimal fraction, String values, RecordPredicate filter) {
        String sql = "percentile_%s(%s) WITHIN GROUP (ORDER BY %s%s)%s"
                .formatted(
                        isContinuous ? "cont" : "disc",
                        fraction.abs().toPlainString(),
                        values,
                        fraction.signum() < 0 ? " DESC" : "",
                        filter.asFilter());
        return new SiteAggregate(sql, OutputMergeRule.NONE, isContinuous ? "DOUBLE" : "BIGINT").node();
    }

    /** The call over the sites' histogram of its value, if that is a formula of whole numbers which the buckets hold. */
    Optional<JsonNode> overFormula(RecordPredicate filter, RecordsRead read) {
        return FormulaBinder.exact(value, read)
                .filter(formula -> formula.columns().anyMatch(RecordColumns::canHaveManyValues))
                .flatMap(formula -> formula.isDouble() && formula.range().unit() >= 0
                        ? FormulaOperator.TO_INTEGER.tryOn(formula)
                        : Optional.of(formula))
                .filter(formula -> new FormulaEncoding.Ordinal(formula).fitsHistogram())
                .map(formula -> fractions.stream()
                        .map(fraction -> total(fraction, FormulaAggregate.spelled(formula), filter))
                        .toList())
                .map(totals -> isList
                        ? read.syntax()
                                .template(
                                        "CASE WHEN _0 IS NOT NULL THEN _1 END",
                                        totals.getFirst(),
                                        with(read.syntax().template("list_value()"), "children", totals))
                        : totals.getFirst());
    }

    private static Optional<BigDecimal> fractionOf(JsonNode constant, DuckDbSyntaxService syntax) {
        return syntax.evaluate(constant)
                .flatMap(Constant::number)
                .map(BigDecimal::stripTrailingZeros)
                .filter(number -> number.scale() <= MAX_PLACES);
    }
}
