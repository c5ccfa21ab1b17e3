package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.MissingReason;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.TestHooks;

/** Four sites have equal traffic, and s3 goes away at second 60. */
class AbsentSiteSharesTest {
    private static final List<String> ALL = List.of("s0", "s1", "s2", "s3");

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED, 4, new TrafficSettings(20, 3, 0, false, 45));

    @BeforeEach
    void runAMinute() {
        hubs.runUntil(60);
    }

    @Test
    void bothHubsKnowTheSharesWithinAMinuteAndKeepThemAcrossRestarts() {
        requireAQuarter(EAST, WEST);
        hubs.stopSite(3);
        hubs.run(30);

        hubs.machine(WEST).kill();
        hubs.reboot(EAST);
        hubs.awaitServing(EAST);

        requireAQuarter(EAST);
        assertThat(hubs.hub(EAST).siteShares().of(List.of("s3"), List.of("s2", "s3")))
                .isBetween(0.45, 0.55);
    }

    @Test
    void anAbsentSitesShareStaysWhileTheOthersGrowAndAnEmptiedHubLearnsIt() {
        hubs.stopSite(3);
        hubs.run(80);
        hubs.producer(0).setFlood(200);
        hubs.run(80);

        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(40);

        requireAQuarter(EAST, WEST);
        assertThat(hubs.hub(WEST).siteShares().of(List.of("s0"), ALL)).isGreaterThan(0.5);
    }

    @Test
    void hubsThatHaveBothLostTheShareTolerateNothing() {
        hubs.stopSite(3);
        hubs.machine(WEST).kill();
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.run(90);

        assertThat(hubs.hub(EAST).siteShares().tolerates(0.99, List.of("s3"), ALL))
                .isFalse();
        assertThat(hubs.hub(EAST).siteShares().tolerates(0.5, List.of("s2"), ALL))
                .isTrue();
    }

    @Test
    void aSiteThatRestartsInAQuietMinuteKeepsMostOfItsShare() {
        hubs.runUntil(300);
        hubs.producer(3).setQuiet(true);
        hubs.stopSite(3);
        hubs.world().sites().get(3).nodes().forEach(SimulatedNode::start);
        hubs.run(45);

        requireAQuarter(EAST, WEST);
    }

    @Test
    void aQuestionWaitsForASiteThatIsKnownToBeMissingOnlyIfItAsksTo() {
        hubs.stopSite(3);
        hubs.run(20);

        assertThat(millisToAnswer(false)).isLessThan(3_000);
        assertThat(millisToAnswer(true)).isGreaterThanOrEqualTo(10_000);
    }

    private long millisToAnswer(boolean waitsForMissing) {
        long began = hubs.world().timeline().now();
        var span = new Span(TwoHubs.at(20), TwoHubs.at(40));
        AnswerReply reply = hubs.call(
                EAST, (hub, now) -> hub.lookBack(TwoHubs.COUNT, span, "", 10_000, waitsForMissing, () -> false, now));
        Answer answer = ((AnswerReply.Found) reply).answer();
        assertThat(answer.exact()).isTrue();
        assertThat(answer.missingBecause()).isEqualTo(Map.of("s3", MissingReason.UNREACHABLE));
        assertThat(answer.sites()).filteredOn(Answer.Coverage::complete).hasSize(3);
        return hubs.world().timeline().now() - began;
    }

    private void requireAQuarter(int... which) {
        IntStream.of(which)
                .forEach(hub -> assertThat(hubs.hub(hub).siteShares().of(List.of("s3"), ALL))
                        .isBetween(0.21, 0.29));
    }
}
