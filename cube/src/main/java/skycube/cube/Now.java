package skycube.cube;

/**
 * The time, as told to logic that may not read a clock.
 *
 * @param elapsed milliseconds since some moment in this process's life; it never jumps, so deadlines use it
 * @param wall this machine's opinion of the milliseconds since the epoch, which may be minutes wrong
 */
public record Now(long elapsed, long wall) {
    /** An elapsed time before any other, far enough from overflow to subtract. */
    public static final long LONG_AGO = Long.MIN_VALUE / 4;

    public long since(long elapsedThen) {
        return elapsed - elapsedThen;
    }
}
