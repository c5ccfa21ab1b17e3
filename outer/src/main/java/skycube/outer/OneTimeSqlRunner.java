package skycube.outer;

import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.DuckDbSessions;
import skycube.duckdb.TypedColumn;
import skycube.hub.answers.stored.ExpiredFinalException;
import skycube.hub.model.Answer;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.RecordConditions;
import skycube.outer.cut.SiteScope;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.SqlException;

/**
 * Answers one-time questions in the whole of the SQL. It is safe for any thread. Its methods throw an {@link SqlException}
 * for a question that is refused or fails, a {@link DuckDbException} for one that is too costly or finds no child, and
 * whatever the {@link PartAnswerSource} throws.
 */
public final class OneTimeSqlRunner {
    /**
     * @param columns the answer's, with DuckDB's types
     * @param parts the answers of its reads of the records, which may be about different sites
     * @param tables the others that it has read
     */
    public record TypedAnswer(
            Answer answer, List<TypedColumn> columns, List<Answer> parts, List<QueryCutter.TableUse> tables) {}

    private final Schema schema;
    private final DuckDbSessions pool;
    private final DuckDbSessions largePool;
    private final PartAnswerSource source;
    private final TableCatalog catalog;
    private final ReaderScope scope;

    public OneTimeSqlRunner(Schema schema, DuckDbSessions pool, PartAnswerSource source, TableCatalog catalog) {
        this(schema, pool, source, catalog, ReaderScope.EVERYTHING);
    }

    /** @param catalog only the tables that are in the scope */
    public OneTimeSqlRunner(
            Schema schema, DuckDbSessions pool, PartAnswerSource source, TableCatalog catalog, ReaderScope scope) {
        this(schema, pool, pool, source, catalog, scope);
    }

    /** @param largePool for questions that scan more than {@link DuckDbPool.Limits#ROWS_OF_ONE_THREAD} */
    public OneTimeSqlRunner(
            Schema schema,
            DuckDbSessions pool,
            DuckDbSessions largePool,
            PartAnswerSource source,
            TableCatalog catalog,
            ReaderScope scope) {
        this.scope = scope;
        this.schema = schema;
        this.pool = pool;
        this.largePool = largePool;
        this.source = source;
        this.catalog = catalog;
    }

    /** The same with those tables too. They come first. */
    public OneTimeSqlRunner offering(TableCatalog tables) {
        return new OneTimeSqlRunner(schema, pool, largePool, source, tables.or(catalog), scope);
    }

    /** How the question would be run, and its columns. It asks no site, and needs no limit on {@code ts}. */
    public CutQuery describe(OneTimeQuestion question, BooleanSupplier isAbandoned) throws InterruptedException {
        Optional<Plan> plan = SiteDialectCheck.planOf(schema, question.sql());
        CutQuery cut = plan.isPresent()
                ? CutQuery.of(plan.get())
                : cut(question, endOf(question), isAbandoned).cut();
        return scope.restrict(cut, schema);
    }

    /** Which records lie behind the rows of a question that {@link #describe} takes. */
    public RecordConditions conditionsOf(OneTimeQuestion question) throws InterruptedException {
        return conditionsOf(question, _ -> false);
    }

    /** @param isHidden such a table counts as one that does not exist */
    public RecordConditions conditionsOf(OneTimeQuestion question, Predicate<TableName> isHidden)
            throws InterruptedException {
        Optional<Plan> plan = SiteDialectCheck.planOf(schema, question.sql());
        if (plan.isPresent()) {
            return RecordConditions.of(plan.get());
        }
        try (DuckDbSession session = pool.open(SiteDialectCheck.CUT_MILLIS, () -> false)) {
            TableCatalog visible = name -> isHidden.test(name) ? Optional.empty() : catalog.find(name);
            return QueryCutter.conditionsOf(session, schema, visible, question.sql(), endOf(question));
        }
    }

    /** @param isAbandoned any thread may test it. Once it holds, the work is stopped */
    public TypedAnswer answer(OneTimeQuestion question, BooleanSupplier isAbandoned) throws InterruptedException {
        long to = endOf(question);
        Optional<Plan> plan = SiteDialectCheck.planOf(schema, question.sql());
        QueryCutter.Result result = plan.isPresent() && question.from().isPresent()
                ? new QueryCutter.Result(
                        CutQuery.of(plan.get()),
                        List.of(),
                        List.of(Optional.empty()),
                        Long.MIN_VALUE,
                        Long.MAX_VALUE,
                        List.of())
                : cut(question, to, isAbandoned);
        Span span = spanOf(question, result, to);
        Span asked = question.to().isPresent() ? span : narrowed(span, result);
        CutQuery cut = scope.restrict(plan.map(CutQuery::of).orElse(result.cut()), schema);
        TypedAnswer answer = answer(question, cut, result, span, asked, isAbandoned);
        for (String sql : result.failureQuestions()) {
            var counting = new OneTimeQuestion(
                    sql,
                    question.from(),
                    OptionalLong.of(asked.end()),
                    question.timeoutMillis(),
                    question.waitsForMissing());
            answer = unlessFailed(answer, answer(counting, isAbandoned));
        }
        return answer;
    }

