package skycube.app.site;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.app.SystemClock;
import skycube.app.answers.AnswerPages;
import skycube.app.answers.QuotaEnforcer;
import skycube.app.http.HttpCall;
import skycube.app.http.Problem;
import skycube.app.http.SiteHeaderCheck;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.aggregate.ViewLocationSpecializer;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.SharedCapacity;
import skycube.hub.model.Answer;
import skycube.hub.model.LookupIndex;
import skycube.outer.Lookups;
import skycube.outer.OneTimeSqlRunner;
import skycube.outer.PartAnswerSource;
import skycube.outer.ReaderScope;
import skycube.site.RecordsBehindException;
import skycube.site.log.state.HubCheckResults;
import skycube.site.log.state.PossibleLosses;
import skycube.site.views.ExpiredException;
import skycube.site.views.RollUpPendingException;
import skycube.site.views.SiteCube;
import skycube.site.views.SpanSnapshotReader;
import skycube.site.views.StaleSnapshotException;
import skycube.site.views.TooCostlyException;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.wire.Catalog;
import skycube.wire.FleetSite;

/** {@code POST /v1/sql}: a question about the past, answered exactly from this node's own cube, with no hub's help. */
final class SqlApi {
    /** Each holds a whole result on the heap, which saving records needs more. */
    private static final int MAX_QUESTIONS = 4;

    private static final DuckDbPool.Limits OUTER_SQL =
            new DuckDbPool.Limits(3, 256 << 20, DuckDbPool.Limits.resultBytes(16 << 20));

    private final Function<ReaderScope, OneTimeSqlRunner> sql;
    private final Supplier<FleetSite> member;
    private final Supplier<HubCheckResults> hubChecks;
    private final Supplier<PossibleLosses> possibleLosses;
    private final SiteCube cube;
    private final ReadBarrier barrier;
    private final AnswerPages pages;
    private final ExpressionOwners expressionOwners;
    private final long latenessMillis;
    private final SharedCapacity places = new SharedCapacity(MAX_QUESTIONS);

    SqlApi(
            Supplier<Schema> schema,
            Supplier<FleetSite> member,
            Supplier<HubCheckResults> hubChecks,
            Supplier<PossibleLosses> possibleLosses,
            Supplier<Catalog> catalog,
            SiteCube cube,
            ReadBarrier barrier,
            AnswerPages pages,
            ExpressionOwners expressionOwners,
            long latenessMillis) {
        this.latenessMillis = latenessMillis;
        var children = new DuckDbPool(OUTER_SQL);
        var lookups = new Lookups(() -> new LookupIndex(catalog.get()));
        var quotas = new QuotaEnforcer((_, _) -> 0, SystemClock::elapsed); // No answer of a site node crosses a link.
        this.sql = scope -> new OneTimeSqlRunner(
                schema.get(),
                children.shareOf(scope.owner()),
                quotas.limiting(new OwnCube(scope.owner()), scope),
                scope.lookupsOf(lookups.catalog()),
                scope);
        this.member = member;
        this.hubChecks = hubChecks;
        this.possibleLosses = possibleLosses;
        this.cube = cube;
        this.barrier = barrier;
        this.pages = pages;
        this.expressionOwners = expressionOwners;
    }

    void answer(HttpCall call) throws IOException, InterruptedException {
        SiteHeaderCheck.requireSite(call, member.get().name());
        pages.replyToLookBack(
                call,
                question -> sql.apply(call.scope())
                        .answer(question, () -> !call.isConnected())
                        .answer());
    }

    /** Answers the parts of one owner's questions. */
    private final class OwnCube implements PartAnswerSource {
        private final String owner;

        OwnCube(String owner) {
            this.owner = owner;
        }

        @Override
        public long newestSealed() {
            return PartAnswerSource.endOfQuestion(
                    barrier.appliedPosition()
                            .mark()
                            .map(AppliedPositionTracker.Mark::sealedBefore)
                            .orElse(0L),
                    SystemClock.now().wall(),
                    latenessMillis);
        }

