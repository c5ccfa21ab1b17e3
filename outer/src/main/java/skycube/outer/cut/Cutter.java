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
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import skycube.cube.Schema;
import skycube.cube.View;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.Relation.Records;
import skycube.outer.cut.Relation.Selection;
import skycube.outer.cut.Replacement.ColumnBounds;
import skycube.outer.tree.Refusal;
import skycube.outer.tree.SqlEngine;
import skycube.sql.Plan;
import skycube.sql.SqlException;

/** Cuts one query. An instance is used once. */
public final class Cutter {
    /**
     * @param tables those of {@link Cut#tables}, as they were when the query was cut
     * @param keyLists one for each part
     * @param from no record that is booked earlier can matter. Likewise none from {@code to} on
     */
    public record Result(Cut cut, List<TableUse> tables, List<Optional<KeyList>> keyLists, long from, long to) {}

    /** @param from no row with an earlier time is needed. Likewise none from {@code to} on */
    public record TableUse(TableName name, TableCatalog.Entry table, OptionalLong from, OptionalLong to) {}

    private static final int MAX_CHARACTERS = 65_536;
    private static final Set<String> RESERVED_NAMES = Set.of("_bounds", "_maybe");

    private static final String UNSERVED =
            "this form of query is not served. Aggregate the records in a plain subquery, and write the rest above it";

    private final DuckDbSession session;
    private final SqlEngine engine;
    private final RecordColumns columns;
    private final RecordTest.Times span;
    private final boolean isStanding;
    private final Normalizer normalizer;
    private final Analyzer analyzer;
    private Parts parts;
    private boolean sitesCompute;

    private Cutter(DuckDbSession session, Schema schema, TableCatalog catalog, OptionalLong from, OptionalLong to) {
        this.session = session;
        engine = new SqlEngine(session);
        columns = new RecordColumns(schema);
        span = new RecordTest.Times(from.orElse(Long.MIN_VALUE), to.orElse(Long.MAX_VALUE));
        isStanding = to.isEmpty();
        JsonNode now = isStanding
                ? engine.template("(FROM " + Cut.NOW_TABLE + ")")
                : engine.template("epoch_ms(" + to.getAsLong() + ")");
        normalizer = new Normalizer(engine, schema, catalog, now);
        analyzer = new Analyzer(engine, columns, normalizer.tables());
        parts = new Parts(schema);
    }

    /**
     * @param hasRoom whether the sites can work out the expressions of those views. If not, the hub does
     * @throws SqlException if it is refused
     */
    public static Result standing(
            DuckDbSession session, Schema schema, TableCatalog catalog, String sql, Predicate<List<View>> hasRoom) {
        return new Cutter(session, schema, catalog, OptionalLong.empty(), OptionalLong.empty()).cut(sql, hasRoom);
    }

    /** @throws SqlException if it is refused */
    public static Result oneTime(
            DuckDbSession session, Schema schema, TableCatalog catalog, String sql, OptionalLong from, long to) {
        return new Cutter(session, schema, catalog, from, OptionalLong.of(to)).cut(sql, _ -> true);
    }

    private Result cut(String sql, Predicate<List<View>> hasRoom) {
        try {
            if (sql.length() > MAX_CHARACTERS || sql.indexOf('\0') >= 0) {
                throw new Refusal(0, "a query may have " + MAX_CHARACTERS + " characters at most, and no NUL");
            }
            JsonNode query = normalizer.normalize(engine.parse(sql));
            createEmptyTables();
            List<String> names = describe(sql);
            Cut cut = cutForSitesToCompute(query, names, hasRoom).orElseGet(() -> cutWhole(query, names, false));
            return new Result(
                    cut,
                    normalizer.tables().entrySet().stream()
                            .map(table -> useOf(table.getKey(), table.getValue(), query))
                            .toList(),
                    parts.keyLists(),
                    parts.times().from(),
                    parts.times().to());
        } catch (Refusal refusal) {
            throw refusal.in(sql);
        } catch (StackOverflowError _) {
            throw new Refusal(0, "the query is nested too deeply; split it").in(sql);
        }
    }

    private TableUse useOf(TableName name, TableCatalog.Entry table, JsonNode query) {
        RecordTest.Times times = new TableTimes(engine, name, table.timeColumns()).neededBy(query);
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
        createEmpty(new TableName("", Cut.NOW_TABLE), List.of(new TypedColumn("now", "TIMESTAMP")));
    }

    private void createEmpty(TableName name, List<TypedColumn> typed) {
        session.declare(name.schema(), name.name(), typed);
    }

