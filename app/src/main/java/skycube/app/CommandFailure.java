package skycube.app;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;

/** Trouble that the operator can mend. The command prints the message, without a stack trace, and exits. */
public class CommandFailure extends RuntimeException {
    /** The cluster said no. */
    public static final int REFUSED = 1;
    /** The arguments, the topology, the secrets or the data folder are wrong. Starting again will not help. */
    public static final int MISCONFIGURED = 2;
    /** No node could answer, a port is busy, or the clock may be wrong. Trying again may help. */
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

    /** Only a wrong path, mode or content is a mistake in the setup. A full or failing disk may pass, so a supervisor should try again. */
    public static CommandFailure ofFile(String what, IOException cause) {
        boolean isMistake = cause instanceof NoSuchFileException
                || cause instanceof AccessDeniedException
                || cause instanceof FileAlreadyExistsException
                || cause instanceof NotDirectoryException
                || cause instanceof CharacterCodingException
                // Java has no types for these two errors.
                || String.valueOf(cause.getMessage()).matches("(?s).*(Is|Not) a directory");
        return new CommandFailure(isMistake ? MISCONFIGURED : BROKEN, what + ": " + cause);
    }

    public int exitCode() {
        return exitCode;
    }
}
