package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.site.LeaseRequest;
import skycube.site.SiteLog;
import skycube.wire.FleetSite;

/** Of four sites, s1 is drained from about second 30 on. Windows last 5 s. */
@Execution(CONCURRENT)
class DrainTest {
    private final TwoHubs hubs = TwoHubs.countingAll(4);
    private final SimulatedSite site = hubs.world().sites().get(1);

    @BeforeEach
    void run() {
        hubs.producer(1).setQuiet(true);
        hubs.runUntil(31);
    }

    @Test
    void finalsGoOnWhileTheSiteIsOffAndItCountsAgainByItself() {
        hubs.producer(1).setQuiet(false);
        drainAndStop(100);
        assertThat(hubs.isFinal(EAST, "all", 30))
                .as("the last window before it")
                .isTrue();
        hubs.runUntil(100);
        assertDrainedFinalsFrom(60, 85);

        startSite();
        hubs.run(10);
        assertThat(save(100)).isEmpty();
        hubs.runUntil(138);
        assertThat(save(100).orElseThrow().late()).isOne();
        hubs.runUntil(180);
        assertThat(hubs.answer(WEST, "all", 140))
                .matches(Answer::isFinal)
                .matches(answer -> answer.sites().size() == 4);
    }

    @Test
    void aWindowWithARecordDatedAheadWaitsForTheSiteAndItsNeighboursDoNot() {
        save(72).orElseThrow();
        drainAndStop(100);
        hubs.runUntil(100);

        assertDrainedFinalsFrom(65, 75);
        assertThat(hubs.answer(EAST, "all", 70).missing()).containsExactly("s1");
        startSite();
        hubs.run(20);
        assertThat(hubs.answer(EAST, "all", 70))
                .matches(Answer::isFinal)
                .matches(answer -> answer.sites().size() == 4);
    }

    @Test
    void noLeaseHoldsADrainNorRunsOutInIt() {
        site.setProducerWait(40_000);
        site.changeLease(new LeaseRequest.Renew("edge", 1, at(25), "edge", at(31)));
        assertThat(drain("s1", 100)).isInstanceOf(ChangeOutcome.Made.class);
        hubs.runUntil(165);

        assertThat(hubs.isFinal(EAST, "all", 25)).isTrue();
        assertDrainedFinalsFrom(60, 130);
        assertThat(hubs.isFinal(EAST, "all", 135)).isFalse();
    }

    @Test
    void aLeaseIsNotSilentWhileItsProducerHasTheTimeToReturnAfterADrain() {
        site.changeLease(new LeaseRequest.Renew("edge", 1, at(31), "edge", at(31)));
        drain("s1", 60);
        hubs.runUntil(110);
        assertThat(hubs.status(EAST).sites().get(1).silentProducers()).isZero();
        hubs.runUntil(130);
        assertThat(hubs.status(EAST).sites().get(1).silentProducers()).isOne();
    }

    @Test
    void laterQueriesAndQuestionsNeedNoDrainedSiteEvenAtAnEmptiedHubThatIsAlone() {
        drainAndStop(600);
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.runUntil(90);
        hubs.put(WEST, "top", "SELECT domain, count(*) AS n FROM requests GROUP BY domain ORDER BY n DESC LIMIT 2");
        assertDrainedFinalsFrom(50);
        hubs.machine(EAST).kill();
        hubs.runUntil(150);

        assertThat(hubs.answer(WEST, "top", 120))
                .matches(Answer::isFinal)
                .matches(answer -> answer.drained().equals(List.of("s1")));
        AnswerReply reply = hubs.call(
                WEST,
                (hub, now) ->
                        hub.lookBack("SELECT sum(latency_us) FROM requests", new Span(at(60), at(120)), 5_000, now));
        assertThat(((AnswerReply.Found) reply).answer())
                .matches(Answer::isFinal)
                .matches(answer -> answer.drained().equals(List.of("s1")));
    }

    @Test
    void repeatingLengthensADrainWithoutAGapAndNeverShortensIt() {
        drain("s1", 40);
        drain("s1", 200);
        assertThat(drain("s1", 10)).isInstanceOf(ChangeOutcome.Made.class);

        assertThat(hubs.hub(WEST).fleet().site("s1").orElseThrow().drained().spans())
                .singleElement()
                .matches(span -> span.start() == at(35) && span.end() > at(230));
    }

    @Test
    void aBadDrainIsRefusedAndChangesNothing() {
        assertRefused("s1", 0, "at most six days");
        assertRefused("s1", 6 * 86_400 + 1, "at most six days");
        assertRefused("s9", 60, "not in service");
        hubs.stopSite(2);
        hubs.run(20);
        assertRefused("s2", 60, "out of reach");
        assertRefused("s1", 60, "no quorum");
        hubs.world().sites().get(2).nodes().forEach(SimulatedNode::start);
        hubs.run(20);
        assertThat(drain("s2", 600)).isInstanceOf(ChangeOutcome.Made.class);
        assertRefused("s1", 60, "no quorum");
    }

