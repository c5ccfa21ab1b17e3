package skycube.hub.answers.reading;

import java.util.function.BooleanSupplier;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.FailureBoundary;

/** Ends one follower's stream if the follower throws, or the work for it does, so that the hub and the other followers go on. */
final class GuardedFollower implements AnswerFollower {
    private final AnswerFollower follower;
    private final String query;
    private final FailureBoundary failures;
    private boolean hasFailed;

    GuardedFollower(AnswerFollower follower, String query, FailureBoundary failures) {
        this.follower = follower;
        this.query = query;
        this.failures = failures;
    }

    /** It is false if the work fails, and once any has. */
    boolean test(BooleanSupplier work) {
        return !hasFailed && failures.confine(FailureBoundary.Kind.STREAM, query, work::getAsBoolean, this::fail);
    }

    void run(Runnable work) {
        var _ = test(() -> {
            work.run();
            return true;
        });
    }

    private boolean fail() {
        hasFailed = true;
        var _ = failures.succeeds(FailureBoundary.Kind.STREAM, query, follower::onFailure);
        return false;
    }

    @Override
    public void onSettled(long before) {
        run(() -> follower.onSettled(before));
    }

    @Override
    public void onBegin(long unfinishedFrom) {
        run(() -> follower.onBegin(unfinishedFrom));
    }

    @Override
    public void onCopied(Span window) {
        run(() -> follower.onCopied(window));
    }

    @Override
    public void onAnswer(Answer answer) {
        run(() -> follower.onAnswer(answer));
    }

    @Override
    public void onReplaced() {
        run(follower::onReplaced);
    }

    @Override
    public void onEnd() {
        run(follower::onEnd);
    }

    @Override
    public void onDisconnect() {
        run(follower::onDisconnect);
    }

    @Override
    public boolean needsEveryPosition() {
        return test(follower::needsEveryPosition);
    }

    @Override
    public boolean isOpen() {
        return test(follower::isOpen);
    }
}
