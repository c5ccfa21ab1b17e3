package skycube.outer.hub;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.View;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;
import skycube.hub.Hub;
import skycube.hub.answers.stored.DerivedResultStore;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.QuerySuspension;
import skycube.outer.CombinedPartCoverage;
import skycube.outer.Lookups;
import skycube.outer.ReaderScope;
import skycube.outer.SiteDialectCheck;
import skycube.outer.UnansweredException;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.RowLocations;
import skycube.outer.cut.SharingCheck;
import skycube.outer.cut.SourceColumn;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;
import skycube.outer.tree.Trees;
import skycube.sql.ConditionBudget;
import skycube.sql.Plan;
import skycube.sql.RowLevelAccessFilter;
import skycube.sql.SqlException;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.QueryDefinition;
import skycube.wire.StoredQueryDecomposition;

/**
 * The answers of all standing queries, with or without SQL above their parts. It is safe for any thread. For an open window, the outer
 * SQL runs only when somebody reads.
 */
public final class StandingAnswerService {
    /**
     * @param stored it is empty if the sites' dialect has the whole text, and no condition is added
     * @param plans those of its parts
     */
    public record Prepared(CutQuery cut, Optional<StoredQueryDecomposition> stored, List<Plan> plans) {
        /** Whether its rows are known to be groups that its columns cannot all tell apart. */
        public boolean hidesGroupColumn() {
            return CompiledQuery.hidesGroupColumn(cut, plans);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(StandingAnswerService.class);

    /** The parts of a query nearly always change in one turn of the hub. If not, the others follow within a frame or two. */
    private static final int TRIES_FOR_ONE_POSITION = 10;

    private static final long PAUSE_MILLIS = 100;
    private static final int COMPILED_KEPT = 20_000;
    static final String BEHIND_REVISION =
            "this hub has yet to make an answer that is as new as that revision; ask again, or ask the other hub";

    private record SharedRead(long definition, String condition) {}

    private final Supplier<Schema> schema;
    private final HubThreadCaller hub;
    private final Lookups lookups;
    private final DuckDbPool cutting;
    private final OuterEvaluator evaluator;
    /** For the rows that one reader sees. Its successes and failures say nothing of the whole query's. */
    private final OuterEvaluator evaluatorOfOwnRows;

    private final OutdatedPartRenewer renewer;
    private final OldCutCheck oldCuts;
    private final SiteScopes siteScopes;
    private final ScanMemory scanMemory;
    private final DerivedAnswers derived;
    private final Cache<Long, CompiledQuery> compiled = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(COMPILED_KEPT)
            .build();

    private final Cache<SharedRead, Optional<SharedAnswerFilter>> sharedFilters = Caffeine.newBuilder()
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
            DerivedResultStore finals,
            long cacheBytes) {
        this.schema = schema;
        this.hub = hub;
        this.lookups = lookups;
        this.cutting = cutting;
        oldCuts = new OldCutCheck(schema, lookups, running);
        siteScopes = new SiteScopes(this, lookups, running);
        scanMemory = new ScanMemory(cacheBytes);
        renewer = new OutdatedPartRenewer(schema, hub);
        evaluator = new OuterEvaluator(
                running, lookups, new OuterResultCache(finals, cacheBytes), hub.wallMillis(), System::nanoTime);
        evaluatorOfOwnRows = new OuterEvaluator(
                running, lookups, new OuterResultCache(finals, cacheBytes / 4), hub.wallMillis(), System::nanoTime);
        derived = new DerivedAnswers(hub, this, evaluator, running, finals, cacheBytes / 2);
    }

    /** @throws SqlException if the text is refused */
    public Prepared prepare(String sql, ReaderScope scope) throws InterruptedException {
        return prepare(sql, scope, false);
    }

    /** @throws SqlException if the text is refused, or if it is to be shared and cannot be */
    public Prepared prepare(String sql, ReaderScope scope, boolean isShared) throws InterruptedException {
        return prepare(sql, scope, isShared, schema.get(), Optional.empty());
    }

    /** Cuts that definition's text again, with the present lookups and sources. Its names mean the same columns of the records as before. */
    public Prepared prepareAgain(QueryDefinition query, ReaderScope scope, boolean isShared)
            throws InterruptedException {
        return prepareAgain(query, scope, isShared, Optional.empty());
    }

    /** As {@link #prepareAgain}, but with the lookups' versions and the sources' columns that it was cut with. So only the cutter can differ. */
    Prepared prepareAsIfAddedNow(QueryDefinition query, ReaderScope scope) throws InterruptedException {
        return prepareAgain(query, scope, query.options().isShared(), Optional.of(compile(query)));
    }