    @Test
    void aSiteThatIsLostBeforeItHasSealedTheEarlierTimeMustBeKeptRunning() {
        var outcome =
                hubs.hub(EAST).drain("s1", 60_000, hubs.machine(EAST).machine().now());
        hubs.run(1);
        hubs.separate("s1", "east", "west");
        hubs.run(30);

        assertThat(outcome.getNow(null)).asString().contains("Unsettled", "keep it running");
    }

    @Test
    void withAHubAwayNothingChanges() {
        hubs.machine(WEST).kill();
        hubs.run(20);

        assertThat(drain("s1", 60)).asString().contains("Unsettled", "nothing has changed");
        assertThat(save(50)).isPresent();
    }

    @Test
    void aSiteOnFoldersFromBeforeTheDrainLearnsOfItAndWhatItHasSavedMeanwhileCounts() {
        SimulatedLog old = site.log().copy();
        drainAndStop(300);
        hubs.runUntil(60);
        hubs.separate("s1", "east", "west");
        hubs.restartSiteOn(1, old);
        startSite();
        hubs.run(8);
        save(92).orElseThrow();
        hubs.join("s1", "east", "west");
        hubs.runUntil(120);
        assertThat(save(120)).isEmpty();
        assertThat(hubs.isFinal(EAST, "all", 90)).isFalse();

        hubs.call(EAST, (hub, now) -> hub.acceptLoss("s1", now));
        hubs.run(30);

        assertThat(hubs.answer(WEST, "all", 90))
                .matches(Answer::isFinal)
                .matches(answer -> answer.sites().get(1).dataLoss());
        assertThat(hubs.hub(WEST)
                        .fleet()
                        .site("s1")
                        .orElseThrow()
                        .doubtfulDrain()
                        .orElseThrow())
                .matches(span -> span.encloses(new Span(at(45), at(95))));
        assertDrainedFinalsFrom(45);
    }

    @Test
    void whatTheLatenessStillAllowsCountsInItsOwnWindowAlsoIfTheSiteIsOffMeanwhile() {
        site.setLateness(60_000);
        assertThat(drain("s1", 300)).isInstanceOf(ChangeOutcome.Made.class);
        assertThat(save(32).orElseThrow().late()).isZero();
        hubs.stopSite(1);
        hubs.runUntil(150);
        assertDrainedFinalsFrom(60);
        startSite();
        hubs.run(15);
        assertThat(save(33).orElseThrow().late()).isZero();
        hubs.run(40);

        assertThat(save(34)).isEmpty();
        assertThat(coverageOfFinal(30).silentProducers()).isZero();
    }

    @Test
    void aBatchThatReachesIntoTheDrainIsRefusedAndTheFinalsThatMayLackItAreMarked() {
        site.setLateness(40_000);
        drain("s1", 300);
        assertThat(site.save(null, batch(32, 37))).isEmpty();
        hubs.runUntil(100);

        assertThat(coverageOfFinal(30).silentProducers()).isOne();
    }

    @Test
    void theTimeBetweenTwoDrainsIsNotSealedEmptyWithoutAMark() {
        site.setLateness(90_000);
        drain("s1", 5);
        hubs.runUntil(80);
        Optional<SiteLog.Receipt> punctual = save(62);
        drain("s1", 10);
        hubs.runUntil(135);
        long late = punctual.or(() -> save(62)).orElseThrow().late();
        hubs.runUntil(200);

        assertThat(late == 0
                        || hubs.answer(EAST, "all", 60).drained().contains("s1")
                        || coverageOfFinal(60).silentProducers() > 0)
                .as("a window between the drains has its record, or says that it may not")
                .isTrue();
    }

    @Test
    void aLeaseThatIsBehindIsWaitedForUntilTheDrainRefusesItsBatch() {
        site.changeLease(new LeaseRequest.Renew("kafka", 1, at(30), "kafka", at(31)));
        drain("s1", 300);
        hubs.runUntil(100);
        assertThat(saveWithLease(2, 32).orElseThrow().late()).isZero();
        hubs.run(20);
        assertThat(hubs.isFinal(EAST, "all", 30)).isFalse();

        assertThat(saveWithLease(3, 37)).isEmpty();
        hubs.run(10);
        assertThat(coverageOfFinal(30).silentProducers()).isOne();
    }

    @Test
    void aWindowThatWaitsForADrainedSiteBecomesFinalAtItsWriteOffAlthoughAHubHasRebooted() {
        save(72).orElseThrow();
        drainAndStop(600);
        hubs.runUntil(100);
        hubs.reboot(EAST);
        hubs.run(30);

        assertThat(hubs.<ChangeOutcome>call(EAST, (hub, now) -> hub.writeOff("s1", at(70), now)))
                .isInstanceOf(ChangeOutcome.Made.class);
        hubs.run(30);
        assertThat(hubs.isFinal(EAST, "all", 70)).isTrue();
        assertThat(hubs.isFinal(WEST, "all", 70)).isTrue();
    }

