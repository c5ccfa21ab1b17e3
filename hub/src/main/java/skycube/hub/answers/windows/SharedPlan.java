package skycube.hub.answers.windows;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.cube.aggregate.ExactPercentileView;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.ParkedRanges.Rhythm;
import skycube.hub.asks.PercentileBandPlanner;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.HubThread;
import skycube.hub.model.SiteNumbers;
import skycube.sql.Plan;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.FreshnessBudget;

/** One plan, and its windows that are not final. All queries with that plan share them. */
public final class SharedPlan {
    private static final int ROLLUP_ROWS = 20;
    private static final int RECENT_FINALS = 4;

    private final Plan plan;
    private final Set<Long> unconfirmedInheritors = new HashSet<>();
    private final PercentileBandPlanner bands = new PercentileBandPlanner();
    private final PlanWatch watch = new PlanWatch(this);
    private final Plan rolledUp;

    private final ReportedViews views;
    private final String viewText;
    private final Set<String> fieldNames;
    private final ViewShape shape;
    private final boolean groupsByLocation;
    private final Optional<PaneCache> panes;
    private final DueQueue<SharedPlan> dueQueue;
    private final SiteSelection.Pool selections;

    private final List<LiveQueryState> queries = new ArrayList<>();
    private final Set<LiveQueryState> contested = new HashSet<>(0);
    private final Set<LiveQueryState> followed = new LinkedHashSet<>();
    private final Map<Rhythm, WindowBacklog> backlogs = new LinkedHashMap<>(2);
    private final NavigableMap<Span, PendingAnswer> pendingAnswers = new TreeMap<>();
    private final NavigableMap<Span, PendingAnswer> readOnlyPendingAnswers =
            Collections.unmodifiableNavigableMap(pendingAnswers);
    /** Readers come for the newest, and share the pages that were rendered from one object. */
    private final NavigableMap<Span, Answer> recentFinals = new TreeMap<>();

    private SiteSelection selection;

    /** See {@link #panelsIn}. It holds for all windows unless a site has changed its region. */
    private int usualPanels;

    private long finalsMillis;
    private boolean searchesRanks;
    private long nextStart = Long.MIN_VALUE;
    private boolean hasOldWindowsToOpen;

    /** How long an evaluation waits for the slower sites. It is well under a refresh, so no two rounds run together. */
    private long stragglerMillis = FreshnessBudget.STRAGGLER_MILLIS;

    private long newFinalsFrom = Long.MAX_VALUE;

    /** For a plan that is used by itself. */
    public SharedPlan(Plan plan, Fleet fleet) {
        this(
                plan,
                Optional.empty(),
                fleet,
                new SiteSelection.Pool(new SiteNumbers(new HubThread())),
                new DueQueue<>(new HubThread()));
    }

    SharedPlan(
            Plan plan,
            Optional<WindowSeries> byPanes,
            Fleet fleet,
            SiteSelection.Pool selections,
            DueQueue<SharedPlan> dueQueue) {
        this.dueQueue = dueQueue;
        panes = byPanes.map(series -> new PaneCache(plan, series.length()));
        viewText = plan.view().canonical();
        fieldNames = plan.view().fieldNames();
        this.selections = selections;
        this.plan = plan;
        rolledUp = plan.rolledUp(fleet.schema(), ROLLUP_ROWS);

        shape = plan.view().shape();
        searchesRanks = Feature.RANK_SEARCHES.isOnIn(fleet);
        finalsMillis = fleet.finalsMillis();
        selection = selections.of(plan, fleet);
        views = new ReportedViews(plan, panes.isEmpty(), fleet);
        groupsByLocation = !plan.groupBy().equals(plan.view().keys());
        usualPanels = groupsByLocation ? countPanels(selection.sites(), 0) : 1;
    }

    public Set<String> fieldNames() {
        return fieldNames;
    }

