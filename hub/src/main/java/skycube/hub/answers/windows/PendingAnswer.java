package skycube.hub.answers.windows;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.answers.policy.Hold;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.policy.ShowPolicy;
import skycube.hub.answers.policy.SiteReach;
import skycube.hub.answers.policy.WindowFacts;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.windows.PublishDelay.LinkConditions;
import skycube.hub.asks.DecidingGroups.Blur;
import skycube.hub.asks.OpenWindowSteering.Haste;
import skycube.hub.asks.RankSearches;
import skycube.hub.asks.SteeringChangeFilter;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.wire.FleetSite;
import skycube.wire.FreshnessBudget;
import skycube.wire.OrderMessage.Ask;

/**
 * Owns the life of one window of one plan, which {@link WindowState} lists. Every event that calls for work on the window comes
 * through here and has the scheduler visit it. Its parts are {@link EvaluationSchedule} for that work, {@link OpenAnswer} for its
 * readers, {@link PeerFinalInquiry} for the other hub, and {@link MergeProgress} for a merge on disk.
 */
public final class PendingAnswer implements WindowFacts {
    private static final AnswerReply.NotYet EVALUATION_FAILED =
            new AnswerReply.NotYet("this hub failed to evaluate that window, as its log tells; ask the other hub");

    private final SharedPlan sharedPlan;
    private final Span window;
    private final EvaluationSchedule schedule = new EvaluationSchedule();
    private final OpenAnswer answer = new OpenAnswer(this);
    private final MissedFrames missedFrames = new MissedFrames();
    private final MergeProgress merge = new MergeProgress();
    private final PeerFinalInquiry inquiry;
    private SiteAsks asks = SiteAsks.NONE;
    private RankSearches ranks = RankSearches.NONE;
    private Set<String> withoutBundle = Set.of();
    private final SteeringChangeFilter steering = new SteeringChangeFilter();
    private Haste haste = Haste.NONE;

    private WindowState state = WindowState.OPEN;

    private boolean mayLackReports = true;

    /** Whether nobody needs its news for now, so that more of the same does not wake its plan. */
    private boolean isDormant;

    /** Whether it was open here before its end, so that the sites probably follow it. */
    private boolean wasSeenRunning;

    /** Whether its next evaluation goes by the whole window, although its plan has panes. */
    private boolean isWholeNext;

    /** Whether it was opened from its {@link WindowBacklog}, and has not stalled since. */
    private boolean isWaking;

    PendingAnswer(SharedPlan sharedPlan, Span window) {
        this.sharedPlan = sharedPlan;
        this.window = window;
        inquiry = new PeerFinalInquiry(sharedPlan.wasChangedAfter(window));
    }

    public SharedPlan sharedPlan() {
        return sharedPlan;
    }

    @Override
    public Span window() {
        return window;
    }

    @Override
    public boolean usesRegion() {
        return sharedPlan.plan().usesRegion();
    }

    @Override
    public List<FleetSite> sites() {
        return sharedPlan.sitesIn(window);
    }

    @Override
    public boolean restsOn(String site) {
        return sharedPlan.restsOn(site, window);
    }

    @Override
    public boolean wasAskedBefore(long time) {
        return sharedPlan.wasAskedBefore(window, time);
    }

    @Override
    public boolean isContested() {
        return sharedPlan.isContested(window);
    }

    public WindowId windowId() {
        return new WindowId(sharedPlan.view(window), window);
    }

    /** The same as {@link #windowId}, unless it is answered from a bundle. */
    public WindowId ownWindowId() {
        return new WindowId(sharedPlan.reportedViews().ownIdOf(window), window);
    }

    public boolean isBundled() {
        return sharedPlan.view(window) != sharedPlan.reportedViews().ownIdOf(window);
    }

    /** The view for which to ask that site. */
    public long viewAt(String site) {
        return (withoutBundle.contains(site) ? ownWindowId() : windowId()).view();
    }

    /** The site has let the window's records go before it knew of the bundle. It may have kept the totals of the plan's own view. */
    void onBundleGone(String site) {
        withoutBundle = Stream.concat(withoutBundle.stream(), Stream.of(site)).collect(Collectors.toSet());
        touch();
    }

    public WindowId mergedWindowId() {
        return sharedPlan.mergedWindowId(window);
    }

    public EvaluationSchedule schedule() {
        return schedule;
    }

