package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.hub.model.Answer;
import skycube.hub.model.SiteStatus;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.site.uplink.Uplink;
import skycube.testing.Slow;
import skycube.wire.FleetMessage;
import skycube.wire.VoteReply;
import skycube.wire.vote.SealDigest;
import skycube.wire.vote.SealDigestHistory;

/** The site s1 goes back to a snapshot that leaves no trace on its machines. Times are seconds into the simulation. */
@Execution(CONCURRENT)
class LogWitnessesTest {
    @ParameterizedTest(name = "{0} sites")
    @ValueSource(ints = {2, 3, 4, 7})
    @Slow
    void aHubThatWasAwayRefusesTheRestoredLogAndLaterCopiesTheFirstFinal(int sites) {
        TwoHubs hubs = start(TestHooks.UNTOUCHED, sites);
        Answer atEast = restoreWithHubsAwayInTurn(hubs);

        assertThat(hubs.isFinal(WEST, "all", 30)).isFalse();
        assertThat(status(hubs, WEST).refusal()).get().asString().contains("accept-loss s1");

        hubs.machine(EAST).start();
        hubs.run(20);
        hubs.call(WEST, (hub, now) -> hub.acceptLoss("s1", now));
        hubs.run(60);

        assertThat(status(hubs, WEST).member().losses()).singleElement().matches(loss -> loss.from() == at(20));
        assertThat(hubs.answer(WEST, "all", 30).sites()).isEqualTo(atEast.sites());
        assertThat(hubs.answer(WEST, "all", 120).isFinal()).isTrue();
        assertThat(hubs.answer(WEST, "all", 120).sites().get(1).dataLoss()).isTrue();
    }

    @Test
    void ofFourSitesOneMayHaveMissedTheFirstHistory() {
        TwoHubs hubs = start(TestHooks.UNTOUCHED, 4);
        restoreUnseenByTheLastSite(hubs, "s3");

        assertThat(hubs.isFinal(WEST, "s1", 30)).isFalse();
    }

    @Test
    void ofThreeSitesNoneMayMissAHistoryThatAFinalRestsOnWhileTheOtherHubIsAway() {
        TwoHubs hubs = start(TestHooks.UNTOUCHED, 3);
        hubs.put(EAST, "s1", COUNT + " WHERE site = 's1'");
        hubs.separate("s2", "east");
        hubs.machine(WEST).kill();
        hubs.runUntil(60);
        assertThat(hubs.answer(EAST, "s1", 30).exact()).isTrue();
        assertThat(hubs.isFinal(EAST, "s1", 30))
                .as("a final that s2 has not witnessed")
                .isFalse();
        assertThat(hubs.status(EAST).whyFinalsWait()).get().asString().contains("[s2]", "the other hub");

        hubs.join("s2", "east");
        hubs.run(30);

        assertThat(hubs.isFinal(EAST, "s1", 30)).isTrue();
    }

    @ParameterizedTest(name = "{0} sites")
    @ValueSource(ints = {2, 3})
    void aSmallFleetMakesNoSecondFinalWhileTheSiteThatHadWitnessedTheFirstIsAway(int sites) {
        TwoHubs hubs = start(TestHooks.UNTOUCHED, sites);
        hubs.put(EAST, "s1", COUNT + " WHERE site = 's1'");
        Answer first = restoreWithHubsAwayInTurn(hubs, "s1", () -> hubs.separate("s0", "east", "west"));
        assertThat(hubs.isFinal(WEST, "s1", 30)).as("a second final").isFalse();

        hubs.machine(EAST).start();
        hubs.run(30);

        assertThat(hubs.answer(WEST, "s1", 30).sites()).isEqualTo(first.sites());
    }

    @ParameterizedTest(name = "{0} sites")
    @ValueSource(ints = {2, 3})
    void theLossOfOneHubOrOfOneSiteStopsNoFinalOfASmallFleet(int sites) {
        TwoHubs hubs = start(TestHooks.UNTOUCHED, sites);
        hubs.put(EAST, "s1", COUNT + " WHERE site = 's1'");
        hubs.machine(WEST).kill();
        hubs.runUntil(50);
        assertThat(hubs.isFinal(EAST, "all", 35)).isTrue();
        hubs.machine(WEST).start();
        hubs.runUntil(70);

        hubs.stopSite(0);
        hubs.runUntil(95);

        assertThat(List.of(EAST, WEST)).allMatch(hub -> hubs.isFinal(hub, "s1", 80));
    }

    @Test
    void aLossThatOnlyTheOtherHubRefusesIsAcceptedAtEither() {
        TwoHubs hubs = start(TestHooks.UNTOUCHED, 4);
        hubs.separate("s1", "west");
        hubs.separate("west", "east");
        SimulatedLog copy = site(hubs).log().copy();
        hubs.runUntil(45);
        hubs.restartSiteOn(1, copy);
        hubs.run(20);
        hubs.join("west", "east");
        hubs.run(20);
        assertThat(status(hubs, EAST).refusal()).isPresent();
        assertThat(status(hubs, WEST).refusal()).isEmpty();

        hubs.call(WEST, (hub, now) -> hub.acceptLoss("s1", now));
        hubs.run(20);

        assertThat(status(hubs, EAST).member().losses()).hasSize(1);
        assertThat(status(hubs, EAST).refusal()).isEmpty();
    }

