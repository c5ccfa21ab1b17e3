package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.outer.UnansweredException;
import skycube.testing.Slow;
import skycube.wire.Fleet;

/**
 * Adds, reads, follows and asks queries with several parts and a lookup that is replaced, amid the faults and operators of a seed.
 * {@code -Dfirst=A -Dlast=B} runs other seeds.
 */
class OuterSqlUnderFaultsTest {
    private static final long WINDOW_MILLIS = 20_000;
    private static final long ADDED_EVERY_MILLIS = 30_000;
    private static final long BACKFILL_MILLIS = 20 * 60_000;

    private record Query(String name, long first, OuterSqlJudge judge) {}

    private record Stream(SimulatedSqlClient client, String query, long start, AnswerFollower follower) {}

    private final SimulatedSqlClient[] clients = new SimulatedSqlClient[2];
    private final List<Query> queries = new ArrayList<>();
    private final List<Stream> streams = new ArrayList<>();
    private Simulation simulation;
    private SplittableRandom random;
    private int lookupVersion;

    static LongStream seeds() {
        return LongStream.rangeClosed(Long.getLong("first", 1), Long.getLong("last", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void everyAnswerIsTrueNoneRegressesAndAllBecomeFinal(long seed) {
        random = new SplittableRandom(seed);

        Outcome outcome = Simulation.runWith(Scenario.operated(seed), running -> {
            simulation = running;
            assertThatCode(this::run).as("seed %d", seed).doesNotThrowAnyException();
        });

        assertThat(outcome.report()).isEmpty();
    }

    private void run() throws InterruptedException {
        long nextAddition = now() + 15_000;
        while (now() < simulation.horizon() && now() < VirtualTimeScheduler.EPOCH + BACKFILL_MILLIS) {
            simulation.world().timeline().runFor(2_000);
            int hub = random.nextInt(2);
            try {
                if (now() >= nextAddition) {
                    nextAddition = now() + ADDED_EVERY_MILLIS;
                    addAndAsk(clientOf(hub));
                } else if (!queries.isEmpty()) {
                    read(
                            queries.get(random.nextInt(queries.size())),
                            startAt(now() - random.nextLong(2 * WINDOW_MILLIS)),
                            hub);
                }
            } catch (UnansweredException _) {
                // A fault may cost time.
            }
        }
        for (Query query : queries) {
            awaitFinals(query, simulation.horizon());
        }
        simulation.setAwaitedByClient(Optional.empty());
        for (Stream stream : streams) {
            checkThatItSkipsNoFinal(stream);
        }
    }

    private void addAndAsk(SimulatedSqlClient client) throws InterruptedException {
        client.putLookup("kinds", OuterSqlModel.lookup(++lookupVersion));
        boolean hasLookup =
                client.ask((hub, _) -> hub.lookups().current("kinds").isPresent());
        OuterSqlModel model = hasLookup
                ? OuterSqlModel.values()[random.nextInt(OuterSqlModel.values().length)]
                : OuterSqlModel.UNITED;
        long first = startAt(random.nextLong(VirtualTimeScheduler.EPOCH, now()));
        var query = new Query(
                "outer" + lookupVersion, first, new OuterSqlJudge(model, simulation.histories(), lookupVersion));
        if (client.put(query.name(), model.sql(), WINDOW_MILLIS, OptionalLong.of(first))
                instanceof RegistrationResult.Registered) {
            queries.add(query);
            follow(client, query, new OuterSqlJudge(model, simulation.histories(), lookupVersion));
        }
        new OuterSqlJudge(model, simulation.histories(), lookupVersion)
                .checkTruth(client.askOnce(model.sql(), new Span(first, first + WINDOW_MILLIS)));
    }

    private void follow(SimulatedSqlClient client, Query query, OuterSqlJudge judge) {
        long start = startAt(now()) + WINDOW_MILLIS;
        streams.add(new Stream(
                client,
                query.name(),
                start,
                client.followUntilFinal(query.name(), start, answer -> judge.check(answer, 0, 0))));
    }

    private static void checkThatItSkipsNoFinal(Stream stream) throws InterruptedException {
        try {
            if (stream.follower().isOpen()
                    && stream.client()
                            .read(stream.query(), stream.start(), null)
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

    /** A final may be lost with a hub's disk, and so may a query. Other tests say when. */
    private void awaitFinals(Query query, long horizon) throws InterruptedException {
        for (long start = query.first(); start < horizon; start += WINDOW_MILLIS) {
            simulation.setAwaitedByClient(Optional.of(new Span(start, start + WINDOW_MILLIS)));
            Object last = "no answer";
            for (boolean isOver = false; !isOver; simulation.world().timeline().runFor(isOver ? 0 : 5_000)) {
                assertThat(now()).as("%s has %s", query.name(), last).isLessThan(horizon + BACKFILL_MILLIS);
                try {
                    Answer answer = read(query, start, random.nextInt(2));
                    isOver = answer.isFinal() || lacksRetiredSite(answer);
                    last = answer;
                } catch (UnansweredException e) {
                    isOver = e.reason() == UnansweredException.Reason.EXPIRED
                            || e.reason() == UnansweredException.Reason.NOT_FOUND;
                    last = e.getMessage();
                }
            }
        }
    }

    /** A query that is added after a retirement waits for that site, until an operator writes it off. */
    private boolean lacksRetiredSite(Answer answer) {
        Fleet fleet = simulation.judge().newest().orElseThrow();
        return answer.missing().stream()
                .flatMap(site -> fleet.site(site).stream())
                .anyMatch(site -> site.until() < now()
                        && site.writeOff()
                                .filter(off -> off.from() < answer.window().end())
                                .isEmpty());
    }

    private Answer read(Query query, long start, int hub) throws InterruptedException {
        int disksLost = simulation.world().hubs().get(hub).disksLost();
        Answer answer = clientOf(hub).read(query.name(), start, null);
        query.judge().check(answer, hub, disksLost);
        return answer;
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

    private static long startAt(long time) {
        return time - time % WINDOW_MILLIS;
    }
}
