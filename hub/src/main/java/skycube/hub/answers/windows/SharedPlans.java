package skycube.hub.answers.windows;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Schema;
import skycube.cube.View;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.ledger.WindowId;
import skycube.hub.links.KnownViews;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.BundleIndex;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.QuerySuspension;
import skycube.hub.model.SiteNumbers;
import skycube.hub.model.SlidingPanePolicy;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WorkerPool;
import skycube.sql.BundleMember;
import skycube.sql.Plan;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.QueryDefinition;

/**
 * Compiles the catalog's queries, and indexes them by plan and by view. It notes on disk how far each query has become
 * final.
 */
public final class SharedPlans implements KnownViews {
    /** Fewer are compiled sooner than the workers could be woken. */
    private static final int MANY_QUERIES = 64;

    private final WorkerPool workerPool;
    private static final Logger LOG = LoggerFactory.getLogger(SharedPlans.class);
    private static final StoreTable PROGRESS = StoreTable.QUERY_PROGRESS;

    /** @param shares by each id under which sites report the view, the part of that one's cost that falls to it */
    public record PartView(Plan plan, long id, Map<Long, Double> shares) {
        public Set<Long> reportedAs() {
            return shares.keySet();
        }
    }

    private final Store store;
    private final FinalAnswerStore finals;
    /** Other threads read it too, to find a query's {@link AnswerCache}. */
    private final SortedMap<Long, LiveQueryState> queries = new ConcurrentSkipListMap<>();

    private final SortedMap<Long, SharedPlan> byPlan = new TreeMap<>();
    private final Long2ObjectOpenHashMap<List<SharedPlan>> byView = new Long2ObjectOpenHashMap<>();
    /** Those of the same views. Each of the sites' reports is checked against its view's. */
    private final Long2ObjectOpenHashMap<ViewShape> shapes = new Long2ObjectOpenHashMap<>();

    private final Map<Long, byte[]> savedProgress = new HashMap<>();
    private final Set<SharedPlan> progressed = new LinkedHashSet<>();
    /** A query can arrive before the fleet that has its columns, so these are tried again with each new schema. */
    private final SortedMap<Long, QueryDefinition> unfit = new TreeMap<>();

    /** See {@link SharedPlan#unconfirmedInheritors}. */
    private final Set<LiveQueryState> inheritors = new LinkedHashSet<>();

    /** By the id of each of their parts, the periods of the definitions that have been replaced or may be. */
    private final Map<Long, DefinitionPeriod> periods = new HashMap<>();

    private final Set<Long> shrunkViews = new HashSet<>();
    private final SiteNumbers siteNumbers;
    private final SiteSelection.Pool selections;
    private final DueQueue<SharedPlan> dueQueue;
    private SlidingWindowBudget slidingWindows = new SlidingWindowBudget(queries.values(), Integer.MAX_VALUE);
    private Fleet fleet;
    private ParkedRangesMapping storedRanges;
    private long newQueriesFrom = Long.MAX_VALUE;
    private long expiredBy;
    private Function<BundleMember, List<BundleIndex.Entry>> bundlesOf = _ -> List.of();
    private BiConsumer<LiveQueryState, Schema> migration = (_, _) -> {};

    public SharedPlans(
            Fleet fleet, Store store, FinalAnswerStore finals, SiteNumbers siteNumbers, WorkerPool workerPool) {
        this.workerPool = workerPool;
        dueQueue = new DueQueue<>(workerPool.hubThread());
        this.siteNumbers = siteNumbers;
        selections = new SiteSelection.Pool(siteNumbers);
        this.fleet = fleet;
        storedRanges = new ParkedRangesMapping(fleet, siteNumbers);
        this.store = store;
        this.finals = finals;
    }

    /** It is run once for each query whose progress was stored by a release without nulls. */
    public void setMigration(BiConsumer<LiveQueryState, Schema> next) {
        migration = next;
    }

    /** Call it before the first query is added. */
    public void limitSlidingWindows(long limit) {
        slidingWindows = new SlidingWindowBudget(queries.values(), limit);
    }

    public SlidingWindowBudget slidingWindows() {
        return slidingWindows;
    }

    /** @param next gives this hub's bundles that have a member, newest first */
    public void setBundles(Function<BundleMember, List<BundleIndex.Entry>> next) {
        bundlesOf = next;
        for (SharedPlan plan : all()) {
            if (!bundlesOf(plan).equals(plan.reportedViews().bundles())) {
                unindex(plan);
                plan.reportedViews().setBundles(bundlesOf(plan));
                index(plan);
            }
        }
    }

