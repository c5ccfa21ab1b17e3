package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.aliased;
import static skycube.outer.tree.NodeFactory.ascending;
import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.modified;
import static skycube.outer.tree.NodeFactory.namedTable;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import skycube.cube.Column;
import skycube.outer.cut.RecordsRelation.Join;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;
import skycube.outer.tree.UnsupportedQueryException;

/** Cuts a SELECT of records with a LIMIT. Each site finds its first records, and the hub computes the columns. */
final class RecordListingCutter {
    private static final int MAX_RECORDS = 10_000;

    private static final String NEAREST = ". Add a LIMIT of " + MAX_RECORDS
            + " at most, or aggregate them. GET /v1/records at a site exports all of its records";
    static final String NEEDS_LIMIT = "records without a LIMIT would all cross the links" + NEAREST;

    private static final Map<String, String> COLLATIONS = Map.of(
            "nocase",
            "lower(_0)",
            "noaccent",
            "strip_accents(_0)",
            "nfc",
            "nfc_normalize(_0)",
            "c",
            "_0",
            "posix",
            "_0",
            "binary",
            "_0");

    private final RecordsRead read;
    private final DuckDbSyntaxService syntax;
    private final Selection selection;
    private final UnaryOperator<JsonNode> cutSubqueries;
    private final boolean failsOnRecord;
    private final List<Column> columns = new ArrayList<>();

    /** @param failsOnRecord whether a column that fails on a listed record fails the question, and is not null */
    RecordListingCutter(
            RecordsRead read, Selection selection, UnaryOperator<JsonNode> cutSubqueries, boolean failsOnRecord) {
        this.failsOnRecord = failsOnRecord;
        this.read = read;
        this.selection = selection;
        this.cutSubqueries = cutSubqueries;
        syntax = read.syntax();
    }

    OuterSqlFragment cut(SiteQueryCollector parts) {
        JsonNode limit = selection.limit().orElseThrow();
        long count = ClausePushdown.rowsNeeded(limit, syntax).orElse(Long.MAX_VALUE);
        if (count > MAX_RECORDS) {
            throw new UnsupportedQueryException(limit, "so many records must not cross the links" + NEAREST);
        }
        List<JsonNode> sorts = selection.order().stream()
                .filter(sort -> !Constant.isConstant(sort.get("expression")))
                .toList();
        var part = new SiteQueryDraft(
                read.columns().schema(),
                where(),
                List.of(),
                List.of(),
                sorts.stream().map(this::sortTerm).toList(),
                OptionalLong.of(count));

        List<JsonNode> items = selection.items().stream()
                .map(item -> aliased(overPart(item.value()), item.name()))
                .toList();
        List<JsonNode> order = Lists.concat(
                sorts.stream()
                        .map(sort -> with(sort, "expression", overPart(sort.get("expression"))))
                        .toList(),
                List.of(ascending(columnRef(read.records().alias(), CutQuery.ROW_COLUMN))));
        read.records().joins().forEach(join -> overPart(join.node().get("condition")));
        List<String> outputs = columns.isEmpty()
                ? List.of("site")
                : columns.stream().map(RecordColumns::spelled).toList();
        JsonNode table = namedTable(
                CutQuery.tableOfPart(parts.add(
                        part, SiteQueryDraft.numbered(outputs), read.records().place())),
                read.records().alias());
        JsonNode select = selectFrom(items, read.records().joinedTo(table, this::overPart, cutSubqueries));
        return new OuterSqlFragment(
                Optional.of(modified(select, Optional.empty(), order, Optional.of(limit))),
                items.stream()
                        .map(_ -> OuterSqlFragment.ColumnBounds.of(CutQuery.Bounds.KEY))
                        .toList(),
                CutQuery.Membership.UNKNOWN);
    }

    private RecordPredicate where() {
        if (!read.records().joins().stream().allMatch(Join::keepsEveryRecord)) {
            throw new UnsupportedQueryException(
                    read.records().place(),
                    "sites cannot tell which records this join keeps, so they cannot stop at the LIMIT. Join on one column with 1,000 values at most, or use LEFT JOIN and test only the records' columns");
        }
        var tests = new RecordPredicateTranslator(read);
        return RecordPredicate.allOf(read.records().filters().stream()
                .map(term -> tests.passing(term).orElseGet(() -> RecordPredicate.of(atSite(term))))
                .toList());
    }

    private String sortTerm(JsonNode sort) {
        JsonNode value = withoutCollation(sort.get("expression"));
        String direction = is(sort, "DESCENDING") ? " DESC" : "";
        boolean areNullsFirst = Trees.hasNullsFirst(sort);
        if (read.columnOf(value).orElse(null) instanceof Column column && !(areNullsFirst && column.canBeNull())) {
            return RecordColumns.spelled(column) + direction;
        }
        return (areNullsFirst ? atSite(syntax.template("try(_0) IS NOT NULL", value)) + ", " : "")
                + atSite(value)
                + direction;
    }

    /** Sites sort texts by their bytes, so a collation becomes the functions that it stands for. */
    private JsonNode withoutCollation(JsonNode value) {
        if (!Trees.contains(value, node -> is(node, "COLLATE"))
                || !read.typeOf(value).orElse("").contains("VARCHAR")) {
            return value;
        }
        JsonNode key = value.path("child");
        for (String name : Trees.lower(value.path("collation").asText()).split("\\.", -1)) {
            if (!(COLLATIONS.get(name) instanceof String function)) {
                throw new UnsupportedQueryException(
                        value,
                        "sites can sort records by a collation only if it is NOCASE, NOACCENT or NFC, and ends the term, as in ORDER BY path COLLATE NOCASE");
            }
            key = syntax.template(function, key);
        }
        return key;
    }

    /** The dialect's spelling of an expression that each site has its own DuckDB evaluate. */
    private String atSite(JsonNode expression) {
        if (!read.needsOnlyTheRecord(expression)) {
            throw new UnsupportedQueryException(
                    expression,
                    "sites must pick the records themselves, and can test only a column against 1,000 values of a lookup at most. Write the values out, as in domain IN ('a', 'b')");
        }
        return SiteExpression.spelled(SiteExpression.scalarOf(GroupTable.guarded(expression, read), read));
    }

    private JsonNode overPart(JsonNode expression) {
        JsonNode computed = failsOnRecord ? expression : GroupTable.guarded(expression, read);
        return read.replacing(cutSubqueries.apply(computed), column -> {
            JsonNode output = columnRef(read.records().alias(), SiteQueryDraft.nameOf(Lists.placeOf(column, columns)));
            return syntax.cast(output, RecordColumns.typeOf(column));
        });
    }
}
