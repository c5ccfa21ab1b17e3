package skycube.outer.cut;

import static java.util.Objects.requireNonNull;
import static skycube.outer.tree.NodeFactory.aliased;
import static skycube.outer.tree.NodeFactory.namedTable;
import static skycube.outer.tree.NodeFactory.noTable;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.subqueryTable;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.ofBoundedSize;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.rewriteChildren;
import static skycube.outer.tree.Trees.same;
import static skycube.outer.tree.Trees.tableAliasOf;
import static skycube.outer.tree.Trees.texts;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import skycube.cube.Schema;
import skycube.duckdb.StatementGate;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.UnsupportedQueryException;

/**
 * Refuses what has no one answer or reaches outside. It also spells out WITH, {@code now()} and the macros that hide
 * aggregates, so that no later step needs a scope or can miss one.
 */
final class Normalizer {
    /** The records' table has this schema afterwards, which tells it from a table of any other kind. */
    static final String RECORDS = "_records";

    /** These are the same in every child, and clients ask for them. */
    private static final Set<String> HARMLESS =
            Set.of("current_schema", "current_schemas", "current_database", "error");

    private static final Map<String, String> TIMES = Map.ofEntries(
            Map.entry("now", "_0"),
            Map.entry("current_timestamp", "_0"),
            Map.entry("get_current_timestamp", "_0"),
            Map.entry("transaction_timestamp", "_0"),
            Map.entry("localtimestamp", "_0"),
            Map.entry("current_localtimestamp", "_0"),
            Map.entry("current_date", "CAST(_0 AS DATE)"),
            Map.entry("today", "CAST(_0 AS DATE)"),
            Map.entry("current_time", "CAST(_0 AS TIME)"),
            Map.entry("get_current_time", "CAST(_0 AS TIME)"),
            Map.entry("localtime", "CAST(_0 AS TIME)"),
            Map.entry("current_localtime", "CAST(_0 AS TIME)"));

    private static final Map<String, String> SYNONYMS = Map.of(
            "approx_quantile", "quantile_disc",
            "reservoir_quantile", "quantile_disc",
            "quantile", "quantile_disc",
            "approx_count_distinct", "count",
            "count_if", "countif",
            "mean", "avg");

    private final DuckDbSyntaxService syntax;
    private final Schema schema;
    private final TableCatalog catalog;
    private final JsonNode now;
    private final Map<TableName, TableCatalog.Entry> tables = new LinkedHashMap<>();
    private final Set<TableName> namesOfRecords = new LinkedHashSet<>();

    /** @param now what {@code now()} becomes */
    Normalizer(DuckDbSyntaxService syntax, Schema schema, TableCatalog catalog, JsonNode now) {
        this.syntax = syntax;
        this.schema = schema;
        this.catalog = catalog;
        this.now = now;
    }

    static boolean isRecords(JsonNode table) {
        return is(table, "BASE_TABLE") && table.path("schema_name").asText().equals(RECORDS);
    }

    static TableName nameOf(JsonNode table) {
        return new TableName(
                table.path("schema_name").asText(), table.get("table_name").asText());
    }

    JsonNode normalize(JsonNode query) {
        return ofBoundedSize(ImpliedClauseWriter.withLimit(normalize(query, Map.of()), syntax));
    }

    /** The other tables that the query has named. */
    Map<TableName, TableCatalog.Entry> tables() {
        return tables;
    }

    /** The names by which the query has called the records. */
    Set<TableName> namesOfRecords() {
        return namesOfRecords;
    }

    /** @param named by name, what WITH has defined. A recursive query's own name stands for no table */
    private JsonNode normalize(JsonNode tree, Map<String, JsonNode> named) {
        return rewrite(tree, node -> {
            refuseForbidden(node);
            if (isQuery(node)) {
                return query(node, named);
            }
            return switch (node.path("type").asText()) {
                case "BASE_TABLE" -> table(node, named);
                case "TABLE_FUNCTION" -> tableFunction(node, named);
                case "FUNCTION" -> call(rewriteChildren(node, child -> normalize(child, named)));
                case "COLUMN_REF" -> timeKeyword(withoutSchema(node));
                case "SUBQUERY" ->
                    isSubquery(node)
                            ? ImpliedClauseWriter.withDistinct(rewriteChildren(node, child -> normalize(child, named)))
                            : null;
                default -> null;
            };
        });
    }

