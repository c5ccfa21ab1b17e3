package skycube.hub.model;

/** How the deletion of a standing query ended. */
public enum DeletionResult {
    DELETED,
    UNKNOWN,
    UNCONFIRMED,
    /** The client may not delete that query. Nothing was changed. */
    FORBIDDEN,

    /** Another query reads its answers. Nothing was changed. */
    READ_BY_ANOTHER,
    /** It came without an id, and may repeat the deletion of another query of that name. Nothing was changed. */
    AMBIGUOUS
}
