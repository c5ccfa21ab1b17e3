package skycube.outer.cut;

import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * Merges an aggregation of an aggregation into one, as a chart over a grouped data set needs. A sum of counts by fewer keys is a count
 * by those keys, so the others need not cross the links.
 */
record NestedAggregationMerger(DuckDbSyntaxService syntax, Selection inner) {
    /** Whether it is an aggregate whose values for some groups add up to its value for all of them. */
    static boolean addsUp(JsonNode call) {
        return functionOf(call).matches("sum|count|count_star|countif")
                && !call.get("distinct").asBoolean();
    }

    /** Whether each record is in exactly one of the inner rows. */
    boolean isPossible() {
        return inner.aggregates()
                && inner.hasPlainGroups()
                && !inner.groups().isEmpty()
                && inner.having().isEmpty()
                && inner.limit().isEmpty()
                && inner.treatsGroupsApart();
    }

    /** @param outer it reads the inner one's records, and has the inner values spelled out */
    Optional<Selection> flatten(Selection outer) {
        var outerCalls = new ArrayList<JsonNode>();
        Selection flat = outer.rewritten(tree -> rewrite(tree, node -> {
            if (!Builtins.isAggregate(node)) {
                return null;
            }
            outerCalls.add(node);
            return overRecords(node, outer).orElse(node);
        }));
        boolean picksByKeys = Stream.of(outer.groups(), outer.records().filters())
                .flatMap(List::stream)
                .noneMatch(term -> containsOwn(term, Builtins::isAggregate));
        return Optional.of(flat)
                .filter(_ -> picksByKeys
                        && outerCalls.stream()
                                .allMatch(call -> overRecords(call, outer).isPresent()));
    }

    private Optional<JsonNode> overRecords(JsonNode call, Selection outer) {
        JsonNode own = call.at("/children/0");
        if (childrenOf(call).size() != 1 || call.get("distinct").asBoolean() || call.hasNonNull("filter")) {
            return Optional.empty();
        }
        if (functionOf(call).equals("sum") && addsUp(own)) {
            JsonNode sum = functionOf(own).equals("sum") ? own : syntax.cast(own, "HUGEINT");
            boolean mayBeOfNoRows = outer.groupingSets().contains(List.of());
            return Optional.of(mayBeOfNoRows ? syntax.template("CASE WHEN count(*) > 0 THEN _0 END", sum) : sum);
        }
        return Optional.of(own)
                .filter(_ -> functionOf(call).matches("min|max")
                        && functionOf(own).equals(functionOf(call))
                        && childrenOf(own).size() == 1);
    }
}
