package skycube.outer.hub;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.View;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.QuerySuspension;
import skycube.hub.model.ResultStore;
import skycube.outer.Lookups;
import skycube.outer.OuterSqlRunner;
import skycube.outer.ReaderScope;
import skycube.outer.SiteDialectCheck;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;
import skycube.sql.ConditionBudget;
import skycube.sql.Plan;
import skycube.sql.SqlException;
import skycube.wire.QueryDefinition;
import skycube.wire.StoredQueryDecomposition;

/**
 * The answers of all standing queries, with or without SQL above their parts. It is safe for any thread. For an open window, the outer
 * SQL runs only when somebody reads.
 */
public final class StandingAnswerService {
    /**
     * @param stored it is empty if the sites' dialect has the whole text, and no condition is added
     * @param mainPart the plan of the part that has the query's groups
     */
    public record Prepared(CutQuery cut, Optional<StoredQueryDecomposition> stored, Plan mainPart) {
        /** Whether its rows are known to be groups that its columns cannot all tell apart. */
        public boolean hidesGroupColumn() {
            return (!cut.hasOuter() || cut.membership().hasRowColumn())
                    && cut.keyNames().size() < mainPart.groupBy().size();
        }
    }

    /** The parts of a query nearly always change in one turn of the hub. If not, the others follow within a frame or two. */
    private static final int TRIES_FOR_ONE_POSITION = 10;

    private static final long PAUSE_MILLIS = 100;
    private static final int COMPILED_KEPT = 20_000;

    private final Supplier<Schema> schema;
    private final HubThreadCaller hub;
    private final Lookups lookups;
    private final DuckDbPool cutting;
    private final OuterEvaluator evaluator;
    private final Cache<Long, CompiledQuery> compiled = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(COMPILED_KEPT)
            .build();

    /**
     * @param cutting it may be shared with one-time questions
     * @param running it must not be, or they could delay the standing answers
     */
    public StandingAnswerService(
            Supplier<Schema> schema,
            HubThreadCaller hub,
            Lookups lookups,
            DuckDbPool cutting,
            DuckDbPool running,
            ResultStore finals,
            long cacheBytes) {
        this.schema = schema;
        this.hub = hub;
        this.lookups = lookups;
        this.cutting = cutting;
        evaluator = new OuterEvaluator(running, lookups, new OuterResultCache(finals, cacheBytes));
    }

    /** @throws SqlException if the text is refused */
    public Prepared prepare(String sql, ReaderScope scope) throws InterruptedException {
        if (SiteDialectCheck.planOf(schema.get(), sql).isPresent()) {
            Plan plan = Plan.compileStanding(schema.get(), sql);
            return scope.isLimited()
                    ? stored(scope.restrict(CutQuery.of(plan), schema.get()), List.of())
                    : new Prepared(CutQuery.of(plan), Optional.empty(), plan);
        }
        var uploads = new HashMap<TableName, Long>();
        TableCatalog catalog = name -> lookups.named(name).map(version -> {
            uploads.put(name, version.upload().id());
            return version.table();
        });
        try (DuckDbSession session = cutting.open(SiteDialectCheck.CUT_MILLIS, () -> false)) {
            CutQuery cut = QueryCutter.standing(
                            session, schema.get(), scope.lookupsOf(catalog), sql, this::haveSitesRoom)
                    .cut();
            if (cut.parts().isEmpty()) {
                throw new SqlException(
                        "a standing query must read " + schema.get().table() + "; ask this one with POST /v1/sql",
                        1,
                        1);
            }
            return stored(
                    scope.restrict(cut, schema.get()),
                    cut.tables().stream().map(uploads::get).toList());
        }
    }

    private Prepared stored(CutQuery cut, List<Long> uploads) {
        List<Plan> parts = cut.parts().stream()
                .map(part -> Plan.compile(schema.get(), part))
                .toList();
        return new Prepared(
                cut,
                Optional.of(CutQueryCodec.store(cut, uploads)),
                parts.get(cut.membership().part()));
    }

    /** Starts a child for the answers, so that their first reader need not wait for one. */
    public void prestart() {
        evaluator.prestart();
    }

    /** How a query was prepared when it was added. Its lookups may have changed since. */
    public Prepared preparedAs(QueryDefinition query) {
        CompiledQuery known = compile(query);
        return new Prepared(
                known.cut(),
                query.cut(),
                known.plans().get(known.cut().membership().part()));
    }

    /** It needs no child, so the hub's thread may call it too. */
    public CutQuery cutOf(QueryDefinition query) {
        return compile(query).cut();
    }

    /** It is present while the query's outer SQL fails for some window. */
    public Optional<QuerySuspension> suspensionOf(QueryDefinition query) {
        return evaluator.suspensionOf(query);
    }

    /**
     * @param query it runs on the hub's thread, and finds the query
     * @throws Unanswered if there is none
     */
    public Answer answer(Function<Hub, QueryDefinition> query, long start, @Nullable String after)
            throws InterruptedException {
        for (int tries = 1; ; tries++) {
            PartAnswers read = hub.await(0, (it, now) -> PartAnswers.read(it, query.apply(it), start, after, now));
            List<Answer> parts = read.answers();
            if (OuterSqlRunner.coverOnePosition(parts) || tries == TRIES_FOR_ONE_POSITION) {
                return whole(read.query(), parts);
            }
            Thread.sleep(PAUSE_MILLIS);
        }
    }

    /**
     * As {@link Hub#follow}, and likewise for the hub's thread only. A follower of a query with outer SQL is given its answers by
     * another thread, one at a time.
     */
    public boolean follow(
            Hub it, String name, OptionalLong from, @Nullable String after, AnswerFollower follower, Now now) {
        Optional<QueryDefinition> query = it.definition(name).filter(QueryDefinition::hasOuterSql);
        return query.isEmpty()
                ? it.follow(name, from, after, follower, now)
                : new OuterFollower(this, query.get(), after, follower).follow(it, from);
    }

    /** The query's answer from those of its parts. */
    Answer whole(QueryDefinition query, List<Answer> parts) throws InterruptedException {
        return query.hasOuterSql() ? evaluator.answer(compile(query), parts) : parts.getFirst();
    }

    public CompiledQuery compile(QueryDefinition query) {
        return compiled.get(query.id(), _ -> CompiledQuery.of(schema.get(), query));
    }

    private boolean haveSitesRoom(List<View> wanted) {
        return ConditionBudget.hasRoomForExpressions(hub.ask((it, _) -> it.standingViews()).stream(), wanted);
    }
}
