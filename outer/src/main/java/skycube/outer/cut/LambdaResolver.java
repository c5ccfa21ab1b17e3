package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.visit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skycube.outer.tree.UnsupportedQueryException;

/**
 * Tells the parameters of an expression's lambdas from its other names. DuckDB's rule for that depends on the clause, and a cut moves
 * expressions between clauses. So each parameter is left spelled in a way that means the same in all of them.
 *
 * @param outside resolves a name that is no parameter, or a subquery
 * @param meansColumn decides on a reference that begins with a parameter's name, but is not just that name in the same case and without an alias
 */
record LambdaResolver(UnaryOperator<JsonNode> outside, Predicate<JsonNode> meansColumn) {
    /** In any other function's arguments, an arrow extracts from JSON. */
    private static final Pattern TAKES_LAMBDA = Pattern.compile("((list|array)_)?(transform|apply|filter|reduce)");

    private static final String RENAMED = "_lambda_";

    static boolean takesLambda(JsonNode node) {
        return TAKES_LAMBDA.matcher(functionOf(node)).matches();
    }

    static List<String> parametersOf(JsonNode lambda) {
        var names = new ArrayList<String>();
        visit(lambda.get("lhs"), node -> names.addAll(namesOf(node)));
        return names;
    }

    /** The call with that change to each of its arguments. */
    static JsonNode withArguments(JsonNode call, UnaryOperator<JsonNode> change) {
        return with(call, "children", childrenOf(call).stream().map(change).toList());
    }

    JsonNode resolve(JsonNode expression) {
        return resolve(expression, List.of());
    }

    private JsonNode resolve(JsonNode tree, List<String> parameters) {
        return rewrite(tree, node -> {
            if (takesLambda(node)) {
                return withArguments(
                        node,
                        child -> is(child, "LAMBDA") ? resolveLambda(child, parameters) : resolve(child, parameters));
            }
            if (is(node, "COLUMN_REF") && meansParameter(node, parameters)) {
                return renamed(node);
            }
            return is(node, "COLUMN_REF") || is(node, "SELECT_NODE") ? outside.apply(node) : null;
        });
    }

    private boolean meansParameter(JsonNode reference, List<String> parameters) {
        return isNamedLike(reference, parameters) && (isPlain(reference, parameters) || !meansColumn.test(reference));
    }

    private static boolean isNamedLike(JsonNode node, List<String> parameters) {
        return is(node, "COLUMN_REF")
                && parameters.stream().anyMatch(namesOf(node).getFirst()::equalsIgnoreCase);
    }

    /** DuckDB's first look goes by the alias if there is one, as a field of a struct and the result of a comprehension with IF have. */
    private static boolean isPlain(JsonNode reference, List<String> parameters) {
        List<String> names = namesOf(reference);
        return names.size() == 1
                && parameters.contains(aliasOf(reference).isEmpty() ? names.getFirst() : aliasOf(reference));
    }

    /** In a correlated subquery, DuckDB's choice between a parameter and an outer column depends on the rest of the expression. */
    static void refuseDoubtfulNames(JsonNode subquery, Predicate<JsonNode> isOuterColumn) {
        var parameters = new ArrayList<String>();
        visit(subquery, call -> {
            if (takesLambda(call)) {
                childrenOf(call).stream()
                        .filter(argument -> is(argument, "LAMBDA"))
                        .forEach(lambda -> parameters.addAll(parametersOf(lambda)));
            }
        });
        Predicate<JsonNode> showsCorrelation =
                node -> is(node, "COLUMN_REF") && !isNamedLike(node, parameters) && isOuterColumn.test(node);
        if (!parameters.isEmpty() && contains(subquery, showsCorrelation)) {
            visit(subquery, node -> {
                if (isNamedLike(node, parameters) && !isPlain(node, parameters) && isOuterColumn.test(node)) {
                    throw doubtfulName(node);
                }
            });
        }
    }

    static UnsupportedQueryException doubtfulName(JsonNode reference) {
        return new UnsupportedQueryException(
                reference,
                "DuckDB may take this name for a table's row or an outer column, and not for the lambda's parameter. Give the parameter a name of its own");
    }

    /** Each parameter is renamed, and gets its name back if nothing could be mistaken for it. */
    private JsonNode resolveLambda(JsonNode lambda, List<String> enclosing) {
        List<String> own = parametersOf(lambda);
        JsonNode head = rewrite(lambda.get("lhs"), node -> is(node, "COLUMN_REF") ? renamed(node) : null);
        JsonNode resolved =
                with(with(lambda, "lhs", head), "expr", resolve(lambda.get("expr"), Lists.concat(enclosing, own)));
        for (String name : own) {
            if (!contains(resolved, node -> clashes(node, name))) {
                resolved = rewrite(
                        resolved,
                        node -> namesOf(node).equals(List.of(newNameOf(name))) ? withFirstName(node, name) : null);
            }
        }
        return resolved;
    }

    /** A site names its columns without their table. A parameter would hide one, and one would hide a parameter that has a field or an alias. */
    private static boolean clashes(JsonNode node, String parameter) {
        List<String> names = namesOf(node);
        return names.size() > 1
                ? names.getLast().equalsIgnoreCase(parameter)
                        || names.getFirst().equals(newNameOf(parameter))
                : names.equals(List.of(newNameOf(parameter))) && !aliasOf(node).isEmpty();
    }

    private static JsonNode renamed(JsonNode reference) {
        return withFirstName(reference, newNameOf(namesOf(reference).getFirst()));
    }

    private static String newNameOf(String parameter) {
        return lower(parameter.startsWith(RENAMED) ? parameter : RENAMED + parameter);
    }

    private static JsonNode withFirstName(JsonNode reference, String name) {
        String[] names = Stream.concat(
                        Stream.of(name), namesOf(reference).stream().skip(1))
                .toArray(String[]::new);
        return with(reference, "column_names", columnRef(names).get("column_names"));
    }
}
