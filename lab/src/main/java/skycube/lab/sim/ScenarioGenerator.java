package skycube.lab.sim;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import skycube.lab.sim.Fault.Kind;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.Where;

/** Draws a scenario from a seed. Each uses only some kinds of fault, so that those meet one another often. */
final class ScenarioGenerator {

    private static final int STORM_FAULTS = 25;
    private static final List<Kind> STORM = List.of(
            Kind.KILL_LEADER,
            Kind.KILL_LEADER,
            Kind.ISOLATE_LEADER,
            Kind.STARVE,
            Kind.RESET,
            Kind.CUT_FROM_HOME,
            Kind.OUTAGE,
            Kind.CUT_HUB_LINK,
            Kind.STARVE_HUB_LINK,
            Kind.KILL_HUB,
            Kind.WIPE_HUB,
            Kind.ROLL_BACK_HUB);

    /** Each leaves no site in some windows: those before n0 is added, or after s1 has left. */
    private static final List<Where> FEW_SITES = List.of(
            Where.places("site = 'n0'", place -> place.site().equals("n0")),
            Where.places("site = 's1'", place -> place.site().equals("s1")),
            Where.places("region = 'r1'", place -> place.region().equals("r1")));

    /** A site applies this while it totals. It came later, so the first seeds keep what they drew. */
    private static final Where REGION_FILTER = Where.records(
            "region = 'r0' OR status = 404", hit -> hit.place().region().equals("r0") || hit.status() == 404);

    private static final long SEEDS_WITHOUT_REGION_FILTER = 5_000;

    /** Each seed above this changes regions, besides what it draws otherwise. */
    private static final long SEEDS_WITH_FEW_REGION_CHANGES = 20_000;

    private static final long SEEDS_WITHOUT_REBOOTS = 100_000;

    private static final List<Kind> AROUND_HUBS = List.of(
            Kind.CUT_HUB_LINK,
            Kind.CUT_HUB_LINK,
            Kind.CUT_HUB_LINK_ONE_WAY,
            Kind.KILL_HUB,
            Kind.KILL_HUB,
            Kind.PAUSE_HUB,
            Kind.WIPE_HUB,
            Kind.ROLL_BACK_HUB,
            Kind.HUB_CLOCK,
            Kind.CUT_FROM_HOME,
            Kind.OUTAGE);

    /** Kinds that were added later are left to {@link #slipped}, so that these seeds keep what they drew. */
    private static final List<OperatorAction.Kind> FLEET_ACTIONS =
            List.copyOf(EnumSet.range(OperatorAction.Kind.ADD_SITE, OperatorAction.Kind.START_ON_WRONG_FOLDERS));

    private static final List<OperatorAction.Kind> DURING_DRAINS = List.of(
            OperatorAction.Kind.WRITE_OFF,
            OperatorAction.Kind.RETIRE_SITE,
            OperatorAction.Kind.RESTORE_SITE,
            OperatorAction.Kind.RESTORE_SITE_AND_DECLARE,
            OperatorAction.Kind.REBUILD_SITE,
            OperatorAction.Kind.START_ON_WRONG_FOLDERS);

    private static final List<Kind> NODE_CUTS =
            List.copyOf(EnumSet.range(Kind.CUT_LEADER_FROM_HUBS, Kind.CUT_LEADER_FROM_ONE_HUB));

    private static final List<Kind> AT_SITES = FaultGenerator.USUAL_FAULTS.stream()
            .filter(kind -> kind.part().isOfSite())
            .toList();

    private final long seed;
    private final RandomChoices random;
    private final int sites;
    private final QueryGenerator queryGenerator;
    private final FaultGenerator faultGenerator;

    ScenarioGenerator(long seed) {
        this(seed, random -> random.nextInt(2, 5));
    }

    ScenarioGenerator(long seed, int sites) {
        this(seed, _ -> sites);
    }

    private ScenarioGenerator(long seed, ToIntFunction<RandomChoices> siteCount) {
        this.seed = seed;
        random = new RandomChoices(~seed);
        sites = siteCount.applyAsInt(random);
        queryGenerator = new QueryGenerator(random);
        faultGenerator = new FaultGenerator(random, sites);
    }