    @Test
    void aDrainedWindowWhoseFinalIsLostWithAHubGetsNoOtherAfterAnAcceptedLoss() {
        SimulatedLog old = site.log().copy();
        drainAndStop(300);
        hubs.runUntil(60);
        hubs.machine(WEST).kill();
        hubs.runUntil(100);
        assertThat(hubs.isFinal(EAST, "all", 80)).isTrue();
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.restartSiteOn(1, old);
        startSite();
        hubs.machine(WEST).start();
        hubs.run(30);

        hubs.call(WEST, (hub, now) -> hub.acceptLoss("s1", now));
        hubs.run(40);

        assertThat(hubs.hub(WEST).fleet().site("s1").orElseThrow().losses()).hasSize(1);
        assertThat(hubs.isFinal(WEST, "all", 80)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theBacklogOfADrainIsSavedAfterARollback(boolean isCopyFromWithinDrain) {
        SimulatedLog before = site.log().copy();
        drain("s1", 100);
        SimulatedLog copy = isCopyFromWithinDrain ? site.log().copy() : before;
        hubs.runUntil(80);
        hubs.restartSiteOn(1, copy.onKnownCopies());
        hubs.run(20);
        hubs.call(EAST, (hub, now) -> hub.acceptLoss("s1", now));
        hubs.runUntil(140);

        assertThat(save(50)).isPresent();
        assertThat(save(33).isPresent()).as("a record from before the drain").isEqualTo(isCopyFromWithinDrain);
    }

    @Test
    void aRetiredSiteVotesOnWhileADrainNeedsIt() {
        var three = TwoHubs.countingAll(3);
        FleetSite retiring = three.hub(EAST).fleet().site("s0").orElseThrow().withTimes(Long.MIN_VALUE, at(80));
        three.call(EAST, (hub, now) -> hub.putSite(retiring, now));
        three.producer(1).history().onDrainAsked(at(15), at(220));
        assertThat(three.<ChangeOutcome>call(EAST, (hub, now) -> hub.drain("s1", 200_000, now)))
                .isInstanceOf(ChangeOutcome.Made.class);
        three.stopSite(1);
        three.runUntil(150);
        assertThat(three.isFinal(EAST, "all", 130)).isTrue();

        three.world().sites().get(1).nodes().forEach(SimulatedNode::start);
        three.runUntil(240);
        assertThat(three.hub(EAST).fleet().voters()).containsExactly("s1", "s2");
    }

    private Answer.Coverage coverageOfFinal(int second) {
        Answer answer = hubs.answer(EAST, "all", second);
        assertThat(answer.isFinal()).isTrue();
        return answer.sites().get(1);
    }

    private Optional<SiteLog.Receipt> saveWithLease(int sequence, int second) {
        var renewal = new LeaseRequest.Renew(
                "kafka", sequence, at(second), "kafka", hubs.world().timeline().now());
        var plain =
                new SiteLog.Submission(new SiteLog.Sender("kafka", sequence, sequence), batch(second), List.of(), 0);
        return site.save(
                new SiteLog.Submission(plain.sender(), plain.batch(), List.of(), 0, plain.context(), renewal, null));
    }

    private void assertRefused(String name, int seconds, String reason) {
        long version = hubs.hub(EAST).fleet().version();
        assertThat(drain(name, seconds)).asString().contains("Refused", reason);
        hubs.run(2);
        assertThat(hubs.hub(EAST).fleet().version()).isEqualTo(version);
        assertThat(save(30)).isPresent();
    }

    private void assertDrainedFinalsFrom(int... seconds) {
        for (int second : seconds) {
            for (int hub : List.of(EAST, WEST)) {
                Answer answer = hubs.answer(hub, "all", second);
                assertThat(answer.isFinal()).as("final from second %d", second).isTrue();
                assertThat(answer.drained()).containsExactly("s1");
                assertThat(answer.missing()).isEmpty();
                assertThat(answer.sites()).extracting(Answer.Coverage::site).containsExactly("s0", "s2", "s3");
            }
        }
    }

    private ChangeOutcome drain(String name, int seconds) {
        long now = hubs.world().timeline().now();
        hubs.producer(1).history().onDrainAsked(now, now + 1_000L * seconds);
        return hubs.call(EAST, (hub, time) -> hub.drain(name, 1_000L * seconds, time));
    }

    private void drainAndStop(int seconds) {
        assertThat(drain("s1", seconds)).isInstanceOf(ChangeOutcome.Made.class);
        hubs.stopSite(1);
    }

    private void startSite() {
        site.nodes().forEach(SimulatedNode::start);
    }

    private Optional<SiteLog.Receipt> save(int second) {
        return site.save(null, batch(second));
    }

    private static Batch batch(int... seconds) {
        var builder = new BatchBuilder(Schema.CDN);
        for (int second : seconds) {
            builder.add(at(second), "kept.example", "/", 200, 1, 1);
        }
        return builder.build();
    }
}
