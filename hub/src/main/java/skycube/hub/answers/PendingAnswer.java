package skycube.hub.answers;

import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.answers.PublishDelay.LinkConditions;
import skycube.hub.asks.DecidingGroups.Blur;
import skycube.hub.asks.OpenWindowSteering.Haste;
import skycube.hub.asks.SteeringChangeFilter;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.AnswerReply;
import skycube.wire.FreshnessBudget;
import skycube.wire.OrderMessage.Ask;

/**
 * One window of one plan, until its answer is final. Its parts each have their own states: {@link EvaluationSchedule} for the
 * work on it, {@link OpenAnswer} for its readers, {@link PeerFinalInquiry} for the other hub, and {@link MergeProgress} for a merge on
 * disk. This class has the events that concern several of them.
 */
final class PendingAnswer {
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
    private final SteeringChangeFilter steering = new SteeringChangeFilter();
    private Haste haste = Haste.NONE;

    /** Whether its last evaluation came too early to be final. */
    private boolean isFinalDeferred;

    /** False if its last evaluation since the hub woke named no site as missing whose frames are coming. */
    private boolean mayLackReports = true;

    /** Whether nobody needs its news for now, so that more of the same does not wake its plan. */
    private boolean isDormant;

    /** Whether it was open here before its end, so that the sites probably follow it. */
    private boolean wasSeenRunning;

    /** Whether its next evaluation goes by the whole window, although its plan has panes. */
    private boolean isWholeNext;

    PendingAnswer(SharedPlan sharedPlan, Span window) {
        this.sharedPlan = sharedPlan;
        this.window = window;
        inquiry = new PeerFinalInquiry(sharedPlan.wasChangedAfter(window));
    }

    SharedPlan sharedPlan() {
        return sharedPlan;
    }

    Span window() {
        return window;
    }

    WindowId windowId() {
        return new WindowId(sharedPlan.view(window), window);
    }

    WindowId mergedWindowId() {
        return sharedPlan.mergedWindowId(window);
    }

    EvaluationSchedule schedule() {
        return schedule;
    }

    OpenAnswer answer() {
        return answer;
    }

    MissedFrames missedFrames() {
        return missedFrames;
    }

    MergeProgress merge() {
        return merge;
    }

    PeerFinalInquiry inquiry() {
        return inquiry;
    }

    SiteAsks asks() {
        return asks;
    }

    Haste haste() {
        return haste;
    }

    SteeringChangeFilter steering() {
        return steering;
    }

    /** False once it is final, given up, or no longer asked. */
    boolean isOpen() {
        return sharedPlan.pendingAnswers().get(window) == this;
    }

    boolean isFollowed() {
        return sharedPlan.isFollowed(window);
    }

    /** Whether somebody follows it, or has lately read it. */
    boolean isWatched(Now now) {
        return isFollowed() || answer.isRead(now) || missedFrames.isSharpened(now);
    }

    void setDormant(boolean isUnneeded) {
        isDormant = isUnneeded;
    }

    boolean wasSeenRunning() {
        return wasSeenRunning;
    }

    void onSeenRunning() {
        wasSeenRunning = true;
    }

    boolean isFinalDeferred() {
        return isFinalDeferred;
    }

    void setFinalDeferred(boolean isDeferred) {
        isFinalDeferred = isDeferred;
    }

    boolean mayLackReports() {
        return mayLackReports;
    }

    void setMayLackReports(boolean isLacking) {
        mayLackReports = isLacking;
    }

    /** The failure that has long kept it from becoming final, if there is one. The sites then keep nothing for it. */
    Optional<String> suspension() {
        return schedule.failures().lastingCause().or(merge.failures()::lastingCause);
    }

    CompletableFuture<AnswerReply> read(@Nullable AnswerProvenance after, Now now) {
        sharedPlan.wake();
        return schedule.failures().lastingCause().isPresent()
                ? CompletableFuture.completedFuture(EVALUATION_FAILED)
                : answer.read(after, now);
    }

