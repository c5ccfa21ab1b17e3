package skycube.site.views;

import java.time.Duration;

/**
 * What a cube may use.
 *
 * @param memoryBytes about how much heap it may hold, apart from the totals that it hands out
 * @param threads how many loads, or scans of the records, run side by side
 * @param minutes how long the standing roll-up keeps its minutes
 * @param hours how long it keeps its hours
 */
public record CubeSettings(long memoryBytes, int threads, Duration minutes, Duration hours) {
    /** A quarter of the heap, and up to four threads. */
    public static CubeSettings defaults() {
        Runtime runtime = Runtime.getRuntime();
        return new CubeSettings(
                runtime.maxMemory() / 4,
                Math.min(4, runtime.availableProcessors()),
                Duration.ofDays(7),
                Duration.ofDays(400));
    }

    public CubeSettings withRetention(Duration minutes, Duration hours) {
        return new CubeSettings(memoryBytes, threads, minutes, hours);
    }

    public CubeSettings withLimits(long memoryBytes, int threads) {
        return new CubeSettings(memoryBytes, threads, minutes, hours);
    }
}
