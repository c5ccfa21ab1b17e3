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
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.View;
import skycube.cube.columns.KeyFilter;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.OuterSqlFragment.ColumnBounds;
import skycube.outer.cut.RecordsRelation.Records;
import skycube.outer.cut.RecordsRelation.Selection;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.NodeFactory;
import skycube.outer.tree.UnsupportedQueryException;
import skycube.sql.Plan;
import skycube.sql.SqlException;

/** Cuts one query. An instance is used once. */
public final class QueryCutter {
    /**
     * @param tables those of {@link CutQuery#tables}, as they were when the query was cut
     * @param keyLists one for each part
     * @param from no record that is booked earlier can matter. Likewise none from {@code to} on
     * @param failureQuestions those of {@link RecordFailureFinder}, if the question is to fail on a record
     */
    public record Result(
            CutQuery cut,
            List<TableUse> tables,
            List<Optional<SemiJoinKeyFilter>> keyLists,
            long from,
            long to,
            List<String> failureQuestions) {}

    /**
     * @param from no row with an earlier time is needed. Likewise none from {@code to} on
     * @param timeCondition SQL over the table's {@link TableCatalog.Entry#columnsOfTime}, which every needed row passes
     * @param keyFilter the same for its {@link TableCatalog.Entry#keyColumns}
     * @param wantsOnlyFinals whether its column {@code final} is true in every needed row
     * @param timeTests there are none if {@code from} is present
     */
    public record TableUse(
            TableName name,
            TableCatalog.Entry table,
            OptionalLong from,
            OptionalLong to,
            String timeCondition,
            KeyFilter keyFilter,
            boolean wantsOnlyFinals,
            WindowTimeTests timeTests) {
        public TableUse withKeyFilter(KeyFilter other) {
            return new TableUse(name, table, from, to, timeCondition, other, wantsOnlyFinals, timeTests);
        }
    }

    /** A standing query over answers. Its cut has no parts, and its tables are its lookups. */
    public record Derived(CutQuery cut, DerivedCut sources) {}

    private static final int MAX_CHARACTERS = 65_536;
    private static final Set<String> RESERVED_NAMES = Set.of("_bounds", "_maybe");

    private static final String UNSERVED =
            "this form of query is not served. Aggregate the records in a plain subquery, and write the rest above it";

    private final DuckDbSession session;
    private final DuckDbSyntaxService syntax;
    private final RecordColumns columns;
    private final RecordPredicate.Times span;
    private final boolean isStanding;
    private final Normalizer normalizer;
    private final RecordQueryFinder analyzer;
    /** By the query as it was written, what each selection from the records was cut into. */
    private final Map<JsonNode, OuterSqlFragment> selections = new HashMap<>();
    /** Likewise, the outer SQL of each other query. */
    private final Map<JsonNode, JsonNode> otherQueries = new HashMap<>();

    /** In a derived query, what runs in the place of each of the {@link SourceStandIns}. */
    private final Map<JsonNode, OuterSqlFragment> standIns = new HashMap<>();

    private SiteQueryCollector parts;
    private SiteAbilities abilities = SiteAbilities.FORMULAS;
    private boolean hasSourceWithUpperLimit;
    private boolean failsOnRecord;
    private final Set<String> failureQuestions = new LinkedHashSet<>();

    private QueryCutter(
            DuckDbSession session, Schema schema, TableCatalog catalog, OptionalLong from, OptionalLong to) {
        this.session = session;
        syntax = new DuckDbSyntaxService(session);
        columns = new RecordColumns(schema);
        span = new RecordPredicate.Times(from.orElse(Long.MIN_VALUE), to.orElse(Long.MAX_VALUE));
        isStanding = to.isEmpty();
        JsonNode now = isStanding
                ? syntax.template("(FROM " + CutQuery.NOW_TABLE + ")")
                : syntax.template("epoch_ms(" + to.getAsLong() + ")");
        normalizer = new Normalizer(syntax, schema, catalog, now);
        analyzer = new RecordQueryFinder(syntax, columns, normalizer.tables());
        parts = new SiteQueryCollector(schema, false);
    }