    /** Which of those places can be in the rows of a question that has got that answer. */
    public SiteScope siteScopeOf(String sql, TypedAnswer answer, Set<SiteLocation> places, BooleanSupplier isAbandoned)
            throws InterruptedException {
        var tables = new HashMap<TableName, TableCatalog.Entry>();
        var sources = new HashMap<TableName, SiteScope>();
        for (QueryCutter.TableUse use : answer.tables()) {
            tables.put(use.name(), use.table());
            if (use.table() instanceof WindowTable windows) {
                sources.put(use.name(), windows.siteScope());
            }
        }
        try (DuckDbSession session = pool.open(SiteDialectCheck.CUT_MILLIS, isAbandoned)) {
            return QueryCutter.siteScopeOf(session, schema, TableCatalog.of(tables), sql, sources, places);
        } catch (SqlException _) {
            return SiteScope.UNKNOWN;
        }
    }

    /** That answer also lacks what the count of failures lacks, since those records may have failed. */
    private static TypedAnswer unlessFailed(TypedAnswer typed, TypedAnswer failures) {
        List<String> expressions = failures.answer().columns();
        for (Row row : failures.answer().rows().page(0, failures.answer().rows().count())) {
            for (int place = 0; place < expressions.size(); place++) {
                if (row.values().get(place).shown() instanceof Number count && count.longValue() > 0) {
                    throw new SqlException(
                            ("%s fails for %d of the records, as by an overflow or a value that it does not take. Cast to a wider type, as in"
                                            + " x::numeric, leave such records out, or write try(x) for a null where x fails")
                                    .formatted(expressions.get(place), count.longValue()),
                            1,
                            1);
                }
            }
        }
        return new TypedAnswer(
                WindowCoverageSum.shortfallOf(failures.answer()).addedTo(typed.answer()),
                typed.columns(),
                Stream.concat(typed.parts().stream(), failures.parts().stream()).toList(),
                typed.tables());
    }

    /** @param asked the part of the span that the sites must read */
    private TypedAnswer answer(
            OneTimeQuestion question,
            CutQuery cut,
            QueryCutter.Result result,
            Span span,
            Span asked,
            BooleanSupplier isAbandoned)
            throws InterruptedException {
        List<Plan> plans =
                cut.parts().stream().map(sql -> Plan.compile(schema, sql)).toList();
        List<Answer> parts =
                fetcher(cut, plans, isAbandoned).answer(result.keyLists(), asked, question.timeoutMillis());
        var coverage = new CombinedPartCoverage(parts);
        if (!coverage.hasOneHistory()) {
            // All parts are asked for again, since an outdated one may have picked the records of another.
            List<Plan> renewed =
                    plans.stream().map(part -> coverage.renewed(part, schema)).toList();
            parts = fetcher(cut, renewed, isAbandoned).answer(result.keyLists(), asked, question.timeoutMillis());
        }
        if (!cut.hasOuter()) {
            return new TypedAnswer(parts.getFirst().withWindow(span), cut.typedColumns(), parts, result.tables());
        }
        try (var tables = new QuestionTables()) {
            var limit = ScanLimit.of(
                    scope.owner(),
                    Math.max(question.timeoutMillis(), SiteDialectCheck.outerMillis(question.timeoutMillis())),
                    isAbandoned);
            for (QueryCutter.TableUse use : result.tables()) {
                tables.add(use, question, limit);
            }
            long millis = SiteDialectCheck.outerMillis(question.timeoutMillis()) + tables.millisToScan();
            try (DuckDbSession session = (tables.areLarge() ? largePool : pool).open(millis, isAbandoned)) {
                tables.giveTo(session);
                Answer answer = new OuterSqlRunner(cut, plans).answer(session, span, parts);
                return new TypedAnswer(
                        tables.withTheirCoverage(answer, session), cut.typedColumns(), parts, result.tables());
            }
        } catch (ExpiredFinalException _) {
            throw new UnansweredException(
                    UnansweredException.Reason.NOT_YET, "a window was deleted while it was read; ask again");
        }
    }

    /** Without {@code to}, it is the newest time that is sealed, or else the end of the first slice. */
    private long endOf(OneTimeQuestion question) {
        return question.to()
                .orElseGet(() -> Math.max(source.newestSealed(), question.from().orElse(0) + Span.SLICE_MILLIS));
    }

    private QueryPartFetcher fetcher(CutQuery cut, List<Plan> plans, BooleanSupplier isAbandoned) {
        return new QueryPartFetcher(schema, pool, source, new OuterSqlRunner(cut, plans), isAbandoned);
    }

    private QueryCutter.Result cut(OneTimeQuestion question, long to, BooleanSupplier isAbandoned)
            throws InterruptedException {
        try (DuckDbSession session = pool.open(SiteDialectCheck.CUT_MILLIS, isAbandoned)) {
            return QueryCutter.oneTime(
                    session,
                    schema,
                    catalog,
                    question.sql(),
                    question.from(),
                    to,
                    question.failsOnRecord(),
                    views -> views.stream().noneMatch(View::hasFormulas) || source.takesFormulas());
        }
    }

    /** A question that reads no records, or that none can pass, gets the shortest span. */
    private Span spanOf(OneTimeQuestion question, QueryCutter.Result result, long to) {
        if (question.from().isEmpty() && result.from() == Long.MIN_VALUE) {
            throw new SqlException(
                    "the question needs a beginning. Give \"from\", or limit ts in WHERE, as in ts >= now() - INTERVAL 5 MINUTE",
                    1,
                    1);
        }
        long from = question.from().orElseGet(() -> Span.sliceOf(Math.min(result.from(), to - 1)));
        return new Span(from, Math.max(to, from + Span.SLICE_MILLIS));
    }

    /** Sites need not read, or wait for, the times after the end that WHERE sets. */
    private static Span narrowed(Span span, QueryCutter.Result result) {
        long end = Math.clamp(result.to(), span.start() + 1, span.end());
        return new Span(span.start(), Span.sliceOf(end - 1) + Span.SLICE_MILLIS);
    }
}
