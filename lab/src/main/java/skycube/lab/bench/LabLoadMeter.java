package skycube.lab.bench;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import skycube.cube.Span;
import skycube.lab.client.Wait;

/** Measures this process, whose sites and readers would make the hubs look slow if it were short of cores or heap. */
final class LabLoadMeter {
    private LabLoadMeter() {}

    /** Returns a line at the end of that span. */
    static String measure(Span span, int cores) throws InterruptedException {
        Wait.until(span.start());
        long cpuBefore = cpuMillis();
        long pausedBefore = pausedMillis();
        Wait.until(span.end());
        return "The lab took %.1f of its %d cores and %.0f GB of old heap, and stood still for its collector %.1f%% of the time.%n"
                .formatted(
                        (double) (cpuMillis() - cpuBefore) / span.length(),
                        cores,
                        oldHeapBytes() / 1e9,
                        100.0 * (pausedMillis() - pausedBefore) / span.length());
    }

    private static long oldHeapBytes() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().contains("Old"))
                .mapToLong(pool -> pool.getUsage().getUsed())
                .sum();
    }

    private static long cpuMillis() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toMillis();
    }

    private static long pausedMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }
}
