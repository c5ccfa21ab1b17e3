package skycube.postgres.protocol;

/** A refusal that is sent to the client. The message says what was wrong and how to mend it. */
public final class PostgresError extends RuntimeException {
    private final SqlState state;

    PostgresError(SqlState state, String message) {
        super(message, null, false, false);
        this.state = state;
    }

    public SqlState state() {
        return state;
    }
}
