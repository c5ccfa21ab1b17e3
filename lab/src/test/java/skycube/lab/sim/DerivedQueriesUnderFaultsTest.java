package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.outer.UnansweredException;
import skycube.testing.Slow;

/**
 * Reads and follows standing queries over answers amid the faults and operators of a seed, while their source is replaced. Odd seeds have no
 * operator, and starve the links more. {@code -Dfirst=A -Dlast=B} runs other seeds.
 */
class DerivedQueriesUnderFaultsTest {
    private static final long FIRST = VirtualTimeScheduler.EPOCH;

    /** Later windows are not read, which keeps the seeds with long outages short. */
    private static final long READ_MILLIS = 240_000;

    private record Stream(SimulatedSqlClient client, DerivedQueryModel model, long start, AnswerFollower follower) {}

    /** Answers may regress from one of these to another, unless the reader passes its revision. */
    private record Sequence(DerivedQueryModel model, long start, int hub, int disksLost) {}

    private final SimulatedSqlClient[] clients = new SimulatedSqlClient[2];
    private final Map<DerivedQueryModel, DerivedQueryJudge> judges = new EnumMap<>(DerivedQueryModel.class);
    private final Map<Sequence, Answer> newest = new HashMap<>();
    private final List<Stream> streams = new ArrayList<>();

    /** By client, what its stream of the source has shown. */
    private final Map<SimulatedSqlClient, List<Answer>> streamed = new HashMap<>();

    private Simulation simulation;
    private SplittableRandom random;
    private boolean isBounded;
    private boolean isReplaced;