    void onFleet(Fleet fleet) {
        searchesRanks = Feature.RANK_SEARCHES.isOnIn(fleet);
        finalsMillis = fleet.finalsMillis();
        SiteSelection covered = selections.of(plan, fleet);
        boolean hasChanged = views.onFleet(fleet) || !covered.sites().equals(selection.sites());
        selection = covered;
        usualPanels = groupsByLocation ? countPanels(covered.sites(), 0) : 1;
        if (hasChanged) {
            panes.ifPresent(PaneCache::clear);
            pendingAnswers.values().forEach(PendingAnswer::onFleetChanged);
            backlogs().forEach(WindowBacklog::wantAll);
        }
    }

    public ReportedViews reportedViews() {
        return views;
    }

    public SiteSelection selection() {
        return selection;
    }

    public Plan plan() {
        return plan;
    }

    /** The id of its view, as the plan has it. */
    long ownView() {
        return views.ownId();
    }

    String viewText() {
        return viewText;
    }

    /** How long the fleet keeps final answers. */
    public long finalsMillis() {
        return finalsMillis;
    }

    public PercentileBandPlanner bands() {
        return bands;
    }

    PlanWatch watch() {
        return watch;
    }

    public Plan rolledUp() {
        return rolledUp;
    }

    /** The id under which sites report that window. */
    public long view(Span window) {
        return views.idOf(window);
    }

    /** The view's own id, and each under which sites report it or its exact values. */
    Set<Long> views() {
        return views.ids();
    }

    public ViewShape shape() {
        return shape;
    }

    /** Whether the fleet allows rank searches. */
    public boolean searchesRanks() {
        return searchesRanks;
    }

    public boolean hasPercentiles() {
        return !plan.percentiles().isEmpty();
    }

    /** The totals from which a window's final answer is merged on disk. Tails hold no histograms, so percentiles have their own. */
    WindowId mergedWindowId(Span window) {
        return new WindowId(hasPercentiles() ? ExactPercentileView.idOf(view(window)) : view(window), window);
    }

    public ViewShape mergedShape() {
        return hasPercentiles() ? ExactPercentileView.viewOf(plan.view()).shape() : shape;
    }

    boolean restsOn(WindowId windowId) {
        return view(windowId.window()) == windowId.view()
                || views.ownIdOf(windowId.window()) == windowId.view()
                || mergedWindowId(windowId.window()).equals(windowId);
    }

    /** Into how many sets GROUP BY divides that window's sites. An evaluation has the totals once for each. */
    public int panelsIn(Span window) {
        if (!groupsByLocation) {
            return 1;
        }
        return selection.hasRegionChanges() ? countPanels(sitesIn(window), window.start()) : usualPanels;
    }

    private int countPanels(List<FleetSite> sites, long time) {
        return (int) sites.stream()
                .map(site -> site.placeAt(time))
                .map(BoundsMerger.locatorOf(plan))
                .distinct()
                .count();
    }

    public boolean groupsByLocation() {
        return groupsByLocation;
    }

    /** The sites that WHERE does not rule out of that window. */
    public List<FleetSite> sitesIn(Span window) {
        return selection.hasRegionChanges() && plan.usesRegion()
                ? selection.sites().stream()
                        .filter(site -> covers(site, window))
                        .toList()
                : selection.sites();
    }

    private boolean covers(FleetSite site, Span window) {
        return site.regionChanges().isEmpty() || plan.covers(site.placeAt(window.start()));
    }

    /** Names a window's sites that are written off by now. Any thread may use it. */
    Function<Span, List<String>> writtenOffSites() {
        List<FleetSite> changed = selection.changed();
        return window -> changed.stream()
                .filter(site -> covers(site, window) && site.existsIn(window) && site.isWrittenOffIn(window))
                .map(FleetSite::name)
                .toList();
    }

    boolean wasChangedAfter(Span window) {
        return selection.changed().stream().anyMatch(site -> covers(site, window) && site.wasChangedAfter(window));
    }

    /** Whether the fleet allows the window a final answer with just those sites. It may have been made before a write-off. */
    public boolean mayBeFinalWith(List<String> covered, Span window) {
        var unexplained = new HashSet<>(covered);
        for (FleetSite site : sitesIn(window)) {
            if ((site.countsIn(window) || site.isDrainedIn(window)) && !unexplained.remove(site.name())) {
                return false;
            }
            if (site.existsIn(window) && site.wasChangedAfter(window)) {
                unexplained.remove(site.name());
            }
        }
        return unexplained.isEmpty();
    }

