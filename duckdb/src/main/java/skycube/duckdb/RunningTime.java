package skycube.duckdb;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures how long a session has run, without the time for which the process was paused. One thread reads it many times a second. */
final class RunningTime {
    /** A longer gap between two readings was a pause. */
    private static final long MAX_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier nanoTime;
    private long readAtNanos;
    private long totalNanos;

    RunningTime(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        readAtNanos = nanoTime.getAsLong();
    }

    long millis() {
        long now = nanoTime.getAsLong();
        totalNanos += Math.min(now - readAtNanos, MAX_GAP_NANOS);
        readAtNanos = now;
        return TimeUnit.NANOSECONDS.toMillis(totalNanos);
    }
}
