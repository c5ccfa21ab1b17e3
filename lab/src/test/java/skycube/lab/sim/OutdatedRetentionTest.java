package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.VoteRequest;

/** A hub whose fleet may be from before {@code retention.finals} was made longer lets nothing expire by it. */
@Execution(CONCURRENT)
class OutdatedRetentionTest {
    @Test
    void aRestoredHubThatMayHaveMissedTheChangeCallsNoWindowExpired() {
        TwoHubs hubs = clusterWithShortRetention(3);
        SimulatedHubStore backup = hubs.machine(EAST).copyOfDisk();
        hubs.separate("s2", "east", "west");
        hubs.keepFinalsFor(Duration.ofDays(62));
        hubs.runUntil(200);

        hubs.cut(EAST, "west", "s0", "s1");
        hubs.restartOn(EAST, backup);
        hubs.join("east", "s2");
        hubs.run(30);

        assertThat(hubs.isFinal(EAST, "all", 40)).isTrue();
        assertThat(hubs.read(EAST, "all", 80)).isNotInstanceOf(AnswerReply.Expired.class);
        assertThat(hubs.hub(EAST).finalsKeptMillis(hubs.machine(EAST).machine().now()))
                .isGreaterThan(200_000);
    }

    @Test
    void theStatusSuggestsNoRestartsForGoingBackToAShorterRetention() {
        var hubs = TwoHubs.countingAll();
        hubs.keepFinalsFor(Duration.ofDays(62));

        assertThat(hubs.status(WEST).warnings())
                .singleElement()
                .asString()
                .contains("give one that the cluster has not had")
                .doesNotContain("restart this hub");
    }

    @Test
    void aHubThatIsRestoredWithTheOnlySiteExpiresNothingAtTheOtherHub() {
        TwoHubs hubs = clusterWithShortRetention(1);
        SimulatedHubStore backup = hubs.machine(EAST).copyOfDisk();
        SimulatedLog log = hubs.world().sites().getFirst().log().copy();
        hubs.keepFinalsFor(Duration.ofDays(62));
        hubs.runUntil(200);

        hubs.machine(WEST).kill();

        hubs.restartOn(EAST, backup);
        hubs.restartSiteOn(0, log.onKnownCopies());
        hubs.run(50);
        hubs.machine(WEST).start();
        hubs.run(30);

        assertThat(hubs.isFinal(EAST, "all", 40)).isTrue();
        assertThat(hubs.isFinal(WEST, "all", 40)).isTrue();
    }

    @Test
    void aHubThatHasAgreedToTheChangeAndMissedTheVoteExpiresNothing() {
        TwoHubs hubs = clusterWithShortRetention(3);
        hubs.cut(EAST, "s2");
        hubs.cut(WEST, "s0", "s1");
        var isCut = new AtomicBoolean();
        hubs.world().network().addTap((_, _, bytes, _) -> {
            if (LostMotions.requestIn(bytes).orElse(null) instanceof VoteRequest.Fence && !isCut.getAndSet(true)) {
                hubs.separate("east", "west");
            }
        });
        hubs.machine(EAST).keepFinalsFor(Duration.ofDays(62));
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
        hubs.runUntil(200);

        hubs.reconnect(WEST);

        assertThat(hubs.isFinal(EAST, "all", 40)).isTrue();
    }

    private static TwoHubs clusterWithShortRetention(int sites) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, sites);
        hubs.put(EAST, "all", COUNT);
        hubs.keepFinalsFor(Duration.ofSeconds(120));
        hubs.runUntil(60);
        return hubs;
    }
}