    /** Whether a query that has that window was added before that time. */
    boolean wasAskedBefore(Span window, long time) {
        return queries.stream().anyMatch(query -> query.definition().createdAt() < time && query.has(window));
    }

    public boolean hasLoss(String site, Span window) {
        return selection.findWithLosses(site) instanceof FleetSite found && found.hasLossIn(window);
    }

    /**
     * Whether a reader may have seen that window with totals of the site that a loss of data has made this hub drop. A
     * hub drops them all, also in windows from before the loss.
     */
    public boolean startsOver(String site, Span window) {
        return selection.findWithLosses(site) instanceof FleetSite found
                && window.start() < found.losses().getLast().to()
                && queries.stream().anyMatch(query -> query.definition().createdAt() <= newestLossAt(site));
    }

    /** Whether all plans with its {@link #selection} have the same sites in that window, none of which {@link #startsOver}. */
    public boolean goesBySelectionAlone(Span window) {
        return !(selection.hasRegionChanges() && plan.usesRegion())
                && selection.changed().stream().noneMatch(site -> startsOver(site.name(), window));
    }

    /** When the site's newest loss of data was agreed, or 0. */
    public long newestLossAt(String site) {
        return selection.findWithLosses(site) instanceof FleetSite found
                ? found.losses().getLast().agreedBy()
                : 0;
    }

    /** The sites that WHERE does not rule out of all windows, by {@link #siteNumbers}. The caller must not change it. */
    public BitSet siteSet() {
        return selection.numbers();
    }

    SiteNumbers siteNumbers() {
        return selections.numbers();
    }

    public List<LiveQueryState> queries() {
        return queries;
    }

    public List<LiveQueryState> followedQueries() {
        return List.copyOf(followed);
    }

    /** The time from which some query may have a window to open. */
    public long nextOpening() {
        return hasOldWindowsToOpen ? Long.MIN_VALUE : nextStart;
    }

    /** The earliest {@link LiveQueryState#nextStart}. */
    public long nextStart() {
        return nextStart;
    }

    /** Call it when all its queries have opened their windows. */
    public void onWindowsOpened() {
        nextStart = queries.stream().mapToLong(LiveQueryState::nextStart).min().orElse(Long.MIN_VALUE);
        hasOldWindowsToOpen = queries.stream().anyMatch(LiveQueryState::hasOldWindowsToOpen);
    }

    void onOpeningChanged() {
        nextStart = Long.MIN_VALUE;
        wake();
    }

    void add(LiveQueryState query) {
        nextStart = Long.MIN_VALUE;
        queries.add(query);
        query.backlog().add(query);
        stragglerMillis = Math.min(stragglerMillis, query.definition().refreshMillis() * 3 / 4);
        wake();
    }

    void remove(LiveQueryState query) {
        queries.remove(query);
        contested.remove(query);
        query.backlog().remove(query);
        backlogs.values().removeIf(backlog -> !backlog.hasQueries());
    }

    /** Returns whether the query's end has moved. */
    boolean setPeriod(LiveQueryState query, DefinitionPeriod period) {
        contested.remove(query);
        if (period.contestedFrom() < period.until()) {
            contested.add(query);
        }
        nextStart = Long.MIN_VALUE;
        wake();
        return query.setPeriod(period);
    }

    /** Whether a proposed replacement would take that window from one of its queries. */
    boolean isContested(Span window) {
        return !contested.isEmpty() && contested.stream().anyMatch(query -> query.isContested(window));
    }

    /** Closes the open windows that none of its queries has any more. */
    void dropUnwanted(AnswerReply reason) {
        for (PendingAnswer pending : List.copyOf(pendingAnswers.values())) {
            if (queries.stream().noneMatch(query -> query.has(pending.window()))) {
                pending.drop(reason);
            }
        }
    }

    public Collection<WindowBacklog> backlogs() {
        return backlogs.values();
    }

    WindowBacklog backlogOf(WindowSeries windows) {
        return backlogs.computeIfAbsent(Rhythm.of(windows), rhythm -> new WindowBacklog(this, rhythm));
    }

