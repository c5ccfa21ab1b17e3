package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.Span;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.TestHooks;

/** Windows that can have had no final with a lost site become final without it, although hubs have lost their disks. */
@Execution(CONCURRENT)
class WindowsSparedByAWriteOffTest {
    @Test
    void anOverrideSparesTheWindowsThatEndedAfterTheHubsLastReboot() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 2);
        hubs.put(EAST, "s1", COUNT + " WHERE site = 's1'");
        for (int hub : List.of(EAST, WEST)) {
            hubs.cut(hub, "s0", "s1");
            hubs.machine(hub).machine().setClockOff(300_000);
            hubs.reboot(hub);
        }
        hubs.run(10);
        hubs.setAllClocksOff(0);
        List.of("east", "west").forEach(hub -> hubs.join(hub, "s0", "s1"));
        hubs.runUntil(60);
        hubs.stopSite(1);
        hubs.runUntil(90);

        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(60), now));
        hubs.runUntil(130);

        assertThat(hubs.isFinal(EAST, "s1", 110)).isTrue();
        assertThat(hubs.isFinal(EAST, "s1", 70))
                .as("the window after the reboot")
                .isTrue();
    }

    @Test
    void ifWrongClocksHaveDatedThatRebootTooLateTheWindowIsLeftToAOneTimeQuestion() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 2);
        hubs.put(EAST, "s1", COUNT + " WHERE site = 's1'");
        hubs.world()
                .sites()
                .forEach(site -> site.leader().orElseThrow().machine().setClockOff(-300_000));
        hubs.machine(EAST).machine().setClockOff(300_000);
        hubs.reboot(EAST);
        hubs.run(10);
        hubs.setAllClocksOff(0);
        hubs.runUntil(60);
        hubs.stopSite(1);
        hubs.runUntil(90);

        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(60), now));
        hubs.runUntil(130);

        assertThat(hubs.isFinal(EAST, "s1", 110)).isTrue();
        assertIsLeftToAQuestion(hubs, "s1", 70);
    }

    @Test
    void theWindowsBetweenAnOnlySitesRestoreAndAHubsRebootAreLeftToAOneTimeQuestion() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 1);
        hubs.put(EAST, "all", COUNT);
        SimulatedLog backup = hubs.world().sites().getFirst().log().copy();
        hubs.runUntil(40);
        hubs.restartSiteOn(0, backup.onKnownCopies());
        hubs.runUntil(70);
        hubs.reboot(WEST);
        hubs.runUntil(90);

        hubs.call(EAST, (hub, now) -> hub.acceptLoss("s0", now));
        hubs.runUntil(130);

        assertThat(hubs.isFinal(EAST, "all", 100)).isTrue();
        assertIsLeftToAQuestion(hubs, "all", 45);
        assertThat(hubs.isFinal(EAST, "all", 35))
                .as("one that west may have made from the lost history")
                .isFalse();
    }

    @Test
    void aLossWaitsForTheSitesThatKnowWhichWindowsWereClaimed() {
        TwoHubs hubs = threeSitesWithOneRestored();
        hubs.reboot(WEST);
        hubs.runUntil(80);
        hubs.separate("s2", "east", "west");
        hubs.runUntil(100);

        ChangeOutcome withoutS2 = acceptLoss(hubs);
        hubs.join("s2", "east", "west");
        hubs.run(15);

        assertThatLossIsAcceptedAndSparesWindow(hubs);
        assertThat(withoutS2)
                .isInstanceOf(ChangeOutcome.Unsettled.class)
                .asString()
                .contains("[s2]", "write them off");
    }

    @Test
    void aLossWaitsForASiteThatKnowsTheClaimsAndOnlySeemsInReachWhenTheVoteBegins() {
        TwoHubs hubs = threeSitesWithOneRestored();
        hubs.reboot(WEST);
        hubs.runUntil(90);
        hubs.separate("s2", "east", "west");

        acceptLoss(hubs);
        hubs.join("s2", "east", "west");
        hubs.run(15);

        assertThatLossIsAcceptedAndSparesWindow(hubs);
    }

    @Test
    void writingOffTheAwaitedSiteLetsTheLossBeAccepted() {
        TwoHubs hubs = threeSitesWithOneRestored();
        hubs.reboot(WEST);
        hubs.runUntil(80);
        hubs.stopSite(2);
        hubs.runUntil(100);

        hubs.call(EAST, (hub, now) -> hub.writeOff("s2", at(70), now));

        assertThat(acceptLoss(hubs)).isInstanceOf(ChangeOutcome.Made.class);
        hubs.runUntil(140);
        assertThat(hubs.isFinal(EAST, "all", 110)).isTrue();
    }

    @Test
    void aLossWaitsForNoSiteBeyondAQuorumIfNoHubHasRebooted() {
        TwoHubs hubs = threeSitesWithOneRestored();
        hubs.stopSite(2);
        hubs.runUntil(90);

        assertThat(acceptLoss(hubs)).isInstanceOf(ChangeOutcome.Made.class);
    }

    private static void assertIsLeftToAQuestion(TwoHubs hubs, String query, int second) {
        assertThat(hubs.read(EAST, query, second))
                .isInstanceOfSatisfying(
                        AnswerReply.Expired.class,
                        gone -> assertThat(gone.detail()).contains("one-time question"));
        var window = new Span(at(second), at(second + 5));
        assertThat(hubs.<AnswerReply>call(EAST, (hub, now) -> hub.lookBack(COUNT, window, 10_000, now)))
                .isInstanceOfSatisfying(AnswerReply.Found.class, found -> {
                    assertThat(found.answer().exact()).isTrue();
                    assertThat(found.answer().sites()).singleElement().matches(Answer.Coverage::complete);
                });
    }

    private static TwoHubs threeSitesWithOneRestored() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 3);
        hubs.put(EAST, "all", COUNT);
        SimulatedLog backup = hubs.world().sites().getFirst().log().copy();
        hubs.runUntil(40);
        hubs.restartSiteOn(0, backup.onKnownCopies());
        hubs.runUntil(70);
        return hubs;
    }

    private static ChangeOutcome acceptLoss(TwoHubs hubs) {
        return hubs.call(EAST, (hub, now) -> hub.acceptLoss("s0", now));
    }

    private static void assertThatLossIsAcceptedAndSparesWindow(TwoHubs hubs) {
        assertThat(acceptLoss(hubs)).isInstanceOf(ChangeOutcome.Made.class);
        hubs.run(40);
        assertThat(hubs.isFinal(EAST, "all", 45))
                .as("the window after the restore")
                .isTrue();
    }

    @Test
    void aChangeThatAHubForgotWithItsDiskIsNoSecondLossOfThatDisk() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 3);
        hubs.put(EAST, "s1", COUNT + " WHERE site = 's1'");
        hubs.separate("s0", "east", "west");
        hubs.call(EAST, (hub, now) -> hub.writeOff("s2", at(20), now));
        hubs.run(5);
        hubs.stopSite(1);
        hubs.separate("s2", "east", "west");
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.join("s0", "east", "west");
        hubs.runUntil(70);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.runUntil(110);

        hubs.join("s2", "east", "west");
        hubs.run(20);
        assertThat(hubs.hub(EAST).fleet().voters()).containsExactly("s0", "s1");
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(80), now));
        hubs.run(40);

        assertThat(hubs.isFinal(EAST, "s1", 90)).isTrue();
    }

    @Test
    void aClaimNamesTheSiteThatHasJustStoppedAlthoughItStillSeemsInReach() {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 7);
        hubs.put(EAST, "all", COUNT);
        hubs.put(EAST, "s0", COUNT + " WHERE site = 's0'");
        hubs.runUntil(41);
        hubs.separate("s6", "east", "west");
        hubs.runUntil(70);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s6", at(35), now));
        hubs.run(10);
        hubs.keepFinalsFor(Duration.ofDays(90));

        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(40);

        assertThat(hubs.isFinal(EAST, "all", 35)).isTrue();
    }
}
