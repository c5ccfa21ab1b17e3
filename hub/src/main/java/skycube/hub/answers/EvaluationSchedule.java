package skycube.hub.answers;

import skycube.cube.Now;
import skycube.wire.FreshnessBudget;

/**
 * Says when one window is next evaluated.
 *
 * <pre>
 * IDLE ──onBegun──► EVALUATING ──onEnded, onFailed──► IDLE
 *                       └──onHubResumed──► OUTDATED ──onDiscarded──► IDLE
 * </pre>
 */
final class EvaluationSchedule {
    /** Sites' frames come close together, and one evaluation can serve several. */
    private static final long LEAST_GAP_MILLIS = 250;

    /** An evaluation is followed by a rest this many times as long, so that a costly query cannot crowd out the others. */
    private static final int REST_FACTOR = 4;

    private static final int TRICKLE_FACTOR = 100;

    private enum State {
        IDLE,
        EVALUATING,
        /** The evaluation that is under way began before the hub was paused, so its result must not be shown. */
        OUTDATED
    }

    /** What has happened since the last evaluation began, from the least to the most. */
    private enum Change {
        NONE,
        /** A little more of a backlog has come, which is not worth evaluating a large answer for each time. */
        TRICKLE,
        NEWS
    }

    private final FailureStreak failures = new FailureStreak();
    private State state = State.IDLE;
    private Change change = Change.NEWS;
    private long workMillis;
    private long evaluatedAt = Now.LONG_AGO;
    private long retryAt = Now.LONG_AGO;

    void onNews() {
        change = Change.NEWS;
    }

    void onTrickle() {
        change = change == Change.NONE ? Change.TRICKLE : change;
    }

    /** Whether the last evaluation has ended, and nothing of weight has happened since it began. */
    boolean isCurrent() {
        return state == State.IDLE && change != Change.NEWS;
    }

    boolean isEvaluating() {
        return state != State.IDLE;
    }

    boolean isOutdated() {
        return state == State.OUTDATED;
    }

    /** @param awaitsReplies whether an answer is held for replies, which come in a trickle too */
    boolean isDue(boolean awaitsReplies, Now now) {
        long rest = change == Change.NEWS || awaitsReplies
                ? Math.clamp(REST_FACTOR * workMillis, LEAST_GAP_MILLIS, FreshnessBudget.EVALUATION_GAP_MILLIS)
                : Math.clamp(TRICKLE_FACTOR * workMillis, LEAST_GAP_MILLIS, FreshnessBudget.LIMIT_MILLIS);
        return state == State.IDLE && change != Change.NONE && now.elapsed() >= Math.max(evaluatedAt + rest, retryAt);
    }

    /** What the last evaluation took, roughly. */
    long workMillis() {
        return workMillis;
    }

    long evaluatedAt() {
        return evaluatedAt;
    }

    FailureStreak failures() {
        return failures;
    }

    void onBegun() {
        state = State.EVALUATING;
        change = Change.NONE;
    }

    void onHubResumed() {
        state = state == State.IDLE ? state : State.OUTDATED;
    }

    void onEnded(long tookMillis, Now now) {
        state = State.IDLE;
        failures.end();
        workMillis = tookMillis;
        evaluatedAt = now.elapsed();
    }

    void onDiscarded() {
        state = State.IDLE;
        onNews();
    }

    void onFailed(Now now) {
        retryAt = now.elapsed() + failures.onFailure(now);
        onDiscarded();
    }
}
