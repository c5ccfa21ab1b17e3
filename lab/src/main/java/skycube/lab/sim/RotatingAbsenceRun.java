package skycube.lab.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.StoreTable;
import skycube.lab.sim.judge.FleetJudge;
import skycube.lab.sim.judge.Oracle;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.SiteReceiptHistory;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;
import skycube.lab.sim.year.ResourceGrowthGauge;
import skycube.lab.sim.year.TurnAllocationMeter;
import skycube.site.Retention;
import skycube.wire.AlertRule;

/**
 * A fleet of which a tenth is always cut off from both hubs. In a round, each tenth is away once. Every window must be final and right
 * at both hubs two rounds after its own at the latest, and the first hub's work and heap must not grow from round to round.
 */
final class RotatingAbsenceRun {
    private static final int TENTHS = 10;
    private static final long MINUTE = 60_000;

    /** Idle polls at the usual rates would make a day of 100 sites take hours. */
    private static final long TICK_MILLIS = 2_500;

    private static final long HUB_POLL_MILLIS = 1_000;
    private static final long BATCH_MILLIS = 30_000;
    private static final long FIRST_WINDOW = VirtualTimeScheduler.EPOCH + MINUTE;

    /** The next tenth has left this long before the last returns. */
    private static final long OVERLAP_MILLIS = 10_000;

    private static final TrafficSettings TRAFFIC = new TrafficSettings(10, 100, 0.8, false, 45);

    /** Its windows slide by a minute. */
    private record Query(String name, QueryModel question, int windowMinutes, Optional<AlertRule> rule) {}

    private static final List<Query> QUERIES = List.of(
            new Query(
                    "listing",
                    QueryModel.by("status", SelectedValue.HITS, SelectedValue.TOTAL_BYTES),
                    1,
                    Optional.empty()),
            new Query(
                    "top",
                    QueryModel.by("domain", SelectedValue.TOTAL_BYTES).first(3, QueryModel.Order.DESC),
                    1,
                    Optional.empty()),
            new Query("percentiles", QueryModel.by("", SelectedValue.P50, SelectedValue.P99), 1, Optional.empty()),
            new Query(
                    "rule",
                    QueryModel.by("domain", SelectedValue.HITS).havingAtLeast(20),
                    1,
                    Optional.of(new AlertRule(0, new TreeMap<>()))),
            new Query(
                    "sliding",
                    QueryModel.by("status", SelectedValue.HITS, SelectedValue.FASTEST),
                    5,
                    Optional.empty()));

    /** One round at the first hub. The retained totals are those of a node of the first site. */
    private record Round(
            long turnBytes,
            long turnMicros,
            long mostOpen,
            long mostParked,
            long heapBytes,
            long totalsBytes,
            long retainedBytes) {}

    private final World world;
    private final long roundMillis;
    private final List<SiteReceiptHistory> histories;
    private final List<String> failures = new ArrayList<>();

    RotatingAbsenceRun(int sites, Duration round) {
        roundMillis = round.toMillis();
        var scenario = new Scenario(0, sites, TRAFFIC, 64 << 20, List.of(), List.of(), List.of());
        world = new World(scenario.layout(), scenario.memoryBytes(), new SplittableRandom(1), new TestHooks() {
            @Override
            public boolean isIdle(String site, long time) {
                return Math.floorMod(time + 500L * site.hashCode(), BATCH_MILLIS) >= 500;
            }
        });
        histories = world.sites().stream()
                .map(site -> new Producer(world, site, TRAFFIC).history())
                .toList();
    }

    /** Returns what went wrong. An answer that differs from the records throws at once. */
    List<String> run(int count, Consumer<String> out) {
        start();
        out.accept(
                "minutes | turn, B allocated | turn, CPU us | most open | most parked | heap KB | totals KB | site's retained KB | finals read");
        var rounds = new ArrayList<Round>();
        while (rounds.size() < count && failures.isEmpty()) {
            Round round = runRound();
            rounds.add(round);
            long due = world.timeline().now() - 2 * roundMillis;
            long finals = QUERIES.stream()
                    .mapToLong(
                            query -> readFinals(query, due - roundMillis, due).size())
                    .sum();
            out.accept("%d | %d | %d | %d | %d | %d | %d | %d | %d"
                    .formatted(
                            rounds.size() * roundMillis / MINUTE,
                            round.turnBytes(),
                            round.turnMicros(),
                            round.mostOpen(),
                            round.mostParked(),
                            round.heapBytes() >> 10,
                            round.totalsBytes() >> 10,
                            round.retainedBytes() >> 10,
                            finals));
        }
        if (failures.isEmpty()) {
            requireLevel("the work in a turn", rounds, Round::turnBytes);
            requireLevel("the heap", rounds, Round::heapBytes);
            requireLevel("the number of open windows", rounds, Round::mostOpen);
            requireLevel("the size of the stored totals", rounds, Round::totalsBytes);
            out.accept(
                    "with all sites back for five minutes, %d finals agree with the records".formatted(recountAll()));
        }
        return failures;
    }

