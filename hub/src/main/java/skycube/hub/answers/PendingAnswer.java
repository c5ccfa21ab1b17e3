package skycube.hub.answers;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.asks.Focus.Blur;
import skycube.hub.asks.Steering.Haste;
import skycube.hub.ledger.Source;
import skycube.hub.ledger.WindowId;
import skycube.hub.model.Lookup;
import skycube.wire.OrderMessage.Ask;

/** One window of one plan, until its answer is final: when to evaluate it, what was last shown, and who waits. */
final class PendingAnswer {
    /** Sites' frames come close together, and one evaluation can serve several. */
    private static final long LEAST_GAP_MILLIS = 250;
    /**
     * An evaluation is followed by a rest this many times as long, so that a costly query cannot crowd out the others.
     */
    private static final int REST_FACTOR = 4;

    private static final int TRICKLE_FACTOR = 100;
    private static final long LONGEST_GAP_MILLIS = 2_500;
    private static final long SHARPEN_MILLIS = 20_000;
    /** The first may have crossed the new version of the fleet on its way. */
    private static final int DENIALS = 2;

    private static final long FORGET_MILLIS = 30_000;
    /** A reader waits this long for an answer that is kept back, which covers the sites' next reports or a copy. */
    private static final long READER_WAIT_MILLIS = 5_000;

    private static final Lookup.NotYet EVALUATION_FAILED =
            new Lookup.NotYet("this hub failed to evaluate that window, as its log tells; ask the other hub");

    private record Reader(@Nullable Revision after, long since, CompletableFuture<Lookup> reply) {}

    private final SharedPlan sharedPlan;
    private final Span window;
    private final List<Reader> readers = new ArrayList<>();
    private final Map<String, List<Source>> lacks = new TreeMap<>();
    private final FailureStreak evaluationFailures = new FailureStreak();
    /** They are counted apart, since each new merge follows an evaluation that has succeeded. */
    private final FailureStreak mergeFailures = new FailureStreak();

    private Wants wants = Wants.NONE;
    private Haste haste = Haste.NONE;
    private @Nullable Shown shown;
    private @Nullable Shown held;
    private @Nullable PublishDelay holding;
    /** What {@link #shown} and {@link #held} cost. */
    private long shownBytes;

    private long heldBytes;
    private long shownAt;
    private boolean stale = true;
    private boolean trickled;
    private boolean evaluating;
    private long tricklesUntil = Now.LONG_AGO;
    private long restsUntil = Now.LONG_AGO;
    private long sharpensUntil = Now.LONG_AGO;
    private long awaitedAt = Now.LONG_AGO;
    private long copyAt = Now.LONG_AGO;
    /** When the pause after a failed merge ends, for as long as it lasts. */
    private long mergesFrom = Now.LONG_AGO;

    private long workMillis;
    private long evaluatedAt = Now.LONG_AGO;
    private long groupsToMerge;
    private int copies;
    private int denials;
    /** Whether the other hub could have made it final under an earlier version of the fleet. */
    private boolean needsPeersWord;
    /** Whether its last evaluation came too early to be final. */
    private boolean isFinalDeferred;

    /** Whether its claim has taken so long that readers get the exact answer before it is final. */
    private boolean isClaimOverdue;

    private boolean isBeingAssembled;
    /** Why the {@link AnswerGate} kept back the result of its last evaluation. */
    private @Nullable String objection;
    /** False if its last evaluation since the hub woke named no site as missing whose frames are coming. */
    private boolean mayLackReports = true;
    /** Whether the evaluation that is under way began before the hub was paused. */
    private boolean isEvaluationOutdated;

    /** The sites that count in the window, and have said that they no longer have it. */
    private final Set<String> expiredAt = new TreeSet<>();

    private boolean copyBeganAfterExpiry;
    private boolean lostAtPeer;
    /** When it was last seen to lack only sites that were out of reach. Their backlog is under no limit of 15 s. */
    private long arrearsAt = Now.LONG_AGO;

    PendingAnswer(SharedPlan sharedPlan, Span window) {
        this.sharedPlan = sharedPlan;
        this.window = window;
        needsPeersWord = sharedPlan.wasChangedAfter(window);
    }

    SharedPlan sharedPlan() {
        return sharedPlan;
    }

    Span window() {
        return window;
    }

    /** False once it is final, given up, or no longer asked. */
    boolean isOpen() {
        return sharedPlan.pendingAnswers().get(window) == this;
    }

    WindowId windowId() {
        return new WindowId(sharedPlan.view(window), window);
    }

    WindowId mergedWindowId() {
        return sharedPlan.mergedWindowId(window);
    }

    boolean isBeingAssembled() {
        return isBeingAssembled;
    }

