package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.hub.model.SiteStatus;
import skycube.lab.sim.world.Bottleneck;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.MessageCodec;
import skycube.wire.SessionMessage;

/** A hub's thread computes for many seconds at a time, while its other threads still read the links. */
@Slow
final class LongTurnsKeepLinksTest implements TestHooks {
    private static final List<String> QUERIES = List.of("all", "listing");

    private int greetings;
    private final TwoHubs hubs = new TwoHubs(this, 3, new TrafficSettings(400, 2_000, 0.6, false, 45));

    @BeforeEach
    void ask() {
        hubs.put(EAST, "all", TwoHubs.COUNT);
        hubs.put(EAST, "listing", "SELECT domain, quantile_disc(latency_us, 0.99) AS p FROM requests GROUP BY domain");
        QUERIES.forEach(query -> hubs.keepWatched(WEST, query));
        hubs.runUntil(30);
        greetings = 0;
    }

    @Test
    void twoBusyHubsKeepTheirLinksAndTheirBacklogsDrainAfterwards() {
        while (hubs.world().timeline().now() < TwoHubs.at(120)) {
            occupy(EAST, 8);
            occupy(WEST, 8);
            hubs.world().timeline().runFor(8_300);
            assertThat(hubs.hub(EAST).waitingFor()).isEmpty();
            // A site that sends to both hubs reports half of its estimate.
            assertThat(hubs.status(EAST).sites())
                    .extracting(SiteStatus::linkRate)
                    .allSatisfy(rate -> assertThat(rate)
                            .isBetween(Bottleneck.USUAL_BYTES_PER_SECOND / 4, 2 * Bottleneck.USUAL_BYTES_PER_SECOND));
        }
        hubs.runUntil(150);

        assertThat(greetings).isZero();
        assertThat(windowsWithoutFinal(EAST, 130)).isEmpty();
        assertThat(windowsWithoutFinal(WEST, 130)).isEmpty();
    }

    @Test
    void theOtherHubStaysFreshWhileOneIsBusy() {
        occupy(EAST, 40);

        for (int second = 46; second < 70; second++) {
            hubs.runUntil(second);
            assertThat(hubs.answer(WEST, "all", second / 5 * 5 - 15).missing()).isEmpty();
        }
        assertThat(windowsWithoutFinal(WEST, 50)).isEmpty();
        hubs.runUntil(100);
        assertThat(greetings).isZero();
        assertThat(windowsWithoutFinal(EAST, 80)).isEmpty();
    }

    @Test
    void theFirstAnswerAfterALongTurnNamesASiteThatStoppedDuringIt() {
        hubs.runUntil(34);
        occupy(EAST, 30);
        hubs.run(1);
        hubs.stopSite(0);
        hubs.runUntil(64);

        assertThat(hubs.answer(EAST, "all", 30).missing()).contains("s0");
    }

    @Test
    void aPauseWithinALongTurnIsStillAPause() {
        occupy(EAST, 20);
        hubs.run(2);
        hubs.machine(EAST).machine().pause();
        hubs.run(10);
        hubs.machine(EAST).machine().resume();
        hubs.runUntil(50);

        assertThat(hubs.machine(EAST).serving()).isEmpty();
    }

    @Override
    public void onSend(String from, String to, byte[] message, long now) {
        greetings += MessageCodec.decode(message) instanceof SessionMessage.Hello ? 1 : 0;
    }

    private void occupy(int hub, int seconds) {
        hubs.world().network().occupy(hubs.machine(hub).machine(), 1_000L * seconds);
    }

    /** The seconds at which they start. */
    private List<Integer> windowsWithoutFinal(int hub, int beforeSecond) {
        return IntStream.iterate(30, start -> start < beforeSecond, start -> start + 5)
                .filter(start -> !QUERIES.stream().allMatch(query -> hubs.isFinal(hub, query, start)))
                .boxed()
                .toList();
    }
}
