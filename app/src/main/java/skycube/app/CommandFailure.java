package skycube.app;

/** Trouble that the operator can mend. The command prints the message, without a stack trace, and exits. */
public class CommandFailure extends RuntimeException {
    /** The cluster said no. */
    public static final int REFUSED = 1;
    /** The arguments, the topology, the secrets or the data folder are wrong. Starting again will not help. */
    public static final int MISCONFIGURED = 2;
    /** No node could answer. Trying again may help. */
    public static final int UNAVAILABLE = 3;
    /** There is an answer, but it lacks sites or precision. */
    public static final int NOT_FINAL = 4;
    /** An invariant broke or a disk failed. */
    public static final int BROKEN = 70;

    private final int exitCode;

    public CommandFailure(String message) {
        this(MISCONFIGURED, message);
    }

    public CommandFailure(int exitCode, String message) {
        super(message);
        this.exitCode = exitCode;
    }

    public int exitCode() {
        return exitCode;
    }
}
