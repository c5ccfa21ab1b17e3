package skycube.hub.model;

/** What a hub replies to a request for the answer of one window. */
public sealed interface Lookup {
    record Found(Answer answer) implements Lookup {}

    /** There is no such query or window. */
    record NotFound(String detail) implements Lookup {}

    record Expired(String detail) implements Lookup {}

    /** The hub has no answer yet that does not regress. Ask again. */
    record NotYet(String detail) implements Lookup {}
}