    private static void refuseForbidden(JsonNode node) {
        if (node.hasNonNull("sample")) {
            throw new UnsupportedQueryException(
                    node,
                    "a sample has no one answer. Leave it out: sites total all records, and send only the totals");
        }
        if (is(node, "SHOW_REF") || node.hasNonNull("at_clause")) {
            throw new UnsupportedQueryException(
                    node, "DESCRIBE, SHOW, SUMMARIZE and AT are not served. POST /v1/explain gives a query's columns");
        }
        if (is(node, "VALUE_PARAMETER")) {
            throw new UnsupportedQueryException(node, "this parameter has no value; write the value in its place");
        }
    }

    private JsonNode query(JsonNode query, Map<String, JsonNode> outer) {
        var named = new HashMap<>(outer);
        if (is(query, "RECURSIVE_CTE_NODE")) {
            named.put(lower(query.get("cte_name").asText()), noTable());
        }
        for (JsonNode entry : query.at("/cte_map/map")) {
            JsonNode body = ofBoundedSize(normalize(entry.at("/value/query/node"), named));
            List<String> columns = texts(entry.at("/value/aliases"));
            String name = entry.get("key").asText();
            named.put(
                    lower(name),
                    subqueryTable(is(body, "RECURSIVE_CTE_NODE") ? recursion(entry, body) : body, name, columns));
        }
        JsonNode bare = with(query, "cte_map", with(query.get("cte_map"), "map", List.of()));
        return ImpliedClauseWriter.withDistinctSides(rewriteChildren(bare, child -> normalize(child, named)));
    }

    /** A recursive query must stay within a WITH, so it gets one of its own. */
    private JsonNode recursion(JsonNode entry, JsonNode body) {
        JsonNode value = with(entry.get("value"), "query", with(entry.at("/value/query"), "node", body));
        JsonNode select = selectFrom(
                List.of(syntax.template("*")), namedTable(entry.get("key").asText(), ""));
        return with(select, "cte_map", with(select.get("cte_map"), "map", List.of(with(entry, "value", value))));
    }

    private JsonNode table(JsonNode table, Map<String, JsonNode> named) {
        TableName name = nameOf(table);
        if (name.schema().isEmpty() && named.get(lower(name.name())) instanceof JsonNode definition) {
            if (is(definition, "EMPTY")) {
                return table;
            }
            var columns = new ArrayList<>(texts(table.get("column_name_alias")));
            texts(definition.get("column_name_alias")).stream()
                    .skip(columns.size())
                    .forEach(columns::add);
            return subqueryTable(definition.at("/subquery/node"), tableAliasOf(table), columns);
        }
        boolean isPlain = table.get("catalog_name").asText().isEmpty();
        if (isPlain && namesRecords(name)) {
            namesOfRecords.add(name);
            return with(with(table, "schema_name", RECORDS), "alias", tableAliasOf(table));
        }
        boolean isOwn = name.name().startsWith("_") && name.schema().isEmpty();
        tables.computeIfAbsent(
                name,
                _ -> catalog.find(name)
                        .filter(_ -> isPlain && !isOwn)
                        .orElseThrow(
                                () -> new UnsupportedQueryException(
                                        table,
                                        "there is no table " + name + ". A query reads " + schema.table()
                                                + " and lookups. At a hub it can read answers.NAME, and a one-time question system.sites, system.queries and system.questions")));
        return table;
    }

    private JsonNode tableFunction(JsonNode table, Map<String, JsonNode> named) {
        JsonNode call = table.get("function");
        if (!StatementGate.TABLE_FUNCTIONS.contains(functionOf(call))) {
            throw new UnsupportedQueryException(
                    table,
                    functionOf(call)
                            + "() could reach files, the network or settings. Upload a table with PUT /v1/lookups/NAME, and join that");
        }
        return with(table, "function", rewriteChildren(call, child -> normalize(child, named)));
    }

