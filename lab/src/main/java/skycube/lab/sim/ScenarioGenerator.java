package skycube.lab.sim;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import skycube.lab.sim.Fault.Kind;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.Where;
import skycube.lab.sim.world.VirtualTimeScheduler;

/** Draws a scenario from a seed. Each uses only some kinds of fault, so that those meet one another often. */
final class ScenarioGenerator {
    private static final int FIRST_FAULT_MILLIS = 5_000;
    private static final int LAST_FAULT_MILLIS = 80_000;
    private static final int LONG_OUTAGE_MILLIS = 30 * 60_000;

    private static final List<Where> WHERES = List.of(
            Where.records("status >= 500", hit -> hit.status() >= 500),
            Where.records("path LIKE '/video/%'", hit -> hit.section().equals("/video")),
            Where.records("domain = 'd0.c0.example'", hit -> hit.domain().equals("d0.c0.example")),
            Where.records(
                    "domain IN ('d1.c0.example', 'd4.c1.example', 'none')",
                    hit -> List.of("d1.c0.example", "d4.c1.example").contains(hit.domain())),
            Where.records(
                    "site = 's0' OR status = 404", hit -> hit.place().site().equals("s0") || hit.status() == 404),
            Where.places("region = 'r0'", place -> place.region().equals("r0")),
            Where.places("site <> 's0'", place -> !place.site().equals("s0")));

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

    /** Kinds that were added later are left to {@link #withNodesCutOff}, so that other seeds keep what they drew. */
    private static final List<Kind> USUAL_FAULTS = List.copyOf(EnumSet.range(Kind.SQUEEZE, Kind.CUT_HUB_LINK));

    private static final List<Kind> NODE_CUTS =
            List.copyOf(EnumSet.range(Kind.CUT_LEADER_FROM_HUBS, Kind.CUT_LEADER_FROM_ONE_HUB));

    private final long seed;
    private final SplittableRandom random;
    private final int sites;

    ScenarioGenerator(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(~seed);
        this.sites = random.nextInt(2, 5);
    }

    ScenarioGenerator(long seed, int sites) {
        this.seed = seed;
        this.random = new SplittableRandom(~seed);
        this.sites = sites;
    }

    Scenario scenario() {
        boolean longOutage = random.nextInt(50) == 0;
        var load = new TrafficSettings(
                longOutage ? 2 : one(1, 10, 20, 40),
                one(3, 30, 300, 5_000),
                one(0.0, 0.6, 1.1, 1.1),
                random.nextInt(4) == 0,
                45);
        var queries = new ArrayList<StandingQuery>();
        for (int left = random.nextInt(1, longOutage ? 4 : 6); left > 0; left--) {
            queries.add(standing(
                    queries.isEmpty() || random.nextInt(3) > 0
                            ? question(plain())
                            : sibling(queries.getLast().question()),
                    queries.isEmpty()));
        }
        long memoryBytes = one(1 << 14, 1 << 18, 64 << 20);
        List<Fault> faults = faults(longOutage);
        List<QueryModel> lookBacks = longOutage || random.nextBoolean()
                ? List.of()
                : List.of(question(plain()), queries.getFirst().question());
        return new Scenario(seed, sites, load, memoryBytes, queries, lookBacks, faults);
    }

