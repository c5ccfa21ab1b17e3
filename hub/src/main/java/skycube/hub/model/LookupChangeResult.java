package skycube.hub.model;

/** What a hub replies to the upload or deletion of a lookup. */
public sealed interface LookupChangeResult {
    /**
     * It is stored on two machines.
     *
     * @param hadLookup whether a lookup had that name before
     */
    record Stored(boolean hadLookup) implements LookupChangeResult {}

    /** Nothing was changed. */
    record NoRoom(String detail) implements LookupChangeResult {}

    /** It is a board, and the fleet has not confirmed this release. Nothing was changed. */
    record UpgradeUnconfirmed() implements LookupChangeResult {}

    /** No second machine confirmed it in time. It may still take effect, and repeating it is safe. */
    record Unconfirmed() implements LookupChangeResult {}
}
