package skycube.wire;

/** An elapsed time that is known only to lie between two others, as when a process stood still while a message reached it. */
public record Moment(long earliest, long latest) {
    public static Moment exactly(long elapsed) {
        return new Moment(elapsed, elapsed);
    }

    /** The moment that came from {@code millis} to {@code millis + doubtMillis} before this one. */
    public Moment minus(long millis, long doubtMillis) {
        return new Moment(earliest - millis - doubtMillis, latest - millis);
    }
}
