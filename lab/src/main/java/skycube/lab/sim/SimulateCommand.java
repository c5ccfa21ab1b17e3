package skycube.lab.sim;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.hub.model.Answer;
import skycube.lab.client.Folders;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.year.LongRun;
import skycube.lab.sim.year.LongRunSettings;

@Command(
        name = "simulate",
        description = "Runs whole clusters on a virtual clock, through random faults, and checks every promise.")
public final class SimulateCommand implements Subcommand, Callable<Integer> {
    private static final int MOST_SITES = 1_000;
    private static final Pattern SEEDS = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");

    @Option(
            names = "--seeds",
            paramLabel = "A..B",
            description = "One seed, or a range with both ends. Default: ${DEFAULT-VALUE}.")
    private String seeds = "1..100";

    // Finds bugs in changes of the fleet. It is off so that recorded seeds keep their scenarios. Turn it on after a
    // change to the fleet's code. journal/decisions/simulator.md lists what it found.
    @Option(
            names = "--operators",
            description = "Draws other scenarios, in which an operator changes the fleet and slips.")
    private boolean operators;

    // Finds bugs in the checks of identity. It is off so that recorded seeds keep their scenarios. Turn it on after a
    // change to those checks. journal/decisions/simulator.md lists what it found.
    @Option(
            names = "--slips",
            description = "Draws other scenarios, with a wrong certificate or with all sites emptied under old hubs.")
    private boolean slips;

    // Finds bugs in leases and in long holds of the seal. It is off so that recorded seeds keep their runs. Turn it on
    // after a
    // change to sealing, the cube or the uplink. See journal/decisions/silent-producer-moves-totals.md.
    @Option(names = "--leases", description = "Adds to each site a producer with a lease, which is down for a while.")
    private boolean leases;

    // Finds bugs in sliding windows that are made of panes. It is off so that recorded seeds keep their queries. Turn
    // it
    // on after a change to the uplink, the ledger or evaluation. See journal/decisions/sliding-panes.md.
    @Option(names = "--panes", description = "Asks sliding listings, which the sites report by panes.")
    private boolean panes;

    // Finds bugs in the slides that a site's sliding windows share. It is off so that recorded seeds keep their
    // queries. Turn it on after a change to the uplink. See journal/decisions/shared-slides.md.
    @Option(names = "--sliding", description = "Gives every query a window of 4 to 15 slides.")
    private boolean sliding;

    @Option(
            names = "--sites",
            paramLabel = "N",
            description = "Draws other scenarios, with that many sites. A seed of 100 takes about 1 GB.")
    private @Nullable Integer sites;

    // Finds bugs in parking, which the usual short outages seldom reach. It is off so that recorded seeds keep their
    // faults. Turn it on after a change to the hub's answers or ledger. See journal/decisions/parking.md.
    @Option(names = "--absences", description = "Adds outages of minutes, to one site after another.")
    private boolean absences;

    // Finds bugs in queries that nobody watches. It is off so that recorded seeds keep their readers. Turn it on after
    // a
    // change to reading or to the schedule of reports. See journal/decisions/unwatched-queries.md.
    @Option(names = "--visits", description = "Has readers come and go, and puts some queries on demand.")
    private boolean visits;

    // Finds bugs in bundles, which the usual few queries never make. It is off so that recorded seeds keep their
    // queries. Turn it on after a change to the catalog, the sites' demands or evaluation. See
    // journal/decisions/bundles.md.
    @Option(names = "--bundles", description = "Adds families of queries that differ in a constant, and come and go.")
    private boolean bundles;

    // Finds bugs in how the codec treats large tables, which the usual few keys never make. It is off so that recorded
    // seeds keep their bytes. Turn it on after a change to the codec. See journal/decisions/same-keys.md.
    @Option(
            names = "--siblings",
            description = "Asks listings with the same keys, and codes their tables as large ones.")
    private boolean siblings;

