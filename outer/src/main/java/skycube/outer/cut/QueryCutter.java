package skycube.outer.cut;

import static java.util.Objects.requireNonNull;
import static skycube.outer.tree.Trees.find;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.rewriteChildren;
import static skycube.outer.tree.Trees.visit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import skycube.cube.Schema;
import skycube.cube.View;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.Table;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.OuterSqlFragment.ColumnBounds;
import skycube.outer.cut.RecordsRelation.Records;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.UnsupportedQueryException;
import skycube.sql.Plan;
import skycube.sql.SqlException;

/**
 * Cuts one query into <em>parts</em>, which the sites can total, and <em>outer SQL</em> over their rows. An instance is
 * used once.
 */
public final class QueryCutter {
    /**
     * @param tables those of {@link CutQuery#tables}, as they were when the query was cut
     * @param awaitedParts the question gets a better cut once its first so many parts are answered. It is 0 if there is no better one
     * @param isUsable whether this cut gives the right rows too. If not, it only tells the columns and the times
     * @param from no record that is booked earlier can matter. Likewise none from {@code to} on
     */
    public record Result(CutQuery cut, List<TableUse> tables, int awaitedParts, boolean isUsable, long from, long to) {}

    /** @param from no row with an earlier time is needed. Likewise none from {@code to} on */
    public record TableUse(TableName name, TableCatalog.Entry table, OptionalLong from, OptionalLong to) {}

    private static final int MAX_CHARACTERS = 65_536;
    private static final String UNSERVED =
            "this form of query is not served. Aggregate the records in a plain subquery, and write the rest above it";

    private final DuckDbSession session;
    private final DuckDbSyntaxService syntax;
    private final RecordColumns columns;
    private final RecordPredicate.Times span;
    private final boolean isStanding;
    private final Normalizer normalizer;
    private final RecordQueryFinder finder;
    private final List<Table> answered;
    private SiteQueryCollector parts;
    private PickingSubqueries pickers;
    private boolean sitesCompute;

    private QueryCutter(
            DuckDbSession session,
            Schema schema,
            TableCatalog catalog,
            OptionalLong from,
            OptionalLong to,
            List<Table> answered) {
        this.session = session;
        this.answered = answered;
        syntax = new DuckDbSyntaxService(session);
        columns = new RecordColumns(schema);
        span = new RecordPredicate.Times(from.orElse(Long.MIN_VALUE), to.orElse(Long.MAX_VALUE));
        isStanding = to.isEmpty();
        JsonNode now = isStanding
                ? syntax.template("(FROM " + CutQuery.NOW_TABLE + ")")
                : syntax.template("epoch_ms(" + to.getAsLong() + ")");
        normalizer = new Normalizer(syntax, schema, catalog, now);
        finder = new RecordQueryFinder(syntax, columns, normalizer.tables());
        parts = new SiteQueryCollector(schema);
        pickers = new PickingSubqueries(session, syntax, parts, answered);
    }

    /**
     * @param hasRoom whether the sites can work out the expressions of those views. If not, the hub does
     * @throws SqlException if it is refused
     */
    public static Result standing(
            DuckDbSession session, Schema schema, TableCatalog catalog, String sql, Predicate<List<View>> hasRoom) {
        return new QueryCutter(session, schema, catalog, OptionalLong.empty(), OptionalLong.empty(), List.of())
                .cut(sql, hasRoom);
    }

    /**
     * @param answered the tables of the parts that earlier cuts of the question have awaited
     * @throws SqlException if it is refused
     */
    public static Result oneTime(
            DuckDbSession session,
            Schema schema,
            TableCatalog catalog,
            String sql,
            OptionalLong from,
            long to,
            List<Table> answered) {
        return new QueryCutter(session, schema, catalog, from, OptionalLong.of(to), answered).cut(sql, _ -> true);
    }

