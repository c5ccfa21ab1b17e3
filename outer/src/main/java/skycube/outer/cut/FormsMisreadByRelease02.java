package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.limitOf;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.same;
import static skycube.outer.tree.Trees.sortsOf;
import static skycube.outer.tree.Trees.visit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.cube.Schema;
import skycube.duckdb.DuckDbSession;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;

/** Finds the forms of SQL that release 0.2 may have cut wrongly. It errs toward finding one. */
public final class FormsMisreadByRelease02 {
    /** @param needsRefusal whether it shows a misreading only if this release refuses the query */
    public record Form(String description, boolean needsRefusal, Predicate<JsonNode> isAt) {
        Form(String description, Predicate<JsonNode> isAt) {
            this(description, false, isAt);
        }
    }

    private final Schema schema;
    private final Set<String> recordColumns = new HashSet<>();
    private final Set<String> aliasesOfConstants = new HashSet<>();
    /** The names of the records' columns that the query also gives to other values. */
    private final Set<String> reusedNames = new HashSet<>();
    /** Of the items that are, or are made from, another item of their SELECT. */
    private final Set<String> aliasesOfRepeats = new HashSet<>();

    /** The columns that some SELECT shows under another name. */
    private final Set<String> renamedColumns = new HashSet<>();

    private final boolean hasSort;

    private FormsMisreadByRelease02(Schema schema, JsonNode query) {
        this.schema = schema;
        schema.columnsWithTimes().forEach(column -> recordColumns.add(lower(column.name())));
        visit(query, this::noteItems);
        hasSort = contains(query, node -> isQuery(node) && !sortsOf(node).isEmpty());
    }

    /**
     * The first such form in that text.
     *
     * @param falselyUnique the columns of its lookups that release 0.2 wrongly took for unique
     */
    public static Optional<Form> find(DuckDbSession session, Schema schema, String sql, Set<String> falselyUnique) {
        JsonNode query = new DuckDbSyntaxService(session).parse(sql);
        return new FormsMisreadByRelease02(schema, query)
                .forms(falselyUnique)
                .filter(form -> contains(query, form.isAt))
                .findFirst();
    }

    private Stream<Form> forms(Set<String> falselyUnique) {
        return Stream.of(
                new Form(
                        "an argument outside its function's parentheses",
                        node -> isQuery(node) && !CallArguments.spelledOut(node).equals(node)),
                new Form("trunc of a time with two arguments", FormsMisreadByRelease02::truncatesTimeToPlaces),
                new Form("a join within another", FormsMisreadByRelease02::needsBrackets),
                new Form("a name in HAVING that is both a column and an alias", this::hasAmbiguousHaving),
                new Form(
                        "a lambda's parameter that is named like a column",
                        node -> namesAny(node.path("lhs"), recordColumns)),
                new Form("a join on a column with two spellings of one value", node -> mayJoinOn(node, falselyUnique)),
                new Form("a collation", node -> is(node, "COLLATE")),
                new Form("GROUP BY ALL with a value that reads no record", this::groupsByAllWithFixedItem),
                new Form("grouping sets of constants or of overlapping values", this::hasSetsOfAliases),
                new Form(
                        "DISTINCT ON a constant",
                        node -> namesAny(node.path("distinct_on_targets"), aliasesOfConstants)),
                new Form("rows that depend on a subquery's order", this::needsOrderOfSubquery),
                new Form(
                        "a reused name in a subquery's FROM",
                        node -> isSubqueryOfOtherTable(node)
                                && namesAny(node.at("/subquery/node/from_table"), reusedNames)),
                new Form(
                        "an aggregate of the records in a subquery of another table",
                        true,
                        node -> isSubqueryOfOtherTable(node)
                                && contains(
                                        node, call -> Builtins.isAggregate(call) && namesAny(call, recordColumns))));
    }

    private void noteItems(JsonNode node) {
        String alias = lower(aliasOf(node));
        if (isExpression(node) && !alias.isEmpty() && Constant.isConstant(node)) {
            aliasesOfConstants.add(alias);
        }
        if (isExpression(node)
                && recordColumns.contains(alias)
                && !namesOf(node).contains(alias)) {
            reusedNames.add(alias);
        }
        if (is(node, "COLUMN_REF") && !alias.isEmpty()) {
            renamedColumns.add(lower(namesOf(node).getLast()));
        }
        List<JsonNode> items = elements(node.path("select_list"));
        for (JsonNode item : items) {
            if (!hasTotal(item)
                    && items.stream()
                                    .filter(other -> contains(item, part -> isExpression(part) && same(part, other)))
                                    .count()
                            > 1) {
                aliasesOfRepeats.add(lower(aliasOf(item)));
            }
        }
    }

