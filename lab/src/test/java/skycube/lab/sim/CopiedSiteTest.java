package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.site.LeaseRequest;
import skycube.site.SiteLog;
import skycube.testing.KnownBug;

/** A site stops at second 45, with the window from second 30 final, and starts again at second 60. */
@Execution(CONCURRENT)
class CopiedSiteTest {
    private final TwoHubs hubs = TwoHubs.countingAll();
    private final SimulatedSite site = hubs.world().sites().get(1);
    private SimulatedLog backup = site.log().copy();

    @BeforeEach
    void backUpAndRunOn() {
        hubs.runUntil(20);
        backup = site.log().copy();
        hubs.runUntil(45);
        assertThat(hubs.answer(EAST, "all", 30).isFinal()).isTrue();
        hubs.stopSite(1);
        hubs.runUntil(60);
    }

    @Test
    void aRestoredSiteNeverTakesARecordOfAFinalWindowButTakesThoseOfTheTimeSince() {
        startOn(backup.onKnownCopies());

        assertNeverSaves(32);
        assertThat(saves(46)).isTrue();
    }

    @Test
    void hubsThatHaveRestartedStillKnowHowFarItHadSealed() {
        for (int hub : new int[] {EAST, WEST}) {
            hubs.machine(hub).kill();
            hubs.machine(hub).start();
        }
        startOn(backup.onKnownCopies());
        hubs.run(20);

        assertThat(saves(34)).isFalse();
        assertThat(saves(46)).isTrue();
    }

    @Test
    void aMovedSiteThatIsCutOffTakesNewRecordsAtOnceAndOldOnesOnceBothHubsHaveCheckedIt() {
        hubs.separate("s1", "east", "west");
        startOn(site.log().copy().onKnownCopies());
        hubs.run(10);
        site.leader().orElseThrow().kill();
        hubs.run(10);
        assertThat(saves(32)).isFalse();
        assertThat(saves(79)).isTrue();

        hubs.machine(WEST).kill();
        hubs.separate("s2", "east"); // Without it, the witnesses cannot speak for west.
        hubs.join("s1", "east");
        hubs.run(20);
        assertThat(saves(32)).isFalse();

        hubs.machine(WEST).start();
        hubs.run(30);
        assertThat(saves(32)).isTrue();
    }

    @Test
    void aBacklogThatIsPutOffIsNotLateHoweverLongTheCheckTakes() {
        hubs.separate("s1", "east", "west");
        startOn(site.log().copy().onKnownCopies());
        hubs.run(10);
        assertThat(saves(50)).isFalse();
        hubs.run(120);

        hubs.join("s1", "east", "west");
        hubs.run(20);

        assertThat(save(50).orElseThrow().late()).isZero();
    }

    @Test
    void aHubThatWasAwayWhileTheLostHistoryWasWrittenCannotPassACopyAlone() {
        startOn(backUpAndMakeAFinalThatOnlyTheAbsentHubHas().onKnownCopies());
        assertNeverSaves(112);

        hubs.machine(EAST).start();
        assertNeverSaves(112);
        assertThat(site.log().isPuttingOffRecords()).isFalse();
    }

    @Test
    void aHubThatWasAwayWhileTheLostHistoryWasWrittenCannotPassASnapshotAlone() {
        startOn(backUpAndMakeAFinalThatOnlyTheAbsentHubHas().onCopiedFolders());

        assertNeverSaves(112);
        assertThat(saves(129))
                .as("a record of a window that the witnesses know to have no final")
                .isTrue();
    }

    @Test
    void witnessesThatHaveGoneBackToSnapshotsTooCannotPassACopy() {
        SimulatedLog first = hubs.world().sites().getFirst().log().copy();
        SimulatedLog last = hubs.world().sites().getLast().log().copy();
        hubs.restartOn(WEST, new SimulatedHubStore());
        List.of("s0", "s2", "east").forEach(other -> hubs.separate(other, "west"));
        startOn(backUpAndMakeAFinalThatOnlyTheAbsentHubHas().onCopiedFolders());
        hubs.restartSiteOn(0, first.onCopiedFolders());
        hubs.restartSiteOn(2, last.onCopiedFolders());
        List.of("s0", "s2").forEach(other -> hubs.join(other, "west"));

        assertNeverSaves(112);
    }