    private Result cut(String sql, Predicate<List<View>> hasRoom) {
        try {
            if (sql.length() > MAX_CHARACTERS || sql.indexOf('\0') >= 0) {
                throw new UnsupportedQueryException(
                        0, "a query may have " + MAX_CHARACTERS + " characters at most, and no NUL");
            }
            WrittenQuery written = WrittenQuery.parse(sql, syntax);
            JsonNode query = normalizer.normalize(written.tree());
            createEmptyTables();
            List<String> names = written.columnNames(session, columns);
            CutQuery cut = cutForSitesToCompute(query, names, hasRoom).orElseGet(() -> cutWhole(query, names, false));
            return new Result(
                    cut,
                    normalizer.tables().entrySet().stream()
                            .map(table -> useOf(table.getKey(), table.getValue(), query))
                            .toList(),
                    pickers.awaitedParts(),
                    pickers.isCutUsable(),
                    parts.times().from(),
                    parts.times().to());
        } catch (UnsupportedQueryException refusal) {
            throw refusal.in(sql);
        } catch (StackOverflowError _) {
            throw new UnsupportedQueryException(0, "the query is nested too deeply; split it").in(sql);
        }
    }

    private TableUse useOf(TableName name, TableCatalog.Entry table, JsonNode query) {
        RecordPredicate.Times times = new TableTimeRangeFinder(syntax, name, table.timeColumns()).neededBy(query);
        return new TableUse(
                name,
                table,
                times.from() == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(times.from()),
                times.to() == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(times.to()));
    }

    private void createEmptyTables() {
        var names = new ArrayList<>(normalizer.namesOfRecords());
        names.add(new TableName(Normalizer.RECORDS, columns.schema().table()));
        names.forEach(name -> createEmpty(name, columns.typed()));
        normalizer.tables().forEach((name, table) -> createEmpty(name, table.columns()));
        createEmpty(new TableName("", CutQuery.NOW_TABLE), List.of(new TypedColumn("now", "TIMESTAMP")));
    }

    private void createEmpty(TableName name, List<TypedColumn> typed) {
        session.declare(name.schema(), name.name(), typed);
    }