    private Prepared prepareAgain(
            QueryDefinition query, ReaderScope scope, boolean isShared, Optional<CompiledQuery> tablesOf)
            throws InterruptedException {
        Schema original = OriginalSchema.of(compile(query).plans(), schema.get());
        try {
            return prepare(query.sql(), scope, isShared, original, tablesOf);
        } catch (SqlException refusal) {
            // The text may name an added column that no part needs.
            Prepared prepared = prepare(query.sql(), scope, isShared, schema.get(), tablesOf);
            if (!OriginalSchema.compilesAlike(prepared.plans(), original)) {
                throw refusal;
            }
            return prepared;
        }
    }

    /**
     * @param visible the columns of the records that the text can name
     * @param tablesOf if it is present, the other tables are as they were for that query
     */
    private Prepared prepare(
            String sql, ReaderScope scope, boolean isShared, Schema visible, Optional<CompiledQuery> tablesOf)
            throws InterruptedException {
        if (SiteDialectCheck.planOf(visible, sql).isPresent()) {
            Plan plan = Plan.compileStanding(visible, sql);
            if (isShared && plan.limit().isPresent()) {
                throw new SqlException(SharingCheck.refusalOf("a LIMIT"), 1, 1);
            }
            return scope.isLimited()
                    ? stored(scope.restrict(CutQuery.of(plan), schema.get()), List.of(), visible)
                    : new Prepared(CutQuery.of(plan), Optional.empty(), List.of(plan));
        }
        var uploads = new HashMap<TableName, Long>();
        TableCatalog catalog = name -> tablesOf.map(earlier -> earlier.uploadOf(name))
                .orElseGet(() ->
                        lookups.named(name).map(version -> version.upload().id()))
                .map(upload -> {
                    uploads.put(name, upload);
                    return lookups.upload(upload);
                });
        TableCatalog present = AnswersTable.sources(hub, this, scope);
        TableCatalog sources =
                tablesOf.map(earlier -> earlier.sourcesAmong(present)).orElse(present);
        try (DuckDbSession session = cutting.shareOf(scope.owner()).open(SiteDialectCheck.CUT_MILLIS, () -> false)) {
            Optional<QueryCutter.Derived> overAnswers = Trees.lower(sql).contains(AnswersTable.SCHEMA)
                    ? QueryCutter.derived(session, visible, sources.or(scope.lookupsOf(catalog)), sql)
                    : Optional.empty();
            if (overAnswers.orElse(null) instanceof QueryCutter.Derived query) {
                if (isShared) {
                    throw new SqlException(
                            "a query over answers cannot be shared; share the query that it reads", 1, 1);
                }
                return new Prepared(
                        query.cut(),
                        Optional.of(CutQueryCodec.store(
                                query,
                                query.cut().tables().stream().map(uploads::get).toList())),
                        List.of());
            }
            CutQuery cut = QueryCutter.standing(
                            session,
                            visible,
                            scope.lookupsOf(catalog),
                            sql,
                            wanted -> haveSitesRoom(scope.owner(), wanted))
                    .cut();
            if (cut.parts().isEmpty()) {
                throw new SqlException(
                        "a standing query must read " + schema.get().table()
                                + " or answers.NAME; ask this one with POST /v1/sql",
                        1,
                        1);
            }
            Prepared prepared = stored(
                    scope.restrict(cut, schema.get()),
                    cut.tables().stream().map(uploads::get).toList(),
                    visible);
            if (!isShared) {
                return prepared;
            }
            SortedMap<String, Integer> places = QueryCutter.sharedColumnsOf(
                    session,
                    visible,
                    name -> Optional.ofNullable(uploads.get(name)).map(lookups::upload),
                    sql);
            return new Prepared(
                    prepared.cut(),
                    prepared.stored().map(own -> CutQueryCodec.withSharedColumns(own, places)),
                    prepared.plans());
        }
    }

    /** Only a text that can name every column is held to the rules for new ones. */
    private Prepared stored(CutQuery cut, List<Long> uploads, Schema visible) {
        Schema present = schema.get();
        List<Plan> parts = cut.parts().stream()
                .map(part -> visible.equals(present) ? Plan.compile(present, part) : Plan.compileStored(present, part))
                .toList();
        return new Prepared(cut, Optional.of(CutQueryCodec.store(cut, uploads)), parts);
    }

