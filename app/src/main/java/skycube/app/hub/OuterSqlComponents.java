package skycube.app.hub;

import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import skycube.app.SystemClock;
import skycube.app.answers.QuotaEnforcer;
import skycube.cube.Schema;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.TypedColumn;
import skycube.hub.model.CpuMeter;
import skycube.hub.model.HeapShare;
import skycube.outer.Lookups;
import skycube.outer.OneTimeQuestion;
import skycube.outer.OneTimeSqlRunner;
import skycube.outer.ReaderScope;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;
import skycube.outer.hub.AnswersTable;
import skycube.outer.hub.HubPartSource;
import skycube.outer.hub.OuterFinalsArchiver;
import skycube.outer.hub.OuterFinalsMaker;
import skycube.outer.hub.QueriesTable;
import skycube.outer.hub.ReadableQueries;
import skycube.outer.hub.ReaderFinalsMaker;
import skycube.outer.hub.SitesTable;
import skycube.outer.hub.StandingAnswerService;

/** The SQL above the hub, put together. No child process is started until a query needs one, or {@link SqlWarmUp} expects that. */
record OuterSqlComponents(
        HubCaller hubCaller,
        BiFunction<ReaderScope, Boolean, OneTimeSqlRunner> oneTimeByScope,
        StandingAnswerService standing,
        Lookups lookups,
        QuotaEnforcer quotas,
        QuestionLog questionLog,
        LinkCostEstimates estimates) {
    /** So many costly questions must run at once before another has to wait. */
    private static final int CHILDREN_FOR_QUESTIONS = 6;

    private static final int CHILDREN_FOR_STANDING_QUERIES = 4;

    /** It covers the wait for a hub that has just failed, and then a round trip to the sites. */
    private static final long LOOKUP_CHECK_MILLIS = 3_000;

    static OuterSqlComponents of(HubCaller hubCaller) {
        var questions = new DuckDbPool(DuckDbPool.Limits.of(CHILDREN_FOR_QUESTIONS));
        var answers = new DuckDbPool(DuckDbPool.Limits.of(CHILDREN_FOR_STANDING_QUERIES));
        var scans = new DuckDbPool(DuckDbPool.Limits.forLargeScans());
        var lookups = new Lookups(() -> hubCaller.ask((hub, _) -> hub.lookups()));
        var standing = new StandingAnswerService(
                hubCaller.hub()::schema,
                hubCaller,
                lookups,
                questions,
                answers,
                hubCaller.hub().derivedFinals(),
                HeapShare.OUTER_SQL_RESULTS.ofThisProcess());
        OuterFinalsMaker.start(hubCaller, standing, hubCaller.hub().derivedFinals(), hubCaller.hub()::histories);
        ReaderFinalsMaker.start(hubCaller, standing, hubCaller.hub()::histories);
        new OuterFinalsArchiver(hubCaller, standing).start(hubCaller.hub().derivedFinals());
        CpuMeter cpu = hubCaller.hub().cpu();
        cpu.start(
                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
                () -> ThreadLocalRandom.current().nextLong());
        standing.onWork((query, nanos) -> cpu.add(query.id(), nanos));
        QuotaEnforcer.LinkMeter meter = (owner, views) -> hubCaller.ask((hub, _) -> hub.bytesPerMinute(owner, views));
        var quotas = new QuotaEnforcer(meter, SystemClock::elapsed);
        var sites = new HubPartSource(hubCaller);
        var questionLog = new QuestionLog(SystemClock::now);
        // Estimates are counted apart, so that they use up none of a token's questions.
        var estimateQuotas = new QuotaEnforcer(meter, SystemClock::elapsed);
        var estimates = new LinkCostEstimates(
                hubCaller.hub()::schema, scope -> estimateQuotas.limiting(sites.shareOf(scope.owner(), false), scope));
        BiFunction<ReaderScope, Boolean, OneTimeSqlRunner> oneTime = (scope, waitsForMissing) -> {
            var checkedLookups = new QuestionLookups(
                    lookups, () -> hubCaller.await((hub, now) -> hub.awaitCatalogChanges(LOOKUP_CHECK_MILLIS, now)));
            TableCatalog tables = AnswersTable.catalog(hubCaller, standing, scope)
                    .or(TableCatalog.of(systemTables(hubCaller, questionLog, scope)))
                    .or(scope.lookupsOf(checkedLookups));
            return new OneTimeSqlRunner(
                    hubCaller.hub().schema(),
                    questions.shareOf(scope.owner()),
                    scans.shareOf(scope.owner()),
                    quotas.limiting(sites.shareOf(scope.owner(), waitsForMissing), scope),
                    tables,
                    scope);
        };
        return new OuterSqlComponents(hubCaller, oneTime, standing, lookups, quotas, questionLog, estimates);
    }

    private static Map<TableName, TableCatalog.Entry> systemTables(
            HubCaller hubCaller, QuestionLog questionLog, ReaderScope scope) {
        var tables = new LinkedHashMap<TableName, TableCatalog.Entry>();
        tables.put(SitesTable.NAME, new SitesTable(hubCaller, scope));
        tables.put(QueriesTable.NAME, new QueriesTable(hubCaller, scope));
        tables.put(QuestionLog.NAME, questionLog.seenBy(scope));
        return tables;
    }

    Schema schema() {
        return hubCaller.hub().schema();
    }

    ReadableQueries readableBy(ReaderScope scope) {
        return new ReadableQueries(hubCaller.hub(), standing, scope);
    }

    OneTimeSqlRunner oneTime(ReaderScope scope) {
        return oneTimeByScope.apply(scope, false);
    }

    OneTimeSqlRunner.TypedAnswer answer(OneTimeQuestion question, ReaderScope scope, BooleanSupplier isAbandoned)
            throws InterruptedException {
        return questionLog.record(
                scope.owner(),
                question.sql(),
                isAbandoned,
                () -> oneTimeByScope.apply(scope, question.waitsForMissing()).answer(question, isAbandoned));
    }

    /** The tables that a one-time question can read besides the records, with their columns. */
    Map<TableName, List<TypedColumn>> tables(ReaderScope scope) {
        var tables = new LinkedHashMap<TableName, List<TypedColumn>>();
        lookups.all().stream()
                .filter(version -> scope.includesLookup(version.upload().name()))
                .forEach(version -> tables.put(
                        new TableName("", version.upload().name()),
                        version.table().columns()));
        ReadableQueries reader = hubCaller.ask((_, _) -> readableBy(scope));
        hubCaller
                .hub()
                .definitions()
                .forEach((name, query) -> AnswersTable.of(query, hubCaller, reader)
                        .ifPresent(table -> tables.put(new TableName(AnswersTable.SCHEMA, name), table.columns())));
        systemTables(hubCaller, questionLog, scope).forEach((name, table) -> tables.put(name, table.columns()));
        return tables;
    }
}
