package skycube.outer.hub;

import skycube.cube.Span;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.wire.QueryDefinition;

/** Gives a rule its answers without the sites that its SQL rules out, so that it neither waits for those nor counts their share. */
record RuleFollower(AnswerFollower follower, QueryDefinition rule, SiteScopes scopes, Hub hub)
        implements AnswerFollower {
    @Override
    public void onAnswer(Answer answer) {
        try {
            follower.onAnswer(scopes.narrowed(answer, rule, hub));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void onSettled(long before) {
        follower.onSettled(before);
    }

    @Override
    public void onBegin(long unfinishedFrom) {
        follower.onBegin(unfinishedFrom);
    }

    @Override
    public void onCopied(Span window) {
        follower.onCopied(window);
    }

    @Override
    public boolean needsEveryPosition() {
        return follower.needsEveryPosition();
    }

    @Override
    public void onReplaced() {
        follower.onReplaced();
    }

    @Override
    public void onEnd() {
        follower.onEnd();
    }

    @Override
    public void onDisconnect() {
        follower.onDisconnect();
    }

    @Override
    public void onFailure() {
        follower.onFailure();
    }

    @Override
    public boolean isOpen() {
        return follower.isOpen();
    }
}