    static LongStream seeds() {
        return LongStream.rangeClosed(Long.getLong("first", 1), Long.getLong("last", 6));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void everyAnswerIsTrueNoneRegressesAndFinalsAreEqualAtBothHubs(long seed) {
        random = new SplittableRandom(seed);
        isBounded = random.nextBoolean();
        Outcome outcome = Simulation.runWith(seed % 2 == 0 ? Scenario.operated(seed) : Scenario.of(seed), running -> {
            simulation = running;
            assertThatCode(this::run).as("seed %d", seed).doesNotThrowAnyException();
        });

        assertThat(outcome.report()).isEmpty();
    }

    private void run() throws InterruptedException {
        while (now() < Math.min(simulation.horizon(), FIRST + READ_MILLIS)) {
            simulation.world().timeline().runFor(2_000);
            try {
                act(random.nextInt(2));
            } catch (UnansweredException _) {
                // A fault may cost time.
            }
        }
        long end = now();
        simulation.world().timeline().runFor(Math.max(0, simulation.horizon() - now()));
        for (DerivedQueryModel model : judges.keySet()) {
            for (long start = FIRST; start < end; start += 20_000) {
                awaitFinal(model, start);
            }
        }
        for (Stream stream : streams) {
            checkThatItSkipsNoFinal(stream);
        }
    }

    private void act(int hub) throws InterruptedException {
        SimulatedSqlClient client = clientOf(hub);
        if (client.ask((it, _) -> it.definition("source")).isEmpty()) {
            client.register(request("source", DerivedQueryModel.SOURCE, DerivedQueryModel.SOURCE_WINDOW_MILLIS), false);
        } else if (judges.size() < DerivedQueryModel.values().length) {
            add(DerivedQueryModel.values()[judges.size()], client);
        } else if (!isReplaced && now() > FIRST + 60_000) {
            isReplaced = true;
            String reordered =
                    "SELECT countif(status >= 400) AS errors, max(bytes) AS most, domain, count(*) AS hits FROM requests GROUP BY domain";
            client.register(request("source", reordered, DerivedQueryModel.SOURCE_WINDOW_MILLIS), true);
        } else {
            DerivedQueryModel model = DerivedQueryModel.values()[random.nextInt(judges.size())];
            long start = Math.max(FIRST, (now() - random.nextLong(40_000)) / model.windowMillis * model.windowMillis);
            if (random.nextInt(8) == 0) {
                streams.add(new Stream(
                        client,
                        model,
                        start,
                        client.followUntilFinal(model.queryName(), start, judges.get(model)::checkFinal)));
            }
            Answer answer = read(model, start, hub);
            judges.get(model)
                    .checkNoRegress(answer, clientOf(1 - hub).read(model.queryName(), start, answer.revision()));
        }
    }

    private void add(DerivedQueryModel model, SimulatedSqlClient client) throws InterruptedException {
        if (client.ask((it, _) -> it.definition(model == DerivedQueryModel.CHAINED ? "merged" : "source"))
                        .isPresent()
                && client.register(request(model.queryName(), model.sql, model.windowMillis), false)
                        instanceof RegistrationResult.Registered) {
            judges.put(model, new DerivedQueryJudge(model, simulation.histories()));
        }
    }

    private QueryRequest request(String name, String sql, long windowMillis) {
        return new QueryRequest(
                name, sql, windowMillis, windowMillis, 2_000, isBounded, OptionalLong.of(FIRST), "test");
    }

    private Answer read(DerivedQueryModel model, long start, int hub) throws InterruptedException {
        SimulatedSqlClient client = clientOf(hub);
        var sequence = new Sequence(
                model, start, hub, simulation.world().hubs().get(hub).disksLost());

        // Reading the source changes it, which refreshes a stale cache. So the first answer is judged by the stream
        // alone.
        List<Answer> shown = List.copyOf(streamed.computeIfAbsent(client, it -> it.follow("source")));
        Answer unprompted = client.read(model.queryName(), start, null);
        List<Answer> before = sourcesOf(model, start, client);
        judges.get(model).checkTruth(unprompted, newestOf(before, shown), before);
        Answer answer = client.read(model.queryName(), start, null);
        judges.get(model).checkTruth(answer, before, sourcesOf(model, start, client));
        judges.get(model).checkNoRegress(unprompted, answer);
        if (newest.put(sequence, answer) instanceof Answer earlier) {
            judges.get(model).checkNoRegress(earlier, answer);
        }
        return answer;
    }

    /** For each of those answers' windows that was shown, the last that was. */
    private static List<Answer> newestOf(List<Answer> windows, List<Answer> shown) {
        return windows.stream()
                .flatMap(one -> shown.reversed().stream()
                        .filter(other -> other.window().equals(one.window()))
                        .limit(1))
                .toList();
    }

    private List<Answer> sourcesOf(DerivedQueryModel model, long start, SimulatedSqlClient client)
            throws InterruptedException {
        var answers = new ArrayList<Answer>();
        long length = DerivedQueryModel.SOURCE_WINDOW_MILLIS;
        for (long end = FIRST + length;
                end <= Math.min(start + model.windowMillis, client.ask(Hub::time) + length);
                end += length) {
            if (model.weightsOf(false, start + model.windowMillis - end).getFirst() > 0) {
                answers.add(client.read("source", end - length, null));
            }
        }
        return answers;
    }

    /** A window is final at each hub as soon as its source's are. The simulation says when those must be. */
    private void awaitFinal(DerivedQueryModel model, long start) throws InterruptedException {
        for (int hub = 0; hub < 2; hub++) {
            try {
                boolean isDue = start + model.windowMillis + 1_000 < now()
                        && sourcesOf(model, start, clientOf(hub)).stream().allMatch(Answer::isFinal);
                assertThat(read(model, start, hub).isFinal() || !isDue)
                        .as("%s from %d at hub %d", model, start - FIRST, hub)
                        .isTrue();
            } catch (UnansweredException _) {
                // A final may be lost with a hub's disk, and so may a query. Other tests say when.
            }
        }
    }

    private static void checkThatItSkipsNoFinal(Stream stream) throws InterruptedException {
        try {
            if (stream.follower().isOpen()
                    && stream.client()
                            .read(stream.model().queryName(), stream.start(), null)
                            .isFinal()) {
                stream.client().pause(15_000);
                assertThat(stream.follower().isOpen())
                        .as("%s still waits for a final", stream)
                        .isFalse();
            }
        } catch (UnansweredException _) {
            // There is no final for it to skip.
        }
    }

    private SimulatedSqlClient clientOf(int hub) {
        if (simulation.world().hubs().get(hub).serving().isEmpty()) {
            throw new UnansweredException(UnansweredException.Reason.NOT_YET, "the hub does not serve");
        }
        if (clients[hub] == null || !clients[hub].isServing()) {
            clients[hub] = new SimulatedSqlClient(simulation.world(), hub);
        }
        return clients[hub];
    }

    private long now() {
        return simulation.world().timeline().now();
    }
}