    private List<BundleIndex.Entry> bundlesOf(SharedPlan plan) {
        return plan.reportedViews().member().map(bundlesOf).orElse(List.of());
    }

    public Collection<SharedPlan> all() {
        return byPlan.values();
    }

    public Collection<LiveQueryState> queries() {
        return queries.values();
    }

    public DueQueue<SharedPlan> dueQueue() {
        return dueQueue;
    }

    public void wakeAll() {
        all().forEach(dueQueue::wake);
    }

    /** See {@link LiveQueryState#onFinalsExpired}. */
    public void onFinalsExpired(long time) {
        if (time != expiredBy) {
            expiredBy = time;
            queries().forEach(query -> query.onFinalsExpired(time));
        }
    }

    public Stream<PendingAnswer> pendingAnswers() {
        return all().stream().flatMap(plan -> plan.pendingAnswers().values().stream());
    }

    public Optional<SharedPlan> ofPlan(long fingerprint) {
        return Optional.ofNullable(byPlan.get(fingerprint));
    }

    public List<SharedPlan> ofView(long view) {
        return byView.getOrDefault(view, List.of());
    }

    public Stream<SharedPlan> ofWindow(WindowId windowId) {
        return ofView(windowId.view()).stream().filter(sharedPlan -> sharedPlan.restsOn(windowId));
    }

    @Override
    public Optional<ViewShape> shapeOf(long view) {
        return Optional.ofNullable(shapes.get(view));
    }

    @Override
    public int queriesOf(long view) {
        return ofView(view).stream()
                .mapToInt(sharedPlan -> (int) sharedPlan.queries().stream()
                        .filter(query -> !query.isReplaced())
                        .count())
                .sum();
    }

    @Override
    public boolean mayBeUnwatched(long view) {
        for (SharedPlan plan : ofView(view)) {
            if (plan.watch().isSettled()) {
                return false;
            }
        }
        return Feature.UNWATCHED_VIEWS.isOnIn(fleet);
    }

    /** The members of a bundle count as one. */
    public int views() {
        return (int) all().stream()
                .filter(plan -> plan.queries().stream().anyMatch(query -> !query.isReplaced()))
                .map(plan -> plan.reportedViews().newestId())
                .distinct()
                .count();
    }

    public Optional<LiveQueryState> query(QueryDefinition definition) {
        return Optional.ofNullable(queries.get(definition.id()));
    }

    /** The states of those of the definition's parts that this hub can compile. */
    public Stream<LiveQueryState> partsOf(QueryDefinition whole) {
        return whole.parts().stream().flatMap(part -> query(part).stream());
    }

    /** Empty if this hub cannot compile that query. */
    public Optional<PartView> viewOf(QueryDefinition definition) {
        return query(definition)
                .map(LiveQueryState::sharedPlan)
                .map(shared -> new PartView(
                        shared.plan(), shared.ownView(), shared.reportedViews().shares()));
    }

    /** The views of all that query's parts. Any thread may ask. */
    public String viewTextOf(QueryDefinition whole) {
        return partsOf(whole)
                .map(query -> query.sharedPlan().viewText())
                .distinct()
                .collect(Collectors.joining("; "));
    }

    /**
     * The start of the definition's oldest window that may not be final. It is past the definition's end if there is none. A derived query's
     * window may wait until its end, and for each earlier one that it rests on.
     */
    public long neededFrom(QueryDefinition definition, QueryHistories histories, long time) {
        if (!definition.isDerived()) {
            return partsOf(definition)
                    .mapToLong(LiveQueryState::neededFrom)
                    .min()
                    .orElse(definition.windows().first());
        }
        long end = time + 1;
        for (DefinitionPeriod root : histories.rootsOf(definition)) {
            long start = neededFrom(root.definition(), histories, time);
            end = start < root.until()
                    ? Math.min(end, start + root.definition().windows().length())
                    : end;
        }
        return definition.windows().endingAfter(end - 1).first();
    }

    public Stream<View> viewsOfQueries(Predicate<QueryDefinition> kind) {
        return queries().stream()
                .filter(query -> !query.isReplaced() && kind.test(query.definition()))
                .map(query -> query.sharedPlan().plan().view());
    }

    public List<QueryDefinition> usersOf(long view) {
        return ofView(view).stream()
                .filter(sharedPlan -> sharedPlan.ownView() == view)
                .flatMap(sharedPlan -> sharedPlan.queries().stream())
                .filter(query -> !query.isReplaced())
                .map(LiveQueryState::definition)
                .toList();
    }

    public Optional<QuerySuspension> suspensionOf(QueryDefinition definition) {
        return unfit.containsKey(definition.id())
                ? Optional.of(new QuerySuspension("this hub cannot compile it, as its log tells", List.of()))
                : query(definition).flatMap(LiveQueryState::suspension);
    }

