package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.rewriteChildren;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;

/** Moves an argument that is written outside a call's parentheses into them, where all later steps look for it. */
final class CallArguments {
    private CallArguments() {}

    static JsonNode spelledOut(JsonNode tree) {
        return rewrite(
                tree,
                node -> is(node, "FUNCTION")
                        ? withAllArguments(rewriteChildren(node, CallArguments::spelledOut))
                        : null);
    }

    /** DuckDB reads {@code bytes.sum()} as {@code sum(bytes)}, since there is no schema of that name with functions. */
    private static JsonNode withAllArguments(JsonNode call) {
        String[] prefix = Stream.of("catalog", "schema")
                .map(part -> call.path(part).asText())
                .filter(name -> !name.isEmpty())
                .toArray(String[]::new);
        if (prefix.length > 0 && !lower(prefix[prefix.length - 1]).matches("main|pg_catalog|system|memory|temp")) {
            List<JsonNode> arguments = Lists.concat(List.of(columnRef(prefix)), childrenOf(call));
            return with(call, "children", arguments).put("catalog", "").put("schema", "");
        }
        boolean isWithinGroup = functionOf(call).equals("mode")
                && childrenOf(call).isEmpty()
                && !call.at("/order_bys/orders").isEmpty();
        return isWithinGroup ? with(call, "children", List.of(call.at("/order_bys/orders/0/expression"))) : call;
    }
}
