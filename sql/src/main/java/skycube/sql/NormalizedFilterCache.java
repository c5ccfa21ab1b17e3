package skycube.sql;

import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;
import skycube.cube.Filter;

/**
 * Holds the WHERE and FILTER clauses of one query in {@linkplain FilterNormalizer normal form}. Normalizing sorts each
 * literal again at every level above it, and hubs compile on the thread that answers. So each clause is normalized
 * once, and the work is limited.
 */
final class NormalizedFilterCache {
    /** Each literal counts once for every AND, OR and list that holds it. */
    static final int MAX_NESTED_LITERALS = 100_000;

    private final QueryNameResolver names;
    private final IdentityHashMap<SyntaxNode, Filter> normal = new IdentityHashMap<>();
    private final long maxNestedLiterals;
    private long nestedLiterals;

    NormalizedFilterCache(QueryNameResolver names, long maxNestedLiterals) {
        this.maxNestedLiterals = maxNestedLiterals;
        this.names = names;
    }

    Filter asWritten(@Nullable SyntaxNode clause) {
        return new FilterBinder(names::requireColumn).bind(clause);
    }

    /** @throws SqlException if the query is over the limit */
    Filter inNormalForm(@Nullable SyntaxNode clause) {
        return clause == null ? Filter.all() : normal.computeIfAbsent(clause, this::normalise);
    }

    private Filter normalise(SyntaxNode clause) {
        Filter written = asWritten(clause);
        nestedLiterals += nestedLiterals(clause, 0);
        if (nestedLiterals > maxNestedLiterals) {
            throw SqlException.overLimit(
                    "a long list is nested too deeply. Each literal counts once for every AND, OR and"
                            + " IN around it, and a query may have " + maxNestedLiterals
                            + ". Move the list out of the parentheses");
        }
        return FilterNormalizer.of(written);
    }

    private static long nestedLiterals(SyntaxNode condition, int depth) {
        return switch (condition) {
            case SyntaxNode.Junction(var _, var _, var terms) ->
                terms.stream()
                        .mapToLong(term -> nestedLiterals(term, depth + 1))
                        .sum();
            case SyntaxNode.Not(var _, var term) -> nestedLiterals(term, depth);
            default -> depth;
        };
    }
}
