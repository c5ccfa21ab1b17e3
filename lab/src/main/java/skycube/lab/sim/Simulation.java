package skycube.lab.sim;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.hub.Answer;
import skycube.lab.sim.judge.History;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.Bottleneck;
import skycube.lab.sim.world.Seams;
import skycube.lab.sim.world.Timeline;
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
    private final Excuses excuses;
    private final Audience audience;
    private final List<History> histories;
    private final List<Operator> operators;
    private long answers;
    private long degradedAnswers;
    private long lastOwedAt;

    private Simulation(Scenario scenario, Seams seams, Audience audience) {
        this.scenario = scenario;
        this.world = new World(scenario.layout(), scenario.memoryBytes(), new SplittableRandom(scenario.seed()), seams);
        this.excuses = new Excuses(scenario.faults());
        this.audience = audience;
        List<Producer> producers = world.sites().stream()
                .map(site -> new Producer(world, site, scenario.load()))
                .toList();
        this.histories = producers.stream().map(Producer::history).toList();
        this.operators = IntStream.range(0, scenario.queries().size())
                .mapToObj(i -> new Operator(this, "q" + i, scenario.queries().get(i)))
                .toList();
        if (!scenario.lookBacks().isEmpty()) {
            new Historian(this, scenario.lookBacks()).start();
        }
        if (scenario.seed() % 5 == 3) {
            new NameClash(world, scenario.seed()).start();
        }
        var saboteur = new Saboteur(world, producers, () -> operators.forEach(Operator::onDiskLost));
        scenario.faults().forEach(saboteur::schedule);
    }

    public static Outcome run(Scenario scenario) {
        return run(scenario, Seams.UNTOUCHED, (_, _, _) -> {});
    }

    public static Outcome run(Scenario scenario, Seams seams, Audience audience) {
        var simulation = new Simulation(scenario, seams, audience);
        try {
            return simulation.outcome(simulation.runToEnd());
        } catch (Violation violation) {
            return simulation.outcome(Optional.of(violation));
        } catch (RuntimeException | AssertionError crash) {
            Violation violation = Promise.NODES_KEEP_RUNNING.broken("%s", describe(crash));
            return simulation.outcome(Optional.of(violation));
        }
    }

    World world() {
        return world;
    }

    Excuses excuses() {
        return excuses;
    }

    List<History> histories() {
        return histories;
    }

    /** The start of the last window that must become final. */
    long horizon() {
        return Math.max(Timeline.EPOCH + SHORTEST_MILLIS, excuses.healedAt() + EPILOGUE_MILLIS);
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
        answers++;
        degradedAnswers += answer.exact() ? 0 : 1;
        if (answer.window().end() <= excuses.healedAt() && !answer.isFinal()) {
            lastOwedAt = now;
        }
        world.timeline().note(answer.revision().hashCode());
        audience.onAnswer(query, answer, now);
    }

    private Optional<Violation> runToEnd() {
        Timeline timeline = world.timeline();
        while (true) {
            timeline.runFor(1_000);
            long queued = world.network().longestQueueBytes();
            Promise.NO_QUEUE_GROWS.require(queued <= MAX_QUEUE_BYTES, "a connection has %d bytes waiting", queued);
            if (timeline.now() > horizon()) {
                var owed = operators.stream()
                        .flatMap(operator -> operator.unfinished().stream())
                        .findFirst();
                if (owed.isEmpty() || timeline.now() >= excuses.healedAt() + BACKFILL_MILLIS) {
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
                Math.max(0, lastOwedAt - excuses.healedAt()),
                bytes);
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