    /** The records move to a schema of their own, so a column cannot keep the one that it was written with. */
    private JsonNode withoutSchema(JsonNode column) {
        List<JsonNode> names = elements(column.get("column_names"));
        return names.size() == 3
                        && namesRecords(new TableName(
                                names.get(0).asText(), names.get(1).asText()))
                ? with(column, "column_names", names.subList(1, 3))
                : column;
    }

    private boolean namesRecords(TableName name) {
        return name.name().equalsIgnoreCase(schema.table())
                && lower(name.schema()).matches("|main|public");
    }

    private JsonNode timeKeyword(JsonNode column) {
        String name = lower(String.join(".", namesOf(column)));
        return name.matches("current_(timestamp|date|time)|localtime(stamp)?") ? time(name, column) : column;
    }

    private JsonNode time(String name, JsonNode place) {
        return syntax.template(
                requireNonNull(TIMES.get(name)), with(now, "query_location", place.get("query_location")));
    }

    /** @param call its arguments are normal already */
    private JsonNode call(JsonNode call) {
        String name = functionOf(call);
        List<JsonNode> arguments = childrenOf(call);
        if (TIMES.containsKey(name)) {
            return time(name, call);
        }
        if (name.equals("age") && arguments.size() == 1) {
            return syntax.template("age(CAST(_0 AS TIMESTAMP), _1)", time("today", call), arguments.getFirst());
        }
        if (SYNONYMS.get(name) instanceof String usual) {
            ObjectNode renamed = with(call, "function_name", usual);
            return name.equals("approx_count_distinct") ? renamed.put("distinct", true) : renamed;
        }
        if (name.equals("list_sort") && !arguments.isEmpty()) {
            return ImpliedClauseWriter.withOrder(call);
        }
        if (name.equals("struct_pack")) {
            return with(
                    call,
                    "children",
                    arguments.stream().map(Normalizer::namedField).toList());
        }
        refuseUnstable(name, call);
        return Builtins.macro(name, arguments.size())
                .filter(_ -> !HARMLESS.contains(name))
                .flatMap(macro -> expand(macro, call))
                .orElse(call);
    }

    private static void refuseUnstable(String name, JsonNode call) {
        if (StatementGate.FUNCTIONS_OF_THE_PROCESS.contains(name) && !Builtins.isUnstable(name)) {
            throw new UnsupportedQueryException(
                    call, name + "() reaches outside the query; write the value in its place");
        }
        if (Builtins.isUnstable(name) && !HARMLESS.contains(name)) {
            throw new UnsupportedQueryException(
                    call,
                    name
                            + "() has no one answer, so the hubs would differ. To pick a share of the keys, test hash(key) % 100");
        }
    }

    /** A struct's field is named after its column, which a later step renames. */
    private static JsonNode namedField(JsonNode field) {
        return aliasOf(field).isEmpty() && is(field, "COLUMN_REF")
                ? aliased(field, namesOf(field).getLast())
                : field;
    }

    /** It is empty if the macro hides nothing, and so may stay. */
    private Optional<JsonNode> expand(Builtins.Macro macro, JsonNode call) {
        JsonNode written = syntax.template(macro.body());
        JsonNode body;
        try {
            body = normalize(written, Map.of());
        } catch (UnsupportedQueryException _) {
            throw new UnsupportedQueryException(
                    call, functionOf(call) + "() reaches outside the query; write the value in its place");
        }
        if (same(body, written)
                && !contains(body, Builtins::isAggregate)
                && !functionOf(call).equals("nullif")) {
            return Optional.empty();
        }
        if (call.hasNonNull("filter")
                || call.get("distinct").asBoolean()
                || !call.at("/order_bys/orders").isEmpty()) {
            throw new UnsupportedQueryException(
                    call, functionOf(call) + "() is a macro, and takes no FILTER, DISTINCT or ORDER BY");
        }
        return Optional.of(ofBoundedSize(rewrite(body, node -> {
            int parameter = macro.parameters().indexOf(String.join(".", namesOf(node)));
            return parameter < 0 ? null : childrenOf(call).get(parameter);
        })));
    }
}
