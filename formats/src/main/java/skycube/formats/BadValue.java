package skycube.formats;

/** A line has the right layout, but one of its values cannot be read. The message quotes nothing of the line. */
final class BadValue extends RuntimeException {
    BadValue(String reason) {
        super(reason, null, false, false);
    }
}