    Scenario scenario() {
        boolean longOutage = random.nextInt(50) == 0;
        var load = new TrafficSettings(
                longOutage ? 2 : random.one(1, 10, 20, 40),
                random.one(3, 30, 300, 5_000),
                random.one(0.0, 0.6, 1.1, 1.1),
                random.nextInt(4) == 0,
                45);
        var queries = new ArrayList<StandingQuery>();
        for (int left = random.nextInt(1, longOutage ? 4 : 6); left > 0; left--) {
            queries.add(queryGenerator.standing(
                    queries.isEmpty() || random.nextInt(3) > 0
                            ? queryGenerator.question(queryGenerator.plain())
                            : queryGenerator.sibling(queries.getLast().question()),
                    queries.isEmpty()));
        }
        long memoryBytes = random.one(1 << 14, 1 << 18, 64 << 20);
        List<Fault> faults = faultGenerator.faults(longOutage);
        List<QueryModel> lookBacks = longOutage || random.nextBoolean()
                ? List.of()
                : List.of(
                        queryGenerator.question(queryGenerator.plain()),
                        queries.getFirst().question());
        return new Scenario(seed, sites, load, memoryBytes, queries, lookBacks, faults);
    }

    /** Lighter traffic than {@link #scenario} has, and besides its faults one more for every ten sites. */
    Scenario largeFleet() {
        var load = new TrafficSettings(
                random.one(1, 4), random.one(3, 30, 300), random.one(0.0, 1.1), random.nextInt(4) == 0, 45);
        var queries = new ArrayList<StandingQuery>();
        for (int left = random.nextInt(2, 4); left > 0; left--) {
            queries.add(queryGenerator.standing(queryGenerator.question(queryGenerator.plain()), queries.isEmpty()));
        }
        List<Fault> faults = faultGenerator.faults(false);
        for (int left = sites / 10; left > 0; left--) {
            faultGenerator.add(faultGenerator.draw(random.one(AT_SITES), 3_000, 20_000, 45_000), faults);
        }
        List<QueryModel> lookBacks =
                random.nextInt(4) == 0 ? List.of(queries.getFirst().question()) : List.of();
        return new Scenario(seed, sites, load, random.one(1 << 18, 64 << 20), queries, lookBacks, faults);
    }

    /** As {@link #scenario}, and besides single nodes lose their way to the hubs. */
    Scenario withNodesCutOff() {
        Scenario base = scenario();
        var faults = new ArrayList<Fault>();
        for (int left = random.nextInt(1, 5); left > 0; left--) {
            Kind kind = random.one(NODE_CUTS);
            faultGenerator.add(faultGenerator.draw(kind, 10_000, 60_000), faults);
        }
        base.faults().stream()
                .filter(fault -> faults.stream().noneMatch(fault::clashesWith))
                .forEachOrdered(faults::add);
        return new Scenario(seed, sites, base.load(), base.memoryBytes(), base.queries(), base.lookBacks(), faults);
    }

    /**
     * Sites that always withhold, while chains break and the hubs come to know different things: where bounds are most
     * likely to go wrong, and where ordinary seeds spend little of their time.
     */
    Scenario storm() {
        var load = new TrafficSettings(
                random.one(20, 40), random.one(300, 5_000), random.one(0.6, 1.1), random.nextInt(4) == 0, 45);
        var queries = new ArrayList<StandingQuery>();
        for (int left = random.nextInt(1, 3); left > 0; left--) {
            SelectedValue first = random.one(
                    SelectedValue.HITS,
                    SelectedValue.TOTAL_BYTES,
                    SelectedValue.ERRORS,
                    SelectedValue.SLOWEST,
                    SelectedValue.P99);
            QueryModel plain = QueryModel.by(
                    random.one("domain", "domain", "region domain"),
                    first,
                    random.one(SelectedValue.ERROR_RATE, SelectedValue.FASTEST, SelectedValue.P50));
            QueryModel question = random.nextInt(3) == 0
                    ? queryGenerator.question(plain)
                    : plain.first(random.one(1, 3, 10), QueryModel.Order.DESC);
            queries.add(queryGenerator.standing(question, true).asBounded());
        }
        var faults = new ArrayList<Fault>();
        for (int left = 0; left < STORM_FAULTS; left++) {
            Kind kind = random.one(STORM);
            faultGenerator.add(faultGenerator.draw(kind, 3_000, 15_000), faults);
        }
        return new Scenario(seed, sites, load, random.one(1 << 18, 64 << 20), queries, List.of(), faults);
    }

