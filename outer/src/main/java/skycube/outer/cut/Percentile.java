package skycube.outer.cut;

import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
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

    private static Optional<BigDecimal> fractionOf(JsonNode constant, DuckDbSyntaxService syntax) {
        return syntax.evaluate(constant)
                .flatMap(Constant::number)
                .map(BigDecimal::stripTrailingZeros)
                .filter(number -> number.scale() <= MAX_PLACES);
    }
}
