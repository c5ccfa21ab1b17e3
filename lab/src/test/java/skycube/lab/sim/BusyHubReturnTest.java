package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.TestHooks;
import skycube.site.Cube;
import skycube.site.uplink.Uplink;
import skycube.testing.Slow;
import skycube.wire.Endpoint;

/**
 * A hub returns after thousands of windows have ended. Both hubs' turns are as long as under a large fleet, and the sites are too
 * busy to load those windows, so their finals must be copied.
 */
@Slow
final class BusyHubReturnTest implements TestHooks {
    private static final int QUERIES = 300;
    private static final int FOLLOWED = 100;
    private static final int KILLED_AT = 30;
    private static final int RETURNS_AT = 70;
    private static final int MISSED_WINDOWS = 7;

    private long turnMillis;
    private final TwoHubs hubs = new TwoHubs(this);

    @BeforeEach
    void restartWest() {
        hubs.call(
                EAST,
                (hub, now) -> CompletableFuture.allOf(IntStream.range(0, QUERIES)
                        .mapToObj(query -> hub.register(request(query), now))
                        .toArray(CompletableFuture<?>[]::new)));
        hubs.runUntil(KILLED_AT);
        hubs.machine(WEST).kill();
        hubs.runUntil(RETURNS_AT);
        turnMillis = 1_500;
        hubs.machine(WEST).start();
        hubs.awaitServing(WEST);
    }

    @Test
    void followersGetTheMissedFinalsWithinFifteenSecondsAndAllAreCopiedWithinThirty() {
        var finals = new HashSet<List<Long>>();
        for (long query = 0; query < FOLLOWED; query++) {
            long number = query;
            hubs.follow(WEST, "q" + query, OptionalLong.of(TwoHubs.at(KILLED_AT)), answer -> {
                if (answer.isFinal() && answer.window().start() < TwoHubs.at(KILLED_AT + 5 * MISSED_WINDOWS)) {
                    finals.add(List.of(number, answer.window().start()));
                }
            });
        }

        hubs.run(15);

        assertThat(finals.size()).isEqualTo(FOLLOWED * MISSED_WINDOWS);

        hubs.run(15);
        assertThat(hubs.status(WEST).isCopyingFinals()).isFalse();
    }

    @Override
    public Uplink.Parts uplink(Uplink.Parts parts) {
        return Tampering.replace(
                parts, Cube.class, Tampering.around(Cube.class, parts.cube(), "load", (arguments, load) -> {
                    boolean isMissed = ((Span) arguments[1]).end() <= TwoHubs.at(KILLED_AT + 5 * MISSED_WINDOWS);
                    return turnMillis > 0 && isMissed ? new CompletableFuture<>() : load.get();
                }));
    }

    @Override
    public Endpoint endpoint(Endpoint real) {
        return LongHubTurns.of(real, () -> turnMillis);
    }

    private static QueryRequest request(int query) {
        String sql = TwoHubs.COUNT + " WHERE bytes > " + query;
        return new QueryRequest("q" + query, sql, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "test");
    }
}