    /** The listener hears for how many nanoseconds a query has kept a child or a thread busy. Any thread may call it. */
    public void onWork(ObjLongConsumer<QueryDefinition> listener) {
        evaluator.onWork(listener);
        evaluatorOfOwnRows.onWork(listener);
    }

    public OtherWindowAsker otherWindows() {
        return new OtherWindowAsker(hub, this, evaluator);
    }

    /** Starts a child for the answers, so that their first reader need not wait for one. */
    public void prestart() {
        evaluator.prestart();
    }

    /** How a query was prepared when it was added. Its lookups may have changed since. */
    public Prepared preparedAs(QueryDefinition query) {
        CompiledQuery known = compile(query);
        return new Prepared(known.cut(), query.cut(), known.plans());
    }

    /** It needs no child, so the hub's thread may call it too. */
    public CutQuery cutOf(QueryDefinition query) {
        return compile(query).cut();
    }

    /** It may wait for a child. */
    public boolean hasUpperLimit(QueryDefinition query) {
        return oldCuts.hasUpperLimit(compile(query));
    }

    /** It may wait for a child. */
    public RowLocations locationsOf(QueryDefinition query) {
        return oldCuts.locationsOf(compile(query));
    }

    /**
     * It may wait for a child.
     *
     * @throws UnansweredException if the release that added the query may have misread it
     */
    public void requireSoundCut(QueryDefinition query) throws InterruptedException {
        if (oldCuts.refusalOf(query).orElse(null) instanceof String refusal) {
            throw new UnansweredException(UnansweredException.Reason.FAILED, refusal);
        }
    }

    OldCutCheck oldCuts() {
        return oldCuts;
    }