    private void start() {
        world.timeline().runFor(20_000);
        for (Query query : QUERIES) {
            var request = new QueryRequest(
                    query.name(),
                    query.question().sql(),
                    query.windowMinutes() * MINUTE,
                    MINUTE,
                    10_000,
                    false,
                    OptionalLong.of(FIRST_WINDOW),
                    "lab",
                    query.rule());
            var _ = serving(firstHub()).register(request, firstHub().machine().now());
        }
        world.timeline().runFor(20_000);
        for (SimulatedHub hub : world.hubs()) {
            hub.machine().pollAtFixedRate();
            hub.machine().pollEvery(HUB_POLL_MILLIS);
        }
        // Records expire long before a round ends, so the last steps of a top list may have to use retained totals.
        var retention = new Retention(roundMillis / 8, roundMillis, 100 * roundMillis);
        world.sites().forEach(site -> {
            site.tickEvery(TICK_MILLIS);
            // A third node would only repeat the work of the second.
            site.nodes().stream()
                    .filter(node -> node != site.leader().orElseThrow())
                    .findFirst()
                    .orElseThrow()
                    .kill();
            site.expireAfter(retention);
        });
        changeLinks(TENTHS - 1, world.network()::cut);
    }

    private Round runRound() {
        var turns = new TurnAllocationMeter();
        firstHub().machine().meterTurns(turns);
        long mostOpen = 0;
        long mostParked = 0;
        for (int tenth = 0; tenth < TENTHS; tenth++) {
            changeLinks(tenth, world.network()::cut);
            for (long waited = 0; waited < roundMillis / TENTHS; waited += HUB_POLL_MILLIS) {
                world.timeline().runFor(HUB_POLL_MILLIS);
                if (waited + HUB_POLL_MILLIS == OVERLAP_MILLIS) {
                    changeLinks((tenth + TENTHS - 1) % TENTHS, world.network()::mend);
                }
                var counts = serving(firstHub()).windowCounts();
                mostOpen = Math.max(mostOpen, counts.open());
                mostParked = Math.max(mostParked, counts.parked());
            }
        }
        var totals = new LongAdder();
        firstHub()
                .disk()
                .scan(StoreTable.WINDOW_ENTRIES.prefix(), (key, value) -> totals.add(key.length + value.length));
        long retained = world.sites().getFirst().leader().orElseThrow().retainedBytes();
        return new Round(
                turns.bytesPerTurn(),
                turns.microsPerTurn(),
                mostOpen,
                mostParked,
                firstHub().heap().bytes(),
                totals.sum(),
                retained);
    }

    /** Cuts or mends both ways between each site of that tenth and each hub. */
    private void changeLinks(int tenth, BiConsumer<String, String> change) {
        int sites = world.sites().size();
        for (var site : world.sites().subList(tenth * sites / TENTHS, (tenth + 1) * sites / TENTHS)) {
            for (SimulatedHub hub : world.hubs()) {
                change.accept(site.layout().name(), hub.name());
                change.accept(hub.name(), site.layout().name());
            }
        }
    }

    private long recountAll() {
        long returnedAt = world.timeline().now();
        // A judge looks at every site ten times a second, which would take a quarter of the whole run.
        var judge = new FleetJudge(world, histories);
        changeLinks(TENTHS - 1, world.network()::mend);
        world.timeline().runFor(5 * MINUTE);
        long count = 0;
        for (Query query : QUERIES) {
            var oracle = new Oracle(query.question(), histories, judge);
            for (Answer answer : readFinals(query, FIRST_WINDOW, returnedAt)) {
                var _ = oracle.check(answer, false, world.timeline().now());
                count++;
            }
        }
        return count;
    }

    /** Reads the windows that ended in that time at both hubs. A reply must come at once, so a read cannot be what makes its window final. */
    private List<Answer> readFinals(Query query, long after, long upTo) {
        var finals = new ArrayList<Answer>();
        long length = query.windowMinutes() * MINUTE;
        long first = Math.max(FIRST_WINDOW, Math.ceilDiv(after - length, MINUTE) * MINUTE);
        for (long start = first; start + length <= upTo; start += MINUTE) {
            for (SimulatedHub hub : world.hubs()) {
                var reply = serving(hub)
                        .answer(query.name(), start, null, hub.machine().now());
                if (reply.getNow(null) instanceof AnswerReply.Found(Answer answer) && answer.isFinal()) {
                    finals.add(answer);
                } else {
                    failures.add("%s from %s is not final at %s"
                            .formatted(query.name(), VirtualTimeScheduler.format(start), hub.name()));
                }
            }
        }
        return finals;
    }

    private void requireLevel(String what, List<Round> rounds, ToLongFunction<Round> figure) {
        List<Long> byRound = rounds.stream().map(figure::applyAsLong).toList();
        if (ResourceGrowthGauge.keepsGrowing(byRound, 10, 5)) {
            failures.add(what + " keeps growing: " + byRound);
        }
    }

    private SimulatedHub firstHub() {
        return world.hubs().getFirst();
    }

    private static Hub serving(SimulatedHub hub) {
        return hub.serving().orElseThrow();
    }
}
