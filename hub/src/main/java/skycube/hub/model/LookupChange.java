package skycube.hub.model;

/** What a hub replies to the upload or deletion of a lookup. */
public sealed interface LookupChange {
    /**
     * It is stored on two machines.
     *
     * @param hadLookup whether a lookup had that name before
     */
    record Stored(boolean hadLookup) implements LookupChange {}

    /** Nothing was changed. */
    record NoRoom(String detail) implements LookupChange {}

    /** No second machine confirmed it in time. It may still take effect, and repeating it is safe. */
    record Unconfirmed() implements LookupChange {}
}