    /** An operator changes the fleet, rightly and wrongly, among faults that mostly strike the hubs and their links. */
    Scenario operated() {
        var load = new TrafficSettings(
                random.one(1, 4, 10), random.one(3, 30, 300), random.one(0.0, 1.1), random.nextInt(4) == 0, 45);
        var queries = new ArrayList<StandingQuery>();
        queries.add(queryGenerator.standing(
                QueryModel.by(random.one("parent_domain", "region parent_domain", "region site"), SelectedValue.HITS),
                true));
        queries.add(queryGenerator.standing(
                QueryModel.by(random.one("", "site"), SelectedValue.HITS).where(random.one(FEW_SITES)),
                random.nextBoolean()));
        if (random.nextBoolean()) {
            queries.add(queryGenerator.standing(queryGenerator.question(queryGenerator.plain()), false));
        }
        var faults = new ArrayList<Fault>();
        for (int left = random.nextInt(random.one(3, 8, 14)); left > 0; left--) {
            Kind kind = random.nextInt(3) == 0 ? random.one(FaultGenerator.USUAL_FAULTS) : random.one(AROUND_HUBS);
            faultGenerator.add(faultGenerator.draw(kind, 3_000, 15_000, 40_000), faults);
        }
        List<OperatorAction> actions = fleetActions(faults);
        List<QueryModel> lookBacks =
                random.nextInt(4) == 0 ? List.of(queries.getFirst().question()) : List.of();
        long memoryBytes = random.one(1 << 18, 64 << 20);
        if (seed > SEEDS_WITHOUT_REGION_FILTER) {
            queries.add(queryGenerator.standing(
                    QueryModel.by("site", SelectedValue.HITS).where(REGION_FILTER), true));
        }
        if (seed > SEEDS_WITH_FEW_REGION_CHANGES) {
            QueryModel byRegion = queryGenerator.question(
                    QueryModel.by(random.one("region", "region domain"), random.one(SelectedValue.USUAL))
                            .where(random.one(Where.ALL, REGION_FILTER, FEW_SITES.getLast())));
            queries.add(queryGenerator.standing(byRegion, false));
            lookBacks = List.of(byRegion);
            for (int left = random.nextInt(1, 4); left > 0; left--) {
                actions.add(new OperatorAction(
                        OperatorAction.Kind.EDIT_REGION_AT_HUB,
                        random.nextInt(2) % sites,
                        random.nextInt(2),
                        faultGenerator.start()));
            }
        }
        if (seed > SEEDS_WITHOUT_REBOOTS) {
            addLostSiteAndReboots(faults, actions);
        }
        return new Scenario(seed, sites, load, memoryBytes, queries, lookBacks, faults, actions);
    }

    private List<OperatorAction> fleetActions(List<Fault> faults) {
        var actions = new ArrayList<OperatorAction>();
        for (int left = random.nextInt(1, 7); left > 0; left--) {
            // Half of them come during a fault, or just after it.
            long at = faults.isEmpty() || random.nextBoolean()
                    ? faultGenerator.start()
                    : random.one(faults).from() + random.nextInt(10_000);
            actions.add(new OperatorAction(random.one(FLEET_ACTIONS), siteThatMayLeave(), random.nextInt(2), at));
        }
        return actions;
    }