    public OpenAnswer answer() {
        return answer;
    }

    public MissedFrames missedFrames() {
        return missedFrames;
    }

    public MergeProgress merge() {
        return merge;
    }

    @Override
    public PeerFinalInquiry inquiry() {
        return inquiry;
    }

    public SiteAsks asks() {
        return asks;
    }

    /** Those of the last evaluation, unless the next has begun. */
    public RankSearches rankSearches() {
        return ranks;
    }

    /** An evaluation that fails may leave them halfway through a round, so only one that succeeds gives them back. */
    public RankSearches takeRankSearches() {
        RankSearches taken = ranks;
        ranks = RankSearches.NONE;
        return taken;
    }

    public void keep(RankSearches searches) {
        ranks = searches;
    }

    public Haste haste() {
        return haste;
    }

    public SteeringChangeFilter steering() {
        return steering;
    }

    WindowState state() {
        return state;
    }

    /** False once it is final, given up, parked, or no longer asked. */
    public boolean isOpen() {
        return state.isWaiting();
    }

    public boolean isFollowed() {
        return sharedPlan.isFollowed(window);
    }

    /** Whether somebody follows it, or has lately read it. */
    public boolean isWatched(Now now) {
        return isFollowed() || answer.isRead(now) || missedFrames.isSharpened(now);
    }

    public void setDormant(boolean isUnneeded) {
        isDormant = isUnneeded;
    }

    public boolean isWaking() {
        return isWaking && isOpen();
    }

    public void setWaking(boolean isWoken) {
        isWaking = isWoken;
    }

    /** Whether its last evaluation has been acted on and shown, and the hub has nothing else to do for it. */
    public boolean isAtRest() {
        return schedule.isAtRest()
                && !awaitsKnowledge()
                && !answer.isDelayed()
                && !answer.hasReaders()
                && !merge.isPaused()
                && !merge.isUnderWay();
    }

    public boolean wasSeenRunning() {
        return wasSeenRunning;
    }

    public void onSeenRunning() {
        wasSeenRunning = true;
    }

    @Override
    public boolean mayLackReports() {
        return mayLackReports;
    }

    /** The failure that has long kept it from becoming final, if there is one. The sites then keep nothing for it. */
    public Optional<String> suspension() {
        return schedule.failures().lastingCause().or(merge.failures()::lastingCause);
    }

    public CompletableFuture<AnswerReply> read(@Nullable AnswerProvenance after, Now now) {
        sharedPlan.wake();
        return schedule.failures().lastingCause().isPresent()
                ? CompletableFuture.completedFuture(EVALUATION_FAILED)
                : answer.read(after, now);
    }

    /** Its answer may have been made while the sites reported less than a reader is promised. */
    void onFirstReader() {
        if (answer.isMade()) {
            answer.forget();
            touch();
        }
    }

    /** Something has changed that its answer depends on. */
    public void touch() {
        schedule.onChange();
        sharedPlan.wake();
    }

    /**
     * @param isTrickle whether they bring only a little more of a backlog
     * @param deadline until when the other sites' reports are waited for
     */
    void onReports(WindowStore.News news, boolean isTrickle, long deadline) {
        if (isTrickle) {
            schedule.onTrickle();
        } else {
            schedule.onReports(news.sites(), deadline);
        }
        if (!isDormant || news.hasStatuses()) {
            sharedPlan.wakeAt(schedule.dueAt(
                    answer.isDelayed() ? EvaluationSchedule.Urgency.REPLIES : EvaluationSchedule.Urgency.ANSWER));
        }
    }

    /** See {@code SiteChangeDetector}. A site that owes the window nothing more makes no difference to it. */
    public void onChangeOf(BitSet sites) {
        if (schedule.isEvaluating() || asks.sites().intersects(sites)) {
            touch();
        }
    }

    /** @param wanted by site */
    public void want(Map<String, Ask> wanted, Haste wantedHaste, Now now) {
        sharedPlan.wake();
        haste = wantedHaste;
        schedule.onAsked(wanted.values().stream().anyMatch(Ask::isForPercentiles));
        asks = asks.replacedBy(wanted, sharedPlan.siteNumbers(), now);
    }

    /** A site has declined an ask. The asks are void until the next evaluation, so that the other sites' refusals do not count again. */
    public void onDeclined() {
        merge.onDeclined();
        asks = asks.withoutAsks();
        touch();
    }

