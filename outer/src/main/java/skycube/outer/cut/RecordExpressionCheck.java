package skycube.outer.cut;

import static skycube.outer.tree.Trees.findOwn;
import static skycube.outer.tree.Trees.functionOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;
import skycube.outer.tree.Trees;
import skycube.outer.tree.UnsupportedQueryException;

/** Refuses the expressions over records that would haul them across the links, or have no one answer. */
final class RecordExpressionCheck {
    private static final Set<String> NEED_ORDER = Set.of(
            "first", "last", "any_value", "arbitrary", "list", "array_agg", "string_agg", "listagg", "group_concat");

    private RecordExpressionCheck() {}

    static void refuseAmongRecords(JsonNode tree) {
        findOwn(tree, Trees::isWindow).ifPresent(window -> {
            throw new UnsupportedQueryException(
                    window,
                    "a window function among records would haul them across the links. Apply it to totals, or to a subquery with a LIMIT");
        });
        findOwn(tree, Trees::isUnnest).ifPresent(unnest -> {
            throw new UnsupportedQueryException(unnest, RecordJoins.UNNEST_AMONG_RECORDS);
        });
    }

    /** Whether it is an aggregate whose result depends on an order that it does not give. */
    static boolean needsOrder(JsonNode call) {
        return NEED_ORDER.contains(functionOf(call))
                && call.at("/order_bys/orders").isEmpty();
    }

    static void refuseUnordered(JsonNode expression) {
        findOwn(expression, call -> needsOrder(call) && !call.get("distinct").asBoolean())
                .ifPresent(call -> {
                    throw new UnsupportedQueryException(
                            call,
                            "%s() over records has no one answer without an order. Write %1$s(x ORDER BY …), or use min(x)"
                                    .formatted(functionOf(call)));
                });
    }
}
