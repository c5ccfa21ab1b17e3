package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.orderBy;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import skycube.outer.tree.Trees;

/**
 * An aggregate that picks the record with the least or greatest of a value, however it was spelled.
 *
 * @param prefersNull whether it picks a record whose value is null before any other
 * @param withValue gives the same call with another value
 */
record ArgMinMaxAggregate(JsonNode value, boolean isGreatest, boolean prefersNull, UnaryOperator<JsonNode> withValue) {
    static Optional<ArgMinMaxAggregate> of(JsonNode call) {
        String name = functionOf(call);
        List<JsonNode> arguments = childrenOf(call);
        List<JsonNode> sorts = elements(call.at("/order_bys/orders"));
        if (call.get("distinct").asBoolean()) {
            return Optional.empty();
        }
        if (name.matches("arg_?(min|max)|(min|max)_by") && arguments.size() == 2) {
            return Optional.of(new ArgMinMaxAggregate(
                    arguments.getLast(),
                    name.contains("max"),
                    false,
                    other -> with(call, "children", List.of(arguments.getFirst(), other))));
        }
        return name.matches("first|last") && !sorts.isEmpty()
                ? Optional.of(ofSorted(call, sorts, name.equals("last")))
                : Optional.empty();
    }

    private static ArgMinMaxAggregate ofSorted(JsonNode call, List<JsonNode> sorts, boolean isLast) {
        JsonNode sort = sorts.getFirst();
        return new ArgMinMaxAggregate(
                sort.get("expression"),
                is(sort, "DESCENDING") != isLast,
                Trees.hasNullsFirst(sort) != isLast,
                other -> with(
                        call,
                        "order_bys",
                        orderBy(Lists.concat(
                                List.of(with(sort, "expression", other)), sorts.subList(1, sorts.size())))));
    }
}
