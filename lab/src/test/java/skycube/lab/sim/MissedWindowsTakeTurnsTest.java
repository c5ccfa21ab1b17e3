package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;

/** West misses 18,000 windows. After its return, each of its turns takes the longer the more windows it has open. */
@Slow
final class MissedWindowsTakeTurnsTest {
    private static final int QUERIES = 200;
    private static final int LEAVES_AT = 30;
    private static final int RETURNS_AT = 480;

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED, 1);

    @BeforeEach
    void ask() {
        hubs.call(
                EAST,
                (hub, now) -> CompletableFuture.allOf(IntStream.range(0, QUERIES)
                        .mapToObj(query -> new QueryRequest(
                                "q" + query,
                                TwoHubs.COUNT + " WHERE bytes > " + query,
                                5_000,
                                5_000,
                                5_000,
                                false,
                                OptionalLong.empty(),
                                "test"))
                        .map(request -> hub.register(request, now))
                        .toArray(CompletableFuture<?>[]::new)));
        hubs.runUntil(LEAVES_AT);
    }

    @Test
    void afterAStop() {
        hubs.machine(WEST).kill();
        hubs.runUntil(RETURNS_AT);
        hubs.machine(WEST).start();

        assertBacklogDrainsWithFewWindowsOpen();
    }

    @Test
    void afterAPause() {
        hubs.machine(WEST).machine().pause();
        hubs.runUntil(RETURNS_AT);
        hubs.machine(WEST).machine().resume();

        assertBacklogDrainsWithFewWindowsOpen();
    }

    private void assertBacklogDrainsWithFewWindowsOpen() {
        hubs.awaitServing(WEST);
        long mostOpen = 0;
        while (hubs.world().timeline().now() < TwoHubs.at(RETURNS_AT + 90)) {
            long open = hubs.hub(WEST).windowCounts().open();
            mostOpen = Math.max(mostOpen, open);
            hubs.world().network().occupy(hubs.machine(WEST).machine(), open / 20);
            hubs.world().timeline().runFor(open / 20 + 50);
        }

        assertThat(mostOpen).isLessThan(6_000);
        assertThat(hubs.status(WEST).isCopyingFinals()).isFalse();
        assertThat(hubs.hub(WEST).windowCounts().open()).isLessThan(4 * QUERIES);
        for (int second = LEAVES_AT; second < RETURNS_AT + 70; second += 5) {
            assertThat(hubs.isFinal(WEST, "q" + second % QUERIES, second)).isTrue();
        }
    }
}
