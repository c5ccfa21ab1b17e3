package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.DoubleFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.judge.FleetJudge;
import skycube.lab.sim.judge.Oracle;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.SiteReceiptHistory;
import skycube.lab.sim.judge.Where;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;
import skycube.testing.Slow;
import skycube.wire.AlertRule;

/** Each seed has the faults of that {@link Scenario}, an outage of the Alertmanager, and groups that hover at the thresholds. {@code -Dalerts.seeds=7,8} runs others. */
class AlertsUnderFaultsTest {
    private static final int DOMAINS = 12;
    private static final int RECORDS_PER_SECOND = 6;
    private static final long WINDOW_MILLIS = 10_000;

    /** A single record can make some rules true, so a flood's keys would take them past their cap of 1,000 alerts. */
    private static final Where NO_FLOOD =
            Where.records("domain LIKE 'd%.c%.example'", hit -> hit.parent().startsWith("c"));

    private static final QueryModel HIGH_RATE =
            QueryModel.by("domain", SelectedValue.ERROR_RATE).where(NO_FLOOD).havingAtLeast(0.25);

    /** A hub learns the cluster's time from messages that took a while. */
    private static final long TIME_ERROR_MILLIS = 1_000;

    /** A page that has waited for the Alertmanager lasts 35 s from its delivery, and is ended 2 s later. */
    private static final long WAITED_PAGE_MILLIS = 38_000;

    private record Result(Optional<String> failure, int resolutions) {}

    /** @param mayTurnFalse whether a further record's extreme can take a row out of a window */
    private record Rule(QueryModel question, long windowMillis, long slideMillis, boolean mayTurnFalse) {}

    @Test
    @Slow
    void alertsAreTrueNoneIsAbsentSilenceResolvesNoneAndAllEnd() {
        requireNoFailure(
                LongStream.concat(LongStream.rangeClosed(1, 40), LongStream.of(52, 147, 191)),
                mean -> Map.of(
                        "hits", new Rule(atLeast(SelectedValue.HITS, mean), WINDOW_MILLIS, WINDOW_MILLIS, false),
                        "bytes",
                                new Rule(
                                        atLeast(SelectedValue.TOTAL_BYTES, 13_000 * mean), WINDOW_MILLIS, 5_000, false),
                        "rate", new Rule(HIGH_RATE, WINDOW_MILLIS, WINDOW_MILLIS, false)));
    }

    @Test
    @Slow
    void rulesOnExtremesAndSlidingRulesKeepThosePromisesAndAreNeverJudgedEarly() {
        requireNoFailure(
                LongStream.rangeClosed(1, 12),
                mean -> Map.of(
                        "fastest",
                                new Rule(
                                        atLeast(SelectedValue.FASTEST, 500).where(NO_FLOOD),
                                        WINDOW_MILLIS,
                                        WINDOW_MILLIS,
                                        true),
                        "slowest",
                                new Rule(
                                        atLeast(SelectedValue.SLOWEST, 20_000).where(NO_FLOOD),
                                        WINDOW_MILLIS,
                                        WINDOW_MILLIS,
                                        false),
                        "rate", new Rule(HIGH_RATE, 3 * WINDOW_MILLIS, 5_000, false)));
    }

    private static QueryModel atLeast(SelectedValue value, double least) {
        return QueryModel.by("domain", value).havingAtLeast(Math.ceil(least));
    }

    /** @param rulesFor is given how many records a domain has in ten seconds */
    private static void requireNoFailure(LongStream usualSeeds, DoubleFunction<Map<String, Rule>> rulesFor) {
        String chosen = System.getProperty("alerts.seeds", "");
        LongStream seeds =
                chosen.isEmpty() ? usualSeeds : Stream.of(chosen.split(",")).mapToLong(Long::parseLong);
        List<Result> runs = seeds.parallel()
                .mapToObj(seed -> new Run(seed, rulesFor))
                .map(run -> new Result(run.failure, run.resolutions))
                .toList();

        assertThat(runs.stream().flatMap(run -> run.failure().stream())).isEmpty();
        assertThat(runs.stream().mapToInt(Result::resolutions).sum()).isGreaterThan(50 * runs.size());
    }

    private static final class Run {
        Optional<String> failure = Optional.empty();
        int resolutions;

        private final Scenario scenario;
        private final World world;
        private final Map<String, Rule> rules;
        private final Map<Map<String, String>, Long> alertmanager = new HashMap<>();
        private final List<AlertJudge> judges = new ArrayList<>();
        private final List<AlertingHub> hubs = new ArrayList<>();
        /** The traffic ends a little after the last fault, so that every alert must end too. */
        private final long idleFrom;

        private long downFrom;

