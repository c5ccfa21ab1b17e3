package skycube.hub.model;

import skycube.cube.Span;

/** Takes a query's answers. It must not block. */
public interface AnswerFollower {
    /**
     * The follower has been given every final answer that it is owed of the windows that start before that time, so it would
     * miss none if it followed anew from there, at either hub. The time never falls.
     */
    default void onSettled(long before) {}

    /** It comes before any answer. All windows that start before that time are final already. */
    default void onBegin(long unfinishedFrom) {}

    /** The window's final answer, which follows, was copied from the other hub and not made here. */
    default void onCopied(Span window) {}

    void onAnswer(Answer answer);

    /**
     * Whether it needs a new revision when only a site's position has grown, and no total has. If no follower does, the windows that a
     * silent producer holds are parked between changes of their totals.
     */
    default boolean needsEveryPosition() {
        return true;
    }

    /** The definition that it follows has been given an end, or an earlier one. The hub's thread calls it, with the catalog up to date. */
    default void onReplaced() {}

    /** The query was deleted. */
    void onEnd();

    /** The hub will send it nothing more, although the query lives on. The reader should connect again. */
    default void onDisconnect() {}

    /** As {@link #onDisconnect}, but because the hub has met an unexpected exception in this stream. */
    default void onFailure() {
        onDisconnect();
    }

    /** Once false, the hub forgets this follower. */
    boolean isOpen();
}
