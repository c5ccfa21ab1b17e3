package skycube.hub.answers;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import skycube.cube.Now;
import skycube.cube.WindowSeries;
import skycube.hub.answers.copying.PeerCopyCoordinator;
import skycube.hub.answers.evaluating.CountedLossNotes;
import skycube.hub.answers.evaluating.EvaluationBudget;
import skycube.hub.answers.evaluating.Evaluator;
import skycube.hub.answers.evaluating.LargeFinals;
import skycube.hub.answers.evaluating.RefinementScheduler;
import skycube.hub.answers.evaluating.WindowSitesFinder;
import skycube.hub.answers.finals.FinalPublisher;
import skycube.hub.answers.finals.LargeFinalBuilder;
import skycube.hub.answers.policy.AnswerClock;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.policy.HubKnowledgeTracker;
import skycube.hub.answers.policy.ShowPolicy;
import skycube.hub.answers.reading.AnswerReader;
import skycube.hub.answers.reading.ReaderBacklogFinder;
import skycube.hub.answers.reading.WindowExpiry;
import skycube.hub.answers.stored.DerivedResultStore;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.stored.FinalsArchiver;
import skycube.hub.answers.stored.KeptPlansSweeper;
import skycube.hub.answers.stored.ReaderProgressStore;
import skycube.hub.answers.stored.StoredHistory;
import skycube.hub.answers.windows.LiveQueryState;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.answers.windows.WatchedPlans;
import skycube.hub.answers.windows.WindowBacklog;
import skycube.hub.asks.SiteOrders;
import skycube.hub.claims.ClaimSender;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.links.AnswerMessageListener;
import skycube.hub.links.LinkState;
import skycube.hub.links.TailRoutes;
import skycube.hub.migration.LegacyFinalsMigration;
import skycube.hub.migration.LegacyOpenWindowsMigration;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.ReaderBacklog;
import skycube.hub.model.Retention;
import skycube.hub.model.Store;
import skycube.hub.model.WindowCounts;
import skycube.hub.model.WorkerPool;
import skycube.hub.tails.TailFetcher;
import skycube.sql.Plan;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FleetMessage;
import skycube.wire.FleetSite;
import skycube.wire.Message;
import skycube.wire.QueryDefinition;
import skycube.wire.TailMessage;

/** Puts together the parts that make and serve answers, and tells them of the events that concern several. */
public final class AnswerComponents implements AnswerMessageListener {
    private static final long TIDY_MILLIS = 2_000;

    /** Tidying goes through all plans, so it is rarer with thousands of them. */
    private static final long TIDY_MILLIS_PER_PLAN = 1;

    private final Store store;
    private final LinkState links;
    private final FinalAnswerStore finals;
    private final WindowStore windowStore;
    private final SharedPlans sharedPlans;
    private final WindowExpiry expiry;
    private final ReaderProgressStore readers;
    private final FinalsArchiver archiver;
    private final FinalPublisher publisher;
    private final Evaluator evaluator;
    private final LargeFinals largeFinals;
    private final WindowTotalsUpkeep upkeep;
    private final SiteObligationsFinder needs;
    private final WatchedPlans watched;
    private final AnswerReader reader;
    private final HubKnowledgeTracker knowledge;
    private final ClaimSender claims;
    private final PeerCopyCoordinator copies;
    private final AnswerClock clock;
    private final AnswerScheduler scheduler;

    private final CostlyViews costly = new CostlyViews();

    private long tidiedAt = Now.LONG_AGO;

