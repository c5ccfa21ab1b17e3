package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.RowAlertJudge.Rule;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;
import skycube.site.LeaseRequest;
import skycube.testing.Slow;
import skycube.wire.AlertRule;

/**
 * Each seed has the faults of that {@link Scenario} but for floods, which would change the sites' shares. One more site is away for minutes, and in
 * every third seed it is lost and written off. In every second one, a producer dies before the rules are added. Rows hover at the thresholds. {@code -Dalerts.seeds=7,8} runs others.
 */
class RowAlertsUnderFaultsTest {
    /** Each region has a large site and a small one. */
    private static final int LARGE = 24;

    private static final int SMALL = 3;
    private static final double TOLERANCE = 0.2;

    @Test
    @Slow
    void eachRowFollowsItsOwnSitesAndDoesWithoutOnlyThoseThatAreTolerated() {
        String chosen = System.getProperty("alerts.seeds", "");
        LongStream seeds = chosen.isEmpty()
                ? LongStream.rangeClosed(1, 18)
                : Stream.of(chosen.split(",")).mapToLong(Long::parseLong);
        List<Result> runs =
                seeds.parallel().mapToObj(seed -> new Run(seed).result()).toList();

        assertThat(runs.stream().flatMap(run -> run.failure.stream())).isEmpty();
        assertThat(runs.stream().mapToInt(Result::besideMissing).sum()).isGreaterThan(50 * runs.size());
        assertThat(runs.stream().mapToInt(Result::byTolerance).sum()).isGreaterThan(50 * runs.size());
    }

    private record Result(Optional<String> failure, int besideMissing, int byTolerance) {}

    private static final class Run {
        private final Scenario scenario;
        private final World world;
        private final Map<String, Integer> rates = new TreeMap<>();
        private final Map<String, Rule> rules = new TreeMap<>();
        private final List<RowAlertJudge> judges = new ArrayList<>();
        private final List<Fault> faults = new ArrayList<>();

        Run(long seed) {
            scenario = Scenario.of(seed);
            world = new World(
                    scenario.layout(), scenario.memoryBytes(), new SplittableRandom(seed), TestHooks.UNTOUCHED);
            IntStream.range(0, scenario.sites()).forEach(site -> rates.put("s" + site, site % 2 == 0 ? LARGE : SMALL));
            // A window has ten seconds, and two of eleven records are errors.
            int errors = 20 * LARGE / 11;
            int ofDomain =
                    10 * rates.values().stream().mapToInt(Integer::intValue).sum() / 4;
            addRules("site", errors, 0);
            addRules("region", errors + 3, 0);
            addRules("region", errors + 3, TOLERANCE);
            addRules("domain", 2 * ofDomain / 11, TOLERANCE);
        }

        private void addRules(String key, int threshold, double tolerance) {
            String sql = "SELECT %s, count(*) AS n FROM requests WHERE status >= 500 GROUP BY 1 HAVING count(*) %s "
                    + threshold;
            String name = key + (tolerance > 0 ? "-tolerant" : "");
            rules.put("few-by-" + name, new Rule(key, sql.formatted(key, "<"), true, tolerance));
            rules.put("many-by-" + name, new Rule(key, sql.formatted(key, ">"), false, tolerance));
        }

        Result result() {
            Optional<String> failure = Optional.empty();
            try {
                setUp();
                long end = faults.stream().mapToLong(Fault::to).max().orElseThrow() + 120_000;
                world.timeline().runFor(end - world.timeline().now());
                requireAgreement();
            } catch (RuntimeException | AssertionError broken) {
                failure = Optional.of("seed " + scenario.seed() + ": " + broken + "\n  " + faults);
            }
            return new Result(
                    failure,
                    judges.stream()
                            .mapToInt(judge -> judge.verdictsBesideMissing)
                            .sum(),
                    judges.stream().mapToInt(judge -> judge.verdictsByTolerance).sum());
        }

        private void setUp() {
            List<Producer> producers = world.sites().stream()
                    .map(site -> new Producer(
                            world,
                            site,
                            new TrafficSettings(rates.get(site.layout().name()), 4, 0, false, 45)))
                    .toList();
            for (SimulatedHub hub : world.hubs()) {
                judges.add(new RowAlertJudge(world.timeline(), hub, rules, rates));
                new AlertingHub(world, hub, judges.getLast(), () -> true);
            }
            int away = world.random().nextInt(4) == 0 ? 0 : 1;
            long from = VirtualTimeScheduler.EPOCH + world.random().nextInt(40_000, 100_000);
            var absence = new Fault(Fault.Kind.OUTAGE, away, from, from + 150_000, 0);
            boolean isLost = scenario.seed() % 3 == 0 && scenario.sites() > 2;
            faults.add(absence);
            scenario.faults().stream()
                    .filter(fault -> fault.kind() != Fault.Kind.FLOOD && !fault.clashesWith(absence))
                    .filter(fault -> !isLost || !fault.kind().part().isOfSite() || fault.target() != away)
                    .forEach(faults::add);
            faults.forEach(new FaultInjector(world, producers, () -> {}, _ -> false)::schedule);
            boolean hasDeadProducer = scenario.seed() % 2 == 0;
            if (hasDeadProducer) {
                SimulatedSite site = world.sites().getFirst();
                site.setProducerWait(10_000);
                long diesAt = VirtualTimeScheduler.EPOCH + 4_000;
                world.timeline()
                        .at(diesAt, () -> site.changeLease(new LeaseRequest.Renew("dead", 0, diesAt, "edge", diesAt)));
            }
            world.timeline()
                    .after(hasDeadProducer ? 45_000 : 0, () -> world.timeline().every(1_000, this::putRules));
            if (isLost) {
                world.timeline().at(from, () -> world.sites().get(away).nodes().forEach(SimulatedNode::kill));
                world.timeline()
                        .at(from + 90_000, () -> world.timeline().every(15_000, () -> writeOff("s" + away, from)));
            }
        }

        private void writeOff(String site, long from) {
            SimulatedHub hub = world.hubs().getFirst();
            var _ = hub.serving()
                    .map(it -> it.writeOff(
                            site, Span.sliceOf(from - 20_000), hub.machine().now()));
        }

        /** An operator repeats this, so the rules also outlive the loss of both disks. */
        private void putRules() {
            SimulatedHub hub = world.hubs().getFirst();
            hub.serving()
                    .ifPresent(serving -> rules.forEach((name, rule) -> {
                        if (serving.query(name).isEmpty()) {
                            var alert =
                                    Optional.of(new AlertRule(0, new TreeMap<>(), new TreeMap<>(), rule.tolerance()));
                            var request = new QueryRequest(
                                    name,
                                    rule.sql(),
                                    10_000,
                                    10_000,
                                    2_000,
                                    false,
                                    OptionalLong.empty(),
                                    "test",
                                    alert);
                            var _ = serving.register(request, hub.machine().now());
                        }
                    }));
        }

        /** One hub gets each answer a moment before the other. */
        private void requireAgreement() {
            Supplier<Boolean> agree = () -> judges.getFirst()
                    .firing
                    .keySet()
                    .equals(judges.getLast().firing.keySet());
            for (int tenths = 0; tenths < 100 && !agree.get(); tenths++) {
                world.timeline().runFor(100);
            }
            assertThat(judges.getFirst().firing.keySet())
                    .isEqualTo(judges.getLast().firing.keySet());
        }
    }
}
