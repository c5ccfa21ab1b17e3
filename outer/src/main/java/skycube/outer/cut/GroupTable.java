package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.aliased;
import static skycube.outer.tree.NodeFactory.allOf;
import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.namedTable;
import static skycube.outer.tree.NodeFactory.noTable;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.subqueryTable;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.rewriteChildren;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import skycube.cube.Column;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * The table that the outer SQL aggregates in the records' place. It has a row for each of the part's groups, joined and
 * filtered as the records would have been, and a column for each total and each expression that is asked of it.
 */
final class GroupTable {
    /** The member that marks an expression which is outer SQL already, among those over the records. */
    static final String OVER_TABLE = "over_table";

    private final RecordsRead read;
    private final DuckDbSyntaxService syntax;
    private final PartKeys keys;
    private final String name;
    private final UnaryOperator<JsonNode> cutSubqueries;
    /** A key that nothing asks for is not among them, so its values never reach DuckDB. */
    private final List<PartOutput> outputs = new ArrayList<>();

    private final List<JsonNode> groups = new ArrayList<>();
    private final List<JsonNode> values = new ArrayList<>();
    private final List<JsonNode> windows = new ArrayList<>();
    private boolean repeatsRows;
    private int partNumber;
    /** Those of the {@link PartBoundsColumns} that have been asked for. */
    private final List<String> boundsColumns = new ArrayList<>();

    private JsonNode joinedRows = noTable();
    private List<JsonNode> rowConditions = List.of();

    private record PartOutput(String sql, OutputMergeRule merge) {}

    /** @param number it tells apart the tables of one read */
    GroupTable(RecordsRead read, PartKeys keys, int number, UnaryOperator<JsonNode> cutSubqueries) {
        this.read = read;
        this.keys = keys;
        this.cutSubqueries = cutSubqueries;
        syntax = read.syntax();
        name = read.records().alias() + "_"
                + number; // A subquery may refer to its columns, so no other table has their names.
    }

    PartKeys keys() {
        return keys;
    }

    /** The place of that output of the part, which gains it if need be. */
    int output(String sql, OutputMergeRule merge) {
        return Lists.placeOf(new PartOutput(sql, merge), outputs);
    }

    /** Adds a column of that name for a term of GROUP BY. */
    void addGroup(String column, JsonNode expression) {
        groups.add(aliased(overKeys(expression), column));
    }

    /** The column with an expression over the record, or over the totals of a row. */
    JsonNode value(JsonNode expression) {
        return column(overKeys(expression));
    }

    JsonNode total(SiteAggregate total) {
        return column(ofPart(total));
    }

    /** How many rows the query itself has in a row's place: its records, or one if a join has given it none. */
    JsonNode weight() {
        return column(syntax.template("coalesce(_0, 1)", ofPart(SiteAggregate.count(RecordPredicate.TRUE))));
    }

    /** The column with the place of the part's row. */
    JsonNode row() {
        return column(columnRef(read.records().alias(), CutQuery.ROW_COLUMN));
    }

    /** The column with a window function over the other columns. */
    JsonNode window(JsonNode function) {
        return columnRef(name + "w" + Lists.placeOf(function, windows));
    }

    /** From now on each row comes once for each of its records. */
    void repeatRows() {
        repeatsRows = true;
    }

    /** The column that numbers a row's copies from 0. */
    JsonNode copy() {
        return columnRef(name + "copy");
    }

    /** The sum of a column over the part's rows, each taken once. */
    JsonNode sumOnce(JsonNode value) {
        return syntax.template(repeatsRows ? "sum(_0) FILTER (WHERE _1 = 0)" : "sum(_0)", value, copy());
    }

    /** The total of a group's rows. One that cannot be merged belongs to an aligned part, where each group has one row. */
    JsonNode merged(SiteAggregate total) {
        JsonNode column = total(total);
        if (!total.merge().aggregate().equals("sum")) {
            return syntax.template(total.merge().aggregate() + "(_0)", column);
        }
        return total.isCount() ? syntax.template("CAST(coalesce(_0, 0) AS BIGINT)", sumOnce(column)) : sumOnce(column);
    }

