package skycube.lab.client;

import java.io.IOException;
import java.time.Duration;

/** Waits by the wall clock that all machines of a run share. */
public final class Wait {
    private static final long POLL_MILLIS = 200;

    public interface Condition {
        boolean holds() throws IOException, InterruptedException;
    }

    private Wait() {}

    public static void until(long millis) throws InterruptedException {
        Thread.sleep(Math.max(0, millis - System.currentTimeMillis()));
    }

    /** The first multiple of {@code stepMillis} that is not in the past. */
    public static long next(long stepMillis) {
        return Math.ceilDiv(System.currentTimeMillis(), stepMillis) * stepMillis;
    }

    /** Asks until the condition holds, taking a failure to ask as a no, and throws when its patience ends. */
    public static void until(String what, Duration patience, Condition condition)
            throws IOException, InterruptedException {
        long deadlineMillis = System.currentTimeMillis() + patience.toMillis();
        IOException lastFailure = null;
        do {
            try {
                if (condition.holds()) {
                    return;
                }
                lastFailure = null;
            } catch (IOException failure) {
                lastFailure = failure;
            }
            Thread.sleep(POLL_MILLIS);
        } while (System.currentTimeMillis() < deadlineMillis);
        throw new IOException(
                "waited %d s in vain for %s%s"
                        .formatted(patience.toSeconds(), what, lastFailure == null ? "" : ": " + lastFailure),
                lastFailure);
    }
}
