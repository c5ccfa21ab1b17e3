package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;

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

        for (int step = 0; step < 300; step++) {
            assertThat(saves(32)).isFalse();
            hubs.world().timeline().runFor(100);
        }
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
    void aMovedSiteThatIsCutOffTakesNewRecordsAtOnceAndOldOnesOnceAHubHasCheckedIt() {
        hubs.separate("s1", "east", "west");
        startOn(site.log().copy().onKnownCopies());
        hubs.run(10);
        site.leader().orElseThrow().kill();
        hubs.run(10);
        assertThat(saves(32)).isFalse();
        assertThat(saves(79)).isTrue();

        hubs.machine(WEST).kill();
        hubs.join("s1", "east");
        hubs.run(20);

        assertThat(saves(32)).isTrue();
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
    void aSiteThatHasOnlyRebootedWaitsForNoHub() {
        hubs.separate("s1", "east", "west");
        startOn(site.log().copy().onCopiedFolders());
        hubs.run(10);

        assertThat(saves(32)).isTrue();
    }

    @Test
    void norDoesOneWhoseOperatorHasAcceptedALoss() {
        hubs.separate("s1", "east", "west");
        backup.acceptDataLoss();
        startOn(backup.onKnownCopies());
        hubs.run(10);

        assertThat(saves(32)).isTrue();
    }

    private boolean saves(int second) {
        var builder = new BatchBuilder(Schema.CDN);
        builder.add(at(second), "late.example", "/", 200, 1, 1);
        return site.save(null, builder.build()).isPresent();
    }

    private void startOn(SimulatedLog log) {
        hubs.producer(1).onLogReplaced();
        hubs.producer(1).history().onRestore(log);
        site.replaceLog(log);
        site.nodes().forEach(SimulatedNode::start);
    }
}
