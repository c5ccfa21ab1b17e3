package skycube.hub.answers.stored;

import org.jspecify.annotations.Nullable;

/** A final answer was deleted while somebody was reading it. */
public final class ExpiredFinalException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    ExpiredFinalException() {
        super("the answer has expired");
    }

    static <T> T unlessNull(@Nullable T stored) {
        if (stored == null) {
            throw new ExpiredFinalException();
        }
        return stored;
    }
}
