package skycube.hub.model;

/** Takes a query's answers. It must not block. */
public interface Follower {
    /** It comes first. All windows that start before that time are final already. */
    default void onBegin(long unfinishedFrom) {}

    void onAnswer(Answer answer);

    /** The query was deleted. */
    void onEnd();

    /** The hub will send it nothing more, although the query lives on. The reader should connect again. */
    default void onDisconnect() {}

    /** Once false, the hub forgets this follower. */
    boolean isOpen();
}
