package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.hub.fleet.ChangeOutcome;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.site.SiteLog;
import skycube.wire.Catalog;
import skycube.wire.ClusterLayout;
import skycube.wire.FleetSite;
import skycube.wire.VoteRequest;

/** A site learns where it stands in the fleet, so that it confirms no record which no final would count. */
@Execution(CONCURRENT)
class SiteStandingTest {
    private final LostMotions motions = new LostMotions();
    private final TwoHubs hubs = new TwoHubs(motions);

    @Test
    void aSiteIsRetiredOnlyWhileItIsInReach() {
        hubs.separate("s2", "east", "west");
        hubs.run(20);
        assertThat(retireS2(at(300))).asString().contains("nothing has changed", "its own retirement");

        hubs.join("s2", "east", "west");
        hubs.run(20);
        assertThat(retireS2(at(300))).isInstanceOf(ChangeOutcome.Made.class);
    }

    @Test
    void aSiteBehindACongestedLinkIsRetired() {
        hubs.put(EAST, "all", TwoHubs.COUNT);
        for (String hub : List.of("east", "west")) {
            hubs.world().network().way("s2", hub).addDelay(1_200);
            hubs.world().network().way(hub, "s2").addDelay(1_200);
        }
        hubs.run(30);
        ChangeOutcome outcome = retireS2(at(300));
        hubs.run(30);

        assertThat(s2().until()).as("after %s", outcome).isEqualTo(at(300));
    }

    @Test
    void aNewSiteThatIsNoVoterYetIsRetiredOnlyWhileItIsInReach() {
        FleetSite added = addN0(at(200));
        hubs.run(20);
        hubs.separate("n0", "east", "west");
        hubs.run(20);
        assertThat(put(added.withTimes(at(200), at(300)))).asString().contains("its own retirement");

        hubs.join("n0", "east", "west");
        hubs.run(20);
        assertThat(put(added.withTimes(at(200), at(300)))).isInstanceOf(ChangeOutcome.Made.class);
        assertThat(hubs.hub(EAST).fleet().voters()).doesNotContain("n0");
    }

    @Test
    void aNewSiteConfirmsNoRecordWhileItsSinceCanStillBeMovedLater() {
        FleetSite added = addN0(at(60));
        hubs.separate("n0", "east", "west");
        assertThat(put(added.withTimes(at(90), Long.MAX_VALUE))).isInstanceOf(ChangeOutcome.Made.class);
        hubs.runUntil(70);

        assertThat(saveAtN0(at(70)))
                .as("a receipt for a record that no final would count")
                .isEmpty();

        hubs.join("n0", "east", "west");
        hubs.runUntil(100);

        assertThat(saveAtN0(at(100))).isPresent();
    }

    @Test
    void theRecordsThatANewSiteHasPutOffAreNotLate() {
        addN0(at(60));
        hubs.separate("n0", "east", "west");
        hubs.runUntil(120);
        hubs.join("n0", "east", "west");
        hubs.run(15);

        assertThat(saveAtN0(at(60))).map(SiteLog.Receipt::late).contains(0);
    }

    @Test
    void aNewSiteThatConfirmsRecordsKeepsItsSinceAndGoesOnWhileItIsCutOff() {
        FleetSite added = addN0(at(200));
        hubs.run(20);
        hubs.separate("n0", "east", "west");
        hubs.run(20);

        assertThat(saveAtN0(at(200))).isPresent();
        assertThat(put(added.withTimes(at(300), Long.MAX_VALUE))).asString().contains("has reported already");
    }

    @Test
    void aSiteThatIsCutOffDuringTheVoteIsNotRetiredAndFinalsGoOn() {
        hubs.put(EAST, "rest", COUNT + " WHERE site <> 's2'");
        whenFirstSent(VoteRequest.Fence.class::isInstance, () -> hubs.separate("s2", "east", "west"));

        assertThat(retireS2(at(300))).isInstanceOf(ChangeOutcome.Unsettled.class);
        hubs.runUntil(70);

        assertThat(s2().until()).isEqualTo(Long.MAX_VALUE);
        assertThat(hubs.isFinal(WEST, "rest", 50)).isTrue();
    }