    /** Something has changed that its answer depends on. */
    void touch() {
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
                    answer.isHeld() ? EvaluationSchedule.Urgency.REPLIES : EvaluationSchedule.Urgency.ANSWER));
        }
    }

    /** See {@link SiteChangeDetector}. A site that owes the window nothing more makes no difference to it. */
    void onChangeOf(BitSet sites) {
        if (schedule.isEvaluating() || asks.sites().intersects(sites)) {
            touch();
        }
    }

    /** @param wanted by site */
    void want(Map<String, Ask> wanted, Haste wantedHaste, Now now) {
        sharedPlan.wake();
        haste = wantedHaste;
        schedule.onAsked(wanted.values().stream().anyMatch(ask -> !ask.ranges().isEmpty()));
        asks = asks.replacedBy(wanted, sharedPlan.siteNumbers(), now);
    }

    /** A site has declined an ask. The asks are void until the next evaluation, so that the other sites' refusals do not count again. */
    void onDeclined() {
        merge.onDeclined();
        asks = asks.withoutAsks();
        touch();
    }

    /** The next evaluation waits for the sites that still owe the window something, if they are in reach. */
    void expectSitesOf(WindowSites roll) {
        asks = asks.alsoOwedBy(roll.open().numbers());
        var expected = (BitSet) asks.sites().clone();
        expected.andNot(sharedPlan.siteNumbers().setOf(roll.unreachable().stream()));
        schedule.expect(expected);
    }

    /** Its evaluation could not begin, or its result is of no use. It is queued again. */
    void postpone() {
        schedule.onDiscarded();
        sharedPlan.wake();
    }

    /** Its panes cannot make it final, so after this evaluation there is one that asks the sites for the whole window. */
    void evaluateWholeNext() {
        isWholeNext = true;
        touch();
    }

    /** Call it once for each evaluation. */
    boolean takeTurnForPanes() {
        boolean isByPanes = sharedPlan.panes().isPresent() && !isWholeNext;
        isWholeNext = false;
        return isByPanes;
    }

    /** Nobody reads it, so its evaluation has only found what to ask of the sites. */
    void onLeftUnmade(Now now) {
        endEvaluation(0, now);
        answer.forget();
    }

    /** A site is back from an outage, and has yet to send some of the window's panes. Readers keep the last answer, if there is one. */
    void onAwaitingPanes(Now now) {
        onAwaitingStore(0, now);
        close(new AnswerReply.NotYet("a site that was away has yet to send some of that window"));
    }

    /** That evaluation has used up any news of its panes, so they are looked at again in a while, or at once for a reader. */
    void onWholeEvaluated(long workMillis, Now now) {
        endEvaluation(workMillis, now);
        schedule.onChangeAt(now.elapsed() + (answer.hasReaders() ? 0 : FreshnessBudget.EVALUATION_GAP_MILLIS));
    }

    /** Without the frames behind a revision, only exact totals are sure not to regress from it. */
    void sharpen(Now now) {
        if (!missedFrames.isSharpened(now)) {
            missedFrames.sharpen(now);
            touch();
        }
    }

    /** Lets go of its answer. Asks that take more than that go too, and are made again by the next evaluation. */
    void evict(Now now) {
        if (asks.nameBytes() > answer.keptBytes(AnswerVersion::memoryBytes)) {
            want(Map.of(), haste, now);
            touch();
        }
        answer.evict(now);
    }

    void poll(Now now) {
        if (merge.resumeIfDue(now)) {
            touch();
        }
        answer.poll(now);
    }

    /** @param workMillis about how long it took */
    void onEvaluated(
            AnswerVersion result, WindowSites roll, Blur blur, LinkConditions links, long workMillis, Now now) {
        endEvaluation(workMillis, now);
        answer.offer(result, roll, blur, links, now);
    }

    /** It was evaluated, but the result must not be shown, for that reason. */
    void onKeptBack(String reason, long workMillis, Now now) {
        endEvaluation(workMillis, now);
        answer.keepBack(reason);
    }

    void onObjectionEnded(Now now) {
        answer.serveLastAnswer(now);
        touch();
    }

    /** Readers have the answer before the final one while that is claimed and stored. */
    void onAwaitingStore(long workMillis, Now now) {
        endEvaluation(workMillis, now);
        answer.serveLastAnswer(now);
    }

    /** There is no answer that readers may have before the final one, for that reason. */
    void onAnswerWithheld(String reason, Now now) {
        endEvaluation(schedule.workMillis(), now);
        answer.evict(now);
        close(new AnswerReply.NotYet(reason));
    }

    /** The window stays open. It is evaluated again after a pause, and the other hub may supply its final answer. */
    void onEvaluationFailed(Now now) {
        schedule.onFailed(now);
        close(EVALUATION_FAILED);
    }

    /** Nothing that was learnt before the hub's pause may be shown, and the other hub is asked anew. */
    void onHubResumed() {
        answer.forget();
        schedule.onHubResumed();
        mayLackReports = true;
        askPeerAnew();
    }

    void onPeerLacksFinal() {
        sharedPlan.wake();
        if (inquiry.onDenied()) {
            touch();
        }
    }

    void onFleetChanged() {
        inquiry.onFleetChanged(sharedPlan.wasChangedAfter(window), site -> sharedPlan.restsOn(site, window));
        asks = SiteAsks.NONE;
        merge.failures().end();
        askPeerAnew();
    }

    void askPeerAnew() {
        inquiry.startOver();
        touch();
    }

    void closeWith(AnswerVersion finalAnswer) {
        sharedPlan.wake();
        answer.dismissReaders(after -> finalAnswer.asFinalAfter(after.orElse(null)));
    }

    void close(AnswerReply outcome) {
        sharedPlan.wake();
        answer.dismissReaders(_ -> outcome);
    }

    private void endEvaluation(long workMillis, Now now) {
        schedule.onEnded(workMillis, now);
        sharedPlan.wake();
    }
}