    /** As {@link #scenario}, and besides single nodes lose their way to the hubs. */
    Scenario withNodesCutOff() {
        Scenario base = scenario();
        var faults = new ArrayList<Fault>();
        for (int left = random.nextInt(1, 5); left > 0; left--) {
            Kind kind = one(NODE_CUTS);
            add(fault(kind, target(kind), start(), 200 + random.nextInt(one(10_000, 60_000))), faults);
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
        var load = new TrafficSettings(one(20, 40), one(300, 5_000), one(0.6, 1.1), random.nextInt(4) == 0, 45);
        var queries = new ArrayList<StandingQuery>();
        for (int left = random.nextInt(1, 3); left > 0; left--) {
            SelectedValue first = one(
                    SelectedValue.HITS,
                    SelectedValue.TOTAL_BYTES,
                    SelectedValue.ERRORS,
                    SelectedValue.SLOWEST,
                    SelectedValue.P99);
            QueryModel plain = QueryModel.by(
                    one("domain", "domain", "region domain"),
                    first,
                    one(SelectedValue.ERROR_RATE, SelectedValue.FASTEST, SelectedValue.P50));
            QueryModel question =
                    random.nextInt(3) == 0 ? question(plain) : plain.first(one(1, 3, 10), QueryModel.Order.DESC);
            queries.add(standing(question, true).asBounded());
        }
        var faults = new ArrayList<Fault>();
        for (int left = 0; left < STORM_FAULTS; left++) {
            Kind kind = one(STORM);
            add(fault(kind, target(kind), start(), 200 + random.nextInt(one(3_000, 15_000))), faults);
        }
        return new Scenario(seed, sites, load, one(1 << 18, 64 << 20), queries, List.of(), faults);
    }

    /** An operator changes the fleet, rightly and wrongly, among faults that mostly strike the hubs and their links. */
    Scenario operated() {
        var load = new TrafficSettings(one(1, 4, 10), one(3, 30, 300), one(0.0, 1.1), random.nextInt(4) == 0, 45);
        var queries = new ArrayList<StandingQuery>();
        queries.add(standing(
                QueryModel.by(one("parent_domain", "region parent_domain", "region site"), SelectedValue.HITS), true));
        queries.add(standing(
                QueryModel.by(one("", "site"), SelectedValue.HITS).where(one(FEW_SITES)), random.nextBoolean()));
        if (random.nextBoolean()) {
            queries.add(standing(question(plain()), false));
        }
        var faults = new ArrayList<Fault>();
        for (int left = random.nextInt(one(3, 8, 14)); left > 0; left--) {
            Kind kind = random.nextInt(3) == 0 ? one(USUAL_FAULTS) : one(AROUND_HUBS);
            add(fault(kind, target(kind), start(), 200 + random.nextInt(one(3_000, 15_000, 40_000))), faults);
        }
        var actions = new ArrayList<OperatorAction>();
        for (int left = random.nextInt(1, 7); left > 0; left--) {
            // Half of them come during a fault, or just after it.
            long at = faults.isEmpty() || random.nextBoolean()
                    ? start()
                    : one(faults).from() + random.nextInt(10_000);
            actions.add(new OperatorAction(one(FLEET_ACTIONS), siteThatMayLeave(), random.nextInt(2), at));
        }
        List<QueryModel> lookBacks =
                random.nextInt(4) == 0 ? List.of(queries.getFirst().question()) : List.of();
        long memoryBytes = one(1 << 18, 64 << 20);
        if (seed > SEEDS_WITHOUT_REGION_FILTER) {
            queries.add(standing(QueryModel.by("site", SelectedValue.HITS).where(REGION_FILTER), true));
        }
        if (seed > SEEDS_WITH_FEW_REGION_CHANGES) {
            QueryModel byRegion = question(QueryModel.by(one("region", "region domain"), one(SelectedValue.USUAL))
                    .where(one(Where.ALL, REGION_FILTER, FEW_SITES.getLast())));
            queries.add(standing(byRegion, false));
            lookBacks = List.of(byRegion);
            for (int left = random.nextInt(1, 4); left > 0; left--) {
                actions.add(new OperatorAction(
                        OperatorAction.Kind.EDIT_REGION_AT_HUB, random.nextInt(2) % sites, random.nextInt(2), start()));
            }
        }
        if (seed > SEEDS_WITHOUT_REBOOTS) {
            addLostSiteAndReboots(faults, actions);
        }
        return new Scenario(seed, sites, load, memoryBytes, queries, lookBacks, faults, actions);
    }

    /** One hub is away while a site is lost, and the other reboots or loses its disk at about that time. */
    private void addLostSiteAndReboots(List<Fault> faults, List<OperatorAction> actions) {
        long at = start();
        int away = random.nextInt(2);
        actions.add(new OperatorAction(OperatorAction.Kind.WRITE_OFF, siteThatMayLeave(), random.nextInt(2), at));
        for (int hub : List.of(away, 1 - away)) {
            Kind kind = hub == away ? one(Kind.KILL_HUB, Kind.REBOOT_HUB) : one(Kind.REBOOT_HUB, Kind.WIPE_HUB);
            add(
                    fault(kind, hub, at + random.nextInt(one(3_000, 30_000)), 200 + random.nextInt(one(3_000, 30_000))),
                    faults);
        }
    }

    /** The queries and faults of {@link #operated}, with one slip in the place of its actions. */
    Scenario slipped() {
        Scenario base = operated();
        OperatorAction.Kind kind =
                seed % 2 == 1 ? OperatorAction.Kind.WRONG_CERTIFICATE : OperatorAction.Kind.REBUILD_ALL_SITES;
        var slip = new OperatorAction(kind, random.nextInt(sites), 0, start());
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

    private QueryModel plain() {
        List<SelectedValue> common =
                List.of(SelectedValue.HITS, SelectedValue.HITS, SelectedValue.TOTAL_BYTES, SelectedValue.ERROR_RATE);
        SelectedValue[] values = Stream.generate(() -> random.nextBoolean() ? one(common) : one(SelectedValue.USUAL))
                .limit(random.nextInt(1, 4))
                .distinct()
                .toArray(SelectedValue[]::new);
        String keys = one(
                "domain",
                "domain",
                "domain",
                "domain",
                "",
                "region",
                "site",
                "status",
                "path",
                "parent_domain",
                "domain status",
                "section site",
                "region domain",
                "path domain");
        return QueryModel.by(keys, values).where(random.nextInt(3) == 0 ? one(WHERES) : Where.ALL);
    }

    /** Another query that shares the view. */
    private QueryModel sibling(QueryModel other) {
        return question(
                QueryModel.by(String.join(" ", other.keys()), other.values().toArray(SelectedValue[]::new))
                        .where(other.where()));
    }

    private QueryModel question(QueryModel plain) {
        double least = switch (plain.values().getFirst()) {
            case HITS, ERRORS, MARGIN -> one(2, 5, 30);
            case ERROR_RATE -> one(0.25, 0.5);
            default -> one(3_000, 5_001, 50_000);
        };
        QueryModel question = random.nextInt(4) == 0 ? plain.havingAtLeast(least) : plain;
        return random.nextBoolean()
                ? question
                : question.first(
                        one(1, 3, 10, 100),
                        one(
                                QueryModel.Order.DESC,
                                QueryModel.Order.DESC,
                                QueryModel.Order.DESC,
                                QueryModel.Order.ASC,
                                QueryModel.Order.BY_KEY));
    }

    private StandingQuery standing(QueryModel question, boolean isFirst) {
        long slide = one(5_000, 10_000, 10_000, 20_000, 30_000);
        long window = slide * (slide > 10_000 ? 1 : one(1, 1, 1, 2, 3));
        long putAt =
                VirtualTimeScheduler.EPOCH + (isFirst || random.nextBoolean() ? 0 : random.nextInt(LAST_FAULT_MILLIS));
        var since = random.nextInt(5) == 0 ? OptionalLong.of(putAt - random.nextInt(40_000)) : OptionalLong.empty();
        var deleteAt = !isFirst && random.nextInt(4) == 0
                ? OptionalLong.of(putAt + random.nextInt(50_000))
                : OptionalLong.empty();
        return new StandingQuery(
                question,
                window,
                slide,
                one(1_000, 5_000, 5_000, 10_000),
                random.nextInt(3) == 0,
                putAt,
                since,
                deleteAt,
                random.nextBoolean());
    }

    private List<Fault> faults(boolean longOutage) {
        var faults = new ArrayList<Fault>();
        if (longOutage) {
            faults.add(fault(Kind.OUTAGE, random.nextInt(sites), start(), LONG_OUTAGE_MILLIS));
        }
        List<Kind> kinds = Stream.generate(() -> random.nextInt(5) == 0 ? Kind.STARVE : one(USUAL_FAULTS))
                .limit(random.nextInt(1, 7))
                .toList();
        for (int left = random.nextInt(11); left > 0; left--) {
            Kind kind = one(kinds);
            // Half of a long outage's companions strike around its end, while the site backfills.
            long from = start() + (longOutage && random.nextBoolean() ? LONG_OUTAGE_MILLIS : 0);
            Fault fault = fault(
                    kind,
                    target(kind),
                    from,
                    kind == Kind.RESET ? 1 : 200 + random.nextInt(one(3_000, 20_000, 45_000)));
            add(fault, faults);
        }
        return faults;
    }

    private void add(Fault fault, List<Fault> faults) {
        for (Fault next :
                Stream.concat(Stream.of(fault), companion(fault).stream()).toList()) {
            if (faults.stream().noneMatch(next::clashesWith)) {
                faults.add(next);
            }
        }
    }

    private int target(Kind kind) {
        return random.nextInt(kind.part().isOfSite() ? sites : 2);
    }

    /** Pairs that are worse together, and that chance alone would seldom bring about. */
    private Optional<Fault> companion(Fault fault) {
        long millis = fault.to() - fault.from();
        return Optional.of(fault).filter(_ -> random.nextBoolean()).map(_ -> switch (fault.kind()) {
            case STARVE, SQUEEZE -> fault(Kind.FLOOD, fault.target(), fault.from(), millis);
            case WIPE_HUB -> fault(Kind.WIPE_HUB, 1 - fault.target(), fault.from(), millis);
            default -> null;
        });
    }

    private Fault fault(Kind kind, int target, long from, long millis) {
        int amount = switch (kind) {
            case STARVE, STARVE_HUB_LINK -> one(200, 500, 2_000, 10_000);
            case FLOOD -> one(20, 50, 200);
            case NODE_CLOCK, HUB_CLOCK -> one(-1, 1) * one(3_000, 40_000, 300_000);
            case ROLL_BACK_HUB -> random.nextInt(1_000, 40_000);
            case CUT_LEADER_FROM_ONE_HUB -> random.nextInt(2);
            default -> 0;
        };
        return new Fault(kind, target, from, from + millis, amount);
    }

    /** The first site stays, unless it is the only one. */
    private int siteThatMayLeave() {
        return sites == 1 ? 0 : random.nextInt(1, sites);
    }

    private long start() {
        return VirtualTimeScheduler.EPOCH + random.nextInt(FIRST_FAULT_MILLIS, LAST_FAULT_MILLIS);
    }

    @SafeVarargs
    private <T> T one(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private <T> T one(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
