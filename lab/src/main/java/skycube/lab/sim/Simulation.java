package skycube.lab.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.lab.sim.judge.FleetJudge;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.SiteReceiptHistory;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.Bottleneck;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;

/** Runs a scenario: checks the promises at every step while its faults come and go, then waits for every window. */
public final class Simulation {
    private static final long BACKFILL_MILLIS = 20 * 60_000;

    /** Windows that begin this long after the last fault still count, to show that all is back to normal. */
    private static final long EPILOGUE_MILLIS = 20_000;

    private static final long SHORTEST_MILLIS = 90_000;
    private static final long MAX_QUEUE_BYTES = 4 * Bottleneck.USUAL_BYTES_PER_SECOND;

    /** Is shown each answer that has passed its checks. */
    public interface Audience {
        void onAnswer(String query, Answer answer, long now);
    }

    private final Scenario scenario;
    private final World world;
    private final DeadlineExemptions excuses;
    private final Audience audience;
    private final FleetJudge judge;
    private final List<RegionDoubtTracker> regionDoubts;
    private final FleetActionRunner administrator;
    private final List<Producer> producers = new ArrayList<>();
    private final List<SiteReceiptHistory> histories = new ArrayList<>();
    private final List<SimulatedQueryOwner> operators;
    private Optional<LeasedProducers> leases = Optional.empty();
    private Optional<SimulatedBoardOwner> board = Optional.empty();
    private Optional<SimulatedQueryEditor> editor = Optional.empty();
    private Optional<Span> awaitedByClient = Optional.empty();
    private long answers;
    private long degradedAnswers;
    private long lastOwedAt;

    private Simulation(Scenario scenario, TestHooks seams, Audience audience) {
        this.scenario = scenario;
        this.world = new World(scenario.layout(), scenario.memoryBytes(), new SplittableRandom(scenario.seed()), seams);
        this.excuses = new DeadlineExemptions(world.timeline(), scenario.faults());
        this.audience = audience;
        this.judge = new FleetJudge(world, histories);
        this.regionDoubts = world.hubs().stream()
                .map(hub -> new RegionDoubtTracker(world, hub))
                .toList();
        if (!scenario.actions().isEmpty()) {
            regionDoubts.forEach(world.network()::addTap);
        }
        if (scenario.seed() % 2 == 1) {
            world.hubs().forEach(hub -> hub.archiveEvery(Duration.ofSeconds(10 + scenario.seed() % 60)));
        }
        world.sites().forEach(this::addProducer);
        this.operators = IntStream.range(0, scenario.queries().size())
                .mapToObj(i -> new SimulatedQueryOwner(
                        this, "q" + i, scenario.queries().get(i)))
                .toList();
        if (!scenario.lookBacks().isEmpty()) {
            new OneTimeQuestioner(this, scenario.lookBacks()).start();
        }
        if (!scenario.actions().isEmpty() && scenario.seed() % 5 == 3) {
            new QueryNameClashScenario(world, scenario.seed()).start();
        }
        if (scenario.actions().isEmpty() && scenario.seed() % 5 == 3) {
            board = Optional.of(new SimulatedBoardOwner(this, scenario.seed()));
        }
        this.administrator = new FleetActionRunner(this, scenario);
        var saboteur = new FaultInjector(world, producers, this::onDiskLost, administrator::needsDiskOf);
        scenario.faults().forEach(saboteur::schedule);
    }

    public static Outcome run(Scenario scenario) {
        return run(scenario, TestHooks.UNTOUCHED, (_, _, _) -> {});
    }

    public static Outcome run(Scenario scenario, TestHooks seams, Audience audience) {
        return run(new Simulation(scenario, seams, audience));
    }

    /** As {@link #run}, and each site also has a producer with a lease that is down for a while. No operator may change the fleet. */
    public static Outcome runWithLeases(Scenario scenario, TestHooks seams, Audience audience) {
        var simulation = new Simulation(scenario, seams, audience);
        simulation.leases = Optional.of(new LeasedProducers(simulation, scenario));
        return run(simulation);
    }

    /** As {@link #run}, with one more query that is replaced again and again. */
    public static Outcome runWithEdits(Scenario scenario, TestHooks seams, Audience audience) {
        var simulation = new Simulation(scenario, seams, audience);
        simulation.editor = Optional.of(new SimulatedQueryEditor(simulation, scenario));
        return run(simulation);
    }

    /** @param client is given the simulation before it runs, to schedule requests of its own */
    static Outcome runWith(Scenario scenario, Consumer<Simulation> client) {
        var simulation = new Simulation(scenario, TestHooks.UNTOUCHED, (_, _, _) -> {});
        client.accept(simulation);
        return run(simulation);
    }

