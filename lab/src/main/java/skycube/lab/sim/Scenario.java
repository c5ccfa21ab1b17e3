package skycube.lab.sim;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.wire.ClusterLayout;

/**
 * All that is decided before a simulation runs. Its queries are named q0, q1 and so on, and its sites s0, s1.
 *
 * @param seed for the records, and for every delay and coin toss on the way
 * @param memoryBytes for each cube, uplink and hub
 */
public record Scenario(
        long seed,
        int sites,
        TrafficSettings load,
        long memoryBytes,
        List<StandingQuery> queries,
        List<QueryModel> lookBacks,
        List<Fault> faults,
        List<OperatorAction> actions) {
    /** In the seeds above this, single nodes also lose their way to the hubs. */
    static final long SEEDS_WITHOUT_NODE_CUTS = 1_000_000;

    /** In the seeds above this, the hubs' turns take seconds instead. */
    static final long SEEDS_WITHOUT_BUSY_HUBS = 2_000_000;

    /** The operated seeds above this have one to seven sites, and lose their quorum. */
    static final long SEEDS_WITH_FEW_SITES = 200_000;

    /** The operated seeds above this have three to seven sites, and drain some. */
    static final long SEEDS_WITHOUT_DRAINS = 300_000;

    /** The operated seeds above this drain a site while another is retired or written off. */
    static final long SEEDS_WITHOUT_PAIRED_DRAINS = 500_000;

    /** The operated seeds above this have four to seven sites, which reboot while a hub is away, and whose clocks fall behind. */
    static final long SEEDS_WITHOUT_SITE_REBOOTS = 400_000;

    /** One in which no operator changes the fleet. */
    public Scenario(
            long seed,
            int sites,
            TrafficSettings load,
            long memoryBytes,
            List<StandingQuery> queries,
            List<QueryModel> lookBacks,
            List<Fault> faults) {
        this(seed, sites, load, memoryBytes, queries, lookBacks, faults, List.of());
    }

    /** The scenario that a seed stands for. */
    public static Scenario of(long seed) {
        if (seed > SEEDS_WITHOUT_BUSY_HUBS) {
            return new ScenarioGenerator(seed).scenario().withBusyHubs();
        }
        if (seed > SEEDS_WITHOUT_NODE_CUTS) {
            return new ScenarioGenerator(seed).withNodesCutOff();
        }
        return seed % 4 == 0 ? new ScenarioGenerator(seed).storm() : new ScenarioGenerator(seed).scenario();
    }

    /** The scenario that a seed stands for when an operator acts too. It has nothing to do with {@link #of} that seed. */
    public static Scenario operated(long seed) {
        if (seed > SEEDS_WITHOUT_PAIRED_DRAINS) {
            return new ScenarioGenerator(seed, 3 + (int) (seed % 5)).drainedBesideAnotherChange();
        }
        if (seed > SEEDS_WITHOUT_SITE_REBOOTS) {
            return new ScenarioGenerator(seed, 4 + (int) (seed % 4)).rebooted();
        }
        if (seed > SEEDS_WITHOUT_DRAINS) {
            return new ScenarioGenerator(seed, 3 + (int) (seed % 5)).drained();
        }
        return seed > SEEDS_WITH_FEW_SITES
                ? new QuorumScenarioGenerator(seed).scenario()
                : new ScenarioGenerator(seed).operated();
    }

    /** The scenario that a seed stands for in a fleet of that size. It has nothing to do with {@link #of} that seed. */
    public static Scenario ofFleet(long seed, int sites) {
        return new ScenarioGenerator(seed, sites).largeFleet();
    }

    /** An odd seed gives a leader another site's certificate. An even one empties all sites, and not the hubs. */
    public static Scenario slipped(long seed) {
        return new ScenarioGenerator(seed).slipped();
    }

    /** Three sites to which nothing happens. */
    public static Scenario calm(TrafficSettings load, StandingQuery... queries) {
        return new Scenario(0, 3, load, 64 << 20, List.of(queries), List.of(), List.of());
    }

    public Scenario with(Fault.Kind kind, int target, int fromSecond, int seconds, int amount) {
        long from = VirtualTimeScheduler.EPOCH + 1_000L * fromSecond;
        var fault = new Fault(kind, target, from, from + 1_000L * seconds, amount);
        return new Scenario(
                seed,
                sites,
                load,
                memoryBytes,
                queries,
                lookBacks,
                Stream.concat(faults.stream(), Stream.of(fault)).toList(),
                actions);
    }

    /** Until the last fault ends, loads take time at every site, and the followers of every other site rehearse. */
    Scenario withSlowTakeovers() {
        long end = faults.stream().mapToLong(Fault::to).max().orElse(VirtualTimeScheduler.EPOCH);
        int seconds = (int) ((end - VirtualTimeScheduler.EPOCH) / 1_000);
        Scenario next = this;
        for (int site = 0; site < sites; site++) {
            next = next.with(Fault.Kind.SLOW_LOADS, site, 0, seconds, 5_000);
            next = site % 2 == 0 ? next.with(Fault.Kind.REHEARSALS, site, 0, seconds, 0) : next;
        }
        return next;
    }

    /** Each hub is busy up to twice, where it has no other fault. */
    private Scenario withBusyHubs() {
        var random = new SplittableRandom(seed);
        Scenario scenario = this;
        for (int spell = 0; spell < 4; spell++) {
            Scenario next = scenario.with(
                    Fault.Kind.BUSY_HUB,
                    spell % 2,
                    random.nextInt(10, 40),
                    random.nextInt(5, 40),
                    random.nextInt(500, 15_000));
            scenario = scenario.faults.stream().anyMatch(next.faults.getLast()::clashesWith) ? scenario : next;
        }
        return scenario;
    }

    ClusterLayout layout() {
        List<String> hubs = List.of("east", "west");
        return new ClusterLayout(
                Schema.CDN,
                hubs,
                IntStream.range(0, sites)
                        .mapToObj(site -> new ClusterLayout.Site(
                                new SiteLocation("s" + site, "r" + site / 2), hubs.get(site % 2)))
                        .toList());
    }

    @Override
    public String toString() {
        return Stream.of(
                        Stream.of(
                                "seed " + seed + ": " + sites + " sites, " + memoryBytes + " bytes of memory, " + load),
                        IntStream.range(0, queries.size()).mapToObj(i -> "q" + i + ": " + queries.get(i)),
                        faults.stream()
                                .sorted(Comparator.comparingLong(Fault::from))
                                .map(Fault::toString),
                        actions.stream()
                                .sorted(Comparator.comparingLong(OperatorAction::at))
                                .map(OperatorAction::toString))
                .flatMap(lines -> lines)
                .collect(Collectors.joining("\n  "));
    }
}
