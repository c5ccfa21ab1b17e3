package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.ofBoundedSize;
import static skycube.outer.tree.Trees.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.duckdb.Quoting;
import skycube.outer.cut.OuterSqlFragment.ColumnBounds;
import skycube.outer.cut.RecordsRelation.Join;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.NodeFactory;
import skycube.outer.tree.Trees;
import skycube.sql.Plan;

/** Cuts one aggregation over the records. If its main part is aligned, that takes HAVING, ORDER BY and LIMIT, and may be the whole query. */
final class AggregationCutter {
    private final RecordsRead read;
    private final DuckDbSyntaxService syntax;
    private final SiteQueryCollector parts;
    private final UnaryOperator<JsonNode> cutSubqueries;
    private final RecordPredicateTranslator tests;
    /** The conditions on records that are left to the hub. */
    private final List<JsonNode> filters;

    private final AggregationPartPlanner layout;
    private final Selection selection;
    private final PartKeys keys;
    private final boolean isAligned;
    private final SiteQueryDraft plainPart;
    private final GroupExpressionPrinter printer;

    /** @param cutSubqueries cuts the queries within an expression or table */
    AggregationCutter(
            PredicatePushdown pushdown,
            Selection written,
            SiteQueryCollector parts,
            UnaryOperator<JsonNode> cutSubqueries) {
        this.read = pushdown.read();
        this.parts = parts;
        this.cutSubqueries = cutSubqueries;
        syntax = read.syntax();
        tests = new RecordPredicateTranslator(read);
        filters = read.records().filters();

        layout = new AggregationPartPlanner(read, tests, withGrandTotalsApart(written, pushdown), parts.spare());
        isAligned = layout.isMainPartAligned();
        selection = layout.selection();
        keys = layout.shares().getFirst().keys();
        plainPart = SiteQueryDraft.plain(read.columns().schema(), pushdown.where(), keys);
        printer = new GroupExpressionPrinter(
                syntax, keys, value -> plainPart.takes(value, List.of()), test -> plainPart.takes("1", List.of(test)));
    }

    /** @param names the columns' names if the selection is the whole query */
    OuterSqlFragment cut(Optional<List<String>> names) {
        ClausePushdown folding = isAligned
                ? ClausePushdown.of(plainPart, selection, printer, dropsGroups())
                : ClausePushdown.none(plainPart, selection.having());
        Optional<List<String>> whole = names.flatMap(known -> outputsOfWhole(folding, known));
        if (whole.isPresent()) {
            parts.add(folding.part(), whole.get(), read.records().place());
            return new OuterSqlFragment(Optional.empty(), List.of(), CutQuery.Membership.UNKNOWN);
        }
        // Without keys there is nothing to prune, and the outer SQL would make a row of no rows.
        return withOuterSql(
                keys.all().isEmpty() ? ClausePushdown.none(plainPart, selection.having()) : folding, names.isPresent());
    }

    /** A top list takes a total of all groups from a part without keys, and so needs only its own groups. */
    private Selection withGrandTotalsApart(Selection written, PredicatePushdown pushdown) {
        if (written.limit().isEmpty()
                || dropsGroups()
                || parts.spare() == 1
                || read.columnsIn(array(written.groups())).stream().noneMatch(RecordColumns::isText)) {
            return written;
        }
        var rankings = new RankingWindowFunctions(syntax, written);
        return written.rewritten(tree -> rewrite(
                tree,
                node -> isQuery(node)
                        ? node
                        : rankings.grandTotalOf(node)
                                .flatMap(call -> read.typeOf(node)
                                        .map(type -> Selection.ofAll(read.records(), syntax.cast(call, type))))
                                .flatMap(all -> new AggregationCutter(pushdown, all, parts, cutSubqueries)
                                        .cut(Optional.empty())
                                        .query())
                                .map(NodeFactory::scalarSubquery)
                                .orElse(null)));
    }

    private boolean dropsGroups() {
        return !filters.isEmpty() || !read.records().joins().stream().allMatch(Join::keepsEveryRecord);
    }

