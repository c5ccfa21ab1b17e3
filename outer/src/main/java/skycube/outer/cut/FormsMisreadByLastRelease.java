package skycube.outer.cut;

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
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.same;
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
public final class FormsMisreadByLastRelease {
    private record Form(String description, Predicate<JsonNode> isAt) {}

    private final Schema schema;
    private final Set<String> recordColumns = new HashSet<>();
    private final Set<String> aliasesOfConstants = new HashSet<>();
    /** The names of the records' columns that the query also gives to other values. */
    private final Set<String> reusedNames = new HashSet<>();
    /** Whether an item of some SELECT is, or is made from, another of its items. */
    private boolean hasOverlappingItems;

    private FormsMisreadByLastRelease(Schema schema, JsonNode query) {
        this.schema = schema;
        schema.columnsWithTimes().forEach(column -> recordColumns.add(lower(column.name())));
        visit(query, this::noteItems);
    }

    /** Describes the first such form in that text. */
    public static Optional<String> find(DuckDbSession session, Schema schema, String sql) {
        JsonNode query = new DuckDbSyntaxService(session).parse(sql);
        return new FormsMisreadByLastRelease(schema, query)
                .forms()
                .filter(form -> contains(query, form.isAt))
                .map(Form::description)
                .findFirst();
    }

    private Stream<Form> forms() {
        return Stream.of(
                new Form(
                        "an argument outside its function's parentheses",
                        node -> isQuery(node) && !CallArguments.spelledOut(node).equals(node)),
                new Form("trunc of a time with two arguments", FormsMisreadByLastRelease::truncatesTimeToPlaces),
                new Form("a join within another", FormsMisreadByLastRelease::needsBrackets),
                new Form("a collation", node -> is(node, "COLLATE")),
                new Form("GROUP BY ALL with a value that reads no record", this::groupsByAllWithFixedItem),
                new Form("grouping sets of constants or of overlapping values", this::hasSetsOfAliases),
                new Form(
                        "DISTINCT ON a constant",
                        node -> namesAny(node.path("distinct_on_targets"), aliasesOfConstants)),
                new Form("a record's column in a subquery of another table", this::readsRecordInSubquery));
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
        List<JsonNode> items = elements(node.path("select_list"));
        for (JsonNode item : items) {
            if (!hasTotal(item)
                    && items.stream()
                                    .filter(other -> contains(item, part -> isExpression(part) && same(part, other)))
                                    .count()
                            > 1) {
                hasOverlappingItems = true;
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

    private boolean groupsByAllWithFixedItem(JsonNode select) {
        return is(select, "SELECT_NODE")
                && RecordQueryFinder.groupsByAll(select)
                && select.get("select_list")
                        .valueStream()
                        .filter(item -> !hasTotal(item)
                                && (!Constant.isConstant(item) || contains(item, node -> is(node, "LAMBDA"))))
                        .map(item -> rewrite(item, node -> is(node, "LAMBDA") || isQuery(node) ? integer(0) : null))
                        .anyMatch(item -> !contains(
                                item,
                                node -> is(node, "STAR")
                                        || (is(node, "COLUMN_REF") && !namesAny(node, aliasesOfConstants))));
    }

    private boolean hasSetsOfAliases(JsonNode select) {
        return select.path("group_sets").size() > 1 && (hasOverlappingItems || !aliasesOfConstants.isEmpty());
    }

    private boolean readsRecordInSubquery(JsonNode node) {
        JsonNode select = node.at("/subquery/node");
        JsonNode from = select.path("from_table");
        return isSubquery(node)
                && !contains(from, table -> table.path("table_name").asText().equalsIgnoreCase(schema.table()))
                && (namesAny(from, reusedNames)
                        || contains(select, call -> Builtins.isAggregate(call) && namesAny(call, recordColumns)));
    }

    private static boolean hasTotal(JsonNode item) {
        return containsOwn(item, node -> Builtins.isAggregate(node) || isWindow(node));
    }

    private static boolean namesAny(JsonNode tree, Set<String> names) {
        return contains(
                tree,
                node -> is(node, "COLUMN_REF")
                        && names.contains(lower(namesOf(node).getLast())));
    }
}