    /** It is empty if that gives the sites more expressions than they take. */
    private Optional<CutQuery> cutForSitesToCompute(JsonNode query, List<String> names, Predicate<List<View>> hasRoom) {
        try {
            CutQuery cut = cutWhole(query, names, true);
            List<View> views = cut.parts().stream()
                    .map(part -> Plan.compile(columns.schema(), part).view())
                    .filter(view -> view.computedColumns().findAny().isPresent())
                    .toList();
            return Optional.of(cut).filter(_ -> views.isEmpty() || hasRoom.test(views));
        } catch (SqlException e) {
            if (!e.isOverLimit()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private CutQuery cutWhole(JsonNode query, List<String> names, boolean withSiteExpressions) {
        sitesCompute = withSiteExpressions;
        parts = new SiteQueryCollector(columns.schema());
        pickers = new PickingSubqueries(session, syntax, parts, answered);

        if (!sitesCompute) {
            parts.warn("the sites have no room for this query's expressions, so their arguments cross as further keys");
        }
        OuterSqlFragment whole = finder.query(query)
                .map(relation -> replace(relation, Optional.of(names)))
                .orElse(null);
        List<TypedColumn> typed =
                syntax.describe(query).orElseThrow(() -> new UnsupportedQueryException(query, UNSERVED));
        if (whole != null && whole.query().isEmpty()) {
            CutQuery plain =
                    CutQuery.of(Plan.compile(columns.schema(), parts.texts().getFirst()));
            List<ColumnBounds> bounds = plain.columns().stream()
                    .map(column -> new ColumnBounds(column.bounds(), column.partColumn(), -1))
                    .toList();
            return plain.withColumns(outputs(names, typed, bounds));
        }
        JsonNode outer = whole != null
                ? whole.query().orElseThrow()
                : new TieBreaker(syntax).broken(query, cutWithin(query), true);

        List<ColumnBounds> bounds = whole != null
                ? whole.bounds()
                : new KeyColumnClassifier(query)
                        .of(query, typed).stream()
                                .map(isKey -> ColumnBounds.of(isKey ? CutQuery.Bounds.KEY : CutQuery.Bounds.NONE))
                                .toList();
        CutQuery.Membership rows = whole != null ? whole.membership() : CutQuery.Membership.UNKNOWN;
        return new CutQuery(
                parts.texts(),
                checked(outer, query),
                Optional.ofNullable(whole)
                        .flatMap(OuterSqlFragment::bounded)
                        .map(syntax::print)
                        .orElse(""),
                parts.merges(),
                outputs(names, typed, bounds),
                new CutQuery.Membership(
                        rows.part(), rows.hasRowColumn(), rows.followsPart(), UpperLimitDetector.areIn(query)),
                List.copyOf(normalizer.tables().keySet()),
                parts.warnings());
    }

    private static List<CutQuery.Output> outputs(
            List<String> names, List<TypedColumn> typed, List<ColumnBounds> bounds) {
        if (bounds.size() != names.size()) {
            throw new UnsupportedQueryException(
                    0, "a value that gives several columns needs a subquery of its own around the aggregation");
        }
        return IntStream.range(0, names.size())
                .mapToObj(place -> new CutQuery.Output(
                        names.get(place),
                        typed.get(place).type(),
                        bounds.get(place).kind(),
                        bounds.get(place).partColumn(),
                        bounds.get(place).endsColumn()))
                .toList();
    }

    /** The outer SQL as text, once DuckDB has found it sound. A query that would fail at every window is refused now. */
    private String checked(JsonNode outer, JsonNode query) {
        find(outer, Normalizer::isRecords).ifPresent(table -> {
            throw new UnsupportedQueryException(table, RecordListingCutter.NEEDS_LIMIT);
        });
        List<String> texts = parts.texts();
        IntStream.range(0, texts.size())
                .forEach(part -> createEmpty(
                        new TableName("", CutQuery.tableOfPart(part)),
                        CutQuery.columnsOfPart(Plan.compile(columns.schema(), texts.get(part)))));
        String sql = syntax.print(outer);
        try {
            session.describe(sql);
        } catch (DuckDbException e) {
            throw e.kind() == DuckDbException.Kind.INVALID
                    ? new UnsupportedQueryException(query, UNSERVED + ". DuckDB says: " + e.getMessage())
                    : e;
        }
        return sql;
    }

    /** Cuts each query within the tree. */
    private JsonNode cutQueries(JsonNode tree) {
        return rewrite(
                tree,
                node -> !isQuery(node)
                        ? null
                        : finder.query(node)
                                .map(relation -> replace(relation, Optional.empty())
                                        .query()
                                        .orElseThrow())
                                .orElseGet(() -> new TieBreaker(syntax).broken(node, cutWithin(node), false)));
    }

    private JsonNode cutWithin(JsonNode query) {
        return rewriteChildren(finder.withWhereInSubquery(query), child -> isQuery(child) ? cutQueries(child) : null);
    }

    /** Gives the query's tables their rows, if those can never change. Otherwise it returns false. */
    private boolean loadLookups(JsonNode query) {
        var names = new LinkedHashSet<TableName>();
        visit(query, node -> {
            if (is(node, "BASE_TABLE")) {
                names.add(Normalizer.nameOf(node));
            }
        });
        names.removeIf(pickers::hasLoaded);
        Map<TableName, TableCatalog.Entry> tables = normalizer.tables();
        if (!names.stream()
                .allMatch(name -> tables.get(name) instanceof TableCatalog.Entry table
                        && table.version().isPresent())) {
            return false;
        }
        names.forEach(name -> session.load(
                requireNonNull(tables.get(name)).asTable(name, OptionalLong.empty(), OptionalLong.empty())));
        return true;
    }

    private OuterSqlFragment replace(RecordsRelation relation, Optional<List<String>> names) {
        if (!(relation instanceof Selection written)) {
            throw new UnsupportedQueryException(((Records) relation).place(), RecordListingCutter.NEEDS_LIMIT);
        }

        Selection selection = new Simplifier(syntax).simplify(written);
        RecordsRead read = readOf(selection);
        Optional<Selection> inlined = InlinedLookups.of(selection, read, this::loadLookups);
        RecordsRead source = inlined.map(Selection::records).map(read::of).orElse(read);
        return selection.aggregates()
                ? new AggregationCutter(
                                PredicatePushdown.of(source), inlined.orElse(selection), parts, this::cutQueries)
                        .cut(names)
                : new RecordListingCutter(source, inlined.orElse(selection), this::cutQueries).cut(parts);
    }

    private RecordsRead readOf(Selection selection) {
        var written =
                new RecordsRead(syntax, columns, selection.records(), span, sitesCompute && selection.aggregates());
        new FailingConstantCheck(written).check(selection);
        if (isStanding) {
            StandingQueryCheck.check(selection);
        }
        Records records =
                isStanding ? selection.records() : pickers.applyTo(written, !selection.aggregates(), this::cutQueries);
        return written.of(new LookupFilters(written.of(records), this::loadLookups).apply());
    }
}