    /** The next evaluation waits for the sites that still owe the window something, if they are in reach. */
    public void expectSitesOf(WindowSites windowSites) {
        asks = asks.alsoOwedBy(windowSites.open().numbers());
        var expected = (BitSet) asks.sites().clone();
        expected.andNot(sharedPlan.siteNumbers().setOf(windowSites.unreachable().stream()));
        schedule.expect(expected);
    }

    /** Its evaluation could not begin, or its result is of no use. It is queued again. */
    public void postpone() {
        schedule.onDiscarded();
        sharedPlan.wake();
    }

    /** Its panes cannot make it final, so after this evaluation there is one that asks the sites for the whole window. */
    public void evaluateWholeNext() {
        isWholeNext = true;
        touch();
    }

    /** Call it once for each evaluation. */
    public boolean takeTurnForPanes() {
        boolean isByPanes = sharedPlan.panes().isPresent() && !isWholeNext;
        isWholeNext = false;
        return isByPanes;
    }

    /** Nobody reads it, so its evaluation has only found what to ask of the sites. */
    public void onLeftUnmade(Now now) {
        endEvaluation(0, now);
        answer.forget();
    }

    /** That evaluation has used up any news of its panes, so they are looked at again in a while, or at once for a reader. */
    public void onWholeEvaluated(long workMillis, Now now) {
        endEvaluation(workMillis, now);
        schedule.onChangeAt(now.elapsed() + (answer.hasReaders() ? 0 : FreshnessBudget.EVALUATION_GAP_MILLIS));
    }

    /** Without the frames behind a revision, only exact totals are sure not to regress from it. */
    public void sharpen(Now now) {
        if (!missedFrames.isSharpened(now)) {
            missedFrames.sharpen(now);
            touch();
        }
    }

    /** Lets go of its answer. Asks that take more than that go too, and are made again by the next evaluation. */
    public void evict(Now now) {
        if (asks.nameBytes() > answer.keptBytes(AnswerVersion::memoryBytes)) {
            want(Map.of(), haste, now);
            touch();
        }
        ranks = RankSearches.NONE;
        answer.evict(now);
    }

    /** Ends the holds that the policy no longer upholds, and serves the readers whose wait is over. */
    public void review(HubKnowledge hub) {
        if (answer.isKeptBack() && ShowPolicy.holdOnOpenAnswer(this, hub).isEmpty()) {
            answer.serveLastAnswer(hub.now());
            touch();
        }
        if (state == WindowState.DEFERRED && ShowPolicy.knowsEnoughForFinal(this, hub)) {
            enter(WindowState.OPEN);
            touch();
        }
        if (merge.resumeIfDue(hub.now())) {
            touch();
        }
        answer.poll(hub.now());
    }

    /** Whether it has a hold that ends with {@link Hold.Until#KNOWLEDGE}, of which no event tells. */
    public boolean awaitsKnowledge() {
        return answer.isKeptBack() || state == WindowState.DEFERRED;
    }

    /** Takes what the {@link ShowPolicy} has said of its final answer. */
    public void onJudged(Optional<Hold> holdOnFinal) {
        enter(WindowState.under(holdOnFinal));
    }

    /**
     * Shows the result unless the {@link ShowPolicy} holds it. No open answer reaches a reader by another way.
     *
     * @param workMillis about how long it took
     */
    public void onEvaluated(
            AnswerVersion result,
            WindowSites windowSites,
            Blur blur,
            LinkConditions links,
            long workMillis,
            HubKnowledge hub) {
        holdOn(result, hub).ifPresentOrElse(hold -> onHeld(hold, workMillis, hub.now()), () -> {
            endEvaluation(workMillis, hub.now());
            answer.offer(result, windowSites, blur, links, hub.now());
        });
    }

    /** The result would be final, but is so large that it is stored step by step. It is not shown meanwhile. */
    public void onTooLargeToStoreAtOnce(AnswerVersion result, long workMillis, HubKnowledge hub) {
        holdOn(result, hub)
                .ifPresentOrElse(
                        hold -> onHeld(hold, workMillis, hub.now()), () -> onAwaitingStore(workMillis, hub.now()));
    }