    /**
     * @param hasRoom whether the sites can work out the expressions and formulas of those views. If not, the hub does
     * @throws SqlException if it is refused
     */
    public static Result standing(
            DuckDbSession session, Schema schema, TableCatalog catalog, String sql, Predicate<List<View>> hasRoom) {
        return new QueryCutter(session, schema, catalog, OptionalLong.empty(), OptionalLong.empty()).cut(sql, hasRoom);
    }

    /** The cut of a standing query without what release 0.4 brought, to compare an older stored one with. */
    public static CutQuery withoutFormulas(DuckDbSession session, Schema schema, TableCatalog catalog, String sql) {
        var cutter = new QueryCutter(session, schema, catalog, OptionalLong.empty(), OptionalLong.empty());
        cutter.abilities = SiteAbilities.EXPRESSIONS;
        return cutter.cut(sql, _ -> true).cut();
    }

    /**
     * As {@link #standing}.
     *
     * @param failsOnRecord whether a record on which an expression fails is to fail the question
     */
    public static Result oneTime(
            DuckDbSession session,
            Schema schema,
            TableCatalog catalog,
            String sql,
            OptionalLong from,
            long to,
            boolean failsOnRecord,
            Predicate<List<View>> hasRoom) {
        var cutter = new QueryCutter(session, schema, catalog, from, OptionalLong.of(to));
        cutter.failsOnRecord = failsOnRecord;
        return cutter.cut(sql, hasRoom);
    }

    /**
     * It is empty unless the query reads a {@link SourceTable}.
     *
     * @throws SqlException if it is refused
     */
    public static Optional<Derived> derived(DuckDbSession session, Schema schema, TableCatalog catalog, String sql) {
        // Until the query runs, now() is a time that its text does not have.
        long now = LongStream.iterate(4_102_444_801_237L, time -> time + 1)
                .filter(time -> !sql.contains(Long.toString(time)))
                .findFirst()
                .orElseThrow();
        var cutter = new QueryCutter(session, schema, catalog, OptionalLong.empty(), OptionalLong.of(now));
        return cutter.withText(sql, text -> cutter.cutDerived(text, "epoch_ms(" + now + ")"));
    }

    /** @param sql a query that can be cut. Its {@code now()} stands for that time */
    public static RecordConditions conditionsOf(
            DuckDbSession session, Schema schema, TableCatalog catalog, String sql, long now) {
        var cutter = new QueryCutter(session, schema, catalog, OptionalLong.empty(), OptionalLong.of(now));
        String text = SystemSchema.respelled(cutter.syntax, sql);
        JsonNode query = cutter.prepare(text);
        return new RecordConditionsFinder(cutter.syntax, cutter.columns, cutter.analyzer)
                .find(query, cutter.describe(text));
    }

    /** @param sql a standing query that can be cut */
    public static RowLocations locationsOf(DuckDbSession session, Schema schema, TableCatalog catalog, String sql) {
        var cutter = new QueryCutter(session, schema, catalog, OptionalLong.empty(), OptionalLong.empty());
        return RowLocations.of(cutter.prepare(sql), cutter.describe(sql), new ColumnLineage(cutter.syntax));
    }

    /**
     * @param sql a query that can be cut
     * @param sources the scope of each table of answers that it reads
     */
    public static SiteScope siteScopeOf(
            DuckDbSession session,
            Schema schema,
            TableCatalog catalog,
            String sql,
            Map<TableName, SiteScope> sources,
            Set<SiteLocation> places) {
        var cutter = new QueryCutter(session, schema, catalog, OptionalLong.empty(), OptionalLong.empty());
        return cutter.withText(sql, text -> {
            JsonNode query = cutter.prepare(text);
            var probes = new PlaceProbe(session, cutter.syntax, cutter.normalizer.tables(), places);
            return new SiteScopeFinder(cutter.syntax, sources, probes::placesLeftOutBy)
                    .find(query, cutter.describe(text));
        });
    }

    /**
     * See {@link SharingCheck#groupColumnsOf}.
     *
     * @param sql a standing query that can be cut
     * @throws SqlException if it cannot be shared
     */
    public static SortedMap<String, Integer> sharedColumnsOf(
            DuckDbSession session, Schema schema, TableCatalog catalog, String sql) {
        var cutter = new QueryCutter(session, schema, catalog, OptionalLong.empty(), OptionalLong.empty());
        return cutter.withText(
                sql,
                text -> SharingCheck.groupColumnsOf(
                        cutter.prepare(text), cutter.describe(text).size(), new ColumnLineage(cutter.syntax)));
    }

