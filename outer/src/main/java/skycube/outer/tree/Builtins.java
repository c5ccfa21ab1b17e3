package skycube.outer.tree;

import static java.util.Objects.requireNonNull;
import static skycube.outer.tree.Trees.functionOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import skycube.duckdb.DuckDbSession;

/** What DuckDB's catalog says of its functions. The first cut reads it, and it is the same in every child. */
public final class Builtins {
    private static final String CATALOG = """
            SELECT lower(function_name), function_type, stability, array_to_string(parameters, ','), macro_definition
            FROM duckdb_functions()
            WHERE function_type IN ('aggregate', 'macro') OR stability <> 'CONSISTENT'
            """;

    /** @param body the expression that it stands for, as text */
    public record Macro(List<String> parameters, String body) {}

    private static volatile @Nullable Builtins loaded;

    private final Set<String> aggregates = new HashSet<>();
    private final Set<String> unstable = new HashSet<>();
    private final Map<String, List<Macro>> macros = new HashMap<>();

    private Builtins(DuckDbSession session) {
        for (List<@Nullable Object> row : session.query(CATALOG)) {
            String name = String.valueOf(row.getFirst());
            switch (String.valueOf(row.get(1))) {
                case "aggregate" -> aggregates.add(name);
                case "macro" ->
                    macros.computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(new Macro(
                                    row.get(3) instanceof String names && !names.isEmpty()
                                            ? List.of(names.split(","))
                                            : List.of(),
                                    String.valueOf(row.get(4))));
                default -> unstable.add(name);
            }
        }
    }

    static void load(DuckDbSession session) {
        if (loaded == null) {
            loaded = new Builtins(session);
        }
    }

    /** Whether it calls an aggregate function, and not as a window function. */
    public static boolean isAggregate(JsonNode node) {
        return requireNonNull(loaded).aggregates.contains(functionOf(node));
    }

    /** Whether equal arguments can give it different results, in one query or in two. */
    public static boolean isUnstable(String function) {
        return requireNonNull(loaded).unstable.contains(function);
    }

    public static Optional<Macro> macro(String name, int arguments) {
        return requireNonNull(loaded).macros.getOrDefault(name, List.of()).stream()
                .filter(macro -> macro.parameters().size() == arguments)
                .findFirst();
    }
}