    void setBeingAssembled(boolean isInHand) {
        isBeingAssembled = isInHand;
    }

    /** About what the answers that it keeps cost, and the names in its asks. */
    long keptBytes(ToLongFunction<Shown> bytesOfKeys) {
        return wants.nameBytes()
                + (shown == null ? 0 : shownBytes + bytesOfKeys.applyAsLong(shown))
                + (held == null ? 0 : heldBytes + bytesOfKeys.applyAsLong(held));
    }

    /** Lets go of its answer. Asks that take more than that go too, and are made again by the next evaluation. */
    void evict(Now now) {
        if (wants.nameBytes() > (shown == null ? 0 : shownBytes)) {
            want(Map.of(), haste, now);
            touch();
        }
        evictAnswer(now);
    }

    /** Shows the newest answer if it was held back, and then lets go of it. */
    void evictAnswer(Now now) {
        if (held != null) {
            release(now);
        }
        shown = null;
        sharedPlan.withdraw(window);
    }

    Wants wants() {
        return wants;
    }

    Haste haste() {
        return haste;
    }

    void want(Map<String, Ask> asks, Haste wanted, Now now) {
        haste = wanted;
        wants = wants.replacedBy(asks, sharedPlan.siteNumbers(), now);
    }

    /** Something has changed that its answer depends on. */
    void touch() {
        stale = true;
    }

    /** A little more of a backlog has come, which is not worth evaluating a large answer for each time. */
    void touchLightly() {
        trickled = true;
    }

    Optional<Shown> current() {
        return stale || evaluating || held != null ? Optional.empty() : Optional.ofNullable(shown);
    }

    /** Whether the answer that readers have is exact. */
    boolean wasExact() {
        return shown != null && shown.answer().exact();
    }

    boolean isDue(Now now) {
        // The replies that a held answer waits for come in a trickle too.
        boolean isUrgent = stale || (trickled && held != null);
        return !evaluating
                && ((isUrgent && now.elapsed() >= restsUntil) || (trickled && now.elapsed() >= tricklesUntil));
    }

    /** What its last evaluation took, roughly. */
    long workMillis() {
        return workMillis;
    }

    long evaluatedAt() {
        return evaluatedAt;
    }

    /** Whether it has been seen to lack only sites that were out of reach. */
    boolean isInArrears() {
        return arrearsAt != Now.LONG_AGO;
    }

    boolean isEvaluating() {
        return evaluating;
    }

    boolean isHeld() {
        return held != null;
    }

    boolean isRunningOut(Now now) {
        return shown != null && PublishDelay.isRunningOut(shown.staleSince(), now);
    }

    boolean hasReaders() {
        return !readers.isEmpty();
    }

    boolean isSharpened(Now now) {
        return now.elapsed() < sharpensUntil;
    }

    void onEvaluating() {
        stale = false;
        trickled = false;
        evaluating = true;
        isEvaluationOutdated = false;
    }

    /** Nothing that was learnt before the hub's pause may be shown, and the other hub is asked anew. */
    void onHubResumed() {
        forgetAnswers();
        isEvaluationOutdated = true;
        mayLackReports = true;
        askPeerAnew();
    }

    boolean isEvaluationOutdated() {
        return isEvaluationOutdated;
    }

    boolean mayLackReports() {
        return mayLackReports;
    }

    void setMayLackReports(boolean isLacking) {
        mayLackReports = isLacking;
    }

    /** It was evaluated, but the result must not be shown, for that reason. */
    void onKeptBack(String reason, long workMillis, Now now) {
        rest(workMillis, now);
        forgetAnswers();
        objection = reason;
    }

    /** Readers have the answer before the final one while that is claimed and stored. */
    void onAwaitingStore(long workMillis, Now now) {
        rest(workMillis, now);
        objection = null;
        if (shown != null) {
            serveReaders(shown, now);
        }
    }

    boolean isKeptBack() {
        return objection != null;
    }

    void onObjectionEnded() {
        objection = null;
        stale = true;
    }

    void onEvaluationDiscarded() {
        evaluating = false;
        stale = true;
    }

    /** The window stays open. It is evaluated again after a pause, and the other hub may supply its final answer. */
    void onEvaluationFailed(Now now) {
        onEvaluationDiscarded();
        restsUntil = now.elapsed() + evaluationFailures.onFailure(now);
        tricklesUntil = restsUntil;
        close(EVALUATION_FAILED);
    }

    /** Its open answer can still be read. The merge is tried again after a pause. */
    void onMergeFailed(Now now) {
        mergesFrom = now.elapsed() + mergeFailures.onFailure(now);
    }

    boolean isMergePaused() {
        return mergesFrom != Now.LONG_AGO;
    }

