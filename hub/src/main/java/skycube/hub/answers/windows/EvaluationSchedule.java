package skycube.hub.answers.windows;

import java.util.BitSet;
import skycube.cube.Now;
import skycube.wire.FreshnessBudget;

/**
 * Says when one window is next evaluated. The sites report at nearly the same moments, so it waits until all that it expects
 * have done so, and one evaluation serves a whole refresh. It waits for a straggler only briefly.
 *
 * <pre>
 * IDLE ──onQueued──► QUEUED ──onBegun──► EVALUATING ──onEnded, onFailed──► IDLE
 *                                            └──onHubResumed──► OUTDATED ──onDiscarded──► IDLE
 * </pre>
 */
public final class EvaluationSchedule {
    static final long NEVER = Long.MAX_VALUE;

    private static final long LEAST_GAP_MILLIS = 250;

    /** An evaluation is followed by a rest this many times as long, so that a costly query cannot crowd out the others. */
    private static final int REST_FACTOR = 4;

    /** A little more of a backlog is not worth evaluating a large answer for each time. */
    private static final int TRICKLE_FACTOR = 100;

    /**
     * A report that follows so long a pause begins a new round. If it completed the old one instead, each later round would end with
     * the first site of a refresh, and the sites would be steered by that site's records alone.
     */
    private static final long ROUND_GAP_MILLIS = 3_000;

    /** Who waits for the next evaluation. */
    public enum Urgency {
        /** Nobody does, so news only piles up. */
        NONE,
        /** Nobody reads the answer, but the sites are steered by it. */
        STEERING,
        /** The answer is read, or on its way to being final. */
        ANSWER,
        /** An answer is held back until the sites' replies are in. */
        REPLIES
    }

    private enum State {
        IDLE,
        QUEUED,
        EVALUATING,
        /** The evaluation that is under way began before the hub was paused, so its result must not be shown. */
        OUTDATED
    }

    private final FailureStreak failures = new FailureStreak();

    /** The sites that have reported in the present round, and those that the round is complete with. */
    private final BitSet heard = new BitSet();

    private BitSet expected = new BitSet();
    private long lastDeadline = Now.LONG_AGO;
    private State state = State.IDLE;

    /** From when on the news since the last evaluation began is worth another; {@link #NEVER} if there is none. */
    private long ripeAt = Now.LONG_AGO;

    private boolean hasTrickle;
    private boolean awaitsSplits;
    private long workMillis;
    private long evaluatedAt = Now.LONG_AGO;
    private long retryAt = Now.LONG_AGO;

    /** Something other than a site's report has changed the answer. */
    void onChange() {
        ripeAt = Now.LONG_AGO;
    }

    void onChangeAt(long elapsed) {
        ripeAt = Math.min(ripeAt, elapsed);
    }

    /** @param deadline until when the other sites' reports are waited for */
    void onReports(BitSet sites, long deadline) {
        if (deadline - lastDeadline > ROUND_GAP_MILLIS) {
            heard.clear();
        }
        lastDeadline = deadline;
        heard.or(sites);
        ripeAt = isRoundComplete() ? Now.LONG_AGO : Math.min(ripeAt, deadline);
    }

    void onTrickle() {
        hasTrickle = true;
    }

    /** Sets the sites whose reports or replies will come next. Nobody changes the set afterwards. */
    void expect(BitSet sites) {
        expected = sites;
        ripeAt = ripeAt != NEVER && isRoundComplete() ? Now.LONG_AGO : ripeAt;
    }

    /** An exact percentile takes a few rounds of splits, one after another. Their number is bounded, so they need no least gap. */
    void onAsked(boolean isForSplits) {
        awaitsSplits = isForSplits;
    }

    /** Whether the last evaluation has ended, and nothing of weight has happened since it began. */
    boolean isCurrent() {
        return !isEvaluating() && ripeAt == NEVER;
    }

    /** Whether it has no news at all, and no evaluation is queued or under way. */
    boolean isAtRest() {
        return state == State.IDLE && !hasNews();
    }

    public boolean isEvaluating() {
        return state == State.EVALUATING || state == State.OUTDATED;
    }

    public boolean isOutdated() {
        return state == State.OUTDATED;
    }

    /** Whether it has news that no evaluation is about to take in. */
    public boolean hasNews() {
        return state == State.IDLE && (ripeAt != NEVER || hasTrickle);
    }

    /** The elapsed time at which the window should be queued, or {@link #NEVER}. */
    public long dueAt(Urgency urgency) {
        long rested = restedAt(REST_FACTOR, FreshnessBudget.EVALUATION_GAP_MILLIS);
        long forTrickle = hasTrickle ? restedAt(TRICKLE_FACTOR, FreshnessBudget.LIMIT_MILLIS) : NEVER;
        long forAnswer = Math.min(Math.max(ripeAt, rested), forTrickle);
        long due = switch (urgency) {
            case NONE -> NEVER;
            case STEERING -> Math.max(forAnswer, evaluatedAt + FreshnessBudget.EVALUATION_GAP_MILLIS);
            case ANSWER -> forAnswer;
            case REPLIES -> rested;
        };
        return hasNews() ? Math.max(due, retryAt) : NEVER;
    }

    public long evaluatedAt() {
        return evaluatedAt;
    }

    /** What the last evaluation took, roughly. */
    public long workMillis() {
        return workMillis;
    }

    public FailureStreak failures() {
        return failures;
    }

    public void onQueued() {
        state = State.QUEUED;
    }

    /** A round that lacks some site goes on, so that the straggler's report is shown as soon as it comes. */
    public void onBegun() {
        state = State.EVALUATING;
        ripeAt = NEVER;
        hasTrickle = false;
        if (isRoundComplete()) {
            heard.clear();
        }
    }

    void onHubResumed() {
        state = state == State.EVALUATING ? State.OUTDATED : state;
    }

    void onEnded(long tookMillis, Now now) {
        state = State.IDLE;
        failures.end();
        workMillis = tookMillis;
        evaluatedAt = now.elapsed();
    }

    void onDiscarded() {
        state = State.IDLE;
        onChange();
    }

    void onFailed(Now now) {
        retryAt = now.elapsed() + failures.onFailure(now);
        state = state == State.QUEUED ? state : State.IDLE;
        onChange();
    }

    private boolean isRoundComplete() {
        for (int site = expected.nextSetBit(0); site >= 0; site = expected.nextSetBit(heard.nextClearBit(site))) {
            if (!heard.get(site)) {
                return false;
            }
        }
        return true;
    }

    private long restedAt(int factor, long longestMillis) {
        return evaluatedAt + Math.clamp(factor * workMillis, awaitsSplits ? 0 : LEAST_GAP_MILLIS, longestMillis);
    }
}
