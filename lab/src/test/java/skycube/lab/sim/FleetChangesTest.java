package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.SiteStatus;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.testing.Slow;
import skycube.wire.ClusterLayout;
import skycube.wire.FleetMessage;
import skycube.wire.MessageCodec;
import skycube.wire.QueryDefinition;

/** One test for each way in which an operator's action gave, or could give, a wrong final answer. */
@Execution(CONCURRENT)
class FleetChangesTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);
    private final ClusterLayout founded = hubs.world().layout();
    private final List<String> refusals = new ArrayList<>();

    @BeforeEach
    void putQuery() {
        hubs.world().hubs().forEach(hub -> hub.onRefusal(refusal -> refusals.add(refusal.getMessage())));
        hubs.put(EAST, "all", COUNT);
        runUntil(20);
    }

    @Test
    void aWindowWithoutSitesIsFinalOnlyOnceItHasEnded() {
        hubs.put(EAST, "none", COUNT + " WHERE site = 'nowhere'");
        runUntil(31);

        assertThat(answer(EAST, "none", 30).isFinal()).isFalse();
        runUntil(45);
        assertThat(answer(EAST, "none", 30).isFinal()).isTrue();
    }

    @Test
    @Slow
    void aSiteIsNotRetiredWhileAWindowWithItIsOpen() {
        var minute = new QueryRequest("minute", COUNT, 60_000, 60_000, 5_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(minute, now));
        restart(EAST, file -> TopologyEdits.withUntil(file, "s1", at(65)));

        runUntil(110);
        assertThat(status(WEST, "s1").isRetired()).isFalse();
        runUntil(130);
        assertThat(status(WEST, "s1").isRetired()).isTrue();
    }

    @Test
    @Slow
    void aLookBackWhoseHubDiedKeepsNoSiteFromRetiringAndIsClearedAway() {
        site(2).nodes().forEach(SimulatedNode::kill);
        var _ = hubs.hub(EAST)
                .lookBack(
                        "SELECT max(bytes) AS n FROM requests",
                        new Span(at(0), at(5)),
                        10_000,
                        hubs.machine(EAST).machine().now());
        hubs.run(1);
        restart(EAST, file -> TopologyEdits.withUntil(file, "s1", at(45)));
        runUntil(35);
        writeOff(WEST, "s2", 5);

        runUntil(70);
        assertThat(status(WEST, "s1").isRetired()).isTrue();
        assertThat(site(0).catalog().live()).anyMatch(QueryDefinition::isLookBack);
        runUntil(3_750);
        assertThat(site(0).catalog().live()).noneMatch(QueryDefinition::isLookBack);
    }

    @Test
    void aHubWithAnOutdatedFileCountsTheSiteThatTheOtherAdded() {
        var added = new ClusterLayout.Site(new SiteLocation("n0", "r0"), "east", at(40), Long.MAX_VALUE);
        hubs.world().addSite(added, TopologyEdits.with(founded, added));
        restart(EAST, file -> TopologyEdits.with(file, added));
        runUntil(30);
        restart(WEST, file -> file);
        runUntil(60);

        assertThat(sitesOfFinal(WEST, 35)).containsExactly("s0", "s1", "s2");
        assertThat(sitesOfFinal(WEST, 40)).containsExactly("n0", "s0", "s1", "s2");
        assertThat(hubs.hub(WEST).status(hubs.machine(WEST).machine().now()).warnings())
                .singleElement()
                .asString()
                .contains("there is the site n0");
    }

    @Test
    void anOutdatedFileNeverMovesAnUntilBackButANewValueDoes() {
        ClusterLayout outdated = TopologyEdits.withUntil(founded, "s1", at(200));
        ClusterLayout newest = TopologyEdits.withUntil(founded, "s1", at(220));
        restartAndSettle(EAST, outdated);
        restartAndSettle(EAST, newest);

        restartAndSettle(WEST, outdated);
        assertThat(status(EAST, "s1").member().until()).isEqualTo(at(220));
        assertThat(warningOf(WEST)).contains("it is outdated", "the until of s1");

        restartAndSettle(WEST, newest);
        restartAndSettle(WEST, outdated);
        assertThat(status(EAST, "s1").member().until()).isEqualTo(at(220));
        assertThat(warningOf(WEST)).contains("it is outdated", "the until of s1");

        restartAndSettle(WEST, TopologyEdits.withUntil(founded, "s1", at(205)));
        assertThat(status(EAST, "s1").member().until()).isEqualTo(at(205));
    }

    @Test
    void anOutdatedFileDoesNotRemoveAHubThatWasAddedAgain() {
        ClusterLayout alone = TopologyEdits.withHubs(founded, List.of("east"));
        hubs.machine(WEST).kill();
        SimulatedHubStore backup = hubs.machine(EAST).copyOfDisk();
        hubs.run(20);
        restartAndSettle(EAST, alone);
        restartAndSettle(EAST, founded);

        hubs.machine(EAST).kill();
        hubs.machine(EAST).replaceDisk(backup);
        hubs.machine(EAST).setFile(alone);
        hubs.machine(EAST).start();
        hubs.run(15);

        assertThat(hubs.hub(EAST).fleet().hubNames()).hasSize(2);
        assertThat(warningOf(EAST)).contains("it is outdated");
    }

    @Test
    void commandsBeyondThoseThatMayWaitAreTurnedAwayUntilTheQueueHasDrained() {
        hubs.machine(WEST).kill();
        var outcomes = IntStream.range(0, 300)
                .mapToObj(_ -> hubs.hub(EAST)
                        .writeOff("s2", at(15), hubs.machine(EAST).machine().now()))
                .toList();

        assertThat(outcomes.subList(0, 256)).noneMatch(CompletableFuture::isDone);
        assertThat(outcomes.subList(256, 300))
                .allMatch(outcome -> outcome.isDone() && outcome.join() instanceof ChangeOutcome.Unsettled);
        hubs.machine(WEST).start();
        hubs.run(20);
        assertThat(writeOff(EAST, "s2", 15)).isEqualTo(new ChangeOutcome.Made());
    }

    @Test
    void aSiteWhoseSinceHasPassedIsRefused() {
        var late = new ClusterLayout.Site(new SiteLocation("n0", "r0"), "east", at(10), Long.MAX_VALUE);

        assertRefused(file -> TopologyEdits.with(file, late), "has passed");
    }

    @Test
    void aHubAloneWithASlowClockAlsoRefusesASinceThatHasPassed() {
        hubs.machine(WEST).kill();
        runUntil(40);
        restart(EAST, file -> TopologyEdits.withHubs(file, List.of("east")));
        runUntil(60);
        hubs.machine(EAST).machine().setClockOff(-300_000);
        var late = new ClusterLayout.Site(new SiteLocation("n0", "r0"), "east", at(30), Long.MAX_VALUE);

        restart(EAST, file -> TopologyEdits.with(file, late));
        hubs.run(10);

        assertThat(refusals).singleElement().asString().contains("has passed");
    }

    @Test
    void aNameCannotBeUsedAgain() {
        assertRefused(file -> TopologyEdits.withSince(file, "s1", at(60)), "A name cannot be used twice");
    }

    @Test
    void anEditedRuleIsRefused() {
        assertRefused(TopologyEdits::withOtherRule, "it cannot change");
    }

    @Test
    void aRunningHubIsNotRemoved() {
        assertRefused(file -> TopologyEdits.withHubs(file, List.of("east")), "which is running");
    }

    @Test
    void aSiteNodeWithAnotherRuleStops() {
        SimulatedNode node = site(1).nodes().getFirst();

        node.restartWith(TopologyEdits.withOtherRule(founded));
        hubs.run(5);

        assertThat(node.machine().isUp()).isFalse();
    }

    @Test
    void aWriteOffWhileTheHubsAreApartChangesNothing() {
        hubs.world().network().cut("east", "west");
        hubs.world().network().cut("west", "east");

        ChangeOutcome outcome = hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(20), now));
        hubs.world().network().mend("east", "west");
        hubs.world().network().mend("west", "east");
        runUntil(60);

        assertThat(outcome).isInstanceOf(ChangeOutcome.Unsettled.class);
        assertThat(sitesOfFinal(EAST, 30)).isEqualTo(sitesOfFinal(WEST, 30)).contains("s1");
    }

    @Test
    void aHubThatMissedAFinalCopiesItInsteadOfWritingTheSiteOff() {
        hubs.machine(WEST).kill();
        runUntil(40);
        site(1).nodes().forEach(SimulatedNode::kill);
        hubs.machine(WEST).start();
        runUntil(50);

        assertThat(writeOff(WEST, "s1", 20)).isInstanceOf(ChangeOutcome.Made.class);
        runUntil(70);

        assertThat(sitesOfFinal(WEST, 25)).contains("s1");
        assertThat(answer(WEST, "all", 45).writtenOff()).containsExactly("s1");
    }

    @Test
    void aWriteOffCanBeRepeatedOrMovedToAnEarlierTimeButNotToALaterOne() {
        assertThat(writeOff(EAST, "s1", 30)).isInstanceOf(ChangeOutcome.Made.class);

        assertThat(writeOff(WEST, "s1", 30)).isInstanceOf(ChangeOutcome.Made.class);
        assertThat(writeOff(WEST, "s1", 40)).isInstanceOf(ChangeOutcome.Refused.class);
        assertThat(writeOff(WEST, "s1", 25)).isInstanceOf(ChangeOutcome.Made.class);
    }

    @Test
    void twoWriteOffsThatCrossBothHold() {
        var atWest = hubs.hub(WEST)
                .writeOff("s2", at(25), hubs.machine(WEST).machine().now());

        assertThat(writeOff(EAST, "s1", 25)).isInstanceOf(ChangeOutcome.Made.class);
        runUntil(50);

        assertThat(atWest).isCompletedWithValue(new ChangeOutcome.Made());
        assertThat(sitesOfFinal(EAST, 35)).isEqualTo(sitesOfFinal(WEST, 35)).containsExactly("s0");
    }

    @Test
    void aProposerWhoseOtherHubDiesHasTheSitesEndTheDoubtAlsoAfterARestart() {
        hubs.world().network().addTap((from, _, message, _) -> {
            if (from.equals("east")
                    && MessageCodec.decode(message) instanceof FleetMessage.Proposal
                    && hubs.machine(WEST).machine().isUp()) {
                hubs.world().timeline().after(0, hubs.machine(WEST)::kill);
            }
        });

        assertThat(writeOff(EAST, "s1", 40)).isInstanceOf(ChangeOutcome.Unsettled.class);
        restart(EAST, file -> file);
        runUntil(70);

        assertThat(answer(EAST, "all", 35).isFinal()).isTrue();
        assertThat(sitesOfFinal(EAST, 40)).containsExactly("s0", "s1", "s2");

        hubs.machine(WEST).start();
        runUntil(120);
        assertThat(sitesOfFinal(WEST, 40)).containsExactly("s0", "s1", "s2");
        assertThat(status(WEST, "s1").member().writeOff()).isEmpty();
    }

    @Test
    void aWriteOffThatHoldsIsNotCalledUnchangedBecauseALaterOneIsInDoubt() {
        hubs.world().network().addTap((_, _, message, _) -> {
            if (MessageCodec.decode(message) instanceof FleetMessage.Proposal proposal
                    && proposal.next().version() == 3) {
                hubs.world().timeline().after(0, hubs.machine(WEST)::kill);
            }
        });

        var first = hubs.hub(EAST)
                .writeOff("s1", at(40), hubs.machine(EAST).machine().now());
        writeOff(EAST, "s2", 40);

        assertThat(status(EAST, "s1").member().writeOff()).isPresent();
        assertThat(first).isCompletedWithValue(new ChangeOutcome.Made());
    }

    @Test
    void afterAChangeOneHubAloneMakesFinals() {
        writeOff(EAST, "s1", 25);
        runUntil(50);

        hubs.machine(WEST).kill();
        runUntil(80);

        assertThat(sitesOfFinal(EAST, 60)).containsExactly("s0", "s2");
    }

    @Test
    void aHubOnAnEmptiedFolderCanStillRemoveTheOther() {
        hubs.machine(WEST).kill();
        hubs.machine(EAST).kill();
        hubs.machine(EAST).replaceDisk(new SimulatedHubStore());
        hubs.machine(EAST).setFile(TopologyEdits.withHubs(founded, List.of("east")));
        hubs.machine(EAST).start();
        runUntil(40);
        assertThat(hubs.hub(EAST).fleet().hubNames())
                .as("its file asks for nothing")
                .hasSize(2);
        assertThat(warningOf(EAST)).contains("restart this hub once with the fleet's");

        restart(EAST, _ -> founded);
        runUntil(55);
        restart(EAST, file -> TopologyEdits.withHubs(file, List.of("east")));
        runUntil(70);

        assertThat(hubs.hub(EAST).fleet().hubNames()).containsExactly("east");
    }

    @Test
    void aHubThatWasDeclaredLostAndIsAddedAgainBringsBackTheFinalsThatItHadShown() {
        hubs.machine(EAST).kill();
        runUntil(40);
        assertThat(sitesOfFinal(WEST, 25)).contains("s1");
        hubs.machine(WEST).kill();
        site(1).nodes().forEach(SimulatedNode::kill);
        runUntil(60);
        hubs.machine(EAST).setFile(TopologyEdits.withHubs(founded, List.of("east")));
        hubs.machine(EAST).start(hub -> hub.declareLost("west"));
        runUntil(75);
        writeOff(EAST, "s1", 20);

        hubs.machine(WEST).start();
        runUntil(90);
        assertThat(hubs.machine(WEST).serving()).isEmpty();
        restart(EAST, _ -> founded);
        runUntil(130);

        for (int hub : List.of(EAST, WEST)) {
            assertThat(sitesOfFinal(hub, 25)).contains("s1");
        }
        assertThat(sitesOfFinal(WEST, 90)).isEqualTo(sitesOfFinal(EAST, 90)).doesNotContain("s1");
    }

    @Test
    void aRefusedSiteIsNeverCalledReachable() {
        SimulatedLog copy = site(1).log().copy();
        runUntil(41);
        startOn(copy);

        for (int second = 42; second < 70; second++) {
            runUntil(second);
            SiteStatus site = status(WEST, "s1");
            assertThat(site.reachable() && site.refusal().isPresent())
                    .as("at %d s", second)
                    .isFalse();
        }
        assertThat(status(WEST, "s1").refusal()).isPresent();
    }

    @Test
    @Slow
    void aRestoredSiteIsRefusedUntilItsLossIsAccepted() {
        SimulatedLog copy = site(1).log().copy();
        runUntil(41);
        Answer before = answer(EAST, "all", 25);

        startOn(copy);
        runUntil(70);
        assertThat(status(WEST, "s1").refusal()).get().asString().contains("accept-loss s1");
        assertThat(answer(EAST, "all", 40).missing()).containsExactly("s1");
        hubs.call(WEST, (hub, now) -> hub.acceptLoss("s1", now));
        runUntil(170);

        assertThat(answer(EAST, "all", 25).sites()).isEqualTo(before.sites());
        assertThat(sitesOfFinal(EAST, 40)).contains("s1");
        assertThat(answer(EAST, "all", 40).sites())
                .filteredOn(Answer.Coverage::dataLoss)
                .hasSize(1);
        runUntil(770);
        assertThat(answer(EAST, "all", 120).sites())
                .filteredOn(Answer.Coverage::dataLoss)
                .hasSize(1);
        assertThat(answer(EAST, "all", 720).sites()).noneMatch(Answer.Coverage::dataLoss);
    }

    @ParameterizedTest(name = "its disk is emptied: {0}")
    @ValueSource(booleans = {false, true})
    @Slow
    void aHubThatWasDownDuringARestoreLearnsOfTheLossFromTheOther(boolean isEmptied) {
        hubs.machine(WEST).kill();
        if (isEmptied) {
            hubs.machine(WEST).replaceDisk(new SimulatedHubStore());
        }
        runUntil(22);
        SimulatedLog copy = site(1).log().copy();
        runUntil(41);
        startOn(copy);
        runUntil(70);

        hubs.machine(WEST).start();
        runUntil(120);
        assertThat(status(WEST, "s1").refusal()).isPresent();
        assertThat(answer(WEST, "all", 40).isFinal()).isFalse();
        assertThat(answer(EAST, "all", 40).isFinal()).isFalse();
        hubs.call(WEST, (hub, now) -> hub.acceptLoss("s1", now));
        runUntil(220);

        assertThat(sitesOfFinal(WEST, 40)).contains("s1");
        assertThat(answer(WEST, "all", 40).sites()).anyMatch(Answer.Coverage::dataLoss);
    }

    @Test
    void aLossThatIsDeclaredAtTheSiteNeedsNoCommand() {
        SimulatedLog copy = site(1).log().copy();
        copy.acceptDataLoss();
        runUntil(40);

        startOn(copy);
        runUntil(60);

        assertThat(status(EAST, "s1").refusal()).isEmpty();
        assertThat(status(EAST, "s1").member().losses()).hasSize(1);
    }

    @Test
    void aSiteThatWentBackToItsOwnFoldersHasLostNothing() {
        SimulatedLog own = site(1).log();

        startOn(new SimulatedLog());
        runUntil(40);
        assertThat(status(EAST, "s1").refusal()).isPresent();
        startOn(own);
        runUntil(140);

        assertThat(sitesOfFinal(EAST, 30)).contains("s1");
        assertThat(status(EAST, "s1").member().losses()).isEmpty();
    }

    private void assertRefused(UnaryOperator<ClusterLayout> edit, String reason) {
        restart(EAST, edit);
        hubs.run(10);

        assertThat(refusals).singleElement().asString().contains(reason);
        assertThat(hubs.hub(WEST).fleet().version()).isEqualTo(1);
    }

    private void restart(int number, UnaryOperator<ClusterLayout> edit) {
        SimulatedHub hub = hubs.machine(number);
        hub.kill();
        hub.setFile(edit.apply(hub.file()));
        hub.start();
    }

    private void restartAndSettle(int hub, ClusterLayout file) {
        restart(hub, _ -> file);
        hubs.run(15);
    }

    private String warningOf(int hub) {
        return String.join(
                "; ", hubs.hub(hub).status(hubs.machine(hub).machine().now()).warnings());
    }

    private void startOn(SimulatedLog log) {
        site(1).nodes().forEach(SimulatedNode::kill);
        hubs.producer(1).onLogReplaced();
        hubs.producer(1).history().onRestore(log);
        site(1).replaceLog(log);
        hubs.run(1);
        site(1).nodes().forEach(SimulatedNode::start);
    }

    private ChangeOutcome writeOff(int hub, String site, int fromSecond) {
        return hubs.call(hub, (it, now) -> it.writeOff(site, at(fromSecond), now));
    }

    private SimulatedSite site(int number) {
        return hubs.world().sites().get(number);
    }

    private SiteStatus status(int hub, String site) {
        return hubs.hub(hub).status(hubs.machine(hub).machine().now()).sites().stream()
                .filter(status -> status.site().equals(site))
                .findFirst()
                .orElseThrow();
    }

    private Answer answer(int hub, String query, int second) {
        return ((AnswerReply.Found) hubs.call(hub, (it, now) -> it.answer(query, at(second), null, now))).answer();
    }

    private List<String> sitesOfFinal(int hub, int second) {
        Answer answer = answer(hub, "all", second);
        assertThat(answer.isFinal()).as("final from %d s", second).isTrue();
        return answer.sites().stream().map(Answer.Coverage::site).toList();
    }

    private void runUntil(int second) {
        VirtualTimeScheduler timeline = hubs.world().timeline();
        timeline.runFor(Math.max(0, at(second) - timeline.now()));
    }

    private static long at(int second) {
        return VirtualTimeScheduler.EPOCH + 1_000L * second;
    }
}
