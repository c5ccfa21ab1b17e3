package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.subqueryTable;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.limitOf;
import static skycube.outer.tree.Trees.modifier;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.duckdb.TypedColumn;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.NodeFactory;

/**
 * Carries bounds from the aggregations over the records up through the queries around them: subqueries, joins, filters, UNION, INTERSECT, DISTINCT and
 * further aggregations. A query of any other form gets no bounds, and none of its rows is sure.
 */
final class BoundedQueryWriter {
    private final DuckDbSyntaxService syntax;
    private final ColumnLineage lineage;
    private final Map<JsonNode, OuterSqlFragment> selections;
    private final Map<JsonNode, JsonNode> others;
    private int tables;

    /** A subquery with bounds, as a table of a FROM clause. */
    record BoundedTable(JsonNode table, BoundedQuery query, List<String> columns) {
        Optional<Ends> endsOf(int place) {
            return query.endsOf(place, this::column);
        }

        JsonNode isSure() {
            return column(query.sureColumn());
        }

        JsonNode column(int place) {
            return columnRef(aliasOf(table), columns.get(place));
        }

        List<JsonNode> ownColumns() {
            return IntStream.range(0, query.firstEnd()).mapToObj(this::column).toList();
        }

        List<String> furtherColumns() {
            return columns.subList(query.firstEnd(), columns.size());
        }
    }

    /**
     * @param selections by the query as it was written, what each selection from the records was cut into
     * @param others likewise, the outer SQL of each other query
     */
    BoundedQueryWriter(
            DuckDbSyntaxService syntax,
            ColumnLineage lineage,
            Map<JsonNode, OuterSqlFragment> selections,
            Map<JsonNode, JsonNode> others) {
        this.syntax = syntax;
        this.lineage = lineage;
        this.selections = selections;
        this.others = others;
    }

    Optional<BoundedQuery> of(JsonNode query) {
        return of(query, false);
    }

    private Optional<BoundedQuery> of(JsonNode query, boolean isSubquery) {
        Optional<BoundedQuery> bounded = selections.get(query) instanceof OuterSqlFragment selection
                ? selection.bounded().write(this::ofSubquery)
                : Optional.ofNullable(others.get(query))
                        .flatMap(cut -> is(query, "SELECT_NODE")
                                ? new BoundedSelectWriter(syntax, lineage, this, lineage.selectOf(query))
                                        .write(cut, isSubquery)
                                : ofSetOperation(query, cut));
        if (dropsRepeatedRows(query)) {
            bounded = bounded.flatMap(rows -> withoutRepeatedRows(query, rows));
        }
        bounded.ifPresent(known -> syntax.counted(known.query()));
        return bounded;
    }

    /** Among records, DISTINCT has become a GROUP BY. */
    private boolean dropsRepeatedRows(JsonNode query) {
        JsonNode cut = Optional.ofNullable(selections.get(query))
                .flatMap(OuterSqlFragment::query)
                .orElse(query);
        return modifier(cut, "DISTINCT_MODIFIER").isPresent()
                || !cut.path("setop_all").asBoolean(true);
    }

    /** Which rows a LIMIT or DISTINCT ON keeps depends on the estimates of the others. */
    private Optional<BoundedQuery> withoutRepeatedRows(JsonNode query, BoundedQuery rows) {
        boolean picksRows = limitOf(query).isPresent()
                || modifier(query, "DISTINCT_MODIFIER")
                        .filter(distinct -> !distinct.get("distinct_on_targets").isEmpty())
                        .isPresent();
        return keysOf(query).filter(_ -> !picksRows).map(isKey -> new DistinctRowsWriter(syntax).write(rows, isKey));
    }

    private Optional<List<Boolean>> keysOf(JsonNode query) {
        return syntax.describe(query).map(columns -> new KeyColumnClassifier(lineage).of(query, columns));
    }

    /** The ends of a subquery that does not depend on the query around it. It is empty for any other node. What stands before an IN must be fixed. */
    Optional<Ends> ofSubquery(JsonNode node) {
        return switch (node.path("subquery_type").asText()) {
            case "SCALAR" -> ofScalar(node);
            case "EXISTS" -> ofMatch(node);
            case "ANY" ->
                keysOf(node.at("/subquery/node"))
                        .filter(isKey -> !isKey.contains(false))
                        .flatMap(_ -> ofMatch(node));
            default -> Optional.empty();
        };
    }

    /** A test for a match is true of the truth if it is true of the sure rows alone. */
    private Optional<Ends> ofMatch(JsonNode test) {
        return ofTable(subqueryTable(test.at("/subquery/node"), "", List.of()))
                .map(table -> amongSureRows(test, table))
                .map(isTrue -> new Ends(isTrue, syntax.template("true"), isTrue, false, false));
    }

    private static JsonNode amongSureRows(JsonNode test, BoundedTable table) {
        JsonNode rows = with(selectFrom(table.ownColumns(), table.table()), "where_clause", table.isSure());
        return with(test, "subquery", with(test.get("subquery"), "node", with(rows, GroupTable.OVER_TABLE, "")));
    }

    private Optional<Ends> ofScalar(JsonNode node) {
        return ofTable(subqueryTable(node.at("/subquery/node"), "", List.of()))
                .flatMap(table -> table.query()
                        .endsOf(
                                0,
                                place -> with(
                                        NodeFactory.scalarSubquery(with(
                                                selectFrom(List.of(table.column(place)), table.table()),
                                                "where_clause",
                                                table.isSure())),
                                        GroupTable.OVER_TABLE,
                                        "")));
    }

