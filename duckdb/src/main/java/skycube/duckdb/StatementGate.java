package skycube.duckdb;

import static skycube.duckdb.DuckDbException.Kind.INVALID;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides from a statement's syntax tree whether a child may bind it. Every query of every session passes here. A child serves one
 * token after another, so a statement may read only its own session's tables, and may change nothing. An instance is used once.
 */
public final class StatementGate {
    /** These make rows of their arguments alone. */
    public static final Set<String> TABLE_FUNCTIONS =
            Set.of("range", "generate_series", "unnest", "repeat", "json_each", "json_tree");

    /** These change the process, tell of it, or bind a text that has not passed the gate. A test compares them with DuckDB's own list. */
    public static final Set<String> FUNCTIONS_OF_THE_PROCESS = Set.of(
            "current_connection_id",
            "current_query",
            "current_query_id",
            "current_setting",
            "current_transaction_id",
            "currval",
            "format_type",
            "get_block_size",
            "getvariable",
            "json_serialize_plan",
            "nextval",
            "pg_get_constraintdef",
            "pg_get_viewdef",
            "pg_sleep",
            "setseed",
            "sleep_ms",
            "stats",
            "txid_current",
            "write_log");

    /** The list of DuckDB's functions, which is the same in every child. */
    private static final String LIST_OF_FUNCTIONS = "duckdb_functions";

    /** The names that WITH has defined at one place of a statement, the innermost first. */
    private record Scope(String name, @Nullable Scope outer) {}

    private final Set<String> sessionTables;
    private int tries;
    private boolean hasUnguardedTry;

    /** @param sessionTables the {@link #tableKey} of each table that the session has made */
    StatementGate(Set<String> sessionTables) {
        this.sessionTables = sessionTables;
    }

    /** It is equal for all spellings of one table's name. DuckDB ignores the case of ASCII letters only. */
    static String tableKey(String schema, String name) {
        var key = new StringBuilder();
        (Quoting.identifier(schema.isEmpty() ? "main" : schema) + "." + Quoting.identifier(name))
                .chars()
                .forEach(c -> key.append((char) (c < 0x80 ? Character.toLowerCase(c) : c)));
        return key.toString();
    }

    /** @throws DuckDbException unless the query, or the query that it describes, is allowed */
    void check(Map<?, ?> query) {
        walk(query, null);
    }

    /** How many calls of {@code try} the checked query has. */
    int tries() {
        return tries;
    }

    /** Whether one of them needs the {@link TryGuard}. */
    boolean hasUnguardedTry() {
        return hasUnguardedTry;
    }

    private void walk(@Nullable Object tree, @Nullable Scope outer) {
        if (tree instanceof List<?> elements) {
            for (Object element : elements) {
                walk(element, outer);
            }
        } else if (tree instanceof Map<?, ?> node) {
            Scope scope = walkDefinitions(node, outer);
            checkNode(node, scope);
            for (Map.Entry<?, ?> member : node.entrySet()) {
                // On its left side, a recursive query's name still means the table of that name.
                boolean isRecursiveSide = is(node, "RECURSIVE_CTE_NODE") && "right".equals(member.getKey());
                if (!"cte_map".equals(member.getKey())) {
                    walk(member.getValue(), isRecursiveSide ? recursiveScope(text(node, "cte_name"), scope) : scope);
                }
            }
        }
    }

    /** With USING KEY, {@code recurring.NAME} has the rows so far. */
    private static Scope recursiveScope(String name, @Nullable Scope outer) {
        return new Scope(tableKey("", name), new Scope(tableKey("recurring", name), outer));
    }

    private @Nullable Scope walkDefinitions(Map<?, ?> node, @Nullable Scope outer) {
        Scope scope = outer;
        if (node.get("cte_map") instanceof Map<?, ?> with && with.get("map") instanceof List<?> definitions) {
            for (Object definition : definitions) {
                walk(definition, scope);
                scope = new Scope(tableKey("", text(definition, "key")), scope);
            }
        }
        return scope;
    }

    private void checkNode(Map<?, ?> node, @Nullable Scope scope) {
        if (FUNCTIONS_OF_THE_PROCESS.contains(functionOf(node))) {
            throw new DuckDbException(INVALID, functionOf(node) + "() reaches outside the query");
        }
        if (is(node, "BASE_TABLE")) {
            checkTable(node, scope);
        } else if (is(node, "TABLE_FUNCTION")) {
            String name = functionOf(node.get("function"));
            if (!TABLE_FUNCTIONS.contains(name) && !name.equals(LIST_OF_FUNCTIONS)) {
                throw new DuckDbException(
                        INVALID, name + "() could reach files, the network or settings, so it is disabled");
            }
        } else if (is(node, "SHOW_REF") && node.get("query") == null) {
            throw new DuckDbException(INVALID, "SHOW is not served within a query; read information_schema");
        } else if (is(node, "OPERATOR_TRY") && node.get("children") instanceof List<?> arguments) {
            tries++;
            hasUnguardedTry |= !functionOf(arguments.getFirst()).equals("list_value");
        }
    }

    private void checkTable(Map<?, ?> table, @Nullable Scope innermost) {
        String key = tableKey(text(table, "schema_name"), text(table, "table_name"));
        boolean isKnown = sessionTables.contains(key);
        for (Scope scope = innermost; scope != null && !isKnown; scope = scope.outer()) {
            isKnown = scope.name().equals(key);
        }
        if (!isKnown || !text(table, "catalog_name").isEmpty()) {
            throw new DuckDbException(INVALID, "the table " + text(table, "table_name") + " does not exist");
        }
    }

    private static boolean is(Map<?, ?> node, String type) {
        return type.equals(node.get("type"));
    }

    private static String functionOf(@Nullable Object node) {
        return text(node, "function_name").toLowerCase(Locale.ROOT);
    }

    private static String text(@Nullable Object node, String member) {
        return node instanceof Map<?, ?> members && members.get(member) instanceof String text ? text : "";
    }
}
