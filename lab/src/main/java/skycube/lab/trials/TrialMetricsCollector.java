package skycube.lab.trials;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import skycube.hub.model.SiteStatus;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.World;
import skycube.wire.ClusterLayout;

/** Reads a trial's meters second by second, and sums them up. What is said of one link is said of the first site's. */
final class TrialMetricsCollector {
    static final String HEADER = """
            | trial | up kB | down kB | hubs kB | run kB | fresh p50 s | p99 | max | queue kB | max | use | swings \
            | width | cap | recall | final s |
            | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |""";
    /** A change of the controller's rate by more than this, from one second to the next, is a swing. */
    private static final double SWING = 1.25;

    /** Bytes are counted from the start of the run. {@code status} is absent while the first hub is down. */
    private record Second(
            long at,
            long capacity,
            long firstUp,
            long up,
            long down,
            long betweenHubs,
            long queueBytes,
            long stalestMillis,
            Optional<SiteStatus> status) {
        long rate() {
            return status.map(SiteStatus::linkRate).orElse(0L);
        }
    }

    private final Setup setup;
    private final World world;
    private final AnswerWatcher watch;
    private final TrialFaults weather;
    private final List<Second> seconds = new ArrayList<>();
    private final LongSummaryStatistics queueBytes = new LongSummaryStatistics();

    TrialMetricsCollector(Setup setup, World world, AnswerWatcher watch, TrialFaults weather) {
        this.setup = setup;
        this.world = world;
        this.watch = watch;
        this.weather = weather;
        seconds.add(read(0));
    }

    void runSecond() {
        long capacity = 0;
        for (int tenth = 0; tenth < 10; tenth++) {
            capacity += weather.capacity(firstSite()) / 10;
            world.timeline().runFor(100);
            if (setup.measured().contains(world.timeline().now())) {
                queueBytes.accept(world.network().longestQueueBytes());
            }
        }
        seconds.add(read(capacity));
    }

    /** On the sites' links, both ways, for each site and minute of the measured span. */
    double siteKilobytes() {
        return perSiteMinute(Second::up) + perSiteMinute(Second::down);
    }

    /** The same for the last 60 seconds that have run. */
    double lastMinuteKilobytes() {
        Second last = seconds.getLast();
        Second first = seconds.get(Math.max(0, seconds.size() - 61));
        return (last.up() + last.down() - first.up() - first.down())
                / 1e3
                / setup.layout().sites().size();
    }

    long stalestMillis() {
        return watch.freshnessMillis.getMaxValue();
    }

    long longestQueueBytes() {
        return queueBytes.getMax();
    }

    /** The share of its capacity that the link carried. */
    double use() {
        return (double) growth(Second::firstUp)
                / measured().stream().skip(1).mapToLong(Second::capacity).sum();
    }

    /** On each site's link, both ways, until all windows were final. */
    long runKilobytes() {
        Second first = seconds.getFirst();
        Second last = seconds.getLast();
        return (last.up + last.down - first.up - first.down)
                / 1_000
                / setup.layout().sites().size();
    }

    String row() {
        Histogram fresh = watch.freshnessMillis;
        return String.format(
                Locale.ROOT,
                "| %s | %,.0f | %,.0f | %,.0f | %,d | %.1f | %.1f | %.1f | %,.0f | %,d | %.0f%% | %d | %.2f%% | %.1f | %.2f | %.1f |",
                setup.name(),
                perSiteMinute(Second::up),
                perSiteMinute(Second::down),
                perSiteMinute(Second::betweenHubs),
                runKilobytes(),
                fresh.getValueAtPercentile(50) / 1e3,
                fresh.getValueAtPercentile(99) / 1e3,
                stalestMillis() / 1e3,
                queueBytes.getAverage() / 1e3,
                longestQueueBytes() / 1_000,
                100 * use(),
                swings(),
                100 * Math.max(0, watch.widths.getMax()),
                watch.caps.getAverage(),
                Math.min(1, watch.recalls.getMin()),
                Math.max(0, watch.caughtUpAt() - setup.measured().end()) / 1e3);
    }

    /** What the first hub said of the first site's backlog after the last fault, and what then happened. */
    record Forecast(long afterMillis, long backlogBytes, long actualBytes, long millisToFinal, long actualMillis) {}

    List<Forecast> forecasts() {
        long healedAt = setup.measured().end();
        return seconds.stream()
                .filter(second -> second.at > healedAt && second.at < watch.caughtUpAt())
                .flatMap(second -> second.status.stream()
                        .map(status -> new Forecast(
                                second.at - healedAt,
                                status.backlogBytes(),
                                at(watch.caughtUpAt()).firstUp - second.firstUp,
                                status.millisToFinal(),
                                watch.caughtUpAt() - second.at)))
                .toList();
    }

    /** For {@code skycube plot}. */
    void writeSeconds(Path file) throws IOException {
        var lines = new ArrayList<>(List.of("second,capacity_kB/s,controller_kB/s,sent_kB/s,queue_kB,freshness_s"));
        for (int index = 1; index < seconds.size(); index++) {
            Second second = seconds.get(index);
            lines.add(String.format(
                    Locale.ROOT,
                    "%d,%d,%d,%d,%d,%.1f",
                    index,
                    second.capacity / 1_000,
                    second.rate() / 1_000,
                    (second.firstUp - seconds.get(index - 1).firstUp) / 1_000,
                    second.queueBytes / 1_000,
                    second.stalestMillis / 1e3));
        }
        Files.write(file, lines);
    }

    private long swings() {
        List<Second> measured = measured();
        return IntStream.range(1, measured.size())
                .mapToDouble(index -> (double) measured.get(index).rate()
                        / measured.get(index - 1).rate())
                .filter(ratio -> ratio > SWING || ratio < 1 / SWING)
                .count();
    }

    private double perSiteMinute(ToLongFunction<Second> bytes) {
        return 60.0
                * growth(bytes)
                / setup.measured().length()
                / setup.layout().sites().size();
    }

    private long growth(ToLongFunction<Second> bytes) {
        return bytes.applyAsLong(measured().getLast())
                - bytes.applyAsLong(measured().getFirst());
    }

    private List<Second> measured() {
        return seconds.stream()
                .filter(second -> second.at >= setup.measured().start()
                        && second.at <= setup.measured().end())
                .toList();
    }

    private Second at(long millis) {
        return seconds.get((int) Math.ceilDiv(millis - Setup.START, 1_000));
    }

    private Second read(long capacity) {
        SimulatedHub hub = world.hubs().getFirst();
        String other = world.hubs().getLast().name();
        List<ClusterLayout.Site> sites = setup.layout().sites();
        return new Second(
                world.timeline().now(),
                capacity,
                carried(firstSite(), other),
                sites.stream().mapToLong(site -> carried(site.name(), other)).sum(),
                sites.stream().mapToLong(site -> carried(other, site.name())).sum(),
                carried(hub.name(), other) + carried(other, hub.name()),
                world.network().longestQueueBytes(),
                watch.takeStalestMillis(),
                hub.serving()
                        .map(serving ->
                                serving.status(hub.machine().now()).sites().getFirst()));
    }

    private long carried(String from, String to) {
        return world.network().way(from, to).carriedBytes();
    }

    private String firstSite() {
        return setup.layout().sites().getFirst().name();
    }
}
