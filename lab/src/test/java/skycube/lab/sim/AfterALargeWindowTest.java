package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.KnownBug;
import skycube.testing.Slow;

/**
 * A reader has seen a listing at east, and passes its revision to west, which has just lost its disk. The site's link is idle,
 * but would take over 15 s to carry the window again.
 */
class AfterALargeWindowTest {
    private static final long WINDOW_MILLIS = 3_600_000;

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED, 1);
    private final long start = Math.floorDiv(hubs.world().timeline().now(), WINDOW_MILLIS) * WINDOW_MILLIS;

    @Test
    @Slow
    void afterIsAnsweredWithinFifteenSecondsFromTheOtherHubsCopy() {
        assertWestAnswersInTimeAfter(largeRevisionAtEast());
    }

    @Test
    @KnownBug(value = "the site must send the whole window again", failsWith = "seconds of 503")
    @Slow
    void afterIsAnsweredWithinFifteenSecondsWhileTheHubsAreApart() {
        String revision = largeRevisionAtEast();

        hubs.separate("east", "west");

        assertWestAnswersInTimeAfter(revision);
    }

    private String largeRevisionAtEast() {
        hubs.world().network().setRate("s0", "east", 125_000);
        String sql = "SELECT domain, count(*) AS n FROM requests GROUP BY domain";
        var request =
                new QueryRequest("q", sql, WINDOW_MILLIS, WINDOW_MILLIS, 5_000, false, OptionalLong.of(start), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.producer(0).setFlood(500);
        hubs.run(75);
        hubs.producer(0).setFlood(0);
        hubs.run(10);
        var found = (AnswerReply.Found) hubs.call(EAST, (hub, now) -> hub.answer("q", start, null, now));
        return found.answer().revision();
    }

    private void assertWestAnswersInTimeAfter(String revision) {
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.awaitServing(WEST);
        long since = hubs.world().timeline().now();

        for (int tries = 0; tries < 20 && !answersAtWestAfter(revision); tries++) {
            hubs.run(1);
        }

        assertThat((hubs.world().timeline().now() - since) / 1_000.0)
                .as("seconds of 503")
                .isLessThanOrEqualTo(15);
    }

    private boolean answersAtWestAfter(String revision) {
        return hubs.call(WEST, (hub, now) -> hub.answer("q", start, revision, now)) instanceof AnswerReply.Found;
    }
}