    /** The part's outputs, if it can be the whole query. */
    private Optional<List<String>> outputsOfWhole(ClausePushdown folding, List<String> names) {
        boolean isAllFolded = folding.isOrdered()
                && layout.shares().size() == 1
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
                        .filter(outputs -> folding.part()
                                .compile(outputs)
                                .filter(this::showsGroupsAsKeys)
                                .isPresent());
    }

    /** A part takes arithmetic on a key for a value, even if the query groups by it. */
    private boolean showsGroupsAsKeys(Plan part) {
        List<JsonNode> items = Field.values(selection.items());
        return IntStream.range(0, items.size())
                .filter(place -> selection.groups().stream().anyMatch(group -> Trees.same(group, items.get(place))))
                .allMatch(place -> part.keyOutputs().contains(part.outputs().get(place)));
    }

    /** Whether another value has a key's name, and so would be taken for that key in ORDER BY. */
    private boolean hidesKey(List<String> outputs, List<String> names) {
        return keys.all().stream()
                .anyMatch(key -> IntStream.range(0, names.size())
                        .anyMatch(place -> key.sql().equalsIgnoreCase(Quoting.identifier(names.get(place)))
                                && !outputs.get(place).startsWith(key.sql() + " AS ")));
    }

    private boolean keepsPartsRows(ClausePushdown folding) {
        return folding.part().limit().isPresent()
                && !selection.limit().orElseThrow().hasNonNull("offset");
    }

    private OuterSqlFragment withOuterSql(ClausePushdown folding, boolean isWhole) {
        var tables = new GroupTableUnion(read, tests, layout, cutSubqueries);
        var writer = new OuterAggregationWriter(syntax, tables, selection, cutSubqueries);
        selection.calls().forEach(call -> warnOf(call, tables.repeatRowsFor(call)));
        boolean hasBounds = isWhole && !dependsOnOtherReads(filters);
        boolean hasRowColumn = hasBounds && isAligned && selection.distinct().isEmpty();
        boolean dropsLimit = hasRowColumn && keepsPartsRows(folding);
        List<JsonNode> items = isWhole ? Field.values(selection.items()) : List.of();
        List<ColumnBounds> bounds = items.stream()
                .map(item -> boundsOf(item, hasRowColumn, tables.mainTable()))
                .toList();
        JsonNode draft = writer.draft(folding, dropsLimit, hasRowColumn);
        tables.finish(
                own -> own.equals(keys)
                        ? folding.part()
                        : SiteQueryDraft.plain(plainPart.schema(), plainPart.where(), own),
                parts);
        boolean followsPart = hasBounds
                && keepsPassingGroups(dropsLimit)
                && selection.qualify().isEmpty()
                && folding.having().stream().allMatch(BoundsSqlWriter::isOfKeysOnly);
        OuterSqlFragment.Bounder bounded = subqueries -> {
            boolean isAllKnown = followsPart
                    && parts.texts().size() == 1
                    && bounds.stream().noneMatch(column -> column.kind() == CutQuery.Bounds.NONE);
            List<JsonNode> filtersOfRecords = filters.stream()
                    .filter(test -> !picksGroupsByOtherRead(test))
                    .toList();
            if (isAllKnown || dependsOnOtherReads(filtersOfRecords) || hasUnnest()) {
                return Optional.empty();
            }
            var aggregates = new AggregateBounds(
                    syntax,
                    read,
                    selection,
                    tables,
                    isAligned && !read.records().areOptional());
            var endsWriter = new BoundsSqlWriter(
                    syntax,
                    value -> BoundsSqlWriter.needsNoTotals(value, selection.items()),
                    value -> aggregates.of(value).or(() -> subqueries.apply(value)));
            List<Optional<Ends>> ends = Field.values(selection.items()).stream()
                    .map(item -> KeyColumnClassifier.isOfGroups(item, selection.groups())
                            ? Optional.<Ends>empty()
                            : endsWriter.of(item))
                    .toList();
            List<JsonNode> further = BoundedQuery.furtherColumns(ends, isSure(folding, tables, endsWriter));
            var _ = ofBoundedSize(array(further));
            return Optional.of(new BoundedQuery(
                    writer.complete(draft, further),
                    ends,
                    ends.size() + (hasRowColumn ? 1 : 0),
                    listsAll(folding, tables.mainTable())));
        };
        return new OuterSqlFragment(
                Optional.of(writer.complete(draft, List.of())),
                bounded,
                bounds,
                CutQuery.Membership.of(tables.mainTable().partNumber(), hasRowColumn, followsPart));
    }

