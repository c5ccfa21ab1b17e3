package skycube.lab.sim.year;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.lab.sim.world.FileBackedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.site.RetentionHorizon;

/**
 * Runs a {@link LongRunSettings}. In each round the cluster works at the simulator's usual pace for some seconds, and then all
 * wall clocks jump to the next round. So every window is made final, every minute is rolled up and everything expires
 * when it would, but most slices are empty and are sealed together.
 */
public final class LongRun {
    private static final long HOUR_MILLIS = RetentionHorizon.HOUR_MILLIS;

    /** How much one field of a heap may seem to grow. The slack is for the small entry that each site leaves for good. */
    private static final double HOLDER_PERCENT = 10;

    private static final long HOLDER_SLACK_BYTES = 8_000;

    /** These have an entry for each hour of the roll-up, which {@link ResourceGrowthGauge#SITE_HEAP} allows for. */
    private static final Set<String> HOLDERS_OF_HOURS = Set.of(
            "site PaneIndex.bySpan",
            "site SealHistory.times",
            "site SealHistory.positions",
            "site SealHistory.lateBefore");

    private final LongRunSettings schedule;
    private final Path folder;
    private final Consumer<String> out;
    private final Cluster cluster;
    private final Traffic traffic = new Traffic();
    private final CheckingQueryClients clients;
    private final MonthlyFleetChanges maintenance;
    private final List<Measurement> months = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();

    private LongRun(LongRunSettings schedule, Path folder, TestHooks seams, Consumer<String> out) throws IOException {
        this.schedule = schedule;
        this.folder = folder;
        this.out = out;
        cluster = new Cluster(schedule, folder, seams);
        clients = new CheckingQueryClients(cluster, traffic);
        maintenance = new MonthlyFleetChanges(cluster, traffic, schedule.roundsPerMonth());
    }

    /**
     * Returns what was wrong or kept growing.
     *
     * @param folder an empty one, for the sites' files
     * @param out takes the lines of the report
     */
    public static List<String> run(LongRunSettings schedule, Path folder, TestHooks seams, Consumer<String> out)
            throws IOException {
        var run = new LongRun(schedule, folder, seams, out);
        try {
            run.runRounds();
            run.judgeGrowth();
            run.checkOldestHour();
        } catch (CheckFailedException e) {
            run.failures.add("on day " + run.day() + ", " + e.getMessage());
        }
        run.report();
        return run.failures;
    }

    private void runRounds() throws IOException {
        clients.addLastingQueries();
        for (int round = 0; round < schedule.rounds(); round++) {
            long start =
                    VirtualTimeScheduler.EPOCH + (round + 1) * schedule.round().toMillis();
            cluster.jumpTo(start + HOUR_MILLIS / 2);
            runRound(start);
            maintenance.afterRound(round);
            if ((round + 1) % schedule.roundsPerMonth() == 0) {
                clients.checkOldFinal(start - schedule.finals().toMillis() + HOUR_MILLIS);
                months.add(Measurement.take(cluster, folder));
                checkExpiry();
                out.accept("month %d: %s".formatted(months.size(), clients.summary()));
            }
        }
    }

    private void runRound(long start) throws IOException {
        clients.checkFinals(start);
        clients.addTemporaryQueries(schedule.queriesPerRound());
        long slice = Span.sliceOf(cluster.wall()) + Span.SLICE_MILLIS;
        cluster.runFor(slice - cluster.wall());
        for (FileBackedSite site : cluster.sites()) {
            if (maintenance.isInService(site)) {
                traffic.send(site, cluster.wall());
            }
        }
        long end = slice + Span.SLICE_MILLIS;
        clients.checkFinals(end);
        clients.askAsDashboards(
                schedule.questionsPerRound(), new Span(start - schedule.round().toMillis(), end));
        clients.deleteTemporaryQueries();
        for (FileBackedSite site : cluster.sites()) {
            site.checkpoint();
        }
    }

    /** All windows but the newest are final by now, so nothing may keep a site from deleting its old records. */
    private void checkExpiry() {
        for (FileBackedSite site : cluster.sites()) {
            long overdue = cluster.wall()
                    - schedule.retention().recordsMillis()
                    - site.horizon().recordsFrom();
            if (overdue > HOUR_MILLIS) {
                failures.add("on day %d, %s keeps records for %d hours too long"
                        .formatted(day(), site.entry().name(), overdue / HOUR_MILLIS));
            }
        }
    }

    private void judgeGrowth() {
        for (ResourceGrowthGauge gauge : ResourceGrowthGauge.values()) {
            if (gauge.keepsGrowing(byMonth(gauge))) {
                failures.add(gauge.title() + " keeps growing: " + byMonth(gauge));
            }
        }
        for (String holder : months.getLast().holders().keySet()) {
            List<Long> bytes = months.stream()
                    .map(month -> month.holders().getOrDefault(holder, 0L))
                    .toList();
            if (!HOLDERS_OF_HOURS.contains(holder)
                    && ResourceGrowthGauge.keepsGrowing(bytes, HOLDER_PERCENT, HOLDER_SLACK_BYTES)) {
                failures.add("the bytes in " + holder + " keep growing: " + bytes);
            }
        }
        long allowed = schedule.retention().hoursMillis() / HOUR_MILLIS + 1;
        if (months.getLast().get(ResourceGrowthGauge.HOUR_FILES) > allowed) {
            failures.add("the site has more than the " + allowed + " hours that it should keep");
        }
    }

    /** Asks about the oldest hour with records that the sites must keep. All the disks of s1 were replaced since. */
    private void checkOldestHour() {
        long kept = cluster.wall() - schedule.retention().hoursMillis() + HOUR_MILLIS;
        long start = traffic.firstTimeFrom(kept) / HOUR_MILLIS * HOUR_MILLIS;
        var hour = new Span(start, start + HOUR_MILLIS);
        for (FileBackedSite site : cluster.sites().subList(0, 2)) {
            var select = new DomainTotalsQuery(404, 0, Optional.of(site.entry().name()));
            clients.checkAtSite(site, select, hour);
            cluster.hubs().forEach(hub -> clients.checkAtHub(hub, select, hour));
        }
        out.accept("the oldest hour, %d days old, is right at both sites and both hubs"
                .formatted(Duration.ofMillis(cluster.wall() - start).toDays()));
    }

    private void report() {
        out.accept(row("month", LongStream.rangeClosed(1, months.size()).boxed().toList()));
        Stream.of(ResourceGrowthGauge.values()).forEach(gauge -> out.accept(row(gauge.title(), byMonth(gauge))));
        out.accept("%d days, of which the nodes worked for %,d minutes; %s"
                .formatted(day(), cluster.worked().toMinutes(), clients.summary()));
    }

    private List<Long> byMonth(ResourceGrowthGauge gauge) {
        return months.stream().map(month -> month.get(gauge)).toList();
    }

    private long day() {
        return Duration.ofMillis(cluster.wall() - VirtualTimeScheduler.EPOCH).toDays();
    }

    private static String row(String title, List<Long> values) {
        return "%-25s".formatted(title) + values.stream().map(" %7d"::formatted).collect(Collectors.joining());
    }
}