    /** A window enters by {@link #open}, and leaves when its life ends or it is parked. */
    public NavigableMap<Span, PendingAnswer> pendingAnswers() {
        return readOnlyPendingAnswers;
    }

    public PendingAnswer open(Span window) {
        backlogs().forEach(backlog -> backlog.forget(window));
        return pendingAnswers.computeIfAbsent(window, _ -> new PendingAnswer(this, window));
    }

    void onEnded(PendingAnswer pending) {
        pendingAnswers.remove(pending.window(), pending);
        wake();
    }

    /**
     * The ids of the queries that may have inherited a deleted one's finals from an old folder, while the hub may have missed a write-off
     * or a loss. Such a query may have shown other finals of those windows.
     */
    Set<Long> unconfirmedInheritors() {
        return unconfirmedInheritors;
    }

    public Optional<Answer> finalAnswer(Span window, FinalAnswerStore finals) {
        Optional<Answer> answer = Optional.ofNullable(recentFinals.get(window))
                .or(() -> Optional.ofNullable(finals.part(plan.fingerprint(), window, 0))
                        .map(heading -> answerOf(window, heading, finals)));
        answer.ifPresent(found -> recentFinals.put(window, found));
        if (recentFinals.size() > RECENT_FINALS) {
            recentFinals.pollFirstEntry();
        }
        return answer;
    }

    /** The final answer that is stored under that heading. */
    public Answer answerOf(Span window, byte[] heading, FinalAnswerStore finals) {
        return finals.answerOf(plan, window, heading, writtenOffSites().apply(window), selection::share);
    }

    public void onNews(WindowStore.News news, Now now) {
        if (!siteSet().intersects(news.sites())) {
            return;
        }
        if (!followed.isEmpty()) {
            backlogs().forEach(backlog -> backlog.onNews(news));
        }
        long deadline = now.elapsed() + stragglerMillis;
        if (panes.isPresent()) {
            onNewsOfPanes(news, deadline);
            return;
        }
        for (Span window : news.named()) {
            if (window.start() < news.grownFrom() && pendingAnswers.get(window) instanceof PendingAnswer pending) {
                pending.onReports(news, news.unfinished(), deadline);
            }
        }
        for (PendingAnswer pending : pendingAnswers
                .tailMap(new Span(Long.MIN_VALUE, news.grownFrom()))
                .values()) {
            if (pending.window().start() >= news.grownFrom()) {
                pending.onReports(news, false, deadline);
            }
        }
    }

    private void onNewsOfPanes(WindowStore.News news, long deadline) {
        panes.orElseThrow().onNews(news);
        for (PendingAnswer pending : pendingAnswers.values()) {
            if (pending.window().end() > news.grownFrom()
                    || news.named().stream().anyMatch(pending.window()::encloses)) {
                pending.onReports(news, false, deadline);
            }
        }
    }

    /** Present if the sites report its windows by panes. */
    public Optional<PaneCache> panes() {
        return panes;
    }

    /** Whether that window, or one that it is a pane of, has yet to be opened or woken. */
    boolean hasUnopened(Span span) {
        boolean isPane =
                panes.filter(cache -> cache.paneMillis() == span.length()).isPresent();
        return queries.stream()
                .anyMatch(query -> query.hasUnopened(span)
                        || (isPane && query.windows().containing(span.start()).anyMatch(query::hasUnopened)));
    }

    /** Whether that is a pane of an open window. */
    public boolean needsPane(Span pane) {
        return panes.filter(cache -> cache.paneMillis() == pane.length()).isPresent()
                && pendingAnswers.keySet().stream().anyMatch(window -> window.encloses(pane));
    }

    public void onPaneUnattainable(Span pane) {
        if (needsPane(pane) && !panes.orElseThrow().isUnattainable(pane)) {
            panes.orElseThrow().onUnattainable(pane);
            pendingAnswers.values().forEach(PendingAnswer::touch);
        }
    }

