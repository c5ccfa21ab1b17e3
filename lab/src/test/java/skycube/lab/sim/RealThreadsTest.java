package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.judge.QueryModel.Order.DESC;
import static skycube.lab.sim.judge.SelectedValue.ERROR_RATE;
import static skycube.lab.sim.judge.SelectedValue.HITS;
import static skycube.lab.sim.judge.SelectedValue.P99;
import static skycube.lab.sim.judge.SelectedValue.SLOWEST;
import static skycube.lab.sim.judge.SelectedValue.TOTAL_BYTES;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Store;
import skycube.lab.sim.Fault.Kind;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.Endpoint;

/**
 * Runs both hubs with real threads for their decoders, workers and readers, under all judges. The simulation's thread is the
 * hubs' own. Time stays virtual, but threads interleave differently in each run, so a failure that does not repeat is a race.
 */
class RealThreadsTest {
    private static final List<StandingQuery> QUERIES = List.of(
            StandingQuery.of(QueryModel.by("domain", HITS, TOTAL_BYTES), 20),
            StandingQuery.of(QueryModel.by("domain", HITS, TOTAL_BYTES).first(10, DESC), 10),
            StandingQuery.of(QueryModel.by("domain", P99).first(3, DESC), 20),
            StandingQuery.of(QueryModel.by("parent_domain", ERROR_RATE).havingAtLeast(0.25), 10),
            StandingQuery.of(QueryModel.by("path", SLOWEST, HITS), 10),
            StandingQuery.of(QueryModel.by("region status", HITS), 5),
            StandingQuery.of(QueryModel.by("site", P99), 10),
            StandingQuery.of(QueryModel.by("", HITS), 5));

    /** The little memory makes the hubs evict windows and load them again. */
    private static final Scenario FAULTS_AND_A_FLOOD = new Scenario(
                    1, 8, new TrafficSettings(20, 300, 1.1, false, 45), 1 << 18, QUERIES, List.of(), List.of())
            .with(Kind.FLOOD, 0, 15, 30, 300)
            .with(Kind.STARVE, 0, 15, 30, 10_000)
            .with(Kind.FLOOD, 1, 25, 20, 300)
            .with(Kind.KILL_LEADER, 2, 20, 10, 0)
            .with(Kind.OUTAGE, 3, 30, 30, 0)
            .with(Kind.KILL_HUB, 0, 40, 3, 0)
            .with(Kind.RESET, 4, 50, 1, 0)
            .with(Kind.WIPE_HUB, 1, 65, 3, 0);

    private final List<ConcurrentReaders> readers = new CopyOnWriteArrayList<>();

    @Test
    @Slow
    void everyPromiseHoldsOnRealThreadsThroughFaultsAndAFlood() {
        assertThat(run(TestHooks.UNTOUCHED).report()).isEmpty();
        assertThat(readers).hasSize(2).allMatch(reader -> reader.answersJudged() > 500);
    }

    /** A real worker mostly syncs a commit before the turn's first answer is made. The simulator's own begin only after the turn. */
    @Test
    @Slow
    void noAnswerIsShownWhileTheSyncOfItsTotalsWaitsForAWorker() {
        Outcome outcome = Simulation.runWith(FAULTS_AND_A_FLOOD, simulation -> {
            readers.add(new ConcurrentReaders(simulation, TwoHubs.EAST, Runnable::run));
        });

        assertThat(outcome.report()).isEmpty();
        assertThat(readers.getFirst().answersJudged()).isGreaterThan(500);
    }

    /** The other simulations cannot see this bug, since nobody reads or crashes within their turns. */
    @Test
    void aHubThatSyncsOnlyAtTheEndOfItsTurnIsCaught() {
        assertThat(run(new SyncAtEndOfTurn()).violation().map(Violation::promise))
                .contains(Promise.ANSWERS_ARE_SYNCED_FIRST);
    }

    private Outcome run(TestHooks bug) {
        try (var workers = new LockstepPool("worker", 4);
                var decoders = new LockstepPool("decoder", 3);
                var readerThreads = new LockstepPool("reader", 3)) {
            var hooks = new TestHooks() {
                @Override
                public HubDependencies hub(HubDependencies parts) {
                    HubDependencies threaded =
                            Tampering.replace(Tampering.replace(parts, "workers", workers), "decoders", decoders);
                    return bug.hub(Tampering.replace(threaded, Store.class, peekedAtBeforeEachSync(parts.store())));
                }

                @Override
                public Endpoint endpoint(Endpoint real) {
                    return bug.endpoint(real);
                }
            };
            return Simulation.runWith(FAULTS_AND_A_FLOOD, simulation -> {
                simulation.world().setSeams(hooks);
                List.of(workers, decoders, readerThreads)
                        .forEach(pool -> pool.keepInStepWith(simulation.world().timeline()));
                readers.add(new ConcurrentReaders(simulation, TwoHubs.EAST, readerThreads));
                readers.add(new ConcurrentReaders(simulation, TwoHubs.WEST, readerThreads));
            });
        }
    }

    private Store peekedAtBeforeEachSync(Store disk) {
        return Tampering.around(Store.class, disk, "sync", (_, sync) -> {
            readers.forEach(ConcurrentReaders::peekAtAll);
            return sync.get();
        });
    }

    /** A planted bug: a hub saves time by making one sync of all that a turn asks for. */
    private static final class SyncAtEndOfTurn implements TestHooks {
        private final List<Store> owingASync = new CopyOnWriteArrayList<>();

        @Override
        public HubDependencies hub(HubDependencies parts) {
            return Tampering.replace(
                    parts,
                    Store.class,
                    Tampering.around(Store.class, parts.store(), "sync", (_, _) -> owingASync.add(parts.store())));
        }

        @Override
        public Endpoint endpoint(Endpoint real) {
            return Tampering.around(Endpoint.class, real, "poll", (_, poll) -> {
                poll.get();
                owingASync.forEach(Store::sync);
                owingASync.clear();
                return null;
            });
        }
    }
}