    public void onFleet(Fleet next) {
        Schema before = fleet.schema();
        boolean hasChangedWindows = !changedSites(next).equals(changedSites(fleet));
        fleet = next;
        storedRanges = new ParkedRangesMapping(next, siteNumbers);
        if (!next.schema().equals(before)) {
            compileAgain(!next.schema().founding().equals(before.founding()));
        }
        byView.clear();
        shapes.clear();
        for (SharedPlan sharedPlan : all()) {
            sharedPlan.onFleet(next);
            sharedPlan.wake();
            index(sharedPlan);
        }
        if (hasChangedWindows) {
            List<QueryDefinition> definitions =
                    inheritors.stream().map(LiveQueryState::definition).toList();
            inheritors.forEach(LiveQueryState::disconnectFollowers);
            update(definitions, List.of());
            definitions.forEach(definition -> add(definition, compile(definition), true));
            slidingWindows.review();
        }
    }

    /** The hub has every write-off and loss under which a final may have been made anew, so the inherited finals that remain are right. */
    public void confirmInheritedFinals() {
        for (LiveQueryState query : inheritors) {
            query.sharedPlan().unconfirmedInheritors().clear();
            query.sharedPlan().wake();
            store.write(List.of(progressOf(query, false)));
        }
        inheritors.clear();
    }

    /** @param wasGuessed whether the plans were made under a topology file's schema, which takes added columns for founding ones */
    private void compileAgain(boolean wasGuessed) {
        if (wasGuessed) {
            startOver();
        }
        List<QueryDefinition> waiting = List.copyOf(unfit.values());
        unfit.clear();
        update(List.of(), waiting);
    }

    /** Forgets how far the queries have become final, so that all their windows are opened again. */
    void startOver() {
        startOver(Long.MAX_VALUE);
    }

    /** @param inheritsBefore a query that was added at this time or later keeps no final of a window that has been changed */
    public void startOver(long inheritsBefore) {
        List<QueryDefinition> live =
                queries.values().stream().map(LiveQueryState::definition).toList();
        Set<QueryDefinition> unconfirmed =
                inheritors.stream().map(LiveQueryState::definition).collect(Collectors.toSet());
        Predicate<QueryDefinition> mayInherit =
                query -> query.createdAt() >= inheritsBefore || unconfirmed.contains(query);
        update(live, List.of());
        live.stream().filter(mayInherit.negate()).forEach(query -> add(query, compile(query), false));
        live.stream().filter(mayInherit).forEach(query -> add(query, compile(query), !query.isLookBack()));
        slidingWindows.review();
    }

    /** A query that is in both lists goes on as it is. */
    public void update(List<QueryDefinition> removed, List<QueryDefinition> added) {
        updateParts(removed, added, Long.MIN_VALUE);
    }

    /**
     * Follows news of the catalog.
     *
     * @param diskLostAt a query that is older than this, and new to the store, may have been answered while this folder was not in use
     */
    public void update(List<DefinitionPeriod> removed, List<DefinitionPeriod> added, long diskLostAt) {
        List<QueryDefinition> before = partsOf(removed);
        before.forEach(part -> periods.remove(part.id()));
        var shortened = new ArrayList<LiveQueryState>();
        for (DefinitionPeriod period : added) {
            for (QueryDefinition part : period.definition().parts()) {
                if (period.isReplaced() || period.contestedFrom() != DefinitionPeriod.ENDLESS) {
                    periods.put(part.id(), period);
                }
                query(part)
                        .filter(query -> query.sharedPlan().setPeriod(query, period))
                        .ifPresent(shortened::add);
            }
        }
        updateParts(before, partsOf(added), diskLostAt);
        for (LiveQueryState query : shortened) {
            query.sharedPlan().dropUnwanted(new AnswerReply.NotYet("the query has just been replaced; ask again"));
            query.announceReplacement();
        }
    }

    private static List<QueryDefinition> partsOf(List<DefinitionPeriod> periods) {
        return periods.stream()
                .flatMap(period -> period.definition().parts().stream())
                .toList();
    }

