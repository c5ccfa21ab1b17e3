package skycube.site.ingest;

import java.io.IOException;

/** A body cannot be taken at all, so none of it is saved. The message says why, and how to mend it. */
public final class BodyException extends IOException {
    public enum Reason {
        MALFORMED,
        /** A {@link BinaryBody} cannot be saved whole. */
        NEEDS_LINES,
        TOO_LARGE,
        /** The connection failed or fell silent part of the way through. */
        BROKEN_OFF,
        /** The node has no memory to spare just now. */
        NO_ROOM,
        /** The node cannot trust its clock enough to reject a line for its time. */
        TIME_UNKNOWN
    }

    private final Reason reason;

    BodyException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    static BodyException timeUnknown(String line) {
        return new BodyException(
                Reason.TIME_UNKNOWN,
                "no two clocks of the site agree on whether the time of %s is acceptable; send the batch again"
                        .formatted(line));
    }

    public Reason reason() {
        return reason;
    }
}