        Run(long seed, DoubleFunction<Map<String, Rule>> rulesFor) {
            scenario = Scenario.of(seed);
            idleFrom = 30_000
                    + scenario.faults().stream()
                            .mapToLong(Fault::to)
                            .reduce(VirtualTimeScheduler.EPOCH + 90_000, Math::max);
            world = new World(scenario.layout(), scenario.memoryBytes(), new SplittableRandom(seed), new TestHooks() {
                @Override
                public boolean isIdle(String site, long time) {
                    return time >= idleFrom;
                }
            });
            rules = new TreeMap<>(
                    rulesFor.apply(RECORDS_PER_SECOND * scenario.sites() * WINDOW_MILLIS / 1e3 / DOMAINS));
            try {
                setUp();
                runAndCheck();
            } catch (RuntimeException | AssertionError broken) {
                failure = Optional.of("seed " + seed + ": " + broken + "\n  " + scenario.faults());
            }
        }

        private void setUp() {
            var load = new TrafficSettings(RECORDS_PER_SECOND, DOMAINS, 0, false, 45);
            List<Producer> producers = world.sites().stream()
                    .map(site -> new Producer(world, site, load))
                    .toList();
            List<SiteReceiptHistory> histories =
                    producers.stream().map(Producer::history).toList();
            var fleet = new FleetJudge(world, histories);
            var oracles = new HashMap<String, Oracle>();
            rules.forEach((name, rule) -> oracles.put(name, new Oracle(rule.question(), histories, fleet)));
            downFrom = world.random().nextLong(VirtualTimeScheduler.EPOCH, idleFrom);
            for (SimulatedHub hub : world.hubs()) {
                var judge = new AlertJudge(world.timeline(), oracles, histories, alertmanager);
                judges.add(judge);
                hubs.add(new AlertingHub(world, hub, judge, () -> now() < downFrom || now() > downFrom + 40_000));
            }
            scenario.faults().forEach(new FaultInjector(world, producers, () -> {}, _ -> false)::schedule);
            world.timeline().every(1_000, this::putRules);
        }

        /** An operator repeats this, so the rules also outlive the loss of both disks. */
        private void putRules() {
            SimulatedHub hub = world.hubs().getFirst();
            hub.serving()
                    .ifPresent(serving -> rules.forEach((name, rule) -> {
                        if (serving.query(name).isEmpty()) {
                            var alert = Optional.of(new AlertRule(0, new TreeMap<>()));
                            var _ = serving.register(
                                    new QueryRequest(
                                            name,
                                            rule.question().sql(),
                                            rule.windowMillis(),
                                            rule.slideMillis(),
                                            2_000,
                                            false,
                                            OptionalLong.empty(),
                                            "test",
                                            alert),
                                    hub.machine().now());
                        }
                    }));
        }

        private void runAndCheck() {
            world.timeline().runFor(idleFrom + 30_000 - now());
            for (int left = 1_200;
                    left > 0 && hubs.stream().anyMatch(hub -> !hub.alerts().isEmpty());
                    left--) {
                world.timeline().runFor(1_000);
            }
            world.timeline().runFor(30_000);
            world.timeline().runFor(Math.max(0, downFrom + 40_000 + WAITED_PAGE_MILLIS - now()));

            assertThat(hubs)
                    .flatMap(AlertingHub::alerts)
                    .as("the alerts that are left")
                    .isEmpty();
            var absent = new HashSet<AlertJudge.Incident>();
            judges.forEach(judge -> absent.addAll(judge.inFinals));
            judges.forEach(judge -> absent.removeAll(judge.alerted));
            assertThat(absent)
                    .as("rows of final answers for which neither hub fired")
                    .isEmpty();
            if (world.hubs().stream().allMatch(hub -> hub.disksLost() == 0)) {
                assertThat(alertmanager)
                        .as("the pages")
                        .allSatisfy((_, endsAt) -> assertThat(endsAt).isLessThan(now()));
            }
            judges.forEach(judge -> judge.takenAsTrueAt.forEach(this::requireNotEarly));
            resolutions = judges.stream().mapToInt(judge -> judge.resolutions).sum();
        }

        private void requireNotEarly(AlertJudge.Incident row, long time) {
            Rule rule = rules.get(row.group().rule());
            if (rule.mayTurnFalse()) {
                assertThat(judges)
                        .as("the judges of finals that have %s", row)
                        .anyMatch(judge -> judge.inFinals.contains(row));
            }
            if (scenario.faults().stream()
                    .noneMatch(fault -> fault.kind().name().endsWith("CLOCK"))) {
                assertThat(time + TIME_ERROR_MILLIS)
                        .as("when %s was judged", row)
                        .isGreaterThanOrEqualTo(row.window().end() - rule.slideMillis());
            }
        }

        private long now() {
            return world.timeline().now();
        }
    }
}