    /** Its evaluation has ended without an answer that readers may have. They wait only for a hold that can end at any moment. */
    public void onHeld(Hold hold, long workMillis, Now now) {
        endEvaluation(workMillis, now);
        switch (hold.until()) {
            case KNOWLEDGE -> answer.keepBack(hold);
            case REPORTS, RETURN, VOTE -> {
                answer.serveLastAnswer(now);
                refuseReaders(hold.asReply());
            }
            case FINAL -> {
                answer.evict(now);
                refuseReaders(hold.asReply());
            }
        }
    }

    /** The same for a window that could not be evaluated at all. */
    public void onHeld(Hold.Reason reason, Now now) {
        onHeld(new Hold(reason), schedule.workMillis(), now);
    }

    /** Readers have the answer before the final one while that is claimed and stored. */
    public void onAwaitingStore(long workMillis, Now now) {
        asks = SiteAsks.NONE;
        if (answer.awaitsWaking()) {
            answer.forget(); // The sites have replied since, so it would be wrong to name them as missing.
        }
        endEvaluation(workMillis, now);
        answer.serveLastAnswer(now);
    }

    /** The window stays open. It is evaluated again after a pause, and the other hub may supply its final answer. */
    public void onEvaluationFailed(Now now) {
        schedule.onFailed(now);
        refuseReaders(EVALUATION_FAILED);
    }

    /** Nothing that was learnt before the hub's pause may be shown, and the other hub is asked anew. */
    public void onHubResumed() {
        answer.forget();
        schedule.onHubResumed();
        mayLackReports = true;
        askPeerAnew();
    }

    public void onPeerLacksFinal() {
        sharedPlan.wake();
        if (inquiry.onDenied()) {
            touch();
        }
    }

    public void onFleetChanged() {
        inquiry.onFleetChanged(sharedPlan.wasChangedAfter(window), site -> sharedPlan.restsOn(site, window));
        asks = SiteAsks.NONE;
        merge.failures().end();
        askPeerAnew();
    }

    public void askPeerAnew() {
        inquiry.startOver();
        touch();
    }

    /** Its final answer is stored and synced. It is read from there only if somebody waits for it. */
    public void onFinal(Supplier<Answer> stored) {
        if (end(WindowState.FINAL) && (isFollowed() || answer.hasReaders())) {
            AnswerVersion result = AnswerVersion.ofFinal(stored.get());
            sharedPlan.publish(result);
            answer.dismissReaders(after -> result.asFinalAfter(after.orElse(null)));
        }
    }

    /** Neither the sites nor the other hub can supply it. The caller syncs that verdict, and then tells the readers. */
    public void giveUp() {
        if (end(WindowState.GIVEN_UP)) {
            sharedPlan.onGivenUp(window);
        }
    }

    /** Leaves the window to its backlogs, until a site that it waits for can supply it. Returns false if one of them needs it open. */
    public boolean park(SiteReach reach) {
        List<WindowBacklog> backlogs = sharedPlan.backlogs().stream()
                .filter(backlog -> backlog.concerns(window))
                .toList();
        if (!backlogs.stream().allMatch(backlog -> backlog.hasOpenBefore(window))) {
            return false;
        }
        backlogs.forEach(backlog -> backlog.parked().add(window, asks.sites(), reach));
        sharedPlan.withdraw(window);
        return end(WindowState.PARKED);
    }

    public void drop(AnswerReply why) {
        var _ = end(WindowState.DROPPED);
        refuseReaders(why);
    }

    public void refuseReaders(AnswerReply why) {
        sharedPlan.wake();
        answer.dismissReaders(_ -> why);
    }

    private void enter(WindowState next) {
        sharedPlan.thread().check();
        state = state.then(next);
    }

    /** Returns false if its life had ended before. */
    private boolean end(WindowState last) {
        boolean wasWaiting = state.isWaiting();
        enter(last);
        sharedPlan.onEnded(this);
        return wasWaiting;
    }

    private Optional<Hold> holdOn(AnswerVersion result, HubKnowledge hub) {
        mayLackReports = hub.absence().isAwaitingNews()
                && !sharedPlan.watch().isAwaitingDemand()
                && result.asOf(hub.now()).answer().missing().stream()
                        .anyMatch(site -> hub.sites().get(site).isSpeaking());
        return ShowPolicy.holdOnOpenAnswer(this, hub);
    }

    private void endEvaluation(long workMillis, Now now) {
        schedule.onEnded(workMillis, now);
        sharedPlan.wake();
    }
}
