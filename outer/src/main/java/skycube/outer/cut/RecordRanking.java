package skycube.outer.cut;

import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import skycube.outer.tree.Trees;

/**
 * The order by which an aggregate picks or lists records, as {@code arg_max} and {@code first(x ORDER BY y)} do. In DuckDB, calls with one
 * ranking break its ties alike, so that their values come from one record. They must therefore be computed from the same rows.
 */
record RecordRanking(JsonNode value, boolean isGreatestFirst) {
    /** Those of the calls that have that one's ranking. A call without a ranking is alone. */
    static List<JsonNode> callsRankedLike(JsonNode call, List<JsonNode> calls) {
        return of(call).map(own -> calls.stream()
                        .filter(other -> of(other).filter(own::isSameAs).isPresent())
                        .toList())
                .orElse(List.of(call));
    }

    private static Optional<RecordRanking> of(JsonNode call) {
        String name = functionOf(call);
        if (name.matches("arg_?(min|max).*|(min|max)_by") && childrenOf(call).size() > 1) {
            return Optional.of(new RecordRanking(childrenOf(call).get(1), name.contains("max")));
        }
        return call.at("/order_bys/orders")
                .valueStream()
                .findFirst()
                .filter(_ -> !name.matches("quantile.*|mode"))
                .map(sort ->
                        new RecordRanking(sort.get("expression"), Trees.is(sort, "DESCENDING") != name.equals("last")));
    }

    private boolean isSameAs(RecordRanking other) {
        return isGreatestFirst == other.isGreatestFirst && Trees.same(value, other.value);
    }
}