    public AnswerComponents(
            HubDependencies parts,
            WindowStore windowStore,
            LinkState links,
            WorkerPool workerPool,
            ClaimSender claims,
            Supplier<QueryHistories> catalog) {
        this.claims = claims;
        this.links = links;
        store = parts.store();
        SiteOrders orders = links.sites()::ordersTo;
        var budget = new EvaluationBudget(parts.capacity());
        clock = new AnswerClock(links.sites().time(), this::onTimeCorrected);
        finals = new FinalAnswerStore(store, parts.capacity());
        this.windowStore = windowStore;
        SyncedWindows ledger = windowStore.synced();
        sharedPlans = new SharedPlans(parts.draft(), parts.store(), finals, ledger.siteNumbers(), workerPool);
        sharedPlans.limitSlidingWindows(parts.capacity().slidingWindows());
        knowledge = new HubKnowledgeTracker(parts.draft(), links, claims.sent());
        var lossNotes = new CountedLossNotes(finals);
        publisher = new FinalPublisher(links, finals, claims);
        readers = new ReaderProgressStore(store, catalog);
        expiry = new WindowExpiry(
                sharedPlans, finals, new KeptPlansSweeper(store, finals, workerPool), readers, links, knowledge::fleet);
        archiver = new FinalsArchiver(store, finals, workerPool, parts.capacity(), this::standingPlans);
        copies = new PeerCopyCoordinator(parts, windowStore, links, finals, readers, publisher);
        var sitesFinder = new WindowSitesFinder(ledger, links.sites().keptFields());
        long heapBytes = parts.capacity().heapBytes();
        var tails = new TailFetcher(parts.store(), links.sites()::knownLog, links.tails(), heapBytes);
        var builder = new LargeFinalBuilder(tails, workerPool, finals, heapBytes, this::isFinalVetoed, publisher::show);
        largeFinals = new LargeFinals(ledger, sharedPlans, sitesFinder, publisher, lossNotes, tails, builder);
        evaluator = new Evaluator(sitesFinder, ledger, orders, workerPool, largeFinals, publisher, lossNotes, budget);
        upkeep = new WindowTotalsUpkeep(windowStore, sharedPlans, links, budget, parts.memoryBytes());
        needs = new SiteObligationsFinder(sharedPlans, links, largeFinals);
        watched = new WatchedPlans(sharedPlans, links.peer().watchedViews());
        reader = new AnswerReader(sharedPlans, finals, expiry, links, clock, watched, ledger, workerPool.failures());
        var refinement =
                new RefinementScheduler(orders, ledger.aheadOfSync(), copies.finals(), copies.totals(), workerPool);
        scheduler = new AnswerScheduler(
                sharedPlans,
                ledger.aheadOfSync(),
                links,
                clock,
                expiry,
                copies.recovery(),
                knowledge,
                refinement,
                budget,
                evaluator);
    }

    /** Call it once, with the queries that the store has. */
    public void onStart(List<DefinitionPeriod> queries, Now now) {
        Fleet fleet = knowledge.fleet().present();
        var openWindows = new LegacyOpenWindowsMigration(windowStore, fleet, now);
        sharedPlans.setMigration(new LegacyFinalsMigration(store, finals, openWindows::carryOver)::copyTo);
        sharedPlans.update(List.of(), queries, Long.MIN_VALUE);
        windowStore.addNullCounts(sharedPlans::shapeOf);
        expiry.noteEarlierDeletions(fleet.finalsMillis(), now);
    }

    public void onFleet(Fleet next) {
        Fleet fleet = knowledge.fleet().present();
        if (!next.hubs().equals(fleet.hubs())) {
            askPeerAnew();
        }
        largeFinals.abandonAfter(next.firstDifferenceFrom(fleet));
        windowStore.setPacking(!next.isDraft() && Feature.PACKED_WINDOW_ENTRIES.isOnIn(next));
        knowledge.onFleet(next);
        finals.setWritesArchives(!next.isDraft() && Feature.ARCHIVED_FINALS.isOnIn(next));
        readers.setOn(!next.isDraft() && Feature.OWNED_READER_FINALS.isOnIn(next));
        publisher.onFleetChanged();
        copies.onFleet(next);

        sharedPlans.onFleet(next);
        watched.onFleetChanged();
    }

    /** The hub has not run for a while. No open answer is shown until {@link #onCaughtUp}. */
    public void onResumed() {
        knowledge.onResumed();
        copies.finals().interruptAll();
        sharedPlans.queries().forEach(query -> query.answerCache().clear());
        sharedPlans.pendingAnswers().forEach(PendingAnswer::onHubResumed);
    }

    /** The hub has heard those who are in reach, after a start or a pause. */
    public void onCaughtUp(Now now) {
        knowledge.onCaughtUp(now);
        sharedPlans.wakeAll();
    }

    /** Whether open answers are still kept back for news of the time for which the hub was away. Any thread may ask. */
    public boolean isAwaitingNews() {
        return knowledge.isAwaitingNews();
    }

    /**
     * @param isSure false while the hub may have missed a change of the fleet, and so makes no final
     * @param knowsRegions false while the other hub may be going by other regions
     */
    public void setFleetKnowledge(boolean isSure, boolean knowsRegions) {
        knowledge.setCertainty(isSure, knowsRegions);
        if (isSure || links.hasPeersCatalog()) {
            sharedPlans.confirmInheritedFinals();
        }
    }

