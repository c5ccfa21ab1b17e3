package skycube.formats;

/** The definition of a format is wrong. The message says how. */
public final class FormatException extends IllegalArgumentException {
    FormatException(String message) {
        super("the format is wrong: " + message);
    }
}