    @Test
    void aLossThatNoFinalRestsOnIsReportedIfAHubHasHeardOfTheRecords() {
        TwoHubs hubs = start(TestHooks.UNTOUCHED, 4);
        hubs.machine(WEST).kill();
        hubs.run(1);
        SimulatedLog copy = site(hubs).log().copy();
        var lost = new BatchBuilder(Schema.CDN);
        lost.add(at(26), "example.org", "/", 200L, 1L, 1L);
        assertThat(site(hubs).save(null, lost.build())).isPresent();
        hubs.run(5);
        assertThat(hubs.isFinal(EAST, "all", 25)).isFalse();
        hubs.restartSiteOn(1, copy);
        hubs.runUntil(60);
        assertThat(hubs.isFinal(EAST, "all", 25)).isFalse();

        hubs.machine(WEST).start();
        hubs.run(20);
        hubs.call(EAST, (hub, now) -> hub.acceptLoss("s1", now));
        hubs.run(30);

        Answer answer = hubs.answer(WEST, "all", 25);
        assertThat(answer.isFinal()).isTrue();
        assertThat(answer.sites().get(1).dataLoss()).isTrue();
    }

    @Test
    void theRefusalOutlastsARestartAndAnEmptiedDisk() {
        TwoHubs hubs = start(TestHooks.UNTOUCHED, 4);
        restoreWithHubsAwayInTurn(hubs);

        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.run(20);
        assertThat(status(hubs, WEST).refusal()).isPresent();

        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(40);
        assertThat(status(hubs, WEST).refusal()).isPresent();
        assertThat(hubs.isFinal(WEST, "all", 30)).isFalse();
    }

    /** Machines that resume from their memory begin no new epoch. */
    @Test
    void aHubNoticesAForkWithinOneEpochByItself() {
        var inOneEpoch = new TestHooks() {
            @Override
            public Uplink.Parts uplink(Uplink.Parts parts) {
                return FleetBug.inOneEpoch(parts);
            }
        };
        TwoHubs hubs = start(inOneEpoch, 2);
        SimulatedLog copy = site(hubs).log().copy();
        hubs.runUntil(32);
        hubs.machine(WEST).kill();
        hubs.machine(EAST).kill();
        hubs.restartSiteOn(1, copy);
        hubs.runUntil(80);
        hubs.machine(EAST).start();
        hubs.run(30);

        assertThat(status(hubs, EAST).refusal()).isPresent();
        assertThat(hubs.isFinal(EAST, "all", 60)).isFalse();
    }

    @Test
    void aWitnessWithAStolenKeyCannotGetASiteRefused() {
        var thief = new LyingSite();
        TwoHubs hubs = start(thief, 4);
        var invented = new TreeMap<>(Map.of("s1", new SealDigestHistory(List.of(new SealDigest(at(20), 1)))));
        thief.replaceMessages(message -> List.of(
                message instanceof FleetMessage.FromVoter(VoteReply.Witnessed reply)
                        ? new FleetMessage.FromVoter(new VoteReply.Witnessed(reply.id(), false, invented))
                        : message));
        hubs.runUntil(60);

        assertThat(status(hubs, EAST).refusal()).isEmpty();
        assertThat(hubs.isFinal(EAST, "all", 40)).isTrue();
    }

    @Test
    void aWitnessThatHasGoneBackToAnOldLogRecordsTheOtherLogsAgain() {
        TwoHubs hubs = start(TestHooks.UNTOUCHED, 4);
        hubs.runUntil(35);
        SimulatedLog copy = site(hubs).log().copy();
        copy.acceptDataLoss();
        hubs.runUntil(60);
        hubs.restartSiteOn(1, copy);
        hubs.runUntil(90);

        hubs.put(EAST, "s0", COUNT + " WHERE site = 's0'");
        hubs.stopSite(3);
        hubs.runUntil(140);

        assertThat(hubs.isFinal(EAST, "s0", 110)).isTrue();
    }

    private static TwoHubs start(TestHooks seams, int sites) {
        var hubs = new TwoHubs(seams, sites);
        hubs.put(EAST, "all", COUNT);
        hubs.runUntil(23);
        return hubs;
    }

    /** The last site misses the first history's final, and the sites that had it are away for the second's. */
    private static void restoreUnseenByTheLastSite(TwoHubs hubs, String last) {
        hubs.put(EAST, "s1", COUNT + " WHERE site = 's1'");
        hubs.separate(last, "east");
        restoreWithHubsAwayInTurn(hubs, "s1", () -> hubs.separate("s0", "west"));
    }

    private static Answer restoreWithHubsAwayInTurn(TwoHubs hubs) {
        return restoreWithHubsAwayInTurn(hubs, "all", () -> {});
    }

    /** Returns east's final of the window from 30 s, which the snapshot lacks. Only west runs afterwards. */
    private static Answer restoreWithHubsAwayInTurn(TwoHubs hubs, String query, Runnable meanwhile) {
        hubs.machine(WEST).kill();
        hubs.run(1);
        SimulatedLog copy = site(hubs).log().copy();
        hubs.runUntil(45);
        Answer atEast = hubs.answer(EAST, query, 30);
        assertThat(atEast.isFinal()).isTrue();
        hubs.machine(EAST).kill();
        hubs.restartSiteOn(1, copy);
        meanwhile.run();
        hubs.machine(WEST).start();
        hubs.runUntil(95);
        return atEast;
    }

    private static SimulatedSite site(TwoHubs hubs) {
        return hubs.world().sites().get(1);
    }

    private static SiteStatus status(TwoHubs hubs, int hub) {
        return hubs.status(hub).sites().get(1);
    }
}
