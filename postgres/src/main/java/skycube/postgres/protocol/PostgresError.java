package skycube.postgres.protocol;

/** A refusal that is sent to the client. The message says what was wrong and how to mend it. */
public final class PostgresError extends RuntimeException {
    private final SqlState state;

    private final String routine;

    PostgresError(SqlState state, String message) {
        this(state, message, "");
    }

    private PostgresError(SqlState state, String message, String routine) {
        super(message, null, false, false);
        this.routine = routine;
        this.state = state;
    }

    public SqlState state() {
        return state;
    }

    /** Drivers know this error by the routine that raises it in PostgreSQL, and then prepare the statement again. */
    public static PostgresError ofChangedColumns() {
        return new PostgresError(
                SqlState.FEATURE_NOT_SUPPORTED,
                "the statement's columns have changed; prepare it again",
                "RevalidateCachedQuery");
    }

    /** It is empty unless drivers go by it. */
    String routine() {
        return routine;
    }
}