    /** The table keeps its columns' names, and its further columns get names that no other table has. */
    Optional<BoundedTable> ofTable(JsonNode table) {
        if (!table.has("subquery") || !(syntax.columnsOf(table).orElse(null) instanceof List<TypedColumn> own)) {
            return Optional.empty();
        }
        return of(table.at("/subquery/node"), true)
                .filter(query -> query.firstEnd() == own.size())
                .map(query -> named(table, own.stream().map(TypedColumn::name).toList(), query));
    }

    /** That query in the place of that table, whose own columns have those names. */
    BoundedTable named(JsonNode table, List<String> own, BoundedQuery query) {
        String name = "_b" + tables++;
        List<String> columns = IntStream.rangeClosed(0, query.sureColumn())
                .mapToObj(place -> place < own.size() ? own.get(place) : name + "_" + place)
                .toList();
        return new BoundedTable(
                subqueryTable(query.query(), aliasOf(table).isEmpty() ? name : aliasOf(table), columns),
                query,
                columns);
    }

    private Optional<BoundedQuery> ofSetOperation(JsonNode query, JsonNode cut) {
        String type = query.path("setop_type").asText();
        if (!type.matches("UNION.*|INTERSECT")) {
            return Optional.empty();
        }
        return Lists.eachOrNone(
                        List.of("left", "right"), side -> ofTable(subqueryTable(query.get(side), "", List.of())))
                .flatMap(sides -> type.equals("INTERSECT")
                        ? ofIntersection(query, cut, sides)
                        : syntax.describe(query).map(columns -> ofUnion(cut, sides, columns)));
    }

    /** A row of keys is sure if it is so on both sides. */
    private Optional<BoundedQuery> ofIntersection(JsonNode query, JsonNode cut, List<BoundedTable> sides) {
        return keysOf(query)
                .filter(isKey -> !isKey.contains(false) && dropsRepeatedRows(query))
                .map(isKey -> {
                    List<String> names = sides.getFirst().columns().subList(0, isKey.size());
                    List<JsonNode> own =
                            names.stream().map(name -> columnRef("_both", name)).toList();
                    JsonNode test = syntax.template(
                            "_0 IN (SELECT 1)",
                            own.size() == 1 ? own.getFirst() : with(syntax.template("row(0)"), "children", own));
                    JsonNode isSure = syntax.template(
                            "_0 AND _1", amongSureRows(test, sides.getFirst()), amongSureRows(test, sides.getLast()));
                    return new BoundedQuery(
                            selectFrom(
                                    Lists.concat(own, GroupTable.named("_end", List.of(isSure))),
                                    subqueryTable(cut, "_both", names)),
                            Collections.nCopies(own.size(), Optional.empty()),
                            own.size());
                });
    }

    private BoundedQuery ofUnion(JsonNode cut, List<BoundedTable> sides, List<TypedColumn> columns) {
        var united = new ArrayList<Optional<Ends>>();
        List<List<Optional<Ends>>> bySide = List.of(new ArrayList<>(), new ArrayList<>());
        var unknown = new Ends(syntax.template("NULL"), syntax.template("NULL"), syntax.template("false"), true, false);
        for (TypedColumn column : columns) {
            List<Optional<Ends>> own = sides.stream()
                    .map(side -> Optional.of(
                                    ColumnLineage.isByName(cut)
                                            ? Lists.placeWhere(side.columns(), column.name()::equalsIgnoreCase)
                                            : united.size())
                            .filter(place -> place >= 0
                                    && Constant.isNumberType(column.type())
                                    && !column.type().equals("FLOAT"))
                            .flatMap(side::endsOf))
                    .toList();
            boolean isNeverNegative =
                    own.stream().allMatch(ends -> ends.orElse(unknown).isNeverNegative());
            united.add(own.getFirst().or(own::getLast).map(ends -> isNeverNegative ? ends : unknown));
            for (int side = 0; side < sides.size(); side++) {
                Ends ends = own.get(side).orElse(unknown);
                bySide.get(side).add(united.getLast().map(_ -> ends));
            }
        }
        JsonNode left = withFurtherColumns(sides.getFirst(), bySide.getFirst());
        JsonNode right = withFurtherColumns(sides.getLast(), bySide.getLast());
        JsonNode query = with(with(cut, "left", left), "right", right);
        if (ColumnLineage.isByName(cut)) {
            // The columns that only the right side has come last, and must move before the further ones.
            Stream<String> further = IntStream.rangeClosed(0, new BoundedQuery(query, united, 0).sureColumn())
                    .mapToObj(place -> "_end" + place);
            query = selectFrom(
                    Stream.concat(columns.stream().map(TypedColumn::name), further)
                            .map(name -> columnRef(name))
                            .toList(),
                    subqueryTable(query, "", List.of()));
        }
        return new BoundedQuery(query, united, columns.size());
    }

    private static JsonNode withFurtherColumns(BoundedTable side, List<Optional<Ends>> ends) {
        return selectFrom(
                Lists.concat(
                        side.ownColumns(), GroupTable.named("_end", BoundedQuery.furtherColumns(ends, side.isSure()))),
                side.table());
    }
}
