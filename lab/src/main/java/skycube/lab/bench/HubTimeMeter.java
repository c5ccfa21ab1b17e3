package skycube.lab.bench;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.cluster.NodeProcess;
import skycube.lab.cluster.ThreadTimes;

/** Measures from outside what a hub's threads do during a span, so that it works on any release. */
final class HubTimeMeter {
    /** The one thread that owns a hub's state. It hands work to the others and waits for them. */
    private static final String MAIN_THREAD = "link-loop";

    private static final Pattern BUSY = Pattern.compile("(?m)^skycube_loop_busy_seconds_total\\S* (\\S+)");
    private static final long SAMPLE_MILLIS = 13;
    private static final double LEAST_CORES_SHOWN = 0.03;

    private HubTimeMeter() {}

    /** Returns some lines at the end of that span, or none if the hub did not run all through it. */
    static String measure(NodeProcess process, NodeHttpClient hub, Span span) throws InterruptedException {
        Wait.until(span.start());
        OptionalDouble busyBefore = busySeconds(hub);
        long beganMillis = System.currentTimeMillis();
        Map<Path, ThreadTimes> before =
                process.threads().stream().collect(Collectors.toMap(ThreadTimes::folder, thread -> thread));
        long writtenBefore = process.writtenBytes();
        Optional<ThreadTimes> main = mainThread(before.values());
        var onDisk = new DoubleSummaryStatistics();
        while (main.isPresent() && System.currentTimeMillis() < span.end()) {
            onDisk.accept(main.get().isOnDisk() ? 1 : 0);
            Thread.sleep(SAMPLE_MILLIS);
        }
        OptionalDouble busyAfter = busySeconds(hub);
        double seconds = (System.currentTimeMillis() - beganMillis) / 1e3;
        List<ThreadTimes> spent = process.threads().stream()
                .map(thread -> before.get(thread.folder()) instanceof ThreadTimes old ? thread.minus(old) : thread)
                .toList();
        Optional<ThreadTimes> same = mainThread(spent).filter(thread -> before.containsKey(thread.folder()));
        if (same.isEmpty() || busyBefore.isEmpty() || busyAfter.isEmpty()) {
            return "";
        }
        double busy = (busyAfter.getAsDouble() - busyBefore.getAsDouble()) / seconds;
        return "%s's main thread, %%: %s%n  cores by thread: %s%n  waiting for a core: %.2f; written to disk: %.0f MB/s%n"
                .formatted(
                        hub.name(),
                        shares(same.get(), seconds, busy, onDisk.getAverage()),
                        coresByName(spent, seconds),
                        spent.stream().mapToLong(ThreadTimes::queuedNanos).sum() / 1e9 / seconds,
                        (process.writtenBytes() - writtenBefore) / 1e6 / seconds);
    }

    /** What remains of its turns is spent on waiting for other threads, the garbage collector's among them. */
    private static String shares(ThreadTimes main, double seconds, double busy, double onDisk) {
        double running = main.runningNanos() / 1e9 / seconds;
        double queued = main.queuedNanos() / 1e9 / seconds;
        return "computing %.0f, on disk %.0f, waiting for a core %.0f, for other threads %.0f, idle %.0f"
                .formatted(
                        100 * running,
                        100 * onDisk,
                        100 * queued,
                        100 * Math.max(0, busy - running - queued - onDisk),
                        100 * Math.max(0, 1 - busy));
    }

    private static String coresByName(List<ThreadTimes> threads, double seconds) {
        return threads.stream()
                .collect(Collectors.groupingBy(
                        thread -> thread.name().replaceFirst("[-# ]*(?<!^.)\\d.*", ""),
                        Collectors.summingDouble(thread -> thread.runningNanos() / 1e9 / seconds)))
                .entrySet()
                .stream()
                .filter(pool -> pool.getValue() >= LEAST_CORES_SHOWN)
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .map(pool -> "%s %.2f".formatted(pool.getKey(), pool.getValue()))
                .collect(Collectors.joining(", "));
    }

    /** A thread that native code starts has the name of the one that started it, so the busiest is taken. */
    private static Optional<ThreadTimes> mainThread(Collection<ThreadTimes> threads) {
        return threads.stream()
                .filter(thread -> thread.name().equals(MAIN_THREAD))
                .max(Comparator.comparingLong(ThreadTimes::runningNanos));
    }

    private static OptionalDouble busySeconds(NodeHttpClient hub) throws InterruptedException {
        try (InputStream metrics = hub.open("/metrics")) {
            return BUSY.matcher(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
                    .results()
                    .mapToDouble(line -> Double.parseDouble(line.group(1)))
                    .findFirst();
        } catch (IOException down) {
            return OptionalDouble.empty();
        }
    }
}