    /** Returns the query's normalized tree, and declares its tables. */
    private JsonNode prepare(String sql) {
        JsonNode query = normalizer.normalize(CallArguments.spelledOut(syntax.parse(sql)));
        createEmptyTables();
        return query;
    }

    private <T> T withText(String sql, Function<String, T> cut) {
        try {
            if (sql.length() > MAX_CHARACTERS || sql.indexOf('\0') >= 0) {
                throw new UnsupportedQueryException(
                        0, "a query may have " + MAX_CHARACTERS + " characters at most, and no NUL");
            }
            return cut.apply(SystemSchema.respelled(syntax, sql));
        } catch (UnsupportedQueryException refusal) {
            throw refusal.in(sql);
        } catch (StackOverflowError _) {
            throw new UnsupportedQueryException(0, "the query is nested too deeply; split it").in(sql);
        }
    }

    private Result cut(String sql, Predicate<List<View>> hasRoom) {
        return withText(sql, text -> {
            JsonNode query = prepare(text);
            List<String> names = describe(text);
            CutQuery cut = cutForSitesToCompute(query, names, abilities, hasRoom)
                    .or(() -> parts.hasShortcuts()
                            ? cutForSitesToCompute(query, names, SiteAbilities.EXPRESSIONS, hasRoom)
                            : Optional.empty())
                    .orElseGet(() -> cutWhole(query, names, SiteAbilities.NONE));
            return new Result(
                    cut,
                    normalizer.tables().entrySet().stream()
                            .map(table -> useOf(table.getKey(), table.getValue(), query))
                            .toList(),
                    parts.keyLists(),
                    parts.times().from(),
                    parts.times().to(),
                    List.copyOf(failureQuestions));
        });
    }

    private Optional<Derived> cutDerived(String text, String now) {
        JsonNode written = prepare(text);
        var reads = new SourceStandIns(syntax, session, normalizer.tables());
        if (reads.sources().isEmpty()) {
            return Optional.empty();
        }
        List<String> names = describe(text);
        JsonNode query = reads.putInto(written);
        List<DerivedCut.Source> sources = reads.findUses(query, now, standIns, parts::warn);
        normalizer.tables().values().removeIf(SourceTable.class::isInstance);
        selections.putAll(standIns);
        hasSourceWithUpperLimit = reads.sources().stream().anyMatch(SourceTable::hasUpperLimit);
        List<TypedColumn> typed =
                syntax.describe(written).orElseThrow(() -> new UnsupportedQueryException(written, UNSERVED));
        CutQuery cut = withOuterSql(query, cutQuery(query, Optional.of(names)), names, typed);
        RowLocations locations = RowLocations.of(query, names, new ColumnLineage(syntax));
        boolean relatesRows = locations.relatesRows()
                || reads.sources().stream()
                        .anyMatch(source -> source.locations().relatesRows());
        return Optional.of(
                new Derived(cut, new DerivedCut(now, sources, new RowLocations(locations.columns(), relatesRows))));
    }