    public void onPeersState(FleetMessage.HubState state) {
        if (knowledge.onPeersState(state)) {
            copies.finals().abandonAll();
            sharedPlans
                    .pendingAnswers()
                    .filter(pending -> pending.inquiry().isRequired())
                    .forEach(PendingAnswer::askPeerAnew);
            copies.recovery().onPeersClaimant(state.claimant());
        }
    }

    /** Whether this hub's disk may be empty or old, and it has yet to copy the other's finals. Any thread may ask. */
    public boolean isRefillingFinals() {
        return copies.recovery().isRefilling();
    }

    /** This hub's disk lacks what the cluster has done, so it may lack final answers too. */
    public void onDiskFoundOld() {
        claims.onFinalsLost();
        copies.recovery().onDiskFoundOld();
    }

    /** Whether the other hub may have the only copy of some final answers. */
    public boolean isCopyingFinals() {
        return links.peer().name().isPresent() && copies.recovery().isUnderWay();
    }

    /** Whether the other hub may have made a final answer out of this one's sight. */
    public boolean mayLackPeersFinals() {
        return links.peer().name().isPresent() && !copies.recovery().hasCaughtUpWithPeer();
    }

    /** Forgets which final answers the other hub has denied having. */
    private void askPeerAnew() {
        sharedPlans.pendingAnswers().forEach(PendingAnswer::onFleetChanged);
    }

    /** Sets the versions of the fleet that may yet replace the present one. */
    public void setAlternatives(List<Fleet> versions) {
        if (knowledge.setAlternatives(versions)) {
            sharedPlans.all().stream()
                    .filter(sharedPlan -> sharedPlan.plan().usesRegion())
                    .forEach(sharedPlan -> {
                        sharedPlan.pendingAnswers().values().forEach(PendingAnswer::touch);
                        sharedPlan.backlogs().forEach(WindowBacklog::wantAll);
                    });
        }
    }

    public void disconnectFollowers() {
        sharedPlans.queries().forEach(LiveQueryState::disconnectFollowers);
    }

    /** Sets when this hub last learnt that it was removed from the fleet. */
    public void setRemovedAt(long time) {
        knowledge.onRemoved(time);
    }

    /**
     * Discards the finals of the windows that end after that time. They are then copied from the other hub, or made again.
     *
     * @param claimedThrough the other hub does not honour this one's claims for a query that was added later
     */
    public void discardFinalsAfter(long time, long claimedThrough) {
        disconnectFollowers();
        sharedPlans.startOver(claimedThrough);
        claims.onFinalsLost();
        readers.startOverAfter(time);
        finals.deleteEndingAfter(time);
    }

    /** Tells the sites that have yet to begin, or have left service and the vote, and are needed by no window that is not final. Use it at once. */
    public Predicate<FleetSite> retiredSites() {
        return needs.retiredSites(clock.time());
    }

    public void onNews(WindowStore.News news, Now now) {
        sharedPlans.ofView(news.view()).forEach(sharedPlan -> sharedPlan.onNews(news, now));
        upkeep.onNews(news);
    }

    /** How many copies of the window's totals the pending answers hold. */
    public int copiesOf(WindowId windowId) {
        return sharedPlans
                .ofWindow(windowId)
                .filter(sharedPlan ->
                        sharedPlan.pendingAnswers().get(windowId.window()) instanceof PendingAnswer pending
                                && !pending.isBundled())
                .mapToInt(sharedPlan -> sharedPlan.panelsIn(windowId.window()))
                .sum();
    }

    /** A site has let a window's records go, so it can never be final unless the other hub has it. */
    @Override
    public void onGone(String site, WindowId windowId) {
        sharedPlans.ofWindow(windowId).forEach(sharedPlan -> sharedPlan.onGone(site, windowId));
    }

    @Override
    public void onTooCostly(String site, WindowId windowId, Now now) {
        if (!sharedPlans.ofView(windowId.view()).isEmpty()) {
            costly.note(site, windowId, now);
        }
    }

    @Override
    public void onTailMessage(TailRoutes.Way way, TailMessage message) {
        largeFinals.onMessage(way, message);
    }

    @Override
    public void onPeerMessage(Message message, Now now) {
        copies.onPeerMessage(message, now);
    }