    /** About how many groups must be merged on disk for its final answer; 0 if it needs no merge. */
    long groupsToMerge() {
        return groupsToMerge;
    }

    void setGroupsToMerge(long groups) {
        groupsToMerge = groups;
    }

    FailureStreak evaluationFailures() {
        return evaluationFailures;
    }

    FailureStreak mergeFailures() {
        return mergeFailures;
    }

    /** The failure that has long kept it from becoming final, if there is one. The sites then keep nothing for it. */
    Optional<String> suspension() {
        return evaluationFailures.lastingCause().or(mergeFailures::lastingCause);
    }

    /** There is no answer that readers may have before the final one, for that reason. */
    void onAnswerWithheld(String reason, Now now) {
        rest(workMillis, now);
        evictAnswer(now);
        close(new Lookup.NotYet(reason));
    }

    /** @param workMillis about how long it took */
    void onEvaluated(Shown result, Evaluation.Roll roll, Blur blur, boolean isBehindBacklog, long workMillis, Now now) {
        rest(workMillis, now);
        objection = null;
        if (roll.hasOpenReportAfter(arrearsAt)) {
            arrearsAt = Now.LONG_AGO;
        }
        if (holding == null) {
            long staleSince = shown == null ? Now.LONG_AGO : shown.staleSince();
            holding = new PublishDelay(arrearsAt == Now.LONG_AGO ? staleSince : now.elapsed(), now);
        }
        if (roll.isSettled() && !roll.unreachable().isEmpty()) {
            arrearsAt = now.elapsed();
        }
        holding.onEvaluated(blur, held == null || !held.revision().covers(result.revision()), isBehindBacklog, now);
        Shown latest = held != null ? held : shown;
        held = latest == null ? result : result.remembering(latest);
        heldBytes = result.memoryBytes();
        // The 15 s come before narrow bounds, but the backlog of a site that has just returned is not under them.
        boolean endsDelay = shown != null
                && holding.isOutOfTime(now)
                && shown.freshness().hasNamedSites()
                && !result.freshness().hasEnded(now);
        if (endsDelay || holding.isOver(now)) {
            release(now);
        }
    }

    void poll(Now now) {
        if (isMergePaused() && now.elapsed() >= mergesFrom) {
            mergesFrom = Now.LONG_AGO;
            touch();
        }
        nameOverdueSites(now);
        while (objection != null && hasReaders() && now.since(readers.getFirst().since) >= READER_WAIT_MILLIS) {
            readers.removeFirst().reply.complete(new Lookup.NotYet(objection));
        }
        if (holding != null && (holding.isOver(now) || (shown == null && hasReaders() && holding.hasWaited(now)))) {
            release(now);
        } else if (holding != null && shown != null && holding.hasWaited(now)) {
            serveReaders(shown, now);
        }
        // In a long outage there are thousands of these, and each answer pins its window's keys.
        if (shown != null && now.since(shownAt) > FORGET_MILLIS) {
            shown = null;
        }
    }

    /** A followed answer is kept fresh, so a reader need not wait for a new one. */
    CompletableFuture<Lookup> read(@Nullable Revision after, Now now) {
        if (evaluationFailures.lastingCause().isPresent()) {
            return CompletableFuture.completedFuture(EVALUATION_FAILED);
        }
        nameOverdueSites(now);
        var reader = new Reader(after, now.elapsed(), new CompletableFuture<>());
        boolean fresh = current().isPresent() || sharedPlan.isFollowed(window);
        if (shown != null && (current().isPresent() || (fresh && shown.follows(after)))) {
            reply(reader, shown, now);
        } else {
            readers.add(reader);
            stale |= !evaluating && held == null;
        }
        return reader.reply;
    }

    /** A reader waits for an answer that follows that revision. Notes the frames that it needs, once it is covered. */
    void await(Revision after, Now now) {
        if (shown != null && !shown.follows(after)) {
            Revision owed = shown.owedOf(after);
            if (shown.revision().covers(owed)) {
                shown.revision().lacking(owed).forEach(lacks::putIfAbsent);
                awaitedAt = now.elapsed();
            }
        }
    }

    /** By site, the frames that readers have lately waited for. The caller removes those that are no longer missed. */
    Map<String, List<Source>> lacks(Now now) {
        if (now.since(awaitedAt) > SHARPEN_MILLIS) {
            lacks.clear();
        }
        return lacks;
    }

    /** Without the frames behind a revision, only exact totals are sure not to regress from it. */
    void sharpen(Now now) {
        if (!isSharpened(now)) {
            sharpensUntil = now.elapsed() + SHARPEN_MILLIS;
            stale = true;
        }
    }