    private TableUse useOf(TableName name, TableCatalog.Entry table, JsonNode query) {
        var needs = new TableTimeRangeFinder(syntax, name, table.timeColumns());
        RecordPredicate.Times times = needs.neededBy(query);
        return new TableUse(
                name,
                table,
                times.from() == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(times.from()),
                times.to() == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(times.to()),
                needs.conditionOn(table.columnsOfTime(), query),
                needs.filterOn(table.keyColumns(), query),
                needs.requires("final", query),
                times.from() == Long.MIN_VALUE && table.columnsOfTime().contains(WindowTimeTestFinder.START)
                        ? new WindowTimeTestFinder(syntax, name).find(query)
                        : WindowTimeTests.NONE);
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

    /** DuckDB's own binder checks the names and types, and says what the columns are called. */
    private List<String> describe(String sql) {
        try {
            var taken = new HashSet<>(RESERVED_NAMES);
            return session.describe(sql).stream()
                    .map(column -> CutQuery.freeName(column.name(), taken))
                    .toList();
        } catch (DuckDbException e) {
            if (e.kind() != DuckDbException.Kind.INVALID) {
                throw e;
            }
            throw new UnsupportedQueryException(
                    e.position().orElse(0),
                    ErrorMessageRewriter.on(String.valueOf(e.getMessage()).strip(), columns));
        }
    }

    /** It is empty if that gives the sites more expressions or formulas than they take. */
    private Optional<CutQuery> cutForSitesToCompute(
            JsonNode query, List<String> names, SiteAbilities ofSites, Predicate<List<View>> hasRoom) {
        try {
            CutQuery cut = cutWhole(query, names, ofSites);
            List<View> views = cut.parts().stream()
                    .map(part -> Plan.compile(columns.schema(), part).view())
                    .filter(view -> view.computedColumns().findAny().isPresent() || view.hasFormulas())
                    .toList();
            return Optional.of(cut).filter(_ -> views.isEmpty() || hasRoom.test(views));
        } catch (SqlException e) {
            if (!e.isOverLimit()) {
                throw e;
            }
            return Optional.empty();
        } catch (UnsupportedQueryException refusal) {
            if (!parts.hasShortcuts()) {
                throw refusal;
            }
            return Optional.empty();
        }
    }

    /** If the parts that only save bytes leave too few for the later reads, it does without them. */
    private CutQuery cutWhole(JsonNode query, List<String> names, SiteAbilities ofSites) {
        abilities = ofSites;
        try {
            return cutInto(new SiteQueryCollector(columns.schema(), false), query, names);
        } catch (UnsupportedQueryException refusal) {
            if (!parts.hasTooManyParts()) {
                throw refusal;
            }
            return cutInto(new SiteQueryCollector(columns.schema(), true), query, names);
        }
    }

    private CutQuery cutInto(SiteQueryCollector collector, JsonNode query, List<String> names) {
        parts = collector;

        selections.clear();
        otherQueries.clear();
        if (abilities == SiteAbilities.NONE) {
            parts.warn("the sites have no room for this query's expressions, so their arguments cross as further keys");
        }
        OuterSqlFragment whole = cutQuery(query, Optional.of(names));
        List<TypedColumn> typed =
                syntax.describe(query).orElseThrow(() -> new UnsupportedQueryException(query, UNSERVED));
        if (whole.query().isEmpty()) {
            CutQuery plain =
                    CutQuery.of(Plan.compile(columns.schema(), parts.texts().getFirst()));
            List<ColumnBounds> bounds = plain.columns().stream()
                    .map(column -> new ColumnBounds(column.bounds(), column.partColumn()))
                    .toList();
            return plain.withColumns(outputs(names, typed, bounds, Optional.empty()));
        }
        return withOuterSql(query, whole, names, typed);
    }

    private CutQuery withOuterSql(JsonNode query, OuterSqlFragment whole, List<String> names, List<TypedColumn> typed) {
        String outer = checked(whole.query().orElseThrow(), query);
        var traits = new QueryTraits(new DuckDbSyntaxService(session), query);
        List<ColumnBounds> bounds = whole.bounds().isEmpty() ? traits.boundsOf(typed) : whole.bounds();
        Optional<QueryTraits.Bounded> bounded = traits.bounded(selections, otherQueries, outer);
        boolean mayBeRule = isStanding || !standIns.isEmpty();
        List<CutQuery.Output> outputs = outputs(names, typed, bounds, bounded.map(QueryTraits.Bounded::layout));
        return new CutQuery(
                parts.texts(),
                outer,
                bounded.map(QueryTraits.Bounded::sql).orElse(""),
                parts.merges(),
                outputs,
                whole.membership()
                        .with(
                                bounded.map(known -> known.layout().sureColumn())
                                        .orElse(0),
                                mayBeRule && (hasSourceWithUpperLimit || traits.hasUpperLimit(columns.schema())),
                                mayBeRule && traits.hidesGroup(bounds, normalizer.tables())),
                List.copyOf(normalizer.tables().keySet()),
                parts.warnings());
    }

    private static List<CutQuery.Output> outputs(
            List<String> names, List<TypedColumn> typed, List<ColumnBounds> bounds, Optional<BoundedQuery> bounded) {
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
                        bounded.map(known -> known.endsColumn(place)).orElse(-1)))
                .toList();
    }

    /** The outer SQL as text, once DuckDB has found it sound. A query that would fail at every window is refused now. */
    private String checked(JsonNode outer, JsonNode query) {
        find(outer, Normalizer::isRecords).ifPresent(table -> {
            throw new UnsupportedQueryException(table, RecordListingCutter.NEEDS_LIMIT);
        });
        List<String> texts = parts.texts();
        for (int part = 0; part < texts.size(); part++) {
            List<TypedColumn> typed = CutQuery.columnsOfPart(Plan.compile(columns.schema(), texts.get(part)));
            createEmpty(new TableName("", CutQuery.tableOfPart(part)), typed);
            createEmpty(new TableName("", CutQuery.tableOfWithheld(part)), typed);
        }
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
                node -> isQuery(node) ? cutQuery(node, Optional.empty()).query().orElseThrow() : null);
    }

    /** @param names the columns' names if it is the whole query */
    private OuterSqlFragment cutQuery(JsonNode query, Optional<List<String>> names) {
        if (!standIns.isEmpty() && standIns.get(query) instanceof OuterSqlFragment source) {
            return source;
        }
        if (standIns.isEmpty() && analyzer.query(query).orElse(null) instanceof RecordsRelation relation) {
            OuterSqlFragment selection = replace(relation, names);
            selections.put(query, selection);
            if (failsOnRecord && relation instanceof Selection written) {
                failureQuestions.addAll(RecordFailureFinder.questionsAbout(
                        written, new RecordsRead(syntax, columns, written.records(), span, abilities)));
            }
            return selection;
        }
        JsonNode outer = new TieBreaker(syntax).broken(query, cutWithin(query), names.isPresent());
        otherQueries.put(query, outer);
        return new OuterSqlFragment(Optional.of(outer), List.of(), CutQuery.Membership.UNKNOWN);
    }

    private JsonNode cutWithin(JsonNode query) {
        return rewriteChildren(query, child -> isQuery(child) ? cutQueries(child) : null);
    }

    /** Gives the query's tables their rows, if those can never change. Otherwise it returns false. */
    private boolean loadLookups(JsonNode query) {
        var names = new LinkedHashSet<TableName>();
        visit(query, node -> {
            if (is(node, "BASE_TABLE")) {
                names.add(Normalizer.nameOf(node));
            }
        });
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

    /** Each {@link TopRowAggregate} becomes a subquery with a part of its own. */
    private Selection withTopRowsApart(Selection selection, RecordsRead read) {
        return selection.rewritten(tree -> rewrite(tree, node -> {
            if (isQuery(node)) {
                return node;
            }
            Optional<TopRowAggregate> pick =
                    Builtins.isAggregate(node) ? TopRowAggregate.of(node, selection.calls(), read) : Optional.empty();
            pick.ifPresent(_ -> parts.noteShortcut());
            return pick.flatMap(known -> replace(known.asTopList(selection.records(), syntax), Optional.empty())
                            .query())
                    .map(NodeFactory::scalarSubquery)
                    .orElse(null);
        }));
    }

    private OuterSqlFragment replace(RecordsRelation relation, Optional<List<String>> names) {
        if (!(relation instanceof Selection written)) {
            throw new UnsupportedQueryException(((Records) relation).place(), RecordListingCutter.NEEDS_LIMIT);
        }

        Selection selection = new Simplifier(syntax).simplify(written);
        var read = new RecordsRead(
                syntax,
                columns,
                new LookupFilters(syntax, columns, this::loadLookups).applyTo(selection.records()),
                span,
                selection.aggregates() ? abilities : SiteAbilities.NONE);
        new FailingConstantCheck(read.of(selection.records())).check(selection);
        if (isStanding) {
            StandingQueryCheck.check(selection);
        }
        if (read.abilities() == SiteAbilities.FORMULAS && selection.groups().isEmpty() && selection.hasPlainGroups()) {
            selection = withTopRowsApart(selection, read.of(selection.records()));
        }
        Optional<Selection> inlined = InlinedLookups.of(selection, read, this::loadLookups);
        RecordsRead source = inlined.map(Selection::records).map(read::of).orElse(read);
        return selection.aggregates()
                ? new AggregationCutter(
                                PredicatePushdown.of(source), inlined.orElse(selection), parts, this::cutQueries)
                        .cut(names)
                : new RecordListingCutter(source, inlined.orElse(selection), this::cutQueries, failsOnRecord)
                        .cut(parts);
    }
}