    /** East has the lost history's totals, and lacks only s2's. It returns where it hears neither west nor the restored site. */
    @Test
    void theAbsentHubMakesNoFinalFromTheLostHistoryOnceTheSiteHasTakenARecordOfThatWindow() {
        startOn(site.log());
        hubs.runUntil(100);
        hubs.machine(WEST).kill();
        hubs.separate("s2", "east");
        hubs.run(2);
        SimulatedLog snapshot = site.log().copy();
        hubs.runUntil(130);
        hubs.stopSite(1);
        hubs.machine(EAST).kill();
        hubs.machine(WEST).start();
        hubs.run(15);
        startOn(snapshot.onCopiedFolders());
        hubs.run(8);
        assertThat(save(112).orElseThrow().late()).isZero();
        hubs.machine(WEST).kill();

        hubs.separate("s1", "east");
        hubs.join("s2", "east");
        hubs.machine(EAST).start();
        hubs.run(40);

        assertThat(hubs.answer(EAST, "all", 110).sites()).hasSize(3).allMatch(Answer.Coverage::complete);
        assertThat(hubs.isFinal(EAST, "all", 110)).isFalse();
    }

    @Test
    void withoutEnoughWitnessesAPowerCutWaitsForBothHubs() {
        hubs.machine(EAST).kill();
        hubs.separate("s2", "west");
        startOn(site.log().copy().onCopiedFolders());
        assertNeverSaves(50);

        hubs.machine(EAST).start();
        hubs.run(20);

        assertThat(save(50).orElseThrow().late()).isZero();
    }

    @Test
    @KnownBug(
            value = "a power cut looks like a snapshot, whose finals only the absent hub may know",
            failsWith = "the backlog")
    void aBacklogIsSavedAfterAPowerCutWithoutWitnesses() {
        hubs.machine(EAST).kill();
        hubs.separate("s2", "west");
        startOn(site.log().copy().onCopiedFolders());
        hubs.run(20);

        assertThat(saves(50)).as("the backlog").isTrue();
    }

    private SimulatedLog backUpAndMakeAFinalThatOnlyTheAbsentHubHas() {
        startOn(site.log());
        hubs.run(40);
        hubs.machine(WEST).kill();
        hubs.run(2);
        SimulatedLog later = site.log().copy();
        hubs.runUntil(130);
        assertThat(hubs.answer(EAST, "all", 110).isFinal()).isTrue();
        hubs.stopSite(1);
        hubs.machine(EAST).kill();
        hubs.machine(WEST).start();
        return later;
    }

    @Test
    void aSiteThatHearsOnlyTheHubThatWasAwayDoesNotTakeItsAcceptedLossForAPass() {
        hubs.machine(WEST).kill();
        startOn(site.log());
        hubs.runUntil(110);
        assertThat(hubs.answer(EAST, "all", 90).isFinal()).isTrue();
        hubs.stopSite(1);
        hubs.machine(WEST).start();
        hubs.run(30);
        hubs.separate("s1", "east");

        startOn(backup.onKnownCopies());
        hubs.run(10);
        acceptLoss(WEST);

        assertNeverSaves(92);
        assertThat(site.log().isPuttingOffRecords()).isFalse();
    }

    @Test
    void aSecondRestoreIsToldOfTheSealsThatTheFirstOneLost() {
        SimulatedLog again = backup.copy();
        startOn(backup.onKnownCopies());
        hubs.run(8);
        acceptLoss(EAST);
        hubs.run(10);
        hubs.stopSite(1);
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();

        startOn(again.onKnownCopies());

        assertNeverSaves(32);
        assertThat(saves(46)).isTrue();
    }

    @ParameterizedTest(name = "accepted at the site: {0}")
    @ValueSource(booleans = {false, true})
    void anEmptiedHubMakesNoNewLossOfAnOldOne(boolean isAcceptedAtSite) {
        if (isAcceptedAtSite) {
            backup.acceptDataLoss();
            startOn(backup);
        } else {
            startOn(backup.onKnownCopies());
            hubs.run(8);
            acceptLoss(EAST);
        }
        hubs.runUntil(100);
        assertThat(saves(46)).isTrue();

        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.runUntil(130);
        assertThat(saves(46)).as("a record of the site's downtime").isTrue();

        hubs.stopSite(1);
        hubs.restartOn(EAST, new SimulatedHubStore());
        startOn(site.log().copy().onCopiedFolders());
        hubs.run(30);
        assertThat(saves(129)).as("the backlog of a power cut").isTrue();
    }

    @Test
    void aHubThatPassesOnTheOthersWordMakesNoNewLossOfAnOldOne() {
        startOn(backup.onKnownCopies());
        hubs.run(8);
        acceptLoss(EAST);
        hubs.runUntil(100);
        hubs.stopSite(1);
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.separate("s1", "east");
        hubs.runUntil(130);

        startOn(site.log().copy().onCopiedFolders());
        hubs.run(30);

        assertThat(saves(110)).as("the backlog of a power cut").isTrue();
    }