        @Override
        public List<Answer> answer(List<Plan> plans, Span span, long timeoutMillis, BooleanSupplier isAbandoned)
                throws InterruptedException {
            long deadline = SystemClock.elapsed() + timeoutMillis;
            barrier.await(span.end(), timeoutMillis);
            if (!places.awaitPlace(owner, deadline - SystemClock.elapsed(), isAbandoned)) {
                throw new Problem(503, "this node is busy with other questions; try another");
            }
            try (var _ = expressionOwners.add(owner, plans)) {
                List<SpanSnapshotReader> looks = lookAtOnePosition(plans, span, deadline);
                var answers = new ArrayList<Answer>();
                for (Plan plan : plans) {
                    answers.add(compute(plan, looks.get(answers.size()), span, deadline));
                }
                return answers;
            } catch (TimeoutException _) {
                throw new Problem(
                        503, "the answer was not ready in time; give a longer \"timeout\", or a shorter span");
            } catch (ExecutionException e) {
                throw explain(e.getCause());
            } catch (RecordsBehindException e) {
                throw explain(e);
            } finally {
                places.giveBack(owner, 1);
            }
        }
    }

    /** A batch can come between two looks, but that is rare, and looking again costs little. */
    private List<SpanSnapshotReader> lookAtOnePosition(List<Plan> plans, Span span, long deadline)
            throws TimeoutException {
        SiteLocation place = member.get().placeAt(span.start());
        do {
            List<SpanSnapshotReader> looks = plans.stream()
                    .map(plan -> cube.look(ViewLocationSpecializer.bind(plan.view(), place), span))
                    .toList();
            if (looks.getFirst().through() == looks.getLast().through()) {
                return looks;
            }
        } while (SystemClock.elapsed() < deadline);
        throw new TimeoutException();
    }

    private Answer compute(Plan plan, SpanSnapshotReader look, Span span, long deadline)
            throws InterruptedException, ExecutionException, TimeoutException {
        // A site that is cut off cannot know whether the hubs have given it another region.
        boolean knowsPlace =
                !plan.usesRegion() || span.start() <= hubChecks.get().regionsKnownThrough();
        FleetSite site = member.get();
        SiteLocation place = site.placeAt(span.start());
        boolean isSettled = look.isComplete() && knowsPlace;
        if (!plan.covers(place)) {
            var nothing = new LocalQueryTotals(
                    plan, place, PartialTotals.empty(plan.view().shape()));
            return answer(plan, span, List.of(), nothing.evaluate(), isSettled);
        }

        var load = plan.listsAll() ? look.load() : look.load(some -> LocalQueryTotals.contenders(plan, place, some));
        var groups = new LocalQueryTotals(plan, place, await(load, deadline));
        Result result = groups.evaluate();
        for (var ranges = groups.rangesToSplit(result); !ranges.isEmpty(); ranges = groups.rangesToSplit(result)) {
            groups.narrow(await(look.split(ranges), deadline));
            result = groups.evaluate();
        }
        PossibleLosses losses = possibleLosses.get();
        var coverage = new Answer.Coverage(
                site.name(),
                look.through(),
                look.isComplete(),
                look.late(),
                Set.of(),
                losses.isKnownIn(span, site),
                look.silentProducers(),
                hubChecks.get().keptFrom().only(plan.view().fieldNames()));
        return answer(plan, span, List.of(coverage), result, isSettled && !losses.isUnsettledIn(span));
    }

    private Answer answer(Plan plan, Span span, List<Answer.Coverage> sites, Result rows, boolean isSettled) {
        long through = sites.stream().mapToLong(Answer.Coverage::through).sum();
        boolean isFinal = rows.exact() && isSettled;
        return new Answer(
                span,
                "at-" + through,
                isFinal,
                rows.exact(),
                sites,
                List.of(),
                List.of(),
                plan.outputs(),
                rows,
                rows.unlisted(),
                List.of(),
                List.of());
    }

    private static <T> T await(CompletableFuture<T> work, long deadline)
            throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return work.get(deadline - SystemClock.elapsed(), TimeUnit.MILLISECONDS);
        } finally {
            work.cancel(false);
        }
    }

    private static RuntimeException explain(@Nullable Throwable cause) {
        return switch (cause) {
            case ExpiredException e -> new Problem(410, String.valueOf(e.getMessage()));
            case RollUpPendingException e -> new Problem(503, e.getMessage() + "; try another node of the site");
            case RecordsBehindException e -> new Problem(503, e.getMessage() + "; try another node of the site");
            case StaleSnapshotException e -> new Problem(503, e.getMessage() + "; ask again");
            case TooCostlyException e -> new Problem(422, String.valueOf(e.getMessage()));
            case Problem e -> e;
            case DuckDbException e ->
                new Problem(422, "a condition or order of the log lines failed: " + e.getMessage());
            case RejectedExecutionException e -> new Problem(429, String.valueOf(e.getMessage()));
            case null, default -> new IllegalStateException("a look at the cube failed", cause);
        };
    }
}
