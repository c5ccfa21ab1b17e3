package skycube.outer.cut;

import static java.util.Objects.requireNonNull;
import static skycube.outer.tree.NodeFactory.scalarSubquery;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.subqueryTable;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.outer.cut.BoundedQueryWriter.BoundedTable;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * Adds bounds to the tables of one SELECT's FROM clause, and says what is certain of the rows that they give. A table is <em>optional</em> if
 * an outer join leaves it out of a row for want of a match, and withheld records can change whether there is one. An instance is used once.
 */
final class BoundedFromWriter {
    private final DuckDbSyntaxService syntax;
    private final ColumnLineage lineage;
    private final BoundedQueryWriter queries;
    private final ColumnLineage.Select select;
    private final KeyColumnClassifier keys;
    private final BoundsSqlWriter ofRows;

    /** By the table as it was written. */
    private final Map<JsonNode, BoundedTable> byTable = new IdentityHashMap<>();

    private final Set<JsonNode> optional = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The keys of {@link #byTable}, in the order in which they were written. */
    private final List<JsonNode> writtenTables = new ArrayList<>();

    private final List<JsonNode> innerConditions = new ArrayList<>();

    /** For each SEMI JOIN, a test that a row surely has a match. */
    private final List<JsonNode> matchTests = new ArrayList<>();

    /** The columns that USING makes in a FULL JOIN. They are the same with or without a match. */
    private final List<JsonNode> mergedKeys = new ArrayList<>();

    /** Whether a join keeps or drops rows by a test that the bounds do not settle. */
    private boolean areAllRowsInDoubt;

    BoundedFromWriter(
            DuckDbSyntaxService syntax,
            ColumnLineage lineage,
            BoundedQueryWriter queries,
            ColumnLineage.Select select) {
        this.syntax = syntax;
        this.lineage = lineage;
        this.queries = queries;
        this.select = select;
        keys = new KeyColumnClassifier(lineage);
        ofRows = new BoundsSqlWriter(
                syntax, this::isFixed, node -> ofColumn(node).or(() -> queries.ofSubquery(node)));
    }

    /** The FROM clause with bounds in its subqueries. It comes before any other call. */
    Optional<JsonNode> write(JsonNode cut) {
        return from(select.node().get("from_table"), cut);
    }

    /** It knows the ends of the tables' columns. */
    BoundsSqlWriter ofRows() {
        return ofRows;
    }

    List<BoundedTable> tables() {
        return writtenTables.stream().map(byTable::get).toList();
    }

    /** Whether a join or WHERE may drop a row of the truth by its estimates. */
    boolean mayDropTrueRows() {
        return !matchTests.isEmpty()
                || !Stream.concat(select.joinConditions().stream(), select.where().stream())
                        .allMatch(this::isFixed);
    }

    /** Whether a key of the SELECT may change once a row finds its match. */
    boolean hasKeyInDoubt() {
        return select
                .groups()
                .orElseGet(() -> Field.values(select.items()).stream()
                        .filter(keys::isKey)
                        .toList())
                .stream()
                .anyMatch(this::needsOptionalTable);
    }

    /** A test that a row surely passes the joins and WHERE, and is in the group in which it is now. */
    JsonNode isRowSure() {
        if (areAllRowsInDoubt || !select.groups().orElse(List.of()).stream().allMatch(this::isFixed)) {
            return syntax.template("false");
        }
        // A row has passed the fixed conditions already.
        List<JsonNode> conditions = Stream.concat(innerConditions.stream(), select.where().stream())
                .filter(test -> !isFixed(test))
                .toList();
        // A row without a match is in the truth too, with or without one.
        String ofOptional = hasKeyInDoubt() ? "_0" : "coalesce(_0, true)";
        List<JsonNode> tests = writtenTables.stream()
                .map(table -> syntax.template(
                        optional.contains(table) ? ofOptional : "_0",
                        requireNonNull(byTable.get(table)).isSure()))
                .toList();
        return ofRows.and(Lists.concat(Lists.concat(tests, matchTests), List.of(ofRows.surely(conditions))));
    }

    boolean isTraced(JsonNode tree) {
        return !containsOwn(
                tree,
                node -> is(node, "STAR")
                        || is(node, "POSITIONAL_REFERENCE")
                        || (is(node, "COLUMN_REF") && lineage.inputOf(node).isEmpty()));
    }

    /** Whether its value in a row is the same however many records are withheld. */
    boolean isFixed(JsonNode value) {
        return BoundsSqlWriter.needsNoTotals(value, select.items())
                && isTraced(value)
                && !contains(value, node -> lineage.inputOf(node).isPresent() && !keys.isKey(node))
                && !needsOptionalTable(value);
    }

    private boolean needsOptionalTable(JsonNode value) {
        if (optional.isEmpty()
                || (is(value, "OPERATOR_COALESCE") && mergedKeys.stream().anyMatch(key -> same(key, value)))) {
            return false;
        }
        return lineage.inputOf(value)
                .map(input -> optional.contains(input.table()))
                .orElseGet(() -> value.valueStream().anyMatch(this::needsOptionalTable));
    }

    private Optional<JsonNode> from(JsonNode written, JsonNode cut) {
        if (lineage.asLateral(written).orElse(null) instanceof LateralTable lateral) {
            return lateral.outputs()
                    .filter(_ -> optional.isEmpty())
                    .map(outputs -> add(written, ofLateral(cut, outputs, lateral.conditions())));
        }
        if (!ColumnLineage.readsRecords(written)) {
            return Optional.of(cut)
                    .filter(_ ->
                            is(written, "EMPTY") || syntax.columnsOf(written).isPresent());
        }
        return is(written, "JOIN")
                ? join(written, cut)
                : queries.ofTable(written).map(table -> add(written, table));
    }

    private JsonNode add(JsonNode written, BoundedTable table) {
        writtenTables.add(written);
        byTable.put(written, table);
        return table.table();
    }

    private Optional<JsonNode> join(JsonNode written, JsonNode cut) {
        if (!written.get("ref_type").asText().matches("REGULAR|CROSS|NATURAL")) {
            return Optional.empty();
        }
        String type = written.get("join_type").asText();
        Optional<JsonNode> withLeft = from(written.get("left"), cut.get("left")).map(left -> with(cut, "left", left));
        JsonNode right = written.get("right");
        if (type.equals("SEMI")
                && ColumnLineage.readsRecords(right)
                && queries.ofTable(right).orElse(null) instanceof BoundedTable matches) {
            byTable.put(right, matches);
            matchTests.add(hasSureMatch(written, matches));
            return withLeft;
        }
        if (type.matches("SEMI|ANTI")) {
            areAllRowsInDoubt |= ColumnLineage.readsRecords(right)
                    || syntax.columnsOf(right).isEmpty()
                    || !hasFixedConditions(written);
            return withLeft;
        }
        Optional<JsonNode> joined =
                withLeft.flatMap(join -> from(right, cut.get("right")).map(table -> with(join, "right", table)));
        if (type.equals("INNER")) {
            innerConditions.addAll(lineage.conditionsOf(written));
            return joined;
        }
        return joined.flatMap(join -> outerJoin(written, join, type));
    }

    private JsonNode hasSureMatch(JsonNode join, BoundedTable matches) {
        JsonNode test = rewrite(
                ofRows.surely(lineage.conditionsOf(join)),
                node -> lineage.inputOf(node)
                        .map(input -> qualified(node, input))
                        .orElse(null));
        JsonNode rows = selectFrom(List.of(syntax.template("count(*)")), matches.table());
        return syntax.template(
                "_0 > 0", scalarSubquery(with(rows, "where_clause", ofRows.and(List.of(matches.isSure(), test)))));
    }

    /** Within a subquery, a bare name might mean a column of the wrong table. */
    private JsonNode qualified(JsonNode column, ColumnLineage.Input input) {
        if (byTable.get(input.table()) instanceof BoundedTable table) {
            return table.column(input.place());
        }
        areAllRowsInDoubt |= namesOf(column).size() == 1;
        return column;
    }

    private Optional<JsonNode> outerJoin(JsonNode written, JsonNode joined, String type) {
        boolean isByKeys = hasFixedConditions(written);
        JsonNode join = joined;
        for (String side :
                type.equals("FULL") ? List.of("left", "right") : List.of(type.equals("LEFT") ? "right" : "left")) {
            JsonNode table = written.get(side);
            if (byTable.get(table) instanceof BoundedTable bounded && isByKeys) {
                optional.add(table);
                join = with(join, side, withSureColumnNeverNull(bounded));
            } else if (byTable.containsKey(table) || ColumnLineage.readsRecords(table)) {
                return Optional.empty();
            } else if (!isByKeys) {
                ColumnLineage.tablesOf(table).forEach(optional::add);
                areAllRowsInDoubt = true;
            }
        }
        lineage.conditionsOf(written).stream()
                .filter(test -> isByKeys && type.equals("FULL") && equatesSides(test, written))
                .forEach(test ->
                        mergedKeys.add(RecordJoins.mergedValue(syntax, type, test.get("left"), test.get("right"))));
        return Optional.of(join);
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean equatesSides(JsonNode test, JsonNode join) {
        return is(test, "COMPARE_EQUAL")
                && Stream.of("left", "right")
                        .allMatch(side -> lineage.inputOf(test.get(side))
                                .filter(input -> input.table() == join.get(side))
                                .isPresent());
    }

    private boolean hasFixedConditions(JsonNode join) {
        return lineage.conditionsOf(join).stream().allMatch(this::isFixed);
    }

    /** A null there then means that the row has no match. */
    private JsonNode withSureColumnNeverNull(BoundedTable table) {
        List<JsonNode> items = Lists.concat(
                IntStream.range(0, table.query().sureColumn())
                        .mapToObj(table::column)
                        .toList(),
                List.of(syntax.template("coalesce(_0, false)", table.isSure())));
        return subqueryTable(selectFrom(items, table.table()), aliasOf(table.table()), table.columns());
    }

    private BoundedTable ofLateral(JsonNode cut, List<ColumnLineage.Output> outputs, List<JsonNode> conditions) {
        List<Optional<List<Ends>>> byColumn = outputs.stream()
                .map(output -> Optional.of(output.definitions().stream()
                                .map(ColumnLineage.Definition::value)
                                .toList())
                        .filter(values -> !values.stream().allMatch(keys::isKey))
                        .flatMap(values -> Lists.eachOrNone(
                                values, value -> ofRows.of(value).filter(Ends::isNumber))))
                .toList();
        List<List<JsonNode>> further = IntStream.range(
                        0, outputs.getFirst().definitions().size())
                .mapToObj(row ->
                        BoundedQuery.furtherColumns(picked(byColumn, ends -> ends.get(row)), ofRows.surely(conditions)))
                .toList();
        // A column is never negative only if that holds in each row.
        List<Optional<Ends>> ends =
                picked(byColumn, all -> Collections.min(all, Comparator.comparing(Ends::isNeverNegative)));
        List<String> names = IntStream.range(0, outputs.size())
                .mapToObj(place -> cut.path("column_name_alias")
                        .path(place)
                        .asText(outputs.get(place).name()))
                .toList();
        return queries.named(cut, names, new BoundedQuery(LateralTable.widened(cut, further), ends, outputs.size()));
    }

    private static List<Optional<Ends>> picked(List<Optional<List<Ends>>> byColumn, Function<List<Ends>, Ends> pick) {
        return byColumn.stream().map(column -> column.map(pick)).toList();
    }

    private Optional<Ends> ofColumn(JsonNode node) {
        return lineage.inputOf(node)
                .flatMap(input -> Optional.ofNullable(byTable.get(input.table()))
                        .flatMap(table -> table.endsOf(input.place())
                                .map(ends -> optional.contains(input.table()) ? ofOptional(ends, table) : ends)));
    }

    /** A row without a match may yet get any value, and one whose match is in doubt may lose its value. */
    private Ends ofOptional(Ends ends, BoundedTable table) {
        return new Ends(
                syntax.template(ends.isNumber() && ends.isNeverNegative() ? "coalesce(_0, 0)" : "_0", ends.low()),
                ends.high(),
                ofRows.and(List.of(ends.hasValue(), table.isSure())),
                ends.isNumber(),
                ends.isNeverNegative());
    }
}
