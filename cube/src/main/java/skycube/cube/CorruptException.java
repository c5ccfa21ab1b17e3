package skycube.cube;

/** Bytes from a disk or a link are not what their format allows. The message says where, and what was expected. */
public final class CorruptException extends RuntimeException {
    public CorruptException(String message) {
        super(message);
    }

    public CorruptException(String message, Throwable cause) {
        super(message, cause);
    }
}
