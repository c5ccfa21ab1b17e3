package skycube.outer.cut;

import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.visitOwn;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import skycube.duckdb.Quoting;
import skycube.outer.cut.Relation.Join;
import skycube.outer.cut.Relation.Selection;
import skycube.outer.cut.Replacement.ColumnBounds;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.SqlEngine;
import skycube.outer.tree.Trees;

/**
 * Cuts one aggregation over the records. Its part is <em>aligned</em> if each of the part's groups is one of the query's:
 * then the part can have percentiles, HAVING and LIMIT, and gives the bounds. Otherwise the hub groups the part's rows again.
 */
final class AggregationCut {
    private final Read read;
    private final SqlEngine engine;
    private final Parts parts;
    private final UnaryOperator<JsonNode> cutSubqueries;
    private final RecordTests tests;
    /** The conditions on records that are left to the hub. */
    private final List<JsonNode> filters;

    private final Selection selection;
    private final PartKeys keys;
    private final boolean isAligned;
    private final Part plainPart;
    private final GroupPrinter printer;

    /** @param cutSubqueries cuts the queries within an expression or table */
    AggregationCut(Pushdown pushdown, Selection written, Parts parts, UnaryOperator<JsonNode> cutSubqueries) {
        this.read = pushdown.read();
        this.parts = parts;
        this.cutSubqueries = cutSubqueries;
        engine = read.engine();
        tests = new RecordTests(read);
        filters = read.records().filters();

        Selection ifAligned = withFormulas(written, false);
        isAligned = canAlign(ifAligned);
        selection = isAligned ? ifAligned : withFormulas(written, true);
        keys = keysOf(selection);
        List<String> groupBy = keys.all().stream().map(PartKeys.Key::sql).toList();
        plainPart = new Part(
                read.columns().schema(), pushdown.where(), groupBy, List.of(), List.of(), OptionalLong.empty());
        printer = new GroupPrinter(
                engine, keys, value -> plainPart.takes(value, List.of()), test -> plainPart.takes("1", List.of(test)));
    }

    /** @param names the columns' names if the selection is the whole query */
    Replacement cut(Optional<List<String>> names) {
        Folding folding = isAligned
                ? Folding.of(plainPart, selection, printer, dropsGroups())
                : Folding.none(plainPart, selection.having());
        Optional<List<String>> whole = names.flatMap(known -> outputsOfWhole(folding, known));
        if (whole.isPresent()) {
            parts.add(folding.part(), whole.get(), read.records().place());
            return new Replacement(Optional.empty(), List.of(), Cut.Membership.UNKNOWN);
        }
        // Without keys there is nothing to prune, and the outer SQL would make a row of no rows.
        return withOuterSql(
                keys.all().isEmpty() ? Folding.none(plainPart, selection.having()) : folding, names.isPresent());
    }

    private Selection withFormulas(Selection written, boolean mustMerge) {
        boolean hasRecords = !read.records().areOptional()
                && !written.groups().isEmpty()
                && written.groupSets().valueStream().noneMatch(JsonNode::isEmpty);
        var formulas = new Formulas(read, tests, mustMerge, hasRecords);
        return written.rewritten(tree -> rewrite(
                tree,
                node -> isQuery(node)
                        ? node
                        : Builtins.isAggregate(node) ? formulas.of(node).orElse(node) : null));
    }

    /** The aggregates that have no formula. */
    private static List<JsonNode> callsIn(Selection selection) {
        var calls = new ArrayList<JsonNode>();
        selection
                .expressions()
                .forEach(tree -> visitOwn(tree, node -> {
                    if (Builtins.isAggregate(node)) {
                        calls.add(node);
                    }
                }));
        return calls;
    }

    private PartKeys keysOf(Selection candidate) {
        var needed = new PartKeys(read);
        needed.requireGroups(candidate.groups(), candidate.limit().isPresent());
        filters.forEach(needed::require);
        if (read.records().areOptional()) {
            needed.require(
                    read.records().isPresent(engine)); // A part without keys would have a row even without records.
        }
        read.records().joins().forEach(join -> member(join.node(), "condition").ifPresent(needed::require));
        callsIn(candidate)
                .forEach(call -> WeightedAggregates.inputsOf(call, tests).forEach(needed::require));
        return needed;
    }