    /** Whether it is time to see if the other hub has the final answer. The pauses between tries double. */
    boolean isCopyDue(Now now) {
        return now.elapsed() >= copyAt;
    }

    boolean wasCopyTried() {
        return copies > 0;
    }

    void onCopyTried(Now now) {
        copyBeganAfterExpiry = isExpiredAtSite();
        copyAt = now.elapsed() + (10_000L << Math.min(copies++, 5));
    }

    void onPeerLacksFinal() {
        stale |= ++denials == DENIALS;
        copyAt = isUnsettledAtPeer() ? Now.LONG_AGO : copyAt;
        lostAtPeer = copyBeganAfterExpiry;
    }

    /** Only the other hub can supply the final answer now, so it is asked again without a pause. */
    void onExpiredAt(String site) {
        if (expiredAt.add(site) && expiredAt.size() == 1) {
            copies = 0;
            copyAt = Now.LONG_AGO;
        }
    }

    Set<String> expiredAt() {
        return Set.copyOf(expiredAt);
    }

    boolean isExpiredAtSite() {
        return !expiredAt.isEmpty();
    }

    /**
     * Whether the other hub has said that it lacks the final answer, when asked after a site let the window go. A copy
     * that timed out says nothing, and an earlier denial may be out of date.
     */
    boolean isLostAtPeer() {
        return lostAtPeer;
    }

    boolean wasDeniedByPeer() {
        return denials > 0;
    }

    boolean awaitsPeer() {
        return isExpiredAtSite() || isUnsettledAtPeer();
    }

    boolean needsPeersWord() {
        return needsPeersWord;
    }

    /** Whether the other hub may still turn out to have a final answer from an earlier version of the fleet. */
    boolean isUnsettledAtPeer() {
        return needsPeersWord && denials < DENIALS;
    }

    boolean isFinalDeferred() {
        return isFinalDeferred;
    }

    void setFinalDeferred(boolean isDeferred) {
        isFinalDeferred = isDeferred;
    }

    boolean isClaimOverdue() {
        return isClaimOverdue;
    }

    void setClaimOverdue(boolean isOverdue) {
        isClaimOverdue = isOverdue;
    }

    void onFleetChanged() {
        needsPeersWord = sharedPlan.wasChangedAfter(window);
        expiredAt.removeIf(site -> !sharedPlan.restsOn(site, window));
        copyBeganAfterExpiry = false;
        lostAtPeer = false;
        wants = Wants.NONE;
        mergeFailures.end();
        askPeerAnew();
    }

    void closeWith(Shown finalAnswer) {
        readers.forEach(reader -> reader.reply.complete(finalAnswer.asFinalAfter(reader.after)));
        readers.clear();
    }

    void close(Lookup outcome) {
        readers.forEach(reader -> reader.reply.complete(outcome));
        readers.clear();
    }

    void askPeerAnew() {
        denials = 0;
        copies = 0;
        copyAt = Now.LONG_AGO;
        stale = true;
    }

    private void forgetAnswers() {
        shown = null;
        held = null;
        holding = null;
    }

    private void rest(long workMillis, Now now) {
        evaluationFailures.end();
        evaluating = false;
        this.workMillis = workMillis;
        evaluatedAt = now.elapsed();
        restsUntil = now.elapsed() + Math.clamp(REST_FACTOR * workMillis, LEAST_GAP_MILLIS, LONGEST_GAP_MILLIS);
        tricklesUntil = now.elapsed() + Math.clamp(TRICKLE_FACTOR * workMillis, LEAST_GAP_MILLIS, FORGET_MILLIS / 2);
    }

    /** An answer that has grown too old makes way for the one that is held, or else says so. */
    private void nameOverdueSites(Now now) {
        if (shown == null || !shown.freshness().hasEnded(now)) {
            return;
        }
        if (held != null) {
            release(now);
        } else {
            shown = shown.asOf(now);
            sharedPlan.publish(shown);
        }
    }

    private void release(Now now) {
        Shown result = requireNonNull(held).asOf(now);
        shown = result;
        shownBytes = heldBytes;
        held = null;
        holding = null;
        shownAt = now.elapsed();
        sharedPlan.publish(result);
        serveReaders(result, now);
    }

    private void serveReaders(Shown result, Now now) {
        List<Reader> waiting = List.copyOf(readers);
        readers.clear();
        waiting.forEach(reader -> reply(reader, result, now));
    }

    private void reply(Reader reader, Shown result, Now now) {
        if (result.follows(reader.after)) {
            reader.reply.complete(new Lookup.Found(result.answer()));
        } else {
            await(requireNonNull(reader.after), now);
            reader.reply.complete(new Lookup.NotYet("this hub has not yet caught up with that revision"));
        }
    }
}