    /** It is present if the query's cut is not sound, and while its outer SQL fails for some window. It may wait for a child. */
    public Optional<QuerySuspension> suspensionOf(QueryDefinition query) {
        try {
            requireSoundCut(query);
        } catch (UnansweredException e) {
            return Optional.of(new QuerySuspension(String.valueOf(e.getMessage()), List.of()));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return failuresOf(query);
    }

    /** It is present while the outer SQL fails for some window. It needs no child. */
    public Optional<QuerySuspension> failuresOf(QueryDefinition query) {
        return evaluator.suspensionOf(query);
    }

    /**
     * @param query it runs on the hub's thread, and finds the query
     * @throws UnansweredException if there is none
     */
    public Answer answer(Function<Hub, QueryDefinition> query, long start, @Nullable String after)
            throws InterruptedException {
        return read(query, start, after).answer();
    }

    /** As {@link #answer}. A stand-in may say less than the revision that it is to come after, so none is given then. */
    WholeAnswer read(Function<Hub, QueryDefinition> query, long start, @Nullable String after)
            throws InterruptedException {
        return read(query, start, after, Optional::empty);
    }

    /** @param reader it is asked once the query has been found. Its filter has yet to be applied to the result */
    WholeAnswer read(
            Function<Hub, QueryDefinition> query,
            long start,
            @Nullable String after,
            Supplier<Optional<SharedAnswerFilter>> reader)
            throws InterruptedException {
        PartAnswers parts = readParts(query, start, after, reader);
        if (parts.query().isDerived()) {
            return new WholeAnswer(derived.answer(parts.query(), start, parts.derivedRevision()), false);
        }
        WholeAnswer whole = whole(parts.query(), parts.answers(), reader.get());
        if (after != null && whole.isStandIn()) {
            throw new UnansweredException(UnansweredException.Reason.NOT_YET, BEHIND_REVISION);
        }
        return whole;
    }

    private PartAnswers readParts(
            Function<Hub, QueryDefinition> query,
            long start,
            @Nullable String after,
            Supplier<Optional<SharedAnswerFilter>> reader)
            throws InterruptedException {
        for (int tries = 1; ; tries++) {
            PartAnswers read = hub.await(0, (it, now) -> {
                QueryDefinition definition = query.apply(it);
                return PartAnswers.read(
                        it,
                        definition,
                        start,
                        reader.get().map(own -> own.forHub(after)).orElse(after),
                        now);
            });
            List<Answer> parts = read.answers();
            if (parts.size() <= 1
                    || tries == TRIES_FOR_ONE_POSITION
                    || !new CombinedPartCoverage(parts).awaitsReport()) {
                return read;
            }
            hub.pause(PAUSE_MILLIS);
        }
    }

    /**
     * As {@link Hub#follow}, and likewise for the hub's thread only. A follower of a query with outer SQL is given its answers by
     * another thread, one at a time.
     */
    public boolean follow(
            Hub it, String name, OptionalLong from, @Nullable String after, AnswerFollower follower, Now now) {
        return it.follow(
                name,
                from,
                follower,
                (query, start, one) -> followDefinition(it, query, start, after, one, Optional.empty(), now));
    }

    /** As {@link #follow}, but the answers name only the sites that can be in the rule's rows. */
    public boolean followRule(
            Hub it, String name, OptionalLong from, @Nullable String after, AnswerFollower follower, Now now) {
        return it.follow(name, from, follower, (query, start, one) -> {
            AnswerFollower narrowing =
                    siteScopes.mayNameOtherSites(query) ? new RuleFollower(one, query, siteScopes, it) : one;
            return followDefinition(it, query, start, after, narrowing, Optional.empty(), now);
        });
    }

    /** Whether those answers are sure to name no other site, so that a tolerance can go by them. It needs no child. */
    public boolean knowsSitesOf(QueryDefinition rule) {
        return siteScopes.areSitesKnown(rule);
    }

    SiteScopes siteScopes() {
        return siteScopes;
    }

    boolean followDefinition(
            Hub it,
            QueryDefinition query,
            OptionalLong start,
            @Nullable String after,
            AnswerFollower one,
            Optional<SharedAnswerFilter> reader,
            Now requestedAt) {
        Now now = it.latest(requestedAt); // A stream can outlive a definition.
        String seen = PartAnswers.fitted(
                it, query, reader.map(own -> own.forHub(after)).orElse(after));
        if (query.isDerived()) {
            return derived.follow(it, query, start, seen, one, now);
        }
        // These may wait for a child, so they need a thread of their own.
        return query.hasOuterSql() || one instanceof RuleFollower || !oldCuts.isKnownToBeSound(query)
                ? new OuterFollower(this, hub, query, seen, one, reader, it.time(now)).follow(it, start)
                : it.followPart(query, start, seen, one);
    }

    /** It is empty if a reader with that condition cannot read the definition, or if the schema lacks one of its columns. */
    Optional<SharedAnswerFilter> sharedFilter(QueryDefinition query, String condition, Supplier<Fleet> fleet) {
        try {
            return sharedFilters.get(
                    new SharedRead(query.id(), condition),
                    _ -> SharedAnswerFilter.of(
                            compile(query), RowLevelAccessFilter.of(schema.get(), condition), fleet));
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    /** The query's answer from those of its parts. */
    WholeAnswer whole(QueryDefinition query, List<Answer> parts) throws InterruptedException {
        return whole(query, parts, Optional.empty());
    }

    /** @param reader the answer may lack the rows that this filter does not pass, but may also have them */
    WholeAnswer whole(QueryDefinition query, List<Answer> parts, Optional<SharedAnswerFilter> reader)
            throws InterruptedException {
        requireSoundCut(query);
        if (!query.hasOuterSql()) {
            return new WholeAnswer(parts.getFirst(), false);
        }
        CompiledQuery known = compile(query);
        List<Answer> renewed = renewer.renew(known.plans(), parts);
        return reader.flatMap(filter -> filter.withoutHiddenSites(renewed)).orElse(null) instanceof List<Answer> own
                ? evaluatorOfOwnRows.answer(known, own)
                : evaluator.answer(known, renewed);
    }

    DerivedAnswers derived() {
        return derived;
    }

    /** The columns that {@code answers.NAME} would have under that request. */
    List<SourceColumn> columnsAsSource(QueryRequest request) {
        List<Plan> plans = request.parts().stream()
                .map(part -> Plan.compileStored(schema.get(), part))
                .toList();
        return AnswersLayout.asSource(
                request.cut().map(CutQueryCodec::load).orElseGet(() -> CutQuery.of(plans.getFirst())),
                plans,
                request.cut().flatMap(CutQueryCodec::loadDerived));
    }

    ScanMemory scanMemory() {
        return scanMemory;
    }

    public CompiledQuery compile(QueryDefinition query) {
        return compiled.get(query.id(), _ -> CompiledQuery.of(schema.get(), query));
    }

    private boolean haveSitesRoom(String owner, List<View> wanted) {
        if (wanted.stream().anyMatch(View::hasFormulas) && !hub.ask((it, _) -> Feature.FORMULAS.isOnIn(it.fleet()))) {
            return false;
        }
        List<View> all = hub.ask((it, _) -> it.standingViews(_ -> true));
        List<View> own = hub.ask((it, _) -> it.standingViews(owner::equals));
        return ConditionBudget.hasRoomForExpressions(all.stream(), own.stream(), wanted);
    }
}
