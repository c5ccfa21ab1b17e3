package skycube.outer;

import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;

/** There is no answer, although the query is sound. The message says why, and what to do. */
public final class UnansweredException extends RuntimeException {
    public enum Reason {
        /** The revision that it must come after is none of that window's. */
        INVALID,
        NOT_FOUND,
        EXPIRED,

        /** The change would leave a query unable to read another's answers. */
        CONFLICT,

        /** Asking again may help. */
        NOT_YET,
        /** The outer SQL fails on these rows, and will do so again. */
        FAILED
    }

    private final Reason reason;

    public UnansweredException(Reason reason, String detail) {
        super(detail, null, false, false);
        this.reason = reason;
    }

    /** The answer that a hub has found. If it has found none, this throws. */
    public static Answer require(AnswerReply lookup) {
        return switch (lookup) {
            case AnswerReply.Found(Answer answer) -> answer;
            case AnswerReply.NotFound(String detail) -> throw new UnansweredException(Reason.NOT_FOUND, detail);
            case AnswerReply.Expired(String detail) -> throw new UnansweredException(Reason.EXPIRED, detail);
            case AnswerReply.NotYet(String detail) -> throw new UnansweredException(Reason.NOT_YET, detail);
        };
    }

    public Reason reason() {
        return reason;
    }
}
