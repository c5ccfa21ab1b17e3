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

    /** What the query's own SQL has to do with it. */
    public enum Failure {
        NONE,
        /** It fails for as long as the window has these rows. */
        ON_THESE_ROWS,
        /** The query is suspended for another reason, and is tried again. */
        SUSPENDED
    }

    private final Reason reason;
    private final Failure failure;

    public UnansweredException(Reason reason, String detail) {
        this(reason, Failure.NONE, detail);
    }

    public UnansweredException(Reason reason, Failure failure, String detail) {
        super(detail, null, false, false);
        this.reason = reason;
        this.failure = failure;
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

    public Failure failure() {
        return failure;
    }

    public Reason reason() {
        return reason;
    }
}