    private static Outcome run(Simulation simulation) {
        try {
            return simulation.outcome(simulation.runToEnd());
        } catch (Violation violation) {
            return simulation.outcome(Optional.of(violation));
        } catch (RuntimeException | AssertionError crash) {
            // A hub reports what a follower throws as a failure, even if it is a judge's verdict.
            Violation violation = Stream.<Throwable>iterate(crash, Objects::nonNull, Throwable::getCause)
                    .filter(Violation.class::isInstance)
                    .map(Violation.class::cast)
                    .findFirst()
                    .orElseGet(() -> Promise.NODES_KEEP_RUNNING.broken("%s", describe(crash)));
            return simulation.outcome(Optional.of(violation));
        }
    }

    World world() {
        return world;
    }

    DeadlineExemptions excuses() {
        return excuses;
    }

    RegionDoubtTracker regionDoubtsAt(int hub) {
        return regionDoubts.get(hub);
    }

    List<SiteReceiptHistory> histories() {
        return histories;
    }

    FleetJudge judge() {
        return judge;
    }

    List<Producer> producers() {
        return producers;
    }

    Producer addProducer(SimulatedSite site) {
        producers.add(new Producer(world, site, scenario.load()));
        histories.add(producers.getLast().history());
        return producers.getLast();
    }

    List<AcknowledgedQuery> standingQueries() {
        return operators.stream()
                .flatMap(operator -> operator.watched().stream())
                .toList();
    }

    Stream<Span> openWindows() {
        return Stream.of(
                        operators.stream().flatMap(SimulatedQueryOwner::openWindows),
                        editor.stream().flatMap(one -> one.openWindows().stream()),
                        awaitedByClient.stream())
                .flatMap(windows -> windows);
    }

    /** The window for whose final a {@linkplain #runWith client} waits. If a lost site holds it, the operator moves that site's write-off earlier. */
    void setAwaitedByClient(Optional<Span> window) {
        awaitedByClient = window;
    }

    void onDiskLost() {
        operators.forEach(SimulatedQueryOwner::onDiskLost);
    }

    /** The start of the last window that must become final. */
    long horizon() {
        boolean isAlwaysRead =
                scenario.queries().stream().allMatch(query -> query.readers() == StandingQuery.Readers.CONSTANT);
        return Math.max(
                VirtualTimeScheduler.EPOCH + (isAlwaysRead ? SHORTEST_MILLIS : ReaderVisits.SHORTEST_SCENARIO_MILLIS),
                Math.max(excuses.healedAt(), administrator.busyUntil()) + EPILOGUE_MILLIS);
    }

    /** Whether the traffic is what the floors on usefulness are promised for: skewed, and enough to have a tail. */
    boolean isSkewed() {
        return scenario.load().skew() > 1 && !scenario.load().ties();
    }

    /** Goes on outside the hub's own call, where no future can swallow a violation. */
    <T> void whenDone(CompletableFuture<T> future, Consumer<T> action) {
        future.whenComplete((_, _) -> world.timeline().after(0, () -> action.accept(future.join())));
    }

    void onChecked(String query, Answer answer) {
        long now = world.timeline().now();
        leases.ifPresent(producers -> producers.check(answer));
        answers++;
        degradedAnswers += answer.exact() ? 0 : 1;
        if (answer.window().end() <= excuses.healedAt() && !answer.isFinal()) {
            lastOwedAt = now;
        }
        world.timeline().note(answer.revision().hashCode());
        audience.onAnswer(query, answer, now);
    }

    private Optional<Violation> runToEnd() {
        VirtualTimeScheduler timeline = world.timeline();
        while (true) {
            timeline.runFor(1_000);
            long queued = world.network().longestQueueBytes();
            Promise.NO_QUEUE_GROWS.require(queued <= MAX_QUEUE_BYTES, "a connection has %d bytes waiting", queued);
            boolean isOverdue = timeline.now() >= excuses.healedAt() + BACKFILL_MILLIS;
            if (timeline.now() > horizon() || isOverdue) {
                var owed = administrator
                        .unfinished()
                        .or(() -> board.flatMap(SimulatedBoardOwner::unfinished))
                        .or(() -> editor.flatMap(SimulatedQueryEditor::unfinished))
                        .or(() -> operators.stream()
                                .flatMap(operator -> operator.unfinished().stream())
                                .findFirst());
                if (owed.isEmpty() || isOverdue) {
                    return owed;
                }
            }
        }
    }

    private Outcome outcome(Optional<Violation> violation) {
        List<Long> bytes = world.layout().sites().stream()
                .map(site -> world.network().way(site.name(), site.home()).carriedBytes())
                .toList();
        return new Outcome(
                scenario,
                violation,
                world.timeline().now(),
                world.timeline().digest(),
                answers,
                degradedAnswers,
                world.hubs().stream().mapToLong(SimulatedHub::timesParked).sum(),
                Math.max(0, lastOwedAt - excuses.healedAt()),
                bytes,
                administrator.diary());
    }

    private static String describe(Throwable crash) {
        return crash.getCause() instanceof Throwable cause
                ? describe(cause)
                : crash
                        + Stream.of(crash.getStackTrace())
                                .limit(8)
                                .map(frame -> "\n    at " + frame)
                                .collect(Collectors.joining());
    }
}
