package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.hub.Hub;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.hub.model.RegistrationResult.CatalogFull;
import skycube.hub.model.RegistrationResult.Registered;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;

/** West's heap allows 4,096 open windows of sliding queries, which is 68 with 60 slides each. East's allows far more. */
class SlidingWindowLimitTest {
    private static final int FITTING = 68;

    private final TestHooks smallWest = new TestHooks() {
        @Override
        public HubDependencies hub(HubDependencies parts) {
            return parts.name().equals("west")
                    ? Tampering.replace(parts, HubCapacity.class, HubCapacity.USUAL.within(48 << 20))
                    : parts;
        }
    };

    @Test
    void aQueryOrAnEditWhoseWindowsDoNotFitIsRefusedAndNoOther() {
        var hubs = new TwoHubs(smallWest, 1);
        assertThat(putAll(hubs, WEST, FITTING)).allMatch(Registered.class::isInstance);

        assertThat(put(hubs, request("more", 100, 5, "test")))
                .isInstanceOfSatisfying(
                        CatalogFull.class, full -> assertThat(full.detail()).contains("4080 windows", "allows 4096"));
        assertThat(put(hubs, request("tumbling", 101, 300, "test"))).isInstanceOf(Registered.class);
        assertThat(put(hubs, request("tumbling", 101, 5, "test"))).isInstanceOf(CatalogFull.class);
        assertThat(put(hubs, request("copy", 1, 5, "test"))).isInstanceOf(Registered.class);
        assertThat(put(hubs, request("q2", 102, 5, "test"))).isInstanceOf(Registered.class);
        assertThat(put(hubs, request("q3", 103, 5, "test"))).isInstanceOf(Registered.class);
        assertThat(hubs.<DeletionResult>call(WEST, (hub, now) -> hub.delete("q4", OptionalLong.empty(), now)))
                .isEqualTo(DeletionResult.DELETED);
        assertThat(put(hubs, request("more", 100, 5, "test"))).isInstanceOf(Registered.class);
        assertThat(put(hubs, request("anothers", 104, 5, "another"))).isInstanceOf(Registered.class);
    }

    @Test
    @Slow
    void aHubWhoseCatalogIsOverItsLimitKeepsToItAndStillAnswersEveryWindow() {
        var hubs = new TwoHubs(smallWest, 1);
        hubs.runUntil(300);
        assertThat(putAll(hubs, EAST, 2 * FITTING)).allMatch(Registered.class::isInstance);
        hubs.restartOn(WEST, hubs.machine(WEST).disk());
        hubs.runUntil(365);

        assertThat(hubs.hub(EAST).windowCounts().open()).isGreaterThan(8_000);
        assertThat(hubs.hub(WEST).windowCounts().open()).isLessThan(6_000);
        for (int query = 0; query < 2 * FITTING; query++) {
            assertThat(hubs.isFinal(WEST, "q" + query, 40)).isTrue();
            assertThat(hubs.answer(WEST, "q" + query, 300).missing()).isEmpty();
        }
    }

    @Test
    void aHubThatIsCatchingUpTakesADeletion() {
        var hubs = TwoHubs.countingAll();
        hubs.stopSite(0);
        hubs.machine(EAST).kill();
        var started = new CompletableFuture<Hub>();
        hubs.machine(EAST).start(started::complete);
        hubs.run(2);
        Hub hub = started.resultNow();
        assertThat(hub.deletionsWaitFor()).isEmpty();

        var reply = hub.delete(
                "all", OptionalLong.empty(), hubs.machine(EAST).machine().now());
        hubs.runWhile(() -> !reply.isDone());

        assertThat(hub.waitingFor()).isPresent();
        assertThat(reply).isCompletedWithValue(DeletionResult.DELETED);
        hubs.run(2);
        assertThat(hubs.hub(WEST).definition("all")).isEmpty();
    }

    private static List<RegistrationResult> putAll(TwoHubs hubs, int hub, int count) {
        List<CompletableFuture<RegistrationResult>> replies = IntStream.range(0, count)
                .mapToObj(query -> hubs.hub(hub)
                        .register(
                                request("q" + query, query, 5, "test"),
                                hubs.machine(hub).machine().now()))
                .toList();
        hubs.run(5);
        return replies.stream().map(CompletableFuture::resultNow).toList();
    }

    private static RegistrationResult put(TwoHubs hubs, QueryRequest request) {
        return hubs.call(WEST, (hub, now) -> hub.register(request, () -> {}, _ -> true, now));
    }

    /** Its windows last five minutes. */
    private static QueryRequest request(String name, int leastBytes, int slideSeconds, String owner) {
        return new QueryRequest(
                name,
                COUNT + " WHERE bytes > " + leastBytes,
                300_000,
                1_000L * slideSeconds,
                5_000,
                false,
                name.equals("tumbling") ? OptionalLong.empty() : OptionalLong.of(at(20)),
                owner);
    }
}
