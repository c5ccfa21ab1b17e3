package skycube.hub.alerts;

import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;

/** Gives a rule the finals that were made while it did not follow its query, and ends when the replay reaches the present. */
final class MissedFinalsFollower implements AnswerFollower {
    private final RuleRunner runner;
    private final long beganAt;
    private volatile boolean hasEnded;

    MissedFinalsFollower(RuleRunner runner, long beganAt) {
        this.runner = runner;
        this.beganAt = beganAt;
    }

    @Override
    public void onAnswer(Answer answer) {
        if (answer.window().end() > beganAt) {
            runner.onReplayed(this, Long.MAX_VALUE);
            onEnd();
        } else if (answer.isFinal()) {
            runner.offer(answer);
        }
    }

    @Override
    public void onSettled(long before) {
        if (!hasEnded) {
            runner.onReplayed(this, before);
        }
    }

    @Override
    public void onCopied(Span window) {
        runner.onCopied(window);
    }

    @Override
    public void onEnd() {
        hasEnded = true;
    }

    @Override
    public void onDisconnect() {
        onEnd();
    }

    @Override
    public boolean isOpen() {
        return !hasEnded && !runner.isClosed();
    }
}
