package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.hub.model.StandingQuery;
import skycube.lab.sim.world.SimulatedCatalogSigner;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.Catalog;
import skycube.wire.QueryDefinition;

@Execution(CONCURRENT)
class CatalogBoundsTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";
    private static final String LONG = COUNT + " WHERE path = '" + "x".repeat(60_000) + "'";

    /** The hubs clear old tombstones away in the same moment, so each adds an entry that remembers their names. */
    private static final int NAME_DIGESTS = 2;

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);

    @Test
    @Slow
    void aTokenThatHasFilledTheCatalogLeavesRoomForAnother() {
        fill(EAST, "e");

        var request = new QueryRequest("other", LONG, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "other");

        assertThat(hubs.<RegistrationResult>call(EAST, (hub, now) -> hub.register(request, now)))
                .isInstanceOf(RegistrationResult.Registered.class);
    }

    @Test
    void aTokenWhoseQuestionsHaveAllThePatternsThatTheyMayLeavesRoomForAnother() {
        IntFunction<String> question = number -> IntStream.range(0, 128)
                .mapToObj(pattern -> "path LIKE '%" + number + "-" + pattern + "%'")
                .collect(Collectors.joining(" OR ", COUNT + " WHERE ", ""));
        List<String> owners = List.of("greedy", "greedy", "greedy", "greedy", "greedy", "other");

        assertThat(IntStream.range(0, owners.size())
                        .mapToObj(number -> hubs.hub(EAST)
                                .lookBack(
                                        question.apply(number),
                                        pastSpan(),
                                        owners.get(number),
                                        5_000,
                                        true,
                                        () -> false,
                                        now(EAST))
                                .isDone()))
                .as("which are refused at once")
                .containsExactly(false, false, false, false, true, false);
    }

    @Test
    @Slow
    void hubsThatEachFilledTheCatalogWhileApartMergeAndHaveRoomAgainAfterDeletions() {
        hubs.cutOff(WEST);
        int taken = fill(EAST, "e") + fill(WEST, "w");
        hubs.reconnect(WEST);

        assertThat(taken).isEqualTo(2 * 139);
        assertThat(names(EAST)).isEqualTo(names(WEST)).hasSize(taken);
        assertThat(site(0).catalog().live()).hasSize(taken);
        assertThat(hubs.put(WEST, "one-more", COUNT)).isInstanceOf(RegistrationResult.CatalogFull.class);
        assertThat(hubs.put(WEST, "e0", LONG)).isInstanceOf(RegistrationResult.Registered.class);
        assertThat(hubs.<AnswerReply>call(WEST, (hub, now) -> hub.lookBack(COUNT, pastSpan(), 10_000, now)))
                .isInstanceOf(AnswerReply.Found.class);

        names(WEST).stream().limit(140).forEach(name -> delete(WEST, name));
        assertThat(hubs.put(WEST, "one-more", LONG)).isInstanceOf(RegistrationResult.Registered.class);
    }

    @Test
    @Slow
    void theQueryAfterTheTwentyThousandthIsRefusedUntilOneIsDeleted() {
        long time = now(EAST).wall();
        var tomorrow = new WindowSeries(5_000, 5_000, Span.sliceOf(time) + 86_400_000);
        List<Catalog.Entry> known = LongStream.range(1, 20_000)
                .<Catalog.Entry>mapToObj(
                        id -> new QueryDefinition(id, "q" + id, COUNT, tomorrow, 5_000, false, "test", time, false))
                .toList();
        site(0).nodes().forEach(node -> node.remember(SimulatedCatalogSigner.FIRST.signed(known)));
        for (int second = 0; second < 60 && hubs.status(EAST).queries() < known.size(); second++) {
            hubs.run(1);
        }

        assertThat(hubs.put(EAST, "last", COUNT)).isInstanceOf(RegistrationResult.Registered.class);
        assertThat(hubs.put(EAST, "one-more", COUNT))
                .isInstanceOfSatisfying(
                        RegistrationResult.CatalogFull.class,
                        full -> assertThat(full.detail()).contains("there are 20000 standing queries"));
        delete(EAST, "q1");
        assertThat(hubs.put(EAST, "one-more", COUNT)).isInstanceOf(RegistrationResult.Registered.class);
    }

    @Test
    @Slow
    void aQueryWhoseTombstoneIsGoneComesBackNeitherFromAnOldDiskNorFromASiteThatWasAway() {
        hubs.put(EAST, "old", COUNT);
        hubs.run(5);
        SimulatedHubStore withOld = hubs.machine(WEST).copyOfDisk();
        site(1).nodes().forEach(SimulatedNode::kill);
        delete(EAST, "old");
        churn("q", 1_500);
        assertThat(site(0).catalog().all())
                .hasSize(1_000 + NAME_DIGESTS)
                .noneMatch(one -> one.name().equals("old"));
        // Beside the fleet, there are the ids of the oldest queries, and those of the deletions' announcements.
        assertThat(site(0).catalog().entries()).hasSize(1_000 + 3 + NAME_DIGESTS);

        hubs.machine(EAST).kill();
        hubs.machine(WEST).kill();
        hubs.machine(WEST).replaceDisk(withOld);
        hubs.machine(WEST).start();
        site(1).nodes().forEach(SimulatedNode::start);
        hubs.run(30);

        assertThat(names(WEST)).isEmpty();
        assertThat(site(1).catalog().entries()).isEqualTo(site(0).catalog().entries());
    }

    @Test
    @Slow
    void aDisplacedQueryKeepsItsNameHoweverManyAreDeletedLater() {
        hubs.cutOff(EAST);
        hubs.put(EAST, "q", COUNT);
        hubs.put(WEST, "q", COUNT + " WHERE status = 500");
        hubs.reconnect(EAST);
        delete(EAST, "q");
        List<String> displaced = names(EAST);

        churn("q", 1_200);

        assertThat(names(WEST)).isEqualTo(displaced).singleElement().asString().startsWith("q~");
        assertThat(site(0).catalog().all()).hasSize(1_000 + 2 + NAME_DIGESTS);
    }

    @Test
    void oneTimeQuestionsAreBoundedWhileTheyLastAndLeaveOneEntry() {
        for (int i = 0; i < 1_000; i++) {
            var _ = hubs.hub(EAST).lookBack(COUNT, pastSpan(), 5_000, now(EAST));
        }
        assertThat(hubs.hub(EAST).lookBack(COUNT, pastSpan(), 5_000, now(EAST)).getNow(null))
                .isInstanceOf(AnswerReply.NotYet.class);
        hubs.run(15);

        assertThat(site(0).catalog().withoutFleet()).hasSize(1);
    }

    @Test
    @Slow
    void anEmptiedHubWaitsForASitesCatalogThatIsStillCrossingAlthoughTheOtherHubHasSpoken() {
        SimulatedHubStore old = hubs.machine(WEST).copyOfDisk();
        var random = new SplittableRandom(1);
        for (int i = 0; i < 100; i++) {
            String noise = random.longs(3_000).mapToObj(Long::toHexString).collect(Collectors.joining());
            hubs.put(EAST, "q" + i, COUNT + " WHERE path = '" + noise + "'");
        }
        hubs.run(30);
        for (int hub : List.of(EAST, WEST)) {
            hubs.machine(hub).kill();
            hubs.machine(hub).replaceDisk(hub == EAST ? new SimulatedHubStore() : old);
            List.of("s0", "s1", "s2")
                    .forEach(site -> hubs.world()
                            .network()
                            .setRate(site, hubs.machine(hub).name(), 50_000));
        }
        hubs.machine(EAST).start();
        hubs.machine(WEST).start();

        for (int second = 0; second < 300 && hubs.machine(EAST).serving().isEmpty(); second++) {
            hubs.run(1);
        }

        assertThat(names(EAST)).hasSize(100);
    }

    private int fill(int hub, String prefix) {
        int taken = 0;
        while (taken < 1_000
                && !(register(hub, prefix + taken, LONG).getNow(null) instanceof RegistrationResult.CatalogFull)) {
            taken++;
        }
        return taken;
    }

    /** Adds and deletes a query of that name so many times, and waits until old tombstones are cleared away. */
    private void churn(String name, int times) {
        hubs.putAndDelete(List.of(name));
        hubs.putAndDelete(List.of(name));
        hubs.putAndDelete(
                IntStream.range(2, times).mapToObj(number -> name + number).toList());
        hubs.run(70);
    }

    private CompletableFuture<RegistrationResult> register(int hub, String name, String sql) {
        var request = new QueryRequest(name, sql, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "test");
        return hubs.hub(hub).register(request, now(hub));
    }

    private void delete(int at, String name) {
        assertThat(hubs.<DeletionResult>call(at, (hub, now) -> hub.delete(name, OptionalLong.empty(), now)))
                .isEqualTo(DeletionResult.DELETED);
    }

    private List<String> names(int hub) {
        return hubs.hub(hub).queries().stream().map(StandingQuery::name).toList();
    }

    private Span pastSpan() {
        long end = now(EAST).wall() / 5_000 * 5_000 - 5_000;
        return new Span(end - 5_000, end);
    }

    private Now now(int hub) {
        return hubs.machine(hub).machine().now();
    }

    private SimulatedSite site(int index) {
        return hubs.world().sites().get(index);
    }

    @Test
    @Slow
    void notEveryNumberOfQueriesWithTheCostliestConditionsIsAccepted() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED);
        hubs.world().sites().forEach(site -> site.nodes().forEach(node -> node.kill()));
        String costly = "SELECT count(*) AS n FROM requests WHERE path LIKE '%%" + "a_".repeat(4_000) + "%d%%'";

        List<RegistrationResult> replies = IntStream.range(0, 200)
                .mapToObj(n -> hubs.put(EAST, "q" + n, costly.formatted(n)))
                .toList();

        assertThat(replies.stream()
                        .filter(reply -> !(reply instanceof RegistrationResult.Registered))
                        .count())
                .as("queries refused, of 200 that each need 126 passes over every path")
                .isPositive();
    }
}
