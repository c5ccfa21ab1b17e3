package skycube.hub.answers.windows;

import skycube.cube.Now;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.model.AnswerFollower;

/** One stream of a query's answers, as the query sees it. */
public interface QueryFollower {
    AnswerFollower follower();

    /** Shows it a new answer, unless it must first be shown those of earlier windows. */
    void publish(AnswerVersion shown);

    /** Lets it be shown the windows that have begun by then, which may have been final before it came. */
    void extendReplay(long time);

    /** Shows it some more of what it is owed. Returns whether there may be more. */
    boolean serve(Now now);
}
