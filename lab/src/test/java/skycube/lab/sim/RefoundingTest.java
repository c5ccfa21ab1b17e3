package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.SiteLocation;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.wire.ClusterLayout;
import skycube.wire.FleetSite;

/** A quorum of the sites is lost, and the survivors become a new cluster. Times are seconds into the simulation. */
@Execution(CONCURRENT)
class RefoundingTest {
    @Test
    void theSurvivorsKeepTheirQueriesAndFinalsAndMakeTheWindowsThatWaited() {
        TwoHubs hubs = cluster(3);
        Answer first = hubs.answer(EAST, "all", 25);
        hubs.stopSite(1);
        hubs.stopSite(2);
        hubs.runUntil(70);

        hubs.refound(30, "s1", "s2");
        hubs.runUntil(130);

        for (int hub : List.of(EAST, WEST)) {
            assertThat(hubs.answer(hub, "all", 25).sites()).isEqualTo(first.sites());
            assertIsFinalWithout(hubs.answer(hub, "all", 50), "s1", "s2");
            assertIsFinalWithout(hubs.answer(hub, "all", 110), "s1", "s2");
            assertThat(hubs.status(hub).whyFinalsWait()).isEmpty();
        }
    }

    @ParameterizedTest(name = "the topology has left the hub out: {0}")
    @ValueSource(booleans = {false, true})
    void aQuorumAndAHubThatWereGivenUpRunOnAndChangeNothing(boolean isFileEdited) {
        TwoHubs hubs = cluster(5);
        hubs.put(EAST, "rest", COUNT + " WHERE site <> 's0'");
        String[] lost = {"west", "s1", "s2", "s3", "s4"};
        hubs.separate("east", lost);
        hubs.separate("s0", "west");
        hubs.runUntil(90);
        hubs.put(WEST, "hidden", COUNT);
        assertThat(hubs.answer(WEST, "rest", 65).isFinal()).isTrue();

        if (isFileEdited) {
            hubs.askToRemoveOtherAt(EAST);
        }
        hubs.refound(40, lost);
        hubs.join("east", lost);
        hubs.join("s0", "west");
        hubs.runUntil(160);

        assertThat(hubs.hub(EAST).fleet().hubNames()).containsExactly("east");
        assertThat(hubs.hub(EAST).definitions()).containsOnlyKeys("all", "rest");
        assertThat(hubs.read(EAST, "rest", 65))
                .as("a window that the other side has made final")
                .isInstanceOfSatisfying(
                        AnswerReply.Expired.class,
                        gone -> assertThat(gone.detail()).contains("one-time question"));
        assertIsFinalWithout(hubs.answer(EAST, "all", 140), "s1", "s2", "s3", "s4");
        assertThat(hubs.hub(WEST).fleet().version()).isEqualTo(1);
        assertThat(hubs.answer(WEST, "all", 140).missing()).containsExactly("s0");
    }

    @Test
    void anEmptiedHubDoesNotFallBackToTheSitesThatWereGivenUp() {
        TwoHubs hubs = cluster(3);
        hubs.put(EAST, "rest", COUNT + " WHERE site <> 's0'");
        hubs.refound(40, "s1", "s2");
        hubs.run(30);

        hubs.separate("west", "east", "s0");
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.runUntil(140);

        assertIsFinalWithout(hubs.answer(EAST, "rest", 100), "s1", "s2");
        assertThat(hubs.machine(WEST).serving()).isEmpty();
    }

    @Test
    void itWaitsForEverySurvivorAndNamesThoseThatItLacks() {
        TwoHubs hubs = cluster(5);
        hubs.stopSite(1);

        hubs.refound(40, "s2", "s3", "s4");
        hubs.run(40);

        assertThat(hubs.hub(EAST).fleet().version()).isEqualTo(1);
        assertThat(hubs.status(WEST).whyFinalsWait()).get().asString().contains("refounded", "until [s1] run");
        hubs.world().sites().get(1).nodes().forEach(SimulatedNode::start);
        hubs.run(40);
        assertIsFinalWithout(hubs.answer(WEST, "all", 60), "s2", "s3", "s4");
    }