    @Test
    void aCutOffSiteIsNotRetiredThroughAnotherThatTheSameFileRetires() {
        retireS1AndS2ByOneFileAndCutS2Off();

        assertThat(hubs.hub(EAST).fleet().version())
                .as("since a vote has ended")
                .isGreaterThan(1);
        assertThat(s2().until()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aCutOffSiteIsNotRetiredIfTheOtherHubHasToEndTheVote() {
        whenFirstSent(
                SiteStandingTest::showsNextVersion,
                () -> hubs.world().timeline().after(1_000, hubs.machine(EAST)::kill));
        retireS1AndS2ByOneFileAndCutS2Off();

        assertThat(hubs.hub(WEST).fleet().site("s2").orElseThrow().until())
                .as("its until")
                .isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void theTimesInForceAreNotConfirmedWhileAVoteOnOthersIsOpen() {
        retireS2(at(300));
        motions.lose(VoteRequest.Fence.class);
        retireS2(at(200));
        List.of(EAST, WEST).forEach(hub -> hubs.cut(hub, "s0", "s1"));
        hubs.run(20);

        assertThat(retireS2(at(300))).isInstanceOf(ChangeOutcome.Unsettled.class);

        motions.loseNone();
        List.of(EAST, WEST).forEach(hubs::reconnect);
        assertThat(s2().until()).as("since no site had accepted the other time").isEqualTo(at(300));
    }

    @Test
    void aSiteThatNoHubsFileListsHearsOfItsWriteOffAndOfNoNewQuery() {
        for (int hub : List.of(EAST, WEST)) {
            hubs.machine(hub).kill();
            hubs.machine(hub).setFile(TopologyEdits.without(hubs.world().layout(), "s2"));
            hubs.machine(hub).start();
        }
        hubs.separate("s2", "east", "west");
        hubs.run(20);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s2", at(15), now));
        hubs.put(EAST, "later", COUNT);
        hubs.run(20);

        hubs.join("s2", "east", "west");
        hubs.run(20);

        Catalog atSite = hubs.world().sites().getLast().catalog();
        assertThat(atSite.fleet()).contains(hubs.hub(EAST).fleet());
        assertThat(atSite.live()).isEmpty();
    }

    @Test
    void anEmptiedHubCatchesUpFromASiteThatItsFileLacks() {
        hubs.put(EAST, "all", COUNT);
        hubs.cut(WEST, "east", "s0", "s1");
        hubs.machine(WEST).setFile(TopologyEdits.without(hubs.world().layout(), "s2"));
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(30);

        assertThat(hubs.machine(WEST).serving().flatMap(hub -> hub.query("all")))
                .isPresent();
    }

    private static boolean showsNextVersion(VoteRequest request) {
        return request instanceof VoteRequest.Accept
                || (request instanceof VoteRequest.Fence fence
                        && fence.motion().next().isPresent());
    }

    private void whenFirstSent(Predicate<VoteRequest> isMeant, Runnable fault) {
        var wasSent = new AtomicBoolean();
        hubs.world().network().addTap((_, _, bytes, _) -> {
            if (LostMotions.requestIn(bytes).filter(isMeant).isPresent() && !wasSent.getAndSet(true)) {
                fault.run();
            }
        });
    }

    private void retireS1AndS2ByOneFileAndCutS2Off() {
        whenFirstSent(VoteRequest.Fence.class::isInstance, () -> hubs.separate("s2", "east", "west"));
        ClusterLayout file = hubs.world().layout();
        for (String name : List.of("s1", "s2")) {
            file = TopologyEdits.withUntil(file, name, at(300));
        }
        restartEastWith(file);
        hubs.runUntil(70);
    }

    private void restartEastWith(ClusterLayout file) {
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(file);
        hubs.machine(EAST).start();
    }

    private ChangeOutcome writeOff(String site) {
        return hubs.call(EAST, (hub, now) -> hub.writeOff(site, at(15), now));
    }

    private ChangeOutcome retireS2(long until) {
        return put(s2().withTimes(s2().since(), until));
    }

    private ChangeOutcome put(FleetSite site) {
        return hubs.call(EAST, (hub, now) -> hub.putSite(site, now));
    }

    /** Its nodes have only just started. */
    private FleetSite addN0(long since) {
        var added = new ClusterLayout.Site(new SiteLocation("n0", "r0"), "east", since, Long.MAX_VALUE);
        ClusterLayout file = TopologyEdits.with(hubs.world().layout(), added);
        restartEastWith(file);
        hubs.run(15);
        hubs.world().addSite(added, file);
        return hubs.hub(EAST).fleet().site("n0").orElseThrow();
    }

    private Optional<SiteLog.Receipt> saveAtN0(long time) {
        Batch batch = new BatchBuilder(Schema.CDN)
                .add(time, "a.example", "/", 200, 1, 1)
                .build();
        return hubs.world().sites().getLast().save(null, batch);
    }

    private FleetSite s2() {
        return hubs.hub(EAST).fleet().site("s2").orElseThrow();
    }
}