    /** DuckDB's own binder checks the names and types, and says what the columns are called. */
    private List<String> describe(String sql) {
        try {
            var taken = new HashSet<>(RESERVED_NAMES);
            return session.describe(sql).stream()
                    .map(column -> Cut.freeName(column.name(), taken))
                    .toList();
        } catch (DuckDbException e) {
            if (e.kind() != DuckDbException.Kind.INVALID) {
                throw e;
            }
            throw new Refusal(
                    e.position().orElse(0),
                    Advice.on(String.valueOf(e.getMessage()).strip(), columns));
        }
    }

    /** It is empty if that gives the sites more expressions than they take. */
    private Optional<Cut> cutForSitesToCompute(JsonNode query, List<String> names, Predicate<List<View>> hasRoom) {
        try {
            Cut cut = cutWhole(query, names, true);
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

    private Cut cutWhole(JsonNode query, List<String> names, boolean withSiteExpressions) {
        sitesCompute = withSiteExpressions;
        parts = new Parts(columns.schema());

        if (!sitesCompute) {
            parts.warn("the sites have no room for this query's expressions, so their arguments cross as further keys");
        }
        Replacement whole = analyzer.query(query)
                .map(relation -> replace(relation, Optional.of(names)))
                .orElse(null);
        List<TypedColumn> typed = engine.describe(query).orElseThrow(() -> new Refusal(query, UNSERVED));
        if (whole != null && whole.query().isEmpty()) {
            Cut plain = Cut.of(Plan.compile(columns.schema(), parts.texts().getFirst()));
            List<ColumnBounds> bounds = plain.columns().stream()
                    .map(column -> new ColumnBounds(column.bounds(), column.partColumn(), -1))
                    .toList();
            return plain.withColumns(outputs(names, typed, bounds));
        }
        JsonNode outer =
                whole != null ? whole.query().orElseThrow() : new Ties(engine).broken(query, cutWithin(query), true);

        List<ColumnBounds> bounds = whole != null
                ? whole.bounds()
                : new KeyColumns(query)
                        .of(query, typed).stream()
                                .map(isKey -> ColumnBounds.of(isKey ? Cut.Bounds.KEY : Cut.Bounds.NONE))
                                .toList();
        Cut.Membership rows = whole != null ? whole.membership() : Cut.Membership.UNKNOWN;
        return new Cut(
                parts.texts(),
                checked(outer, query),
                Optional.ofNullable(whole)
                        .flatMap(Replacement::bounded)
                        .map(engine::print)
                        .orElse(""),
                parts.merges(),
                outputs(names, typed, bounds),
                new Cut.Membership(rows.part(), rows.hasRowColumn(), rows.followsPart(), UpperLimits.areIn(query)),
                List.copyOf(normalizer.tables().keySet()),
                parts.warnings());
    }

    private static List<Cut.Output> outputs(List<String> names, List<TypedColumn> typed, List<ColumnBounds> bounds) {
        if (bounds.size() != names.size()) {
            throw new Refusal(
                    0, "a value that gives several columns needs a subquery of its own around the aggregation");
        }
        return IntStream.range(0, names.size())
                .mapToObj(place -> new Cut.Output(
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
            throw new Refusal(table, ListingCut.NEEDS_LIMIT);
        });
        List<String> texts = parts.texts();
        IntStream.range(0, texts.size())
                .forEach(part -> createEmpty(
                        new TableName("", Cut.tableOfPart(part)),
                        Cut.columnsOfPart(Plan.compile(columns.schema(), texts.get(part)))));
        String sql = engine.print(outer);
        try {
            session.describe(sql);
        } catch (DuckDbException e) {
            throw e.kind() == DuckDbException.Kind.INVALID
                    ? new Refusal(query, UNSERVED + ". DuckDB says: " + e.getMessage())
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
                        : analyzer.query(node)
                                .map(relation -> replace(relation, Optional.empty())
                                        .query()
                                        .orElseThrow())
                                .orElseGet(() -> new Ties(engine).broken(node, cutWithin(node), false)));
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

    private Replacement replace(Relation relation, Optional<List<String>> names) {
        if (!(relation instanceof Selection written)) {
            throw new Refusal(((Records) relation).place(), ListingCut.NEEDS_LIMIT);
        }

        Selection selection = new Simplifier(engine).simplify(written);
        var read = new Read(
                engine,
                columns,
                new LookupFilters(engine, columns, this::loadLookups).applyTo(selection.records()),
                span,
                sitesCompute && selection.aggregates());
        if (isStanding) {
            StandingRules.check(selection);
        }
        Optional<Selection> inlined = InlinedLookups.of(selection, read, this::loadLookups);
        Read source = inlined.map(Selection::records).map(read::of).orElse(read);
        return selection.aggregates()
                ? new AggregationCut(Pushdown.of(source), inlined.orElse(selection), parts, this::cutQueries).cut(names)
                : new ListingCut(source, inlined.orElse(selection), this::cutQueries).cut(parts);
    }
}