    public void poll(Now now) {
        long time = clock.read(now);
        HubKnowledge hub = knowledge.beginTurn(time, now);
        watched.poll(now);
        copies.poll(news -> onNews(news, now), now);
        evaluator.act(hub);
        largeFinals.poll(now);
        scheduler.poll(now);
        copies.recovery().poll(sharedPlans.queries(), time, now);
        upkeep.markFullIfDue(now);
        if (now.since(tidiedAt)
                >= Math.max(
                        TIDY_MILLIS, TIDY_MILLIS_PER_PLAN * sharedPlans.all().size())) {
            tidiedAt = now.elapsed();
            tidy(hub);
        }
    }

    private void onTimeCorrected(long time) {
        knowledge.onTimeCorrected(time);
        sharedPlans.wakeAll();
        copies.recovery().onTimeCorrected();
        sharedPlans.all().forEach(sharedPlan -> sharedPlan.onTimeCorrected(time));
    }

    private List<Plan> standingPlans() {
        return sharedPlans.all().stream()
                .filter(shared -> shared.queries().stream()
                        .anyMatch(query -> !query.definition().isLookBack()))
                .map(SharedPlan::plan)
                .toList();
    }

    private boolean isFinalVetoed(PendingAnswer pending) {
        return ShowPolicy.vetoOnFinal(pending, knowledge.current()).isPresent();
    }

    private void tidy(HubKnowledge hub) {
        long time = hub.time();
        Now now = hub.now();
        sharedPlans.saveProgress();
        needs.refresh(time);
        publisher.tidy();
        readers.forgetDeleted();
        archiver.poll(time);
        expiry.expireByOwnKeeps();
        costly.forgetOld(now);
        largeFinals.tidy(now);
        upkeep.discardUnneeded(time, now);
        Set<Long> shrunk = sharedPlans.takeShrunkViews();
        links.sites().retainViews(view -> !sharedPlans.ofView(view).isEmpty());
        if (!shrunk.isEmpty()) {
            hub.sites()
                    .active()
                    .forEach(site -> links.sites()
                            .ordersTo(site.name())
                            .retain((view, length) -> !shrunk.contains(view) || sharedPlans.uses(view, length)));
        }
        if (hub.sites().isAnySpeaking()) {
            if (expiry.knowsRetention()) {
                expiry.tidy(hub.fleet().present().finalsMillis(), hub);
            }
            links.deactivateSilent(retiredSites().and(site -> time >= site.since()), now);
        }
    }

    /** Of the windows that the site is in, all that start before this are final or suspended. */
    public long neededFrom(String site) {
        return needs.neededFrom(site);
    }

    /** What the unfinished windows need of any site. Use it at once. */
    public Function<FleetSite, SiteObligations> surveySites(Now now) {
        return needs.survey(clock.time(), now);
    }

    /** See {@link WindowExpiry#knowsRetention}. */
    public boolean knowsRetention() {
        return expiry.knowsRetention();
    }

    public WindowCounts windowCounts() {
        return new WindowCounts(
                sharedPlans.all().stream()
                        .mapToLong(plan -> plan.pendingAnswers().size())
                        .sum(),
                sharedPlans.all().stream()
                        .flatMap(plan -> plan.backlogs().stream())
                        .mapToLong(backlog -> backlog.parked().windows())
                        .sum(),
                scheduler.timesParked());
    }

    public SharedPlans plans() {
        return sharedPlans;
    }

    public ReaderProgressStore readers() {
        return readers;
    }

    /** It is empty while the other hub's finals are on their way, since copying them costs less. */
    public List<ReaderBacklog> readerBacklogs(Retention retention) {
        return isRefillingFinals() && links.peer().isUp()
                ? List.of()
                : new ReaderBacklogFinder(readers, sharedPlans, links).find(retention);
    }

    /** It is empty while the hub may not archive them. */
    public Optional<StoredHistory> storedHistoryOf(DefinitionPeriod reader, Retention retention) {
        WindowSeries kept = retention.keptWindows(reader);
        QueryDefinition query = reader.definition();
        return Optional.of(StoredHistory.ofReader(
                        finals, readers.fingerprintOf(query), query.id(), kept.first() + kept.length() - 1))
                .filter(_ -> readers.isOn());
    }

    public AnswerReader reader() {
        return reader;
    }

    public CostlyViews costlyViews() {
        return costly;
    }

    public DerivedResultStore derivedFinals() {
        return finals.derived();
    }

    /** How long that site waits for records before it seals their time, in milliseconds. */
    public long latenessOf(String site) {
        return needs.latenessOf(site);
    }
}
