package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.CorruptException;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.Store;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.Endpoint;
import skycube.wire.FrameMessage;
import skycube.wire.GuardedEndpoint;
import skycube.wire.MessageCodec;
import skycube.wire.OrderMessage;

/** Changed messages and stored items may make answers wrong, since nothing can prove them false. They must not stop a node. */
@Execution(CONCURRENT)
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MutatedInputTest {
    private static final List<String> QUERIES = List.of(
            "SELECT count(*) AS n FROM requests",
            "SELECT path, sum(bytes) AS n FROM requests GROUP BY path ORDER BY n DESC LIMIT 3",
            "SELECT domain, percentile_disc(0.9) WITHIN GROUP (ORDER BY bytes) AS p FROM requests GROUP BY domain");

    private boolean isMutating;
    private int mutated;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("mutation.seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Slow
    void noMessageStopsANode(long seed) {
        var hubs = new TwoHubs(mutating(seed));
        hubs.world().hubs().forEach(hub -> hub.onRefusal(_ -> {}));
        putQueries(hubs, "before");
        hubs.run(10);

        isMutating = true;
        putQueries(hubs, "during");
        hubs.run(10);
        // An empty hub is sent the catalog, the histories of the logs and copies of final answers.
        restart(hubs.machine(WEST), new SimulatedHubStore());
        hubs.run(20);
        isMutating = false;
        restart(hubs.machine(EAST), hubs.machine(EAST).copyOfDisk());
        hubs.run(15);

        assertThat(mutated).isPositive();
    }

    @Test
    @Slow
    void aSiteThatFailsOnItsOrdersBeginsANewChainAndGoesOn() {
        var failures = new ArrayList<RuntimeException>();
        var hubs = new TwoHubs(new TestHooks() {
            @Override
            public Endpoint endpoint(Endpoint real) {
                var hasOrders = new AtomicBoolean();
                Endpoint told = Tampering.around(Endpoint.class, real, "onMessage", (arguments, deliver) -> {
                    hasOrders.compareAndSet(
                            false, MessageCodec.decode((byte[]) arguments[1]) instanceof OrderMessage.Orders);
                    return deliver.get();
                });
                Endpoint failing = Tampering.around(Endpoint.class, told, "poll", (_, poll) -> {
                    if (hasOrders.get() && failures.isEmpty()) {
                        throw new IllegalStateException("a bug in following orders");
                    }
                    return poll.get();
                });
                return new GuardedEndpoint(failing, (_, failure) -> failures.add(failure));
            }
        });
        long start = hubs.machine(EAST).machine().now().wall() / 5_000 * 5_000 + 10_000;

        hubs.put(EAST, "p90", QUERIES.getLast());
        hubs.run(40);

        assertThat(failures).hasSize(1);
        assertThat(hubs.<AnswerReply>call(EAST, (hub, now) -> hub.answer("p90", start, null, now)))
                .isInstanceOfSatisfying(
                        AnswerReply.Found.class,
                        found -> assertThat(found.answer().isFinal()).isTrue());
    }

    @Test
    @Slow
    void aFrameDatedCenturiesAheadFromTheOnlySiteInReachDoesNotStopTheHub() {
        var hubs = new TwoHubs(new TestHooks() {
            @Override
            public Endpoint endpoint(Endpoint real) {
                return Tampering.around(Endpoint.class, real, "onMessage", (arguments, deliver) -> {
                    if (isMutating
                            && MessageCodec.decode((byte[]) arguments[1]) instanceof FrameMessage.EncodedFrame facts
                            && facts.frame().length > 0) {
                        var ahead = new FrameMessage.Progress(facts.progress().position(), 0, 0, 1L << 45, 250, 0);
                        arguments[1] =
                                MessageCodec.encode(Tampering.replace(facts, FrameMessage.Progress.class, ahead));
                        isMutating = false;
                    }
                    return deliver.get();
                });
            }
        });
        hubs.put(EAST, "all", QUERIES.getFirst());
        hubs.world().sites().stream().skip(1).forEach(site -> site.nodes().forEach(SimulatedNode::kill));
        hubs.run(20);

        isMutating = true;
        hubs.run(20);

        assertThat(isMutating).isFalse();
    }

    /** A real hub sets its store aside when it meets a {@link CorruptException}, and would meet any other at each start. */
    @ParameterizedTest
    @MethodSource("seeds")
    @Slow
    void aStoredItemIsUsableOrReportedAsCorrupt(long seed) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        hubs.machine(WEST).onRefusal(_ -> {});
        putQueries(hubs, "q");
        hubs.run(22);
        SimulatedHubStore disk = hubs.machine(WEST).copyOfDisk();
        mutateOneItem(disk, seed);

        try {
            restart(hubs.machine(WEST), disk);
            hubs.run(15);
        } catch (CorruptException e) {
            assertThat(e).hasMessageMatching(".+");
        }
    }

    /** Consecutive seeds take the tables in turn. */
    private static void mutateOneItem(SimulatedHubStore disk, long seed) {
        var items = new ArrayList<Store.Put>();
        disk.scan(new byte[0], (key, value) -> items.add(new Store.Put(key, value)));
        List<Byte> tables = items.stream().map(item -> item.key()[0]).distinct().toList();
        items.removeIf(item -> item.key()[0] != tables.get((int) (seed % tables.size())));
        Store.Put item = items.get(new SplittableRandom(seed).nextInt(items.size()));
        disk.write(List.of(new Store.Put(item.key(), new Mutations(seed).ofBytes(item.value()))));
        disk.sync();
    }

    private TestHooks mutating(long seed) {
        var mutations = new Mutations(seed);
        var random = new SplittableRandom(seed);
        return new TestHooks() {
            @Override
            public Endpoint endpoint(Endpoint real) {
                Endpoint guarded = new GuardedEndpoint(real, (_, _) -> {});
                return Tampering.around(Endpoint.class, guarded, "onMessage", (arguments, deliver) -> {
                    if (isMutating && random.nextInt(12) == 0) {
                        arguments[1] = mutations.ofMessage((byte[]) arguments[1]);
                        mutated++;
                    }
                    return deliver.get();
                });
            }
        };
    }

    private static void putQueries(TwoHubs hubs, String prefix) {
        for (int i = 0; i < QUERIES.size(); i++) {
            var request = new QueryRequest(
                    prefix + i, QUERIES.get(i), 10_000, 5_000, 1_000, false, OptionalLong.empty(), "test");
            var _ = hubs.hub(EAST)
                    .register(request, hubs.machine(EAST).machine().now());
        }
    }

    private static void restart(SimulatedHub hub, SimulatedHubStore disk) {
        hub.kill();
        hub.replaceDisk(disk);
        hub.start();
    }
}