    /**
     * Adds the part, once all its outputs have been asked for.
     *
     * @param dropsEmptyGroup whether to leave out the row that a part without keys has when there are no records
     */
    void finish(SiteQueryDraft part, boolean dropsEmptyGroup, SiteQueryCollector parts) {
        var _ = weight(); // Every part counts its records.
        var conditions = new ArrayList<>(
                read.records().filters().stream().map(this::overKeys).toList());
        if (dropsEmptyGroup) {
            conditions.add(syntax.template("_0 > 0", ofPart(SiteAggregate.count(RecordPredicate.TRUE))));
        }
        ObjectNode rows = namedTable("", read.records().alias());
        JsonNode joined = read.records().joinedTo(rows, this::overKeys, cutSubqueries);
        partNumber = parts.add(
                part,
                SiteQueryDraft.numbered(outputs.stream().map(PartOutput::sql).toList()),
                merges(),
                SemiJoinKeyFilter.of(read, cutSubqueries),
                read.records().place());
        rows.put(
                "table_name",
                CutQuery.tableOfPart(partNumber)); // The joins may ask for keys, so the part comes after them.
        joinedRows = joined;
        rowConditions = conditions;
    }

    /** A SELECT of the finished table's columns, as far as they have been asked for. */
    JsonNode select() {
        String alias = read.records().alias();
        JsonNode copies = aliased(
                syntax.template("unnest(range(_0))", weight()), namesOf(copy()).getFirst());
        JsonNode from = boundsColumns.isEmpty()
                ? joinedRows
                : rewrite(
                        joinedRows,
                        node -> is(node, "BASE_TABLE") && aliasOf(node).equals(alias)
                                ? subqueryTable(
                                        PartBoundsColumns.queryOf(partNumber, boundsColumns, syntax), alias, List.of())
                                : null);
        JsonNode select = with(
                selectFrom(Lists.concat(groups, named(name + "v", values)), from),
                "where_clause",
                allOf(rowConditions));
        return widened(widened(select, named(name + "w", windows)), repeatsRows ? List.of(copies) : List.of());
    }

    /** It is known once the table is finished. */
    int partNumber() {
        return partNumber;
    }

    /** What the sites withhold of a total that the finished table has, over all groups. It is null if that is not known. */
    JsonNode withheld(SiteAggregate total) {

        return syntax.cast(
                syntax.template("(SELECT " + nameOf(total) + " FROM " + CutQuery.tableOfWithheld(partNumber) + ")"),
                total.type());
    }

    /** The most that such a total can come to over all groups, or null. */
    JsonNode mostOfAllGroups(SiteAggregate total) {
        return syntax.template(
                "(SELECT coalesce(sum(CAST(%s AS HUGEINT)), 0) FROM %s) + _0"
                        .formatted(nameOf(total), CutQuery.tableOfPart(partNumber)),
                withheld(total));
    }

    /** The greatest place that a row of the part's true answer can have, or null. */
    JsonNode lastPlace() {
        return syntax.template(
                "(SELECT " + CutQuery.ROW_COLUMN + " FROM " + CutQuery.tableOfWithheld(partNumber) + ")");
    }

    /** One end of a total in the group's only row, if the finished table is aligned. */
    JsonNode endOfRow(SiteAggregate total, String end) {
        return ofOnlyRow(nameOf(total) + end, total.type());
    }

    /** Likewise, whether the part's HAVING or LIMIT may yet drop that row. */
    JsonNode isRowInDoubt() {
        return ofOnlyRow(PartBoundsColumns.MAYBE, "BOOLEAN");
    }

    private JsonNode ofOnlyRow(String boundsColumn, String type) {
        Lists.placeOf(boundsColumn, boundsColumns);
        JsonNode typed = syntax.template(
                "TRY_CAST(_0 AS " + type + ")", columnRef(read.records().alias(), boundsColumn));
        return with(syntax.template("min(_0)", column(typed)), OVER_TABLE, "");
    }

    private String nameOf(SiteAggregate total) {
        return SiteQueryDraft.nameOf(outputs.indexOf(new PartOutput(total.sql(), total.merge())));
    }

    /** Rows are worth merging if they can differ only in a key that is no output. */
    private List<OutputMergeRule> merges() {
        List<OutputMergeRule> merges = outputs.stream().map(PartOutput::merge).toList();
        boolean hidesKey =
                Collections.frequency(merges, OutputMergeRule.KEY) < keys.all().size();
        return hidesKey || merges.contains(OutputMergeRule.NONZERO_ROWS) ? merges : List.of();
    }

    private JsonNode ofPart(SiteAggregate total) {
        return syntax.cast(
                columnRef(read.records().alias(), SiteQueryDraft.nameOf(output(total.sql(), total.merge()))),
                total.type());
    }

