package skycube.hub.answers.windows;

import java.util.Optional;
import skycube.cube.Now;

/** The failures in a row of one kind of work on one window. Once they have lasted, the window is <em>suspended</em>. */
public final class FailureStreak {
    private static final long LASTING_MILLIS = 60_000;
    private static final long SHORTEST_PAUSE_MILLIS = 2_500;

    /** A query that fails on every window leaves thousands to be tried again. */
    private static final long LONGEST_PAUSE_MILLIS = 600_000;

    private static final int MOST_CAUSE_CHARS = 300;

    private volatile String cause = "";
    private long firstAt = Now.LONG_AGO;
    private long lengthMillis;

    /** Comes before {@link #onFailure}, from the thread on which the work failed. */
    public void noteCause(RuntimeException failure) {
        String text = failure.toString();
        cause = text.substring(0, Math.min(text.length(), MOST_CAUSE_CHARS));
    }

    /** Returns how long to wait before the next try. */
    long onFailure(Now now) {
        firstAt = firstAt == Now.LONG_AGO ? now.elapsed() : firstAt;
        lengthMillis = now.since(firstAt);
        return Math.clamp(lengthMillis - LASTING_MILLIS, SHORTEST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS);
    }

    void end() {
        firstAt = Now.LONG_AGO;
        lengthMillis = 0;
    }

    /** The cause of the last failure, if they have lasted. */
    Optional<String> lastingCause() {
        return lengthMillis >= LASTING_MILLIS ? Optional.of(cause) : Optional.empty();
    }
}