    private void updateParts(List<QueryDefinition> removed, List<QueryDefinition> added, long diskLostAt) {
        Set<Long> staying = added.stream().map(QueryDefinition::id).collect(Collectors.toSet());
        removed.stream()
                .filter(definition -> !staying.contains(definition.id()))
                .forEach(definition -> {
                    unfit.remove(definition.id());
                    query(definition).ifPresent(this::remove);
                });
        Predicate<QueryDefinition> isNew = one -> !queries.containsKey(one.id()) && !unfit.containsKey(one.id());
        // Compiling the whole catalog on one thread would be half of a hub's start.
        Iterator<Optional<Plan>> plans = (added.size() < MANY_QUERIES ? WorkerPool.NONE : workerPool)
                .map(added, one -> isNew.test(one) ? compile(one) : Optional.<Plan>empty())
                .iterator();
        for (QueryDefinition definition : added) {
            Optional<Plan> plan = plans.next();
            if (isNew.test(definition)) {
                add(definition, plan, !definition.isLookBack() && definition.createdAt() < diskLostAt);
                if (!definition.isLookBack()) {
                    newQueriesFrom =
                            Math.min(newQueriesFrom, definition.windows().first());
                }
            }
        }
        if (Stream.concat(removed.stream(), added.stream())
                .anyMatch(one -> one.windows().overlaps())) {
            slidingWindows.review();
        }
    }

    /** The first window of any standing query that was added since {@link #forgetNewQueries}, or the greatest long. */
    public long newQueriesFrom() {
        return newQueriesFrom;
    }

    public void forgetNewQueries() {
        newQueriesFrom = Long.MAX_VALUE;
    }

    /** Whether some window that is not final rests on those totals. */
    public boolean needs(WindowId windowId) {
        return isOpen(windowId) || ofWindow(windowId).anyMatch(sharedPlan -> sharedPlan.hasUnopened(windowId.window()));
    }

    /** Whether some open window rests on those totals. */
    public boolean isOpen(WindowId windowId) {
        return ofWindow(windowId)
                .anyMatch(sharedPlan -> sharedPlan.pendingAnswers().containsKey(windowId.window())
                        || sharedPlan.needsPane(windowId.window()));
    }

    /** For each query with that view, its windows from the oldest that is not final on. */
    public List<WindowSeries> unfinished(long view) {
        return ofView(view).stream()
                .flatMap(sharedPlan -> sharedPlan.queries().stream())
                .<WindowSeries>mapMulti((query, series) -> {
                    WindowSeries windows = query.windows().startingFrom(query.neededFrom());
                    series.accept(windows);
                    query.sharedPlan().panes().ifPresent(_ -> series.accept(SlidingPanePolicy.under(windows)));
                })
                .toList();
    }

    /** The views that have lost a query since the last call. */
    public Set<Long> takeShrunkViews() {
        Set<Long> taken = Set.copyOf(shrunkViews);
        shrunkViews.clear();
        return taken;
    }

    /** Whether some query has windows of that view and length. */
    public boolean uses(long view, long length) {
        return ofView(view).stream()
                .flatMap(sharedPlan -> sharedPlan.queries().stream())
                .anyMatch(query -> query.windows().length() == length);
    }

    public SiteNumbers siteNumbers() {
        return siteNumbers;
    }

    /** It holds only until a query, a window or the fleet changes. */
    public AwaitedSitesIndex unfinishedWindows() {
        return new AwaitedSitesIndex(queries(), siteNumbers, fleet.sites());
    }

    /** Call it for each plan whose windows may have become final. */
    public void noteProgress(SharedPlan plan) {
        progressed.add(plan);
    }

    public void saveProgress() {
        var changes = new ArrayList<Store.Change>();
        for (LiveQueryState query :
                progressed.stream().flatMap(plan -> plan.queries().stream()).toList()) {
            Store.Put progress = progressOf(query, inheritors.contains(query));
            if (!Arrays.equals(savedProgress.put(query.definition().id(), progress.value()), progress.value())) {
                changes.add(progress);
            }
        }
        progressed.clear();
        if (!changes.isEmpty()) {
            store.write(changes);
        }
    }

    /** Any thread may call it while the hub's waits. */
    private Optional<Plan> compile(QueryDefinition definition) {
        try {
            return Optional.of(
                    SlidingPanePolicy.planFor(definition, Plan.compileStored(fleet.schema(), definition.sql())));
        } catch (RuntimeException | StackOverflowError e) {
            // Compiling changes nothing, so even a bug in it need cost only this query, and not every start of the hub.
            LOG.warn(
                    "The query {} cannot be compiled for this hub's schema, and is not answered: {}",
                    definition.name(),
                    e.getMessage());
            return Optional.empty();
        }
    }

