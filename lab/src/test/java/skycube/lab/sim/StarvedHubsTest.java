package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.lab.sim.world.Bottleneck;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.Endpoint;

/** Both hubs are short of CPU: their turns are long, and even their sockets are read late. A free link must not then pass for a thin one. */
@Slow
final class StarvedHubsTest implements TestHooks {
    private static final List<String> KEYS = List.of("domain", "domain, section", "domain, status");

    private final SplittableRandom random = new SplittableRandom(1);
    private long turnMillis;
    private final TwoHubs hubs = new TwoHubs(this, 3, new TrafficSettings(400, 2_000, 0.6, false, 45));

    @BeforeEach
    void askForPercentilesOfManyGroups() {
        String sql = "SELECT %1$s, quantile_disc(latency_us, 0.99) AS p99 FROM requests GROUP BY %1$s";
        for (int query = 0; query < KEYS.size(); query++) {
            hubs.put(EAST, "q" + query, sql.formatted(KEYS.get(query)));
            hubs.keepWatched(EAST, "q" + query);
        }
        hubs.runUntil(30);
    }

    @Test
    void windowsKeepBecomingFinal() {
        starveHubsUntil(130);

        assertThat(windowsWithoutFinalBefore(70)).isEmpty();
    }

    @Test
    void aLinkThatWasThinIsUsedAgainOnceItIsFree() {
        hubs.world().network().setRate("s1", "east", 1_000);
        hubs.runUntil(50);
        starveHubsUntil(55);
        hubs.world().network().setRate("s1", "east", Bottleneck.USUAL_BYTES_PER_SECOND);

        starveHubsUntil(150);

        assertThat(windowsWithoutFinalBefore(80)).isEmpty();
    }

    private void starveHubsUntil(int second) {
        turnMillis = 2_500;
        while (hubs.world().timeline().now() < TwoHubs.at(second)) {
            hubs.world().hubs().forEach(hub -> hub.machine().pause());
            hubs.world().timeline().runFor(random.nextLong(500, 1_500));
            hubs.world().hubs().forEach(hub -> hub.machine().resume());
            hubs.world().timeline().runFor(60);
        }
    }

    /** The seconds at which they start. */
    private List<Integer> windowsWithoutFinalBefore(int second) {
        return IntStream.iterate(30, start -> start < second, start -> start + 5)
                .filter(start ->
                        !IntStream.range(0, KEYS.size()).allMatch(query -> hubs.isFinal(EAST, "q" + query, start)))
                .boxed()
                .toList();
    }

    @Override
    public Endpoint endpoint(Endpoint real) {
        return LongHubTurns.of(real, () -> turnMillis);
    }
}