    // Finds bugs in what a new leader reports while it loads. It is off so that recorded seeds keep their faults. Turn
    // it on
    // after a change to loads or to a chain's start. See journal/decisions/failover.md.
    @Option(names = "--takeovers", description = "Makes loads take time, and has followers rehearse taking over.")
    private boolean takeovers;

    // Finds bugs in replacements. It is off so that recorded seeds keep their runs. Turn it on after a change to the
    // catalog, to claims or to a query's windows. See journal/decisions/replacements.md.
    @Option(
            names = "--edits",
            description = "Adds a query that is replaced again and again, also just as faults begin.")
    private boolean edits;

    // Finds bugs in rank searches, which the usual few groups seldom reach. It is off so that recorded seeds keep their
    // queries. Turn it on after a change to percentiles. See journal/decisions/rank-searches.md.
    @Option(names = "--ranks", description = "Asks percentiles of hundreds of groups in place of the usual queries.")
    private boolean ranks;

    // Shows what led to a failure. It is off because the output is long. Turn it on for a seed that failed. Its cost
    // was not measured. See journal/decisions/simulator.md.
    @Option(names = "--trace", description = "Prints the scenario and every answer that is read; for one seed.")
    private boolean trace;

    @Option(
            names = "--days",
            paramLabel = "N",
            description =
                    "Instead, runs one cluster for that many days, at least 360, and fails if anything keeps growing.")
    private @Nullable Integer days;

    @Option(
            names = "--rotation-hours",
            paramLabel = "N",
            description =
                    "Instead, runs --sites sites (default 100) for that many hours, with a tenth always away in turn.")
    private @Nullable Integer rotationHours;

    private final LongAdder bundledAnswers = new LongAdder();

    @Override
    public Integer call() throws IOException {
        if (days != null) {
            return runFor(days);
        }
        if (rotationHours != null) {
            return rotateFor(rotationHours);
        }
        var range = SEEDS.matcher(seeds);
        if (!range.matches()) {
            throw new CommandFailure("--seeds takes a number, or two such as 1..1000");
        }
        if (operators ? slips || leases : slips && leases) {
            throw new CommandFailure("give at most one of --operators, --slips and --leases");
        }
        if (edits && leases) {
            throw new CommandFailure("--edits does not go with --leases");
        }
        if (sites != null && (sites < 1 || sites > MOST_SITES || operators || slips)) {
            throw new CommandFailure(
                    "--sites takes 1 to " + MOST_SITES + ", and goes with neither --operators nor --slips");
        }
        long first = Long.parseLong(range.group(1));
        long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
        // Thousands of nodes would each log their chains and refusals, under the real time. It works since none has a
        // logger yet.
        System.setProperty("org.slf4j.simpleLogger.log.skycube", trace ? "info" : operators || slips ? "off" : "warn");
        System.setProperty("org.slf4j.simpleLogger.log.skycube.wire.Dialing", trace ? "info" : "off");
        List<Outcome> outcomes = LongStream.rangeClosed(first, last)
                .parallel()
                .mapToObj(this::run)
                .toList();
        var broken = outcomes.stream()
                .flatMap(outcome -> outcome.violation().stream())
                .collect(Collectors.groupingBy(Violation::promise, TreeMap::new, Collectors.counting()));
        System.out.printf(
                "%,d seeds, %,d virtual minutes, %,d answers checked (%,d degraded%s), %,d windows parked in %,d seeds; violations: %s%n",
                outcomes.size(),
                outcomes.stream()
                                .mapToLong(outcome -> outcome.endedAt() - VirtualTimeScheduler.EPOCH)
                                .sum()
                        / 60_000,
                outcomes.stream().mapToLong(Outcome::answers).sum(),
                outcomes.stream().mapToLong(Outcome::degradedAnswers).sum(),
                bundles ? ", %,d from bundles".formatted(bundledAnswers.sum()) : "",
                outcomes.stream().mapToLong(Outcome::timesParked).sum(),
                outcomes.stream().filter(outcome -> outcome.timesParked() > 0).count(),
                broken.isEmpty() ? "none" : broken);
        return broken.isEmpty() ? 0 : 1;
    }

