package skycube.outer.cut;

import static skycube.outer.tree.Nodes.aliased;
import static skycube.outer.tree.Nodes.allOf;
import static skycube.outer.tree.Nodes.columnRef;
import static skycube.outer.tree.Nodes.namedTable;
import static skycube.outer.tree.Nodes.selectFrom;
import static skycube.outer.tree.Nodes.subqueryTable;
import static skycube.outer.tree.Nodes.with;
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
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import skycube.cube.Column;
import skycube.outer.tree.SqlEngine;

/**
 * The table that the outer SQL aggregates in the records' place. It has a row for each of the part's groups, joined and
 * filtered as the records would have been, and a column for each total and each expression that is asked of it.
 */
final class GroupTable {
    private final Read read;
    private final SqlEngine engine;
    private final PartKeys keys;
    private final UnaryOperator<JsonNode> cutSubqueries;
    /** The part's outputs, of which the keys are the first. */
    private final List<String> outputs = new ArrayList<>();

    private final List<JsonNode> values = new ArrayList<>();
    private final List<JsonNode> windows = new ArrayList<>();
    private boolean repeatsRows;

    GroupTable(Read read, PartKeys keys, UnaryOperator<JsonNode> cutSubqueries) {
        this.read = read;
        this.keys = keys;
        this.cutSubqueries = cutSubqueries;
        engine = read.engine();
        keys.all().forEach(key -> outputs.add(key.sql()));
    }

    List<String> outputs() {
        return outputs;
    }

    /** The place of that output of the part, which gains it if need be. */
    int output(String sql) {
        return Lists.placeOf(sql, outputs);
    }

    /** The column with an expression over the record. */
    JsonNode value(JsonNode expression) {
        return column(overKeys(expression));
    }

    JsonNode total(Total total) {
        return column(engine.cast(columnRef(read.records().alias(), Part.nameOf(output(total.sql()))), total.type()));
    }

    /** How many rows the query itself has in a row's place: its records, or one if a join has given it none. */
    JsonNode weight() {
        return engine.template("coalesce(_0, 1)", total(Total.count(RecordTest.TRUE)));
    }

    /** The column with the place of the part's row. */
    JsonNode row() {
        return column(columnRef(read.records().alias(), Cut.ROW_COLUMN));
    }

    /** The column with a window function over the other columns. */
    JsonNode window(JsonNode function) {
        return columnRef("_w" + Lists.placeOf(function, windows));
    }

    /** From now on each row comes once for each of its records. */
    void repeatRows() {
        repeatsRows = true;
    }

    boolean repeatsRows() {
        return repeatsRows;
    }

    /** The column that numbers a row's copies from 0. */
    JsonNode copy() {
        return columnRef("_copy");
    }

    /**
     * @param filters the conditions on records that the part does not test
     * @param dropsEmptyGroup whether to leave out the row that a part without keys has when there are no records
     */
    JsonNode table(List<JsonNode> filters, boolean dropsEmptyGroup, ToIntFunction<List<String>> addPart) {
        JsonNode count = weight();
        var conditions = new ArrayList<>(filters.stream().map(this::overKeys).toList());
        if (dropsEmptyGroup) {
            conditions.add(
                    engine.template("_0 > 0", columnRef(read.records().alias(), Part.nameOf(output("count(*)")))));
        }
        JsonNode part = namedTable(
                Cut.tableOfPart(addPart.applyAsInt(outputs)), read.records().alias());
        JsonNode joined = read.records().joinedTo(part, this::overKeys, cutSubqueries);
        JsonNode table = subquery(with(selectFrom(named(prefix(), values), joined), "where_clause", allOf(conditions)));
        if (!windows.isEmpty()) {
            table = subquery(selectFrom(Lists.concat(List.of(engine.template("*")), named("_w", windows)), table));
        }
        JsonNode copies = aliased(engine.template("unnest(range(_0))", count), "_copy");
        return repeatsRows ? subquery(selectFrom(List.of(engine.template("*"), copies), table)) : table;
    }

    /** The expression over the part's keys. Each largest piece that is computed from the record alone is null if it fails. */
    private JsonNode overKeys(JsonNode expression) {
        JsonNode decoded = rewrite(
                expression,
                node -> keys.computed(node)
                        .map(value -> value.decoded(key(value.column()), engine))
                        .orElse(null));
        return withKeys(cutSubqueries.apply(guarded(decoded, read)));
    }

    /** The expression with {@code try} around all that can fail on a record. DuckDB allows no subquery within it. */
    static JsonNode guarded(JsonNode expression, Read read) {
        return rewrite(expression, node -> {
            if (isQuery(node) || is(node, "COLUMN_REF") || (isExpression(node) && !read.usesRecords(node))) {
                return node;
            }
            boolean canBeTried = isExpression(node)
                    && !is(node, "LAMBDA")
                    && !is(node, "COLLATE")
                    && !contains(
                            node, part -> isSubquery(part) || functionOf(part).equals("error"));
            return canBeTried && !isJoinOnColumns(node) && !isCorrelated(node, read)
                    ? read.engine().template("try(_0)", aliased(guardedWithin(node, read), ""))
                    : null;
        });
    }

    /** These can have a value although an operand is null, so an operand that fails must not fail them. */
    private static boolean passesOverNull(JsonNode node) {
        return node.path("type")
                .asText()
                .matches("CONJUNCTION_.*|CASE_EXPR|OPERATOR_(COALESCE|NOT|IS_NULL|IS_NOT_NULL)");
    }

    private static JsonNode guardedWithin(JsonNode expression, Read read) {
        return rewrite(
                expression,
                node -> is(node, "LAMBDA")
                        ? node
                        : passesOverNull(node)
                                ? rewriteChildren(node, child -> isExpression(child) ? guarded(child, read) : null)
                                : null);
    }

    /** DuckDB cannot plan a {@code try} around a column of an outer query. A name within a lambda is taken for its parameter. */
    private static boolean isCorrelated(JsonNode node, Read read) {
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
        JsonNode key = columnRef(read.records().alias(), Part.nameOf(keys.placeOf(column)));
        return RecordColumns.typeOf(column).equals("BIGINT") ? engine.cast(key, "BIGINT") : key;
    }

    private JsonNode column(JsonNode value) {
        int place = IntStream.range(0, values.size())
                .filter(known -> same(values.get(known), value))
                .findFirst()
                .orElse(values.size());
        if (place == values.size()) {
            values.add(value);
        }
        return columnRef(prefix() + place);
    }

    /** A subquery may refer to these columns, so no two reads share their names. */
    private String prefix() {
        return read.records().alias() + "_v";
    }

    private static List<JsonNode> named(String prefix, List<JsonNode> items) {
        return IntStream.range(0, items.size())
                .mapToObj(place -> aliased(items.get(place), prefix + place))
                .toList();
    }

    private static JsonNode subquery(JsonNode select) {
        return subqueryTable(select, "_groups", List.of());
    }
}
