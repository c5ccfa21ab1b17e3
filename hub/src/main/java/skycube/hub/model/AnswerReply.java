package skycube.hub.model;

/** What a hub replies to a request for the answer of one window. */
public sealed interface AnswerReply {
    record Found(Answer answer) implements AnswerReply {}

    /** There is no such query or window. */
    record NotFound(String detail) implements AnswerReply {}

    record Expired(String detail) implements AnswerReply {}

    /** The hub has no answer yet that does not regress. Ask again. */
    record NotYet(String detail) implements AnswerReply {}
}
