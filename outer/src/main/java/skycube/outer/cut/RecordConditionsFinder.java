package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.isSubquery;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.NodeFactory;
import skycube.outer.tree.Trees;

/** Finds the {@link RecordConditions} of a normalized query. What it cannot be sure of, it leaves out. */
record RecordConditionsFinder(DuckDbSyntaxService syntax, RecordColumns columns, RecordQueryFinder queries) {
    private static final RecordPredicate.Times ANY_TIME = new RecordPredicate.Times(Long.MIN_VALUE, Long.MAX_VALUE);

    /** What a group column shows. The column is present if the SQL is no more than its name. */
    private record Shown(String sql, Optional<Column> column) {}

    /** @param names of the query's columns */
    RecordConditions find(JsonNode query, List<String> names) {
        List<Selection> selections = selectionsIn(query).toList();
        List<List<Optional<String>>> conditions =
                selections.stream().map(this::conditionsOf).toList();
        List<Optional<String>> all =
                conditions.stream().flatMap(List::stream).distinct().toList();
        List<String> common = all.stream()
                .filter(condition -> conditions.stream().allMatch(each -> each.contains(condition)))
                .flatMap(Optional::stream)
                .toList();
        var dimensions = new TreeMap<String, String>();
        var expressions = new TreeMap<String, String>();
        for (int place = 0; place < names.size(); place++) {
            String name = names.get(place);
            Optional<Shown> shown = queries.query(query).orElse(null) instanceof Selection whole
                    ? shownBy(whole.items().get(place), whole)
                    : passedUp(name, query, selections);
            shown.ifPresent(group -> group.column()
                    .ifPresentOrElse(
                            column -> dimensions.put(name, column.name()), () -> expressions.put(name, group.sql())));
        }
        String where = String.join(" AND ", common);
        return new RecordConditions(
                Optional.of(where).filter(_ -> !common.isEmpty()),
                common.size() == all.size(),
                dimensions,
                expressions);
    }

    private Stream<Selection> selectionsIn(JsonNode tree) {
        return isQuery(tree) && queries.query(tree).orElse(null) instanceof Selection selection
                ? Stream.of(selection)
                : tree.valueStream().flatMap(this::selectionsIn);
    }

    /** An empty one stands for a condition that cannot be written over the records alone. */
    private List<Optional<String>> conditionsOf(Selection selection) {
        Stream<Optional<String>> ofJoins = selection.records().joins().stream()
                .filter(join -> !join.keepsEveryRecord())
                .map(_ -> Optional.empty());
        return Stream.concat(selection.records().filters().stream().map(filter -> sqlOf(filter, selection)), ofJoins)
                .toList();
    }

    /** A column of the outer SQL shows the selections' group of its name, if they agree on that and nothing else is given the name. */
    private Optional<Shown> passedUp(String name, JsonNode query, List<Selection> selections) {
        List<Optional<Shown>> candidates = selections.stream()
                .flatMap(selection -> selection.items().stream()
                        .filter(item -> item.isCalled("", name))
                        .map(item -> shownBy(item, selection)))
                .distinct()
                .toList();
        return candidates.size() == 1 && !mayRedefine(query, name) ? candidates.getFirst() : Optional.empty();
    }

    private boolean mayRedefine(JsonNode tree, String name) {
        if (isQuery(tree) && queries.query(tree).isPresent()) {
            return false;
        }
        return Trees.aliasOf(tree).equalsIgnoreCase(name)
                || !tree.path("column_name_alias").isEmpty()
                || !tree.path("replace_list").isEmpty()
                || !tree.path("rename_list").isEmpty()
                || is(tree, "SET_OPERATION_NODE")
                || tree.valueStream().anyMatch(child -> mayRedefine(child, name));
    }

    /** With grouping sets, a null stands for all values as well, so no condition follows from a row. */
    private Optional<Shown> shownBy(Field item, Selection selection) {
        return selection.aggregates()
                        && selection.hasPlainGroups()
                        && readOf(selection).usesRecords(item.value())
                ? sqlOf(item.value(), selection)
                        .map(sql -> new Shown(sql, readOf(selection).columnOf(item.value())))
                : Optional.empty();
    }

    /** It is empty unless the expression can stand in the WHERE of a query on the records, and means the same over any span. */
    private Optional<String> sqlOf(JsonNode expression, Selection selection) {
        JsonNode test = NodeFactory.with(
                NodeFactory.selectFrom(
                        List.of(NodeFactory.integer(1)),
                        columns.table(selection.records().alias())),
                "where_clause",
                syntax.template("_0 IS NULL", expression));
        if (contains(expression, Normalizer::isRecords) || syntax.describe(test).isEmpty()) {
            return Optional.empty();
        }
        // Within a subquery or a lambda, a bare name could mean one of theirs.
        boolean needsTable = contains(expression, node -> isSubquery(node) || is(node, "LAMBDA"));
        String table = columns.schema().table();
        return Optional.of(syntax.printExpression(readOf(selection)
                .replacing(
                        expression,
                        column -> needsTable ? columnRef(table, column.name()) : columnRef(column.name()))));
    }

    private RecordsRead readOf(Selection selection) {
        return new RecordsRead(syntax, columns, selection.records(), ANY_TIME, SiteAbilities.NONE);
    }
}