    /** A test that a group surely has records, and surely passes HAVING, QUALIFY and LIMIT. */
    private JsonNode isSure(ClausePushdown folding, GroupTableUnion tables, BoundsSqlWriter ends) {
        JsonNode isWithinLimit = selection
                .limit()
                .filter(_ -> !keepsPartsRows(folding))
                .map(limit -> new LimitTestWriter(syntax, selection, tables).write(limit, ends))
                .orElseGet(() -> syntax.template("true"));
        JsonNode isListed = folding.prunes()
                ? syntax.template("NOT _0", tables.mainTable().isRowInDoubt())
                : syntax.template(
                        selection.groups().isEmpty() ? "true" : "_0 > 0",
                        SiteAggregate.count(RecordPredicate.TRUE).node());
        return ends.and(List.of(
                isListed,
                isWithinLimit,
                ends.surely(
                        filters.stream().filter(this::picksGroupsByOtherRead).toList()),
                ends.surely(folding.having()),
                ends.surely(selection.qualify().stream().toList())));
    }

    /** It is empty if the hub may drop a group by its estimates. */
    private Optional<JsonNode> listsAll(ClausePushdown folding, GroupTable main) {
        return Optional.of(syntax.template("_0 IS NOT NULL", main.lastPlace()))
                .filter(_ -> folding.having().isEmpty()
                        && !dependsOnOtherReads(filters)
                        && selection.qualify().isEmpty()
                        && selection.limit().isEmpty());
    }

    private void warnOf(JsonNode call, boolean needsEachRecord) {
        if (needsEachRecord) {
            parts.warn("the hub computes " + functionOf(call)
                    + "() once for each record, so it suits only a narrow WHERE");
        }
        parts.warn("sites keep no totals for this " + functionOf(call) + "(), so its arguments cross as further keys");
    }

    /** Whether such a filter keeps or drops whole groups, and changes nothing about those that it keeps. It is then like a HAVING. */
    private boolean picksGroupsByOtherRead(JsonNode filter) {
        return contains(filter, Normalizer::isRecords)
                && !selection.groups().isEmpty()
                && selection.hasPlainGroups()
                && selection.limit().isEmpty()
                && !selection.has(Trees::isWindow)
                && read.records().joins().isEmpty()
                && !read.usesRecords(KeyColumnClassifier.withoutGroups(filter, selection.groups()));
    }

    /** Whether another read decides which records count, or how. The totals of this one then bound nothing. */
    private boolean dependsOnOtherReads(List<JsonNode> conditions) {
        return Stream.of(
                        conditions,
                        read.records().joins().stream()
                                .map(join -> join.node().get("right"))
                                .toList(),
                        read.records().joins().stream()
                                .map(join -> join.node().path("condition"))
                                .toList(),
                        selection.groups(),
                        selection.calls())
                .anyMatch(trees -> contains(array(trees), Normalizer::isRecords));
    }

    /** Whether each of the part's rows that passes HAVING and QUALIFY is one of the query's. */
    private boolean keepsPassingGroups(boolean isLimitInPart) {
        return !read.records().areOptional()
                && selection.distinct().isEmpty()
                && (selection.limit().isEmpty() || isLimitInPart)
                && !hasUnnest();
    }

    private boolean hasUnnest() {
        return Field.values(selection.items()).stream().anyMatch(item -> containsOwn(item, Trees::isUnnest));
    }

    private ColumnBounds boundsOf(JsonNode item, boolean hasRowColumn, GroupTable table) {
        if (KeyColumnClassifier.isOfGroups(item, selection.groups())) {
            return ColumnBounds.of(CutQuery.Bounds.KEY);
        }
        return printer.value(item)
                .filter(_ -> hasRowColumn)
                .map(sql -> table.output(
                        sql, SiteAggregate.of(item).map(SiteAggregate::merge).orElse(OutputMergeRule.NONE)))
                .map(place -> new ColumnBounds(CutQuery.Bounds.OF_PART, place))
                .orElse(ColumnBounds.of(CutQuery.Bounds.NONE));
    }
}