    private JsonNode widened(JsonNode select, List<JsonNode> columns) {
        return columns.isEmpty()
                ? select
                : selectFrom(
                        Lists.concat(List.of(syntax.template("*")), columns),
                        subqueryTable(select, "_groups", List.of()));
    }

    /** The expression over the part's keys. Each largest piece that is computed from the record alone is null if it fails. */
    private JsonNode overKeys(JsonNode expression) {
        JsonNode decoded = rewrite(
                expression,
                node -> keys.computed(node)
                        .map(value -> value.decoded(key(value.column()), syntax))
                        .or(() -> SiteAggregate.of(node).map(this::ofPart))
                        .orElse(null));
        return withKeys(cutSubqueries.apply(guarded(decoded, read)));
    }

    /** The expression with {@code try} around all that can fail on a record. DuckDB allows no subquery within it. */
    static JsonNode guarded(JsonNode expression, RecordsRead read) {
        return rewrite(expression, node -> {
            if (isQuery(node) || is(node, "COLUMN_REF") || (isExpression(node) && !read.usesRecords(node))) {
                return node;
            }
            if (isSubquery(node) && functionOf(node.path("child")).equals("row")) {
                // DuckDB compares a row with a subquery column by column only if it sees the bare call.
                JsonNode row = node.get("child");
                return with(node, "child", with(row, "children", guarded(row.get("children"), read)));
            }
            boolean canBeTried = isExpression(node)
                    && !is(node, "LAMBDA")
                    && !is(node, "COLLATE")
                    && !contains(
                            node, part -> isSubquery(part) || functionOf(part).equals("error"));
            return canBeTried && !isJoinOnColumns(node) && !isCorrelated(node, read)
                    ? read.syntax().template("try(_0)", aliased(guardedWithin(node, read), ""))
                    : null;
        });
    }

    /** These can have a value although an operand is null, so an operand that fails must not fail them. */
    private static boolean passesOverNull(JsonNode node) {
        return node.path("type")
                .asText()
                .matches("CONJUNCTION_.*|CASE_EXPR|OPERATOR_(COALESCE|NOT|IS_NULL|IS_NOT_NULL)");
    }

    /** Within a {@code try} of the query's own, a failure makes all of it null. */
    private static JsonNode guardedWithin(JsonNode expression, RecordsRead read) {
        return rewrite(
                expression,
                node -> is(node, "LAMBDA") || is(node, "OPERATOR_TRY")
                        ? node
                        : passesOverNull(node)
                                ? rewriteChildren(node, child -> isExpression(child) ? guarded(child, read) : null)
                                : null);
    }

    /** DuckDB cannot plan a {@code try} around a column of an outer query. A name within a lambda is taken for its parameter. */
    private static boolean isCorrelated(JsonNode node, RecordsRead read) {
        if (is(node, "COLUMN_REF")) {
            return !read.owns(node) && !namesOf(node).getFirst().startsWith("_j");
        }
        return !is(node, "LAMBDA") && node.valueStream().anyMatch(child -> isCorrelated(child, read));
    }

    /** Within {@code try}, DuckDB would not see that it can join by hashing. */
    private static boolean isJoinOnColumns(JsonNode node) {
        return (is(node, "CONJUNCTION_AND") && childrenOf(node).stream().anyMatch(GroupTable::isJoinOnColumns))
                || (node.has("left")
                        && contains(
                                node,
                                part -> namesOf(part).size() == 2
                                        && namesOf(part).getFirst().startsWith("_j")));
    }

    private JsonNode withKeys(JsonNode tree) {
        return rewrite(tree, node -> read.columnOf(node).map(this::key).orElse(null));
    }

    private JsonNode key(Column column) {
        JsonNode key = columnRef(
                read.records().alias(),
                SiteQueryDraft.nameOf(
                        output(keys.all().get(keys.placeOf(column)).sql(), OutputMergeRule.KEY)));
        return RecordColumns.typeOf(column).equals("BIGINT") ? syntax.cast(key, "BIGINT") : key;
    }

    private JsonNode column(JsonNode value) {
        int place = IntStream.range(0, values.size())
                .filter(known -> same(values.get(known), value))
                .findFirst()
                .orElse(values.size());
        if (place == values.size()) {
            values.add(value);
        }
        return columnRef(name + "v" + place);
    }

    static List<JsonNode> named(String prefix, List<JsonNode> items) {
        return IntStream.range(0, items.size())
                .mapToObj(place -> aliased(items.get(place), prefix + place))
                .toList();
    }
}