    /** It says nothing of other windows: the site's roll-up may answer an older one that begins and ends on a minute. */
    public void onGone(String site, WindowId id) {
        Span window = id.window();
        if (id.view() != views.ownIdOf(window) && views.member().isPresent()) {
            Optional.ofNullable(pendingAnswers.get(window)).ifPresent(pending -> pending.onBundleGone(site));
            return;
        }
        onPaneUnattainable(window);
        if (restsOn(site, window) && pendingAnswers.get(window) instanceof PendingAnswer pending) {
            pending.inquiry().onExpiredAt(site);
            wake();
        }
    }

    /** Whether the window's answer needs that site. One that has left still reports it, and keeps nothing for it. */
    public boolean restsOn(String site, Span window) {
        return selection.find(site) instanceof FleetSite found && covers(found, window) && found.countsIn(window);
    }

    /** Closes the windows that a wrong time had opened too soon, and lets the queries begin anew from that time. */
    public void onTimeCorrected(long time) {
        // This time may be the wrong one, so the queries note which windows are unfinished before any is closed.
        queries.forEach(LiveQueryState::onTimeCorrected);
        backlogs()
                .forEach(backlog ->
                        backlog.parked().remove(time - backlog.parked().rhythm().length() + 1, Long.MAX_VALUE));
        nextStart = Long.MIN_VALUE;
        for (PendingAnswer pending : List.copyOf(pendingAnswers.values())) {
            if (pending.window().start() > time) {
                pending.drop(new AnswerReply.NotYet("that window has not begun here"));
            }
        }
    }

    /** Whether no query would still give that window's final answer. */
    public boolean hasExpired(Span window, long time) {
        return queries.stream().filter(query -> query.has(window)).allMatch(query -> query.expiresAt(window) <= time);
    }

    public boolean isTooOldToRecover(Span window, long time) {
        return queries.stream()
                .filter(query -> query.has(window))
                .allMatch(query -> query.isTooOldToRecover(window, time));
    }

    void onGivenUp(Span window) {
        queries.stream().filter(query -> query.has(window)).forEach(query -> query.giveUp(window));
    }

    /** Has the {@code AnswerScheduler} visit it in the next round. */
    void wake() {
        dueQueue.wake(this);
    }

    HubThread thread() {
        return dueQueue.thread();
    }

    void wakeAt(long elapsed) {
        dueQueue.wakeAt(this, elapsed);
    }

    public boolean isFollowed(Span window) {
        for (LiveQueryState query : followed) {
            if (query.has(window)) {
                return true;
            }
        }
        return false;
    }

    /** See {@code AnswerFollower.needsEveryPosition}. */
    public boolean isFollowedForPositions(Span window) {
        return followed.stream().anyMatch(query -> query.has(window) && query.hasFollowerOfPositions());
    }

    /** Thousands of queries may share a plan, and showing an answer concerns only those that are followed. */
    void onFollowersChanged(LiveQueryState query) {
        followed.remove(query);
        if (query.hasFollowers()) {
            followed.add(query);
        }
    }

    /** Readers of that window must go by its pending answer from now on. */
    void withdraw(Span window) {
        queries.stream()
                .filter(query -> query.has(window))
                .forEach(query -> query.answerCache().remove(window.start()));
    }

    /** The other hub has supplied that window's final answer, or has said that it has none. */
    public void onCopyEnded(Span window, boolean isCopied) {
        wake();
        if (isCopied) {
            backlogs().forEach(backlog -> backlog.forget(window));
            queries.stream().filter(query -> query.has(window)).forEach(query -> query.onCopied(window));
        }
    }

    public void onFinal(Span window) {
        newFinalsFrom = Math.min(newFinalsFrom, window.start());
    }

    /** The start of the oldest window that has become final since the hub started, or else the greatest long. */
    long newFinalsFrom() {
        return newFinalsFrom;
    }

    public void publish(AnswerVersion shown) {
        List<LiveQueryState> concerned = followed.stream()
                .filter(query -> query.has(shown.answer().window()))
                .toList();
        concerned.stream()
                .filter(query -> !query.hasRenounced(shown.answer().window())
                        && !query.withholdsFinal(shown.answer().window()))
                .forEach(query -> query.answerCache().put(shown));
        concerned.forEach(query -> query.publish(shown));
    }
}
