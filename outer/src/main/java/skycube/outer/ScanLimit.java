package skycube.outer;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Stops a question's work on the windows of {@code answers.NAME}, which comes before its SQL runs. What has been worked out stays stored. */
public record ScanLimit(BooleanSupplier isAbandoned, BooleanSupplier isTimeUp) {
    public static final ScanLimit NONE = new ScanLimit(() -> false, () -> false);

    static ScanLimit of(long millis, BooleanSupplier isAbandoned) {
        long began = System.nanoTime();
        return new ScanLimit(isAbandoned, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began) > millis);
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