    @Test
    void aSurvivorThatTurnsOutToBeLostIsGivenUpByASecondRefounding() {
        TwoHubs hubs = cluster(4);
        hubs.stopSite(1);
        hubs.refound(40, "s2", "s3");
        hubs.run(30);

        hubs.refound(40, "s1", "s2", "s3");
        hubs.run(40);

        assertIsFinalWithout(hubs.answer(WEST, "all", 60), "s1", "s2", "s3");
    }

    @Test
    void hubsThatHaveBothLostTheirDisksRegainTheQueriesFromTheSurvivor() {
        TwoHubs hubs = cluster(3);
        hubs.stopSite(1);
        hubs.stopSite(2);
        List.of(EAST, WEST).forEach(hub -> hubs.restartOn(hub, new SimulatedHubStore()));

        hubs.refound(25, "s1", "s2");
        hubs.runUntil(120);

        assertThat(hubs.read(EAST, "all", 25))
                .as("a window whose final was lost")
                .isInstanceOf(AnswerReply.Expired.class);
        assertIsFinalWithout(hubs.answer(EAST, "all", 100), "s1", "s2");
    }

    @ParameterizedTest(name = "it has rebooted: {0}")
    @ValueSource(booleans = {false, true})
    void aLostHubThatWasNotNamedCanStillBeRemovedByTheTopology(boolean hasRebooted) {
        TwoHubs hubs = cluster(3);
        hubs.machine(WEST).kill();
        if (hasRebooted) {
            hubs.reboot(EAST);
        }
        hubs.refound(40, "s1", "s2");
        hubs.run(30);
        assertThat(hubs.status(EAST).whyFinalsWait()).get().asString().contains("until [west] run");

        hubs.machine(EAST).setLostHub(Optional.of("west"));
        hubs.askToRemoveOtherAt(EAST);
        hubs.runUntil(150);

        assertIsFinalWithout(hubs.answer(EAST, "all", 130), "s1", "s2");
    }

    @ParameterizedTest
    @ValueSource(ints = {EAST, WEST})
    void aHubThatIsKilledAgainAndAgainDuringTheVoteEndsItInTheEnd(int hub) {
        TwoHubs hubs = cluster(3);
        hubs.refound(40, "s1", "s2");

        for (int millis = 100;
                millis < 3_000 && hubs.machine(hub).fleet().orElseThrow().version() == 1;
                millis += 150) {
            hubs.world().timeline().runFor(millis);
            hubs.machine(hub).kill();
            hubs.machine(hub).start();
        }
        hubs.run(60);

        assertIsFinalWithout(hubs.answer(hub, "all", 50), "s1", "s2");
        assertThat(hubs.hub(EAST).fleet()).isEqualTo(hubs.hub(WEST).fleet());
    }

    @Test
    void aClusterThatHasLostItsOnlySiteGoesOnWithANewOne() {
        TwoHubs hubs = cluster(1);
        hubs.refound(40, "s0");
        hubs.run(30);
        var added = new ClusterLayout.Site(new SiteLocation("n0", "r0"), "east", at(100), Long.MAX_VALUE);

        hubs.world().addSite(added, TopologyEdits.with(hubs.world().layout(), added));
        hubs.call(EAST, (hub, now) -> hub.putSite(FleetSite.of(added), now));
        hubs.runUntil(160);

        assertThat(hubs.hub(WEST).fleet().voters()).containsExactly("n0");
        assertIsFinalWithout(hubs.answer(WEST, "all", 130), "s0");
        assertThat(hubs.answer(WEST, "all", 130).sites()).hasSize(1);
    }

    @Test
    void theRefoundedClusterGoesByQuorumsAgain() {
        TwoHubs hubs = cluster(6);
        hubs.refound(40, "s3", "s4", "s5");
        hubs.run(40);
        hubs.stopSite(1);
        hubs.stopSite(2);
        hubs.run(20);

        assertThat(hubs.<ChangeOutcome>call(EAST, (hub, now) -> hub.writeOff("s1", at(80), now)))
                .asString()
                .contains("nothing has changed", "2 of the 3 sites");
    }

    private static TwoHubs cluster(int sites) {
        TwoHubs hubs = TwoHubs.countingAll(sites);
        hubs.runUntil(40);
        return hubs;
    }

    private static void assertIsFinalWithout(Answer answer, String... sites) {
        assertThat(answer.isFinal()).isTrue();
        assertThat(answer.writtenOff()).containsExactly(sites);
    }
}