    private void add(QueryDefinition definition, Optional<Plan> compiled, boolean mayHaveOtherFinals) {
        if (!(compiled.orElse(null) instanceof Plan plan)) {
            unfit.put(definition.id(), definition);
            return;
        }
        Optional<WindowSeries> panes = SlidingPanePolicy.of(definition, plan);
        SharedPlan sharedPlan = byPlan.computeIfAbsent(
                plan.fingerprint(), _ -> new SharedPlan(plan, panes, fleet, selections, dueQueue));
        if (sharedPlan.queries().isEmpty()) {
            sharedPlan.reportedViews().setBundles(bundlesOf(sharedPlan));
            index(sharedPlan);
        }
        if (mayHaveOtherFinals) {
            dropChangedFinals(sharedPlan, definition.windows());
        }
        byte[] progress = store.get(key(definition));
        LiveQueryState query = progress == null
                ? new LiveQueryState(definition, sharedPlan, finals, Long.MIN_VALUE)
                : resume(definition, sharedPlan, QueryProgress.of(progress));
        sharedPlan.add(query);
        if (periods.get(definition.id()) instanceof DefinitionPeriod period) {
            var _ = sharedPlan.setPeriod(query, period);
        }
        query.onFinalsExpired(expiredBy);
        if (mayHaveOtherFinals && query.firstWindow().end() <= definition.createdAt()) {
            noteInheritor(query);
            store.write(List.of(progressOf(query, true)));
        }
        queries.put(definition.id(), query);
    }

    /**
     * Only the finals of live queries are copied to an emptied hub. So a deleted query's final may have been lost, and been made anew
     * for a later query after a write-off or a loss. The later query must not inherit the old one from this folder.
     */
    private void dropChangedFinals(SharedPlan sharedPlan, WindowSeries windows) {
        List<FleetSite> changed = changedSites(fleet);
        if (!changed.isEmpty()) {
            finals.deleteWhere(
                    sharedPlan.plan().fingerprint(),
                    windows.first(),
                    window -> windows.has(window)
                            && changed.stream()
                                    .anyMatch(site -> site.wasChangedAfter(window)
                                            && sharedPlan.sitesIn(window).contains(site))
                            && sharedPlan.queries().stream().noneMatch(other -> other.has(window)));
        }
    }

    private static List<FleetSite> changedSites(Fleet fleet) {
        return fleet.sites().stream()
                .filter(site -> site.writeOff().isPresent() || !site.losses().isEmpty())
                .toList();
    }

    private void noteInheritor(LiveQueryState query) {
        inheritors.add(query);
        query.sharedPlan().unconfirmedInheritors().add(query.definition().id());
    }

    private LiveQueryState resume(QueryDefinition definition, SharedPlan sharedPlan, QueryProgress progress) {
        var query = new LiveQueryState(definition, sharedPlan, finals, progress.finalBefore());
        if (!query.backlog().hasQueries()) {
            storedRanges.restore(progress, query.backlog().parked());
        }
        if (!progress.countsNulls()) {
            migration.accept(query, fleet.schema());
            store.write(List.of(progressOf(query, false)));
        } else if (progress.isInheritor()) {
            noteInheritor(query);
        }
        return query;
    }

    private Store.Put progressOf(LiveQueryState query, boolean isInheritor) {
        return new Store.Put(
                key(query.definition()),
                storedRanges.progressOf(query, isInheritor).toBytes());
    }

    private void index(SharedPlan sharedPlan) {
        for (long view : sharedPlan.views()) {
            byView.computeIfAbsent(view, _ -> new ArrayList<>()).add(sharedPlan);
            shapes.computeIfAbsent(view, _ -> sharedPlan.reportedViews().shapeOf(view));
        }
    }

    private void unindex(SharedPlan sharedPlan) {
        shrunkViews.addAll(sharedPlan.views());
        for (long view : sharedPlan.views()) {
            if (byView.get(view) instanceof List<SharedPlan> plans && plans.remove(sharedPlan) && plans.isEmpty()) {
                byView.remove(view);
                shapes.remove(view);
            }
        }
    }

    private void remove(LiveQueryState query) {
        SharedPlan sharedPlan = query.sharedPlan();
        queries.remove(query.definition().id());
        savedProgress.remove(query.definition().id());
        inheritors.remove(query);
        sharedPlan.unconfirmedInheritors().remove(query.definition().id());
        store.write(List.of(new Store.Delete(key(query.definition()))));
        shrunkViews.addAll(sharedPlan.views());
        query.end();
        sharedPlan.remove(query);
        sharedPlan.dropUnwanted(new AnswerReply.NotFound("the query has been deleted"));
        if (sharedPlan.queries().isEmpty()) {
            byPlan.remove(sharedPlan.plan().fingerprint());
            unindex(sharedPlan);
        }
    }

    private static byte[] key(QueryDefinition definition) {
        return PROGRESS.key().fixed(definition.id()).toArray();
    }
}