    /** One hub is away while a site is lost, and the other reboots or loses its disk at about that time. */
    private void addLostSiteAndReboots(List<Fault> faults, List<OperatorAction> actions) {
        long at = faultGenerator.start();
        int away = random.nextInt(2);
        actions.add(new OperatorAction(OperatorAction.Kind.WRITE_OFF, siteThatMayLeave(), random.nextInt(2), at));
        for (int hub : List.of(away, 1 - away)) {
            Kind kind = hub == away
                    ? random.one(Kind.KILL_HUB, Kind.REBOOT_HUB)
                    : random.one(Kind.REBOOT_HUB, Kind.WIPE_HUB);
            faultGenerator.add(
                    faultGenerator.fault(
                            kind,
                            hub,
                            at + random.nextInt(random.one(3_000, 30_000)),
                            200 + random.nextInt(random.one(3_000, 30_000))),
                    faults);
        }
    }

    /**
     * The queries of {@link #operated} and some of its faults and actions, with drains. In half of the seeds a drained site is also
     * restored or written off.
     */
    Scenario drained() {
        Scenario base = operated();
        List<Fault> faults =
                base.faults().stream().filter(_ -> random.nextBoolean()).toList();
        var actions = new ArrayList<>(base.actions());
        actions.removeIf(_ -> random.nextInt(3) > 0);
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            actions.add(new OperatorAction(
                    OperatorAction.Kind.DRAIN_SITE, siteThatMayLeave(), random.nextInt(2), faultGenerator.start()));
        }
        if (random.nextBoolean()) {
            OperatorAction drain = actions.getLast();
            actions.add(new OperatorAction(
                    random.one(DURING_DRAINS),
                    drain.site(),
                    random.nextInt(2),
                    drain.at() + random.nextInt(-10_000, 30_000)));
        }
        return new Scenario(
                seed, sites, base.load(), base.memoryBytes(), base.queries(), base.lookBacks(), faults, actions);
    }

    /** As {@link #drained}, and about the time of the last drain another site is retired or written off. */
    Scenario drainedBesideAnotherChange() {
        Scenario base = drained();
        OperatorAction drain = base.actions().reversed().stream()
                .filter(action -> action.kind() == OperatorAction.Kind.DRAIN_SITE)
                .findFirst()
                .orElseThrow();
        var actions = new ArrayList<>(base.actions());
        actions.add(new OperatorAction(
                random.one(List.of(OperatorAction.Kind.RETIRE_SITE, OperatorAction.Kind.WRITE_OFF)),
                1 + drain.site() % (sites - 1),
                random.nextInt(2),
                drain.at() + random.nextInt(-15_000, 15_000)));
        return new Scenario(
                seed, sites, base.load(), base.memoryBytes(), base.queries(), base.lookBacks(), base.faults(), actions);
    }

    /** The queries of {@link #operated} and some of its faults, with reboots, snapshots and slow clocks in the place of its actions. */
    Scenario rebooted() {
        Scenario base = operated();
        List<Fault> faults = base.faults().stream()
                .filter(fault -> random.nextInt(3) == 0 && fault.kind() != Kind.NODE_CLOCK)
                .toList();
        List<OperatorAction> actions = Stream.of(
                        OperatorAction.Kind.REBOOT_SITE_WITHOUT_HUB,
                        OperatorAction.Kind.RESTORE_SITE_AS_IF_REBOOTED,
                        OperatorAction.Kind.SET_SITE_CLOCKS_BACK)
                .filter(_ -> random.nextInt(3) > 0)
                .map(kind -> new OperatorAction(kind, random.nextInt(sites), random.nextInt(2), faultGenerator.start()))
                .toList();
        return new Scenario(
                seed, sites, base.load(), base.memoryBytes(), base.queries(), base.lookBacks(), faults, actions);
    }

    /** The queries and faults of {@link #operated}, with one slip in the place of its actions. */
    Scenario slipped() {
        Scenario base = operated();
        OperatorAction.Kind kind =
                seed % 2 == 1 ? OperatorAction.Kind.WRONG_CERTIFICATE : OperatorAction.Kind.REBUILD_ALL_SITES;
        var slip = new OperatorAction(kind, random.nextInt(sites), 0, faultGenerator.start());
        return new Scenario(
                seed,
                sites,
                base.load(),
                base.memoryBytes(),
                base.queries(),
                base.lookBacks(),
                base.faults(),
                List.of(slip));
    }

    /** The first site stays, unless it is the only one. */
    private int siteThatMayLeave() {
        return sites == 1 ? 0 : random.nextInt(1, sites);
    }
}