    private boolean canAlign(Selection candidate) {
        PartKeys needed = keysOf(candidate);
        boolean isOneRow = candidate.groups().isEmpty()
                && filters.isEmpty()
                && read.records().joins().isEmpty();
        return candidate.hasPlainGroups()
                && read.records().joins().stream().allMatch(Join::matchesOnce)
                && (needed.all().isEmpty() ? isOneRow : needed.areToldApartBy(candidate.groups()));
    }

    private boolean dropsGroups() {
        return !filters.isEmpty() || !read.records().joins().stream().allMatch(Join::keepsEveryRecord);
    }

    /** The part's outputs, if it can be the whole query. */
    private Optional<List<String>> outputsOfWhole(Folding folding, List<String> names) {
        boolean isAllFolded = folding.isOrdered()
                && folding.having().isEmpty()
                && !dropsGroups()
                && selection.treatsGroupsApart()
                && selection.laterOrder().isEmpty()
                && (selection.limit().isEmpty() || keepsPartsRows(folding));
        return !isAllFolded
                ? Optional.empty()
                : Lists.eachOrNone(Field.values(selection.items()), printer::value)
                        .map(values -> IntStream.range(0, values.size())
                                .mapToObj(place -> values.get(place) + " AS " + Quoting.identifier(names.get(place)))
                                .toList())
                        .filter(outputs -> !hidesKey(outputs, names))
                        .filter(outputs -> folding.part().compile(outputs).isPresent());
    }

    /** Whether another value has a key's name, and so would be taken for that key in ORDER BY. */
    private boolean hidesKey(List<String> outputs, List<String> names) {
        return keys.all().stream()
                .anyMatch(key -> IntStream.range(0, names.size())
                        .anyMatch(place -> key.sql().equalsIgnoreCase(Quoting.identifier(names.get(place)))
                                && !outputs.get(place).startsWith(key.sql() + " AS ")));
    }

    private boolean keepsPartsRows(Folding folding) {
        return folding.part().limit().isPresent()
                && !selection.limit().orElseThrow().hasNonNull("offset");
    }

    private Replacement withOuterSql(Folding folding, boolean isWhole) {
        var table = new GroupTable(read, keys, cutSubqueries);
        var writer = new RegroupingWriter(read, tests, table, selection, cutSubqueries);
        callsIn(selection).stream().filter(writer::needsEachRecord).findFirst().ifPresent(call -> {
            table.repeatRows();
            parts.warn("the hub computes " + functionOf(call)
                    + "() once for each record, so it suits only a narrow WHERE");
        });
        callsIn(selection)
                .forEach(call -> parts.warn("sites keep no totals for this " + functionOf(call)
                        + "(), so its arguments cross as further keys"));

        boolean hasRowColumn = isWhole && isAligned && selection.distinct().isEmpty();
        boolean dropsLimit = hasRowColumn && keepsPartsRows(folding);
        List<ColumnBounds> bounds = !isWhole
                ? List.of()
                : Field.values(selection.items()).stream()
                        .map(item -> boundsOf(item, hasRowColumn, table))
                        .toList();
        JsonNode select = writer.select(
                folding,
                dropsLimit,
                hasRowColumn,
                () -> table.table(
                        filters,
                        keys.all().isEmpty() && !isAligned,
                        outputs -> parts.add(
                                folding.part(),
                                Part.numbered(outputs),
                                read.records().place())));
        boolean followsPart = !read.records().areOptional()
                && folding.having().stream().allMatch(RisingValues::isOfKeysOnly)
                && selection.qualify().isEmpty()
                && selection.distinct().isEmpty()
                && (selection.limit().isEmpty() || dropsLimit)
                && Field.values(selection.items()).stream().noneMatch(item -> containsOwn(item, Trees::isUnnest));
        return new Replacement(Optional.of(select), bounds, new Cut.Membership(hasRowColumn, followsPart, true));
    }

    private ColumnBounds boundsOf(JsonNode item, boolean hasRowColumn, GroupTable table) {
        if (RisingValues.isOfKeysOnly(item)) {
            return ColumnBounds.of(Cut.Bounds.KEY);
        }
        return printer.value(item)
                .filter(_ -> hasRowColumn)
                .map(sql -> new ColumnBounds(Cut.Bounds.OF_PART, table.output(sql)))
                .orElseGet(() -> ColumnBounds.of(
                        !read.records().areOptional() && new RisingValues(engine).neverFalls(item)
                                ? Cut.Bounds.AT_LEAST
                                : Cut.Bounds.NONE));
    }
}
