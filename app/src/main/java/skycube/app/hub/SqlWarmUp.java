package skycube.app.hub;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.duckdb.Quoting;
import skycube.hub.model.Answer;
import skycube.outer.OneTimeQuestion;
import skycube.outer.OneTimeSqlRunner;
import skycube.outer.ReaderScope;
import skycube.sql.Plan;
import skycube.wire.QueryDefinition;

/**
 * Starts the children and has the JVM compile a chart's way, which would cost the first real chart two seconds. It waits until charts are
 * likely: the hub has a PostgreSQL port, or a standing query has a history. It reads only stored finals, and so asks no site.
 */
final class SqlWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(SqlWarmUp.class);
    private static final Duration HISTORY = Duration.ofMinutes(10);
    private static final long CHECK_SECONDS = 2;
    private static final int ROUNDS = 10;
    private static final int MAX_WINDOWS = 1_440;
    private static final int MAX_ROWS = 20_000;

    private final OuterSqlComponents sql;

    private SqlWarmUp(OuterSqlComponents sql) {
        this.sql = sql;
    }

    static void start(OuterSqlComponents sql, boolean servesDashboards) {
        Thread.startVirtualThread(() -> {
            try {
                new SqlWarmUp(sql).run(servesDashboards);
            } catch (InterruptedException | RuntimeException e) {
                LOG.debug("The warm-up of SQL has ended early. A question that meets the same trouble reports it", e);
            }
        });
    }

    private void run(boolean servesDashboards) throws InterruptedException {
        if (!servesDashboards) {
            awaitHistory();
        }
        rehearseCut();
        awaitHistory();
        // Queries with and without outer SQL take different ways.
        var byKind = new TreeMap<Boolean, QueryDefinition>();
        withHistory().forEach(query -> byKind.putIfAbsent(query.hasOuterSql(), query));
        for (QueryDefinition query : byKind.values()) {
            rehearseChart(query);
        }
    }

    private void awaitHistory() throws InterruptedException {
        while (withHistory().findAny().isEmpty()) {
            TimeUnit.SECONDS.sleep(CHECK_SECONDS);
        }
    }

    private Stream<QueryDefinition> withHistory() {
        long before = System.currentTimeMillis() - HISTORY.toMillis();
        return sql.hubCaller().hub().definitions().values().stream()
                .filter(query -> query.windows().first() < before && !query.isDerived());
    }

    private void rehearseCut() throws InterruptedException {
        String sums = "SELECT epoch_ms(n * 60000) AS t, sum(n) FROM range(1440) AS minutes(n) GROUP BY t ORDER BY t";
        String chart = "SELECT floor(epoch(ts) / 60) * 60 AS t, countif(site <> 'a') FROM "
                + Quoting.identifier(sql.schema().table())
                + " WHERE ts >= now() - INTERVAL 1 HOUR GROUP BY t ORDER BY t";
        var span = new Span(0, Span.SLICE_MILLIS);
        OneTimeSqlRunner questions = sql.oneTime(ReaderScope.EVERYTHING);
        for (int round = 0; round < ROUNDS; round++) {
            questions.answer(new OneTimeQuestion(sums, span, 0), () -> false);
            questions.describe(new OneTimeQuestion(chart, span, 0), () -> false);
        }
    }

    private void rehearseChart(QueryDefinition query) throws InterruptedException {
        if (query.hasOuterSql()) {
            sql.standing().prestart();
        }
        String chart = "SELECT window_start, count(*) FROM answers." + Quoting.identifier(query.name())
                + " WHERE window_start >= now() - INTERVAL 1 DAY GROUP BY 1 ORDER BY 1";
        Optional<Span> starts = recentFinalsOf(query);
        for (int round = 0; round < ROUNDS && starts.isPresent(); round++) {
            sql.oneTime(ReaderScope.EVERYTHING).answer(new OneTimeQuestion(chart, starts.get(), 0), () -> false);
        }
    }

    /** The starts of a run of windows that are all final, and small together. */
    private Optional<Span> recentFinalsOf(QueryDefinition query) {
        WindowSeries windows = query.windows();
        long end = windows.endingAfter(System.currentTimeMillis() - HISTORY.toMillis() / 2)
                .first();
        List<Plan> plans = sql.standing().compile(query).plans();
        long start = end;
        for (long rows = 0; end - start < MAX_WINDOWS * windows.slide(); start -= windows.slide()) {
            Span window = windows.window(start - windows.slide());
            List<Answer> parts = plans.stream()
                    .flatMap(plan -> sql.hubCaller().hub().derivedFinals().finalOf(plan, window).stream())
                    .toList();
            rows += parts.stream().mapToLong(part -> part.rows().count()).sum();
            if (parts.size() < plans.size() || rows > MAX_ROWS) {
                break;
            }
        }
        return start < end ? Optional.of(new Span(start, end)) : Optional.empty();
    }
}