    private int runFor(int count) throws IOException {
        if (count < 360 || operators || slips || leases || trace || sites != null) {
            throw new CommandFailure(
                    "--days takes 360 or more, since retention must turn over first, and no other option");
        }
        System.setProperty("org.slf4j.simpleLogger.log.skycube", "error");
        Path folder = Files.createTempDirectory("skycube-year");
        try {
            return exitCodeOf(
                    LongRun.run(LongRunSettings.ofDays(count), folder, TestHooks.UNTOUCHED, System.out::println));
        } finally {
            Folders.delete(folder);
        }
    }

    private int rotateFor(int hours) {
        int fleet = sites == null ? 100 : sites;
        if (hours < 6 || fleet < 10 || fleet > MOST_SITES) {
            throw new CommandFailure(
                    "--rotation-hours takes 6 or more, since each is one round, and 10 to " + MOST_SITES + " sites");
        }
        System.setProperty("org.slf4j.simpleLogger.log.skycube", "error");
        return exitCodeOf(new RotatingAbsenceRun(fleet, Duration.ofHours(1)).run(hours, System.out::println));
    }

    private static int exitCodeOf(List<String> failures) {
        failures.forEach(failure -> System.out.println("FAILED: " + failure));
        System.out.println("failures " + failures.size());
        return failures.isEmpty() ? 0 : 1;
    }

    private Scenario draw(long seed) {
        if (sites != null) {
            return Scenario.ofFleet(seed, sites);
        }
        return slips ? Scenario.slipped(seed) : operators ? Scenario.operated(seed) : Scenario.of(seed);
    }

    private Outcome run(long seed) {
        Scenario plain = siblings ? SiblingListingScenarios.in(draw(seed)) : draw(seed);
        TestHooks hooks = siblings ? SiblingListingScenarios.HOOKS : TestHooks.UNTOUCHED;
        Scenario base = ranks ? RankSearchScenarios.in(plain) : plain;
        Scenario drawn = sliding ? SlidingQueryScenarios.withManySlides(base) : base;
        Scenario asked = panes ? SlidingQueryScenarios.in(drawn) : drawn;
        Scenario bundled = bundles ? BundleScenarios.in(asked) : asked;
        Scenario read = visits ? ReaderVisits.in(bundled) : bundled;
        Scenario absent = absences ? AbsenceScenarios.in(read) : read;
        Scenario scenario = takeovers ? absent.withSlowTakeovers() : absent;
        if (trace) {
            System.out.println(scenario);
        }
        Simulation.Audience audience = (query, answer, now) -> {
            bundledAnswers.add(bundles && BundleScenarios.isFromBundle(answer) ? 1 : 0);
            if (trace) {
                print(query, answer, now);
            }
        };
        Outcome outcome = leases
                ? Simulation.runWithLeases(scenario, hooks, audience)
                : edits
                        ? Simulation.runWithEdits(scenario, hooks, audience)
                        : Simulation.run(scenario, hooks, audience);
        if (trace && outcome.violation().isEmpty()) {
            outcome.diary().forEach(System.out::println);
        }
        outcome.report().ifPresent(System.out::println);
        return outcome;
    }

    private static void print(String query, Answer answer, long now) {
        String sites = answer.sites().stream()
                .map(site -> site.site() + ":" + site.through() + (site.complete() ? "!" : ""))
                .collect(Collectors.joining(" "));
        System.out.printf(
                "%s %s from %s: %s, %d rows, %s, missing %s%n",
                VirtualTimeScheduler.format(now),
                query,
                VirtualTimeScheduler.format(answer.window().start()),
                answer.isFinal() ? "final" : answer.exact() ? "exact" : "degraded",
                answer.rows().count(),
                sites,
                answer.missing());
    }
}
