package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.at;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.Span;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedSite;
import skycube.wire.FleetSite;

/** A site is backed up at second 20 and runs until second 45. What does its log then say of its own answers? */
@Execution(CONCURRENT)
class OwnAnswersAfterLossTest {
    private static final Span KEPT = new Span(at(0), at(10));
    private static final Span LOST = new Span(at(30), at(40));

    private final TwoHubs hubs = TwoHubs.countingAll();
    private final SimulatedSite site = hubs.world().sites().get(1);
    private SimulatedLog backup = site.log().copy();

    @BeforeEach
    void backUpAndRunOn() {
        hubs.runUntil(20);
        backup = site.log().copy();
        hubs.runUntil(45);
    }

    @Test
    void aRefusedSiteMarksWhatItHasLostAndCallsItFinalOnlyOnceTheLossIsAccepted() {
        runOn(backup.onKnownCopies());
        assertThat(isMarked(LOST)).isTrue();
        assertThat(mayBeFinal(LOST)).isFalse();
        assertThat(isMarked(KEPT)).isFalse();
        assertThat(mayBeFinal(KEPT)).isTrue();

        hubs.call(EAST, (hub, now) -> hub.acceptLoss("s1", now));
        hubs.run(30);

        assertThat(isMarked(LOST)).isTrue();
        assertThat(mayBeFinal(LOST)).isTrue();
        assertThat(isMarked(new Span(at(1_000), at(1_010)))).isFalse();
    }

    @Test
    void aNewLeaderThatIsCutOffStillKnowsOfARefusalThoughNoStartLookedDoubtful() {
        runOn(backup);
        cutOff();

        runOn(site.log());

        assertThat(isMarked(LOST)).isTrue();
        assertThat(mayBeFinal(LOST)).isFalse();
    }

    @Test
    void aSiteOnEmptyFoldersMarksAllThePast() {
        runOn(new SimulatedLog());

        assertThat(isMarked(KEPT)).isTrue();
        assertThat(mayBeFinal(KEPT)).isFalse();
    }

    @Test
    void afterAPowerCutNothingIsMarkedAndRecentSpansAreFinalOnceTheHubsHaveCheckedTheLog() {
        var recent = new Span(at(40), at(50));
        cutOff();
        runOn(site.log().copy().onCopiedFolders());
        assertThat(mayBeFinal(LOST)).isTrue();
        assertThat(mayBeFinal(recent)).isFalse();

        hubs.join("s1", "east", "west");
        hubs.run(20);

        assertThat(mayBeFinal(recent)).isTrue();
        assertThat(isMarked(recent)).isFalse();
    }

    @Test
    void aLossThatWasAcceptedAtTheSiteIsMarkedWithoutAHub() {
        cutOff();
        backup.acceptDataLoss();

        runOn(backup);

        assertThat(isMarked(LOST)).isTrue();
        assertThat(isMarked(KEPT)).isFalse();
    }

    @Test
    void aCutOffSiteOnEmptyFoldersCallsNoSpanFinalThatEndedBeforeItsLogBegan() {
        cutOff();

        runOn(new SimulatedLog());

        assertThat(mayBeFinal(LOST)).isFalse();
    }

    @Test
    void aCutOffSiteOnEmptyFoldersCallsNoSpanFinalThatTheLostLogMayHaveHeld() {
        cutOff();

        runOn(new SimulatedLog());

        assertThat(mayBeFinal(new Span(at(30), at(55)))).as("final").isFalse();
        assertThat(mayBeFinal(new Span(at(600), at(610))))
                .as("records may lie ten minutes ahead")
                .isFalse();
        assertThat(mayBeFinal(new Span(at(700), at(710)))).isTrue();
    }

    @Test
    void aNewSitesFirstSpansMayBeFinalOnceAHubHasFollowedIt() {
        cutOff();

        assertThat(mayBeFinal(KEPT)).isTrue();
    }

    private void cutOff() {
        hubs.separate("s1", "east", "west");
    }

    private void runOn(SimulatedLog log) {
        hubs.restartSiteOn(1, log);
        hubs.run(20);
    }

    /** Leaves out the fleet's own mark. */
    private boolean isMarked(Span span) {
        return site.log().possibleLosses().isKnownIn(span, FleetSite.of(site.layout()));
    }

    private boolean mayBeFinal(Span span) {
        return !site.log().possibleLosses().isUnsettledIn(span);
    }
}
