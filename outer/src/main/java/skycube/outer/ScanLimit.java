package skycube.outer;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Says for whom the windows of {@code answers.NAME} are read, and stops that work, which comes before the SQL runs. What has been worked out stays stored.
 *
 * @param owner whose share the work counts against
 * @param isForRule whether a page may wait for it
 */
public record ScanLimit(String owner, boolean isForRule, BooleanSupplier isAbandoned, BooleanSupplier isTimeUp) {
    /** For a standing query, which has no deadline. */
    public static ScanLimit untimed(String owner, boolean isForRule, BooleanSupplier isAbandoned) {
        return new ScanLimit(owner, isForRule, isAbandoned, () -> false);
    }

    static ScanLimit of(String owner, long millis, BooleanSupplier isAbandoned) {
        long began = System.nanoTime();
        return new ScanLimit(
                owner, false, isAbandoned, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began) > millis);
    }

    public boolean isOver() {
        return isAbandoned.getAsBoolean() || isTimeUp.getAsBoolean();
    }

    public void requireClient() {
        if (isAbandoned.getAsBoolean()) {
            throw new UnansweredException(UnansweredException.Reason.NOT_YET, "the question's client has gone");
        }
    }

    /** Reading what is stored is not limited in time. */
    public void requireTimeToWorkOut(String query) {
        requireClient();
        if (isTimeUp.getAsBoolean()) {
            throw new UnansweredException(
                    UnansweredException.Reason.NOT_YET,
                    "this hub has yet to work out more windows of answers." + query
                            + " than the question has time for. Ask again, give a longer timeout, or ask for less time");
        }
    }
}
