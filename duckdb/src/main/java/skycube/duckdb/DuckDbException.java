package skycube.duckdb;

import java.util.OptionalInt;

/** DuckDB gave no result. The message is fit for the user who wrote the SQL. */
public final class DuckDbException extends RuntimeException {
    public enum Kind {
        /** The SQL is wrong, or fails on these rows. */
        INVALID,
        /** It passed the limit on memory or on the size of a result. */
        TOO_LARGE,
        /** It passed its time limit, or nobody waits for it any more. */
        TOO_SLOW,
        /** No child was to be had. The same SQL may succeed later. */
        UNAVAILABLE
    }

    private final Kind kind;
    private final int position;

    public DuckDbException(Kind kind, String message) {
        this(kind, message, -1);
    }

    DuckDbException(Kind kind, String message, int position) {
        super(message);
        this.kind = kind;
        this.position = position;
    }

    static DuckDbException outOfMemory(long limitBytes) {
        return new DuckDbException(Kind.TOO_LARGE, "it needs more than " + (limitBytes >> 20) + " MiB of memory");
    }

    public Kind kind() {
        return kind;
    }

    /** How many UTF-8 bytes of the SQL precede the place of the error, if DuckDB has said so. */
    public OptionalInt position() {
        return position < 0 ? OptionalInt.empty() : OptionalInt.of(position);
    }

    DuckDbException shiftedBy(int bytes) {
        return new DuckDbException(kind, String.valueOf(getMessage()), position < 0 ? -1 : position + bytes);
    }
}