    @Test
    void aSiteIsCheckedThoughTheClusterHasNoQuery() {
        hubs.call(EAST, (hub, now) -> hub.delete("all", OptionalLong.empty(), now));
        startOn(site.log().copy().onKnownCopies());
        hubs.run(20);
        hubs.stopSite(1);

        startOn(site.log().copy().onKnownCopies());
        hubs.run(10);

        assertThat(site.catalog().live()).isEmpty();
        assertThat(saves(32)).isTrue();
    }

    @Test
    void aSnapshotOfTheDisksIsCheckedLikeACopy() {
        hubs.separate("s1", "east", "west");
        startOn(backup.onCopiedFolders());
        assertNeverSaves(32);
        assertThat(saves(89)).isTrue();

        hubs.join("s1", "east", "west");
        assertNeverSaves(32);
        assertThat(saves(46)).isTrue();
    }

    @Test
    void aSnapshotThatIncludesMemoryLooksLikeARestartAndIsRefusedOnceAHubHearsTheSite() {
        hubs.separate("s1", "east", "west");
        startOn(backup);
        hubs.run(10);
        assertThat(saves(32)).isTrue();

        hubs.join("s1", "east", "west");
        hubs.run(30);

        assertThat(hubs.status(EAST).sites().get(1).refusal()).get().asString().contains("accept-loss s1");
    }

    @Test
    void aLogWhoseLossAnOperatorHasAcceptedAtTheSiteIsCheckedLikeACopy() {
        backup.acceptDataLoss();
        startOn(backup);

        assertNeverSaves(32);
        assertThat(saves(46)).isTrue();
    }

    @Test
    void afterAPowerCutOneHubIsEnough() {
        hubs.machine(EAST).kill();
        startOn(site.log().copy().onCopiedFolders());
        hubs.run(10);

        assertThat(saves(32)).isTrue();
    }

    /** A lease keeps the seal behind the start, and a final has the witnesses record that seal. West then forgets it. */
    @Test
    void aSealOfThePresentHistoryAtTheWitnessesIsNoSignOfALoss() {
        startOn(site.log());
        hubs.runUntil(100);
        assertThat(site.changeLease(new LeaseRequest.Renew("edge", 1, at(100), "edge", at(100))))
                .isTrue();
        hubs.machine(EAST).kill();
        hubs.stopSite(1);
        hubs.runUntil(140);
        startOn(site.log().copy().onCopiedFolders());
        hubs.runUntil(150);
        site.changeLease(new LeaseRequest.Renew("edge", 2, at(113), "edge", at(150)));
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.runUntil(200);
        hubs.call(
                WEST,
                (hub, now) -> hub.lookBack("SELECT sum(bytes) FROM requests", new Span(at(70), at(80)), 10_000, now));
        site.changeLease(new LeaseRequest.Renew("edge", 3, at(123), "edge", at(200)));
        hubs.run(10);

        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(40);

        assertThat(saves(105)).isTrue();
    }

    @Test
    void aSealOfThePresentHistoryIsNoSignOfALossThoughTheSiteOnceLostData() {
        startOn(backup.onKnownCopies());
        hubs.run(8);
        acceptLoss(EAST);
        hubs.runUntil(100);
        hubs.stopSite(1);
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.runUntil(130);
        hubs.machine(EAST).kill();

        startOn(site.log().copy().onCopiedFolders());
        hubs.run(10);

        assertThat(saves(110)).isTrue();
    }

    @Test
    void aSiteWhoseProcessesHaveOnlyRestartedWaitsForNoHub() {
        hubs.separate("s1", "east", "west");
        startOn(site.log());
        hubs.run(10);

        assertThat(saves(32)).isTrue();
    }

    private void acceptLoss(int hub) {
        hubs.call(hub, (it, now) -> it.acceptLoss("s1", now));
        assertThat(hubs.machine(hub)
                        .fleet()
                        .orElseThrow()
                        .site("s1")
                        .orElseThrow()
                        .losses())
                .hasSize(1);
    }

    private void assertNeverSaves(int second) {
        for (int step = 0; step < 300; step++) {
            assertThat(saves(second)).as("a receipt").isFalse();
            hubs.world().timeline().runFor(100);
        }
    }

    private boolean saves(int second) {
        return save(second).isPresent();
    }

    private Optional<SiteLog.Receipt> save(int second) {
        var builder = new BatchBuilder(Schema.CDN);
        builder.add(at(second), "late.example", "/", 200, 1, 1);
        return site.save(null, builder.build());
    }

    private void startOn(SimulatedLog log) {
        hubs.producer(1).onLogReplaced();
        hubs.producer(1).history().onRestore(log);
        site.replaceLog(log);
        site.nodes().forEach(SimulatedNode::start);
    }
}
