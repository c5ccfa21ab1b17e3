package skycube.lab.sim;

import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.Failure;
import skycube.app.Subcommand;
import skycube.hub.Answer;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.Seams;
import skycube.lab.sim.world.Timeline;

@Command(
        name = "simulate",
        description = "Runs whole clusters on a virtual clock, through random faults, and checks every promise.")
public final class SimulateCommand implements Subcommand, Callable<Integer> {
    private static final Pattern SEEDS = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");

    @Option(
            names = "--seeds",
            paramLabel = "A..B",
            description = "One seed, or a range with both ends. Default: ${DEFAULT-VALUE}.")
    private String seeds = "1..100";

    @Option(
            names = "--operators",
            description = "Draws other scenarios, in which an operator changes the fleet and slips.")
    private boolean operators;

    @Option(
            names = "--slips",
            description = "Draws other scenarios, with a wrong certificate or with all sites emptied under old hubs.")
    private boolean slips;

    @Option(names = "--trace", description = "Prints the scenario and every answer that is read; for one seed.")
    private boolean trace;

    @Override
    public Integer call() {
        var range = SEEDS.matcher(seeds);
        if (!range.matches()) {
            throw new Failure("--seeds takes a number, or two such as 1..1000");
        }
        if (operators && slips) {
            throw new Failure("give --operators or --slips, but not both");
        }
        long first = Long.parseLong(range.group(1));
        long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
        // Thousands of nodes would each log their chains and refusals, under the real time. It works since none has a
        // logger yet.
        System.setProperty("org.slf4j.simpleLogger.log.skycube", trace ? "info" : operators || slips ? "off" : "warn");
        List<Outcome> outcomes = LongStream.rangeClosed(first, last)
                .parallel()
                .mapToObj(this::run)
                .toList();
        var broken = outcomes.stream()
                .flatMap(outcome -> outcome.violation().stream())
                .collect(Collectors.groupingBy(Violation::promise, TreeMap::new, Collectors.counting()));
        System.out.printf(
                "%,d seeds, %,d virtual minutes, %,d answers checked (%,d degraded); violations: %s%n",
                outcomes.size(),
                outcomes.stream()
                                .mapToLong(outcome -> outcome.endedAt() - Timeline.EPOCH)
                                .sum()
                        / 60_000,
                outcomes.stream().mapToLong(Outcome::answers).sum(),
                outcomes.stream().mapToLong(Outcome::degradedAnswers).sum(),
                broken.isEmpty() ? "none" : broken);
        return broken.isEmpty() ? 0 : 1;
    }

    private Outcome run(long seed) {
        Scenario scenario = slips ? Scenario.slipped(seed) : operators ? Scenario.operated(seed) : Scenario.of(seed);
        if (trace) {
            System.out.println(scenario);
        }
        Outcome outcome =
                trace ? Simulation.run(scenario, Seams.UNTOUCHED, SimulateCommand::print) : Simulation.run(scenario);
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
                Timeline.format(now),
                query,
                Timeline.format(answer.window().start()),
                answer.isFinal() ? "final" : answer.exact() ? "exact" : "degraded",
                answer.rows().count(),
                sites,
                answer.missing());
    }
}