    private static boolean truncatesTimeToPlaces(JsonNode node) {
        return functionOf(node).equals("trunc")
                && childrenOf(node).size() > 1
                && namesAny(node, Set.of("ts", "booked"));
    }

    private static boolean needsBrackets(JsonNode join) {
        String kind = join.path("ref_type").asText();
        boolean isLooseBesideComma =
                !kind.equals("REGULAR") || join.path("join_type").asText().matches("RIGHT|FULL");
        return !kind.equals("CROSS")
                && (is(join.path("right"), "JOIN")
                        || is(join.path("source"), "JOIN")
                        || (isLooseBesideComma && hasCrossJoin(join.path("left"))));
    }

    private static boolean hasCrossJoin(JsonNode table) {
        return is(table, "JOIN") && (table.get("ref_type").asText().equals("CROSS") || hasCrossJoin(table.get("left")));
    }

    private static boolean mayJoinOn(JsonNode node, Set<String> columns) {
        return (is(node, "COMPARE_EQUAL") && namesAny(node, columns))
                || node.path("using_columns").valueStream().anyMatch(name -> columns.contains(lower(name.asText())))
                || (node.path("ref_type").asText().equals("NATURAL") && !columns.isEmpty());
    }

    /** Only its row for no records was wrong, and a query with any other group has none. */
    private boolean groupsByAllWithFixedItem(JsonNode select) {
        if (!is(select, "SELECT_NODE") || !RecordQueryFinder.groupsByAll(select)) {
            return false;
        }
        List<JsonNode> groups = select.get("select_list")
                .valueStream()
                .filter(item ->
                        !hasTotal(item) && (!Constant.isConstant(item) || contains(item, node -> is(node, "LAMBDA"))))
                .map(item -> rewrite(item, node -> is(node, "LAMBDA") || isQuery(node) ? integer(0) : null))
                .toList();
        return !groups.isEmpty()
                && !contains(
                        array(groups),
                        node -> is(node, "STAR") || (is(node, "COLUMN_REF") && !namesAny(node, aliasesOfConstants)));
    }

    /** That release took the column if its value was grouped by, under whatever name. */
    private boolean hasAmbiguousHaving(JsonNode select) {
        return select.path("select_list")
                .valueStream()
                .filter(item -> !namesOf(item).contains(aliasOf(item)))
                .map(item -> lower(aliasOf(item)))
                .anyMatch(alias -> renamedColumns.contains(alias) && namesAny(select.path("having"), Set.of(alias)));
    }

    private boolean hasSetsOfAliases(JsonNode select) {
        return select.path("group_sets").size() > 1
                && select.get("group_expressions").valueStream().anyMatch(term -> {
                    JsonNode value = is(term, "VALUE_CONSTANT")
                            ? select.get("select_list")
                                    .path(term.at("/value/value").asInt() - 1)
                            : term;
                    return Constant.isConstant(value)
                            || (is(term, "VALUE_CONSTANT") && aliasesOfRepeats.contains(lower(aliasOf(value))))
                            || namesAny(value, aliasesOfConstants)
                            || namesAny(value, aliasesOfRepeats);
                });
    }

    /** Rows that only come in another order are not wrong, since the query gives none. */
    private boolean needsOrderOfSubquery(JsonNode query) {
        if (!hasSort || !isQuery(query)) {
            return false;
        }
        JsonNode clauses = array(List.of(query.path("select_list"), query.path("where_clause"), query.path("qualify")));
        boolean wasSortedAgain =
                query.has("setop_type") || containsOwn(clauses, node -> isWindow(node) || isSubquery(node));
        boolean picksRows = (limitOf(query).isPresent() && wasSortedAgain)
                || contains(
                        query.get("modifiers"),
                        node -> !node.path("distinct_on_targets").isEmpty());
        return !query.at("/from_table/table_name").asText().equalsIgnoreCase(schema.table())
                && ((picksRows && sortsOf(query).isEmpty())
                        || containsOwn(
                                clauses,
                                node -> RankingWindowFunctions.takesRowsAsTheyCome(node)
                                        && node.get("partitions").isEmpty()));
    }

    private boolean isSubqueryOfOtherTable(JsonNode node) {
        return isSubquery(node)
                && !contains(
                        node.at("/subquery/node/from_table"),
                        table -> table.path("table_name").asText().equalsIgnoreCase(schema.table()));
    }

    private static boolean hasTotal(JsonNode item) {
        return containsOwn(item, node -> Builtins.isAggregate(node) || isWindow(node) || is(node, "GROUPING_FUNCTION"));
    }

    private static boolean namesAny(JsonNode tree, Set<String> names) {
        return contains(
                tree,
                node -> is(node, "COLUMN_REF")
                        && names.contains(lower(namesOf(node).getLast())));
    }
}
