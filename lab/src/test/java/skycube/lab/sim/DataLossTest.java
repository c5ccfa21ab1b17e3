package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.SiteStatus;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.testing.Slow;
import skycube.wire.FleetMessage;
import skycube.wire.MessageCodec;
import skycube.wire.PeerMessage;
import skycube.wire.VoteReply;

/** The site s1 is put back to an old copy of its log. Times are seconds into the simulation. */
@Execution(CONCURRENT)
class DataLossTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";

    private TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);

    @BeforeEach
    void putQuery() {
        hubs.put(EAST, "all", COUNT);
        runUntil(20);
    }

    @Test
    void aHubRefusesALogThatLacksWhatOnlyTheOtherHeardLaterInTheirSessionAlsoAfterARestart() {
        SimulatedLog copy = leaveWestUnableToFollow();
        hubs.machine(WEST).kill();

        hubs.restartSiteOn(1, copy);
        mend("s1", "west");
        hubs.machine(WEST).start();
        runUntil(100);

        assertThat(status(WEST).refusal()).get().asString().contains("accept-loss s1");
        assertThat(answer(WEST, 60).isFinal()).isFalse();
    }

    @Test
    void aHubKeepsWhatTheOtherHadHeardWhenThatOneLosesItsDisk() {
        SimulatedLog copy = leaveWestUnableToFollow();
        hubs.machine(EAST).replaceDisk(new SimulatedHubStore());

        hubs.restartSiteOn(1, copy);
        mend("s1", "west");
        hubs.machine(EAST).start();
        runUntil(100);

        assertThat(status(WEST).refusal()).isPresent();
    }

    @Test
    @Slow
    void onCopiedFoldersASiteHasNoFinalUntilTheOtherHubHasCheckedItsLog() {
        Answer atEast = restoreWhileBothHubsAreDown(true);

        assertThat(hubs.read(WEST, "all", 30)).isInstanceOf(AnswerReply.NotYet.class);
        assertThat(answer(WEST, 70).isFinal()).isFalse();
        assertThat(entry(answer(WEST, 70)).complete()).isTrue();
        assertThat(status(WEST).finalsHeldAfter()).isPresent();
        hubs.machine(EAST).start();
        runUntil(110);
        acceptLoss();
        runUntil(170);

        assertThat(answer(WEST, 30).sites()).isEqualTo(atEast.sites());
        assertThat(answer(WEST, 70).isFinal()).isTrue();
        assertThat(answer(WEST, 70).sites()).isEqualTo(answer(EAST, 70).sites());
        assertThat(entry(answer(WEST, 70)).dataLoss()).isTrue();
    }

    @Test
    void noAnswerCountsARestoredLogAndThenFallsToTheOtherHubsFinal() {
        Answer atEast = restoreWhileBothHubsAreDown(true);
        List<Answer> shown = follow(WEST, 30);
        runUntil(100);

        hubs.machine(EAST).start();
        runUntil(130);

        assertThat(entriesOf(shown, 30)).containsExactly(entry(atEast));
    }

    @Test
    @Slow
    void aHubThatHasLostItsDiskWaitsForThatCheckToo() {
        restoreWhileBothHubsAreDown(true);

        hubs.restartOn(WEST, new SimulatedHubStore());
        runUntil(140);

        assertThat(hubs.read(WEST, "all", 30)).isInstanceOf(AnswerReply.NotYet.class);
        assertThat(answer(WEST, 120).isFinal()).isFalse();
    }

    @Test
    @Slow
    void anEmptiedHubDoesNotWaitOverARebootThatBothHubsHaveChecked() {
        hubs.restartSiteOn(1, site().log().copy().onCopiedFolders());
        runUntil(50);

        hubs.machine(EAST).kill();
        hubs.restartOn(WEST, new SimulatedHubStore());
        runUntil(100);

        assertThat(answer(WEST, 30).isFinal()).isTrue();
        assertThat(answer(WEST, 80).isFinal()).isTrue();
    }

    @Test
    void aRecordThatARestoredSiteTakesIsNotBookedIntoAFinalWindow() {
        SimulatedLog copy = site().log().copy();
        runUntil(45);
        assertThat(answer(EAST, 30).isFinal()).isTrue();
        copy.acceptDataLoss();
        hubs.restartSiteOn(1, copy);

        var builder = new BatchBuilder(Schema.CDN);
        builder.add(TwoHubs.at(32), "late.example", "/", 200, 1, 1);
        Batch batch = builder.build();
        for (int step = 0; step < 600; step++) {
            site().save(null, batch)
                    .ifPresent(receipt -> assertThat(Math.max(TwoHubs.at(32), receipt.sealedBefore()))
                            .as("the booked time")
                            .isGreaterThanOrEqualTo(TwoHubs.at(35)));
            hubs.world().timeline().runFor(100);
        }

        save(at(44));
    }

    @Test
    @Slow
    void theWaitForTheOtherHubOutlastsManyElections() {
        restoreWhileBothHubsAreDown(true);

        changeLeaderManyTimes();

        assertThat(status(WEST).finalsHeldAfter()).as("the wait").isPresent();
    }

    @Test
    @Slow
    void hubsThatWereAwayForAllThoseElectionsStillNoticeTheRestore() {
        Answer atEast = restoreWhileBothHubsAreDown(true);
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.machine(WEST).kill();
        changeLeaderManyTimes();

        hubs.machine(WEST).start();
        hubs.run(30);
        assertThat(hubs.read(WEST, "all", 30)).isInstanceOf(AnswerReply.NotYet.class);
        hubs.machine(EAST).start();
        hubs.run(30);
        assertThat(status(EAST).refusal()).isPresent();
        acceptLoss();
        hubs.run(60);

        assertThat(answer(WEST, 30).sites()).isEqualTo(atEast.sites());
        assertThat(answer(WEST, 70).isFinal()).isTrue();
        assertThat(entry(answer(WEST, 70)).dataLoss()).isTrue();
    }

    @Test
    @Slow
    void aSiteThatOnlyRebootedNeedsTheOtherHubNeitherThenNorAfterThisHubsRestart() {
        hubs.machine(EAST).kill();
        hubs.restartSiteOn(1, site().log().copy().onCopiedFolders());
        runUntil(90);
        assertThat(answer(WEST, 40).isFinal()).isTrue();
        restart(WEST);
        runUntil(160);

        assertThat(answer(WEST, 130).isFinal()).isTrue();
        assertThat(entry(answer(WEST, 130)).dataLoss()).isFalse();
        assertThat(status(WEST).finalsInDoubt()).isEmpty();
    }

    @Test
    @Slow
    void aSiteThatOnlyMovedToCopiedFoldersNeedsTheOtherHubJustOnce() {
        hubs.machine(EAST).kill();
        hubs.restartSiteOn(1, site().log().copy().onKnownCopies());
        runUntil(60);
        assertThat(answer(WEST, 40).isFinal()).isFalse();

        hubs.machine(EAST).start();
        runUntil(90);
        assertThat(answer(WEST, 40).isFinal()).isTrue();
        hubs.machine(EAST).kill();
        restart(WEST);
        runUntil(160);

        assertThat(answer(WEST, 130).isFinal()).isTrue();
        assertThat(entry(answer(WEST, 130)).dataLoss()).isFalse();
        assertThat(status(WEST).finalsInDoubt()).isEmpty();
    }

    /** The only other witness confirms whatever it is shown, as it would if it had gone back to a snapshot too. */
    @Test
    @Slow
    void finalsThatDifferAfterASnapshotAreReportedByBothHubsAndEmptyingOneMakesThemEqual() {
        var witness = new LyingSite();
        witness.replaceMessages(message -> List.of(
                message instanceof FleetMessage.FromVoter(VoteReply.Witnessed reply)
                        ? new FleetMessage.FromVoter(
                                new VoteReply.Witnessed(reply.id(), reply.isOtherVersion(), new TreeMap<>()))
                        : message));
        hubs = new TwoHubs(witness, 2);
        putQuery();
        Answer atEast = restoreWhileBothHubsAreDown(false);
        assertThat(answer(WEST, 30).isFinal()).isTrue();
        assertThat(answer(WEST, 30).sites()).isNotEqualTo(atEast.sites());

        hubs.machine(EAST).start();
        runUntil(110);
        assertThat(status(EAST).finalsInDoubt().orElseThrow().contains(at(35))).isTrue();
        acceptLoss();
        runUntil(170);
        restart(EAST);
        runUntil(190);

        Span inDoubt = status(EAST).finalsInDoubt().orElseThrow();
        assertThat(status(WEST).finalsInDoubt()).contains(inDoubt);
        assertThat(inDoubt.start()).isBetween(at(15), at(25));
        assertThat(inDoubt.end()).isBetween(at(110), at(125));
        hubs.machine(WEST).kill();
        hubs.machine(WEST).replaceDisk(new SimulatedHubStore());
        hubs.machine(WEST).start();
        runUntil(260);
        for (int second = 20; second < 200; second += 5) {
            assertThat(answer(WEST, second).isFinal()).isTrue();
            assertThat(answer(WEST, second).sites())
                    .isEqualTo(answer(EAST, second).sites());
        }
    }

    /** The windows before the copy have lost no record, but they too are sent again. They wait for s2. */
    @Test
    @Slow
    void everyAnswerThatRegressesKeepsTheSiteAndHasTheMark() {
        hubs.world().sites().get(2).nodes().forEach(SimulatedNode::kill);
        runUntil(40);
        SimulatedLog copy = site().log().copy();
        copy.acceptDataLoss();
        runUntil(52);
        List<Answer> shown = follow(EAST, 25);
        runUntil(53);

        hubs.restartSiteOn(1, copy);
        runUntil(120);

        for (int second = 25; second <= 45; second += 5) {
            List<Answer.Coverage> entries = entriesOf(shown, second);
            int fallen = 0;
            for (int i = 1; i < entries.size(); i++) {
                if (entries.get(i).through() < entries.get(i - 1).through()) {
                    assertThat(entries.get(i).dataLoss()).isTrue();
                    fallen++;
                }
            }
            assertThat(fallen).as("from %d s", second).isEqualTo(1);
        }
        assertThat(entriesOf(shown, 25).getLast().dataLoss()).isFalse();
        assertThat(entriesOf(shown, 45).getLast().dataLoss()).isTrue();
    }

    @Test
    @Slow
    void theNewLogIsNotCountedWhileTheOtherHubMayHaveAnOlderFinal() {
        hubs.machine(WEST).kill();
        runUntil(22);
        SimulatedLog copy = site().log().copy();
        copy.acceptDataLoss();
        runUntil(41);
        Answer atEast = answer(EAST, 25);
        assertThat(atEast.isFinal()).isTrue();
        hubs.restartSiteOn(1, copy);
        runUntil(50);

        hubs.machine(WEST).start();
        cutHubsApartOnceWestHasTheLoss();
        List<Answer> shown = follow(WEST, 25);
        runUntil(120);
        assertThat(entriesOf(shown, 25)).isNotEmpty().noneMatch(Answer.Coverage::complete);
        mend("east", "west");
        runUntil(180);

        assertThat(entriesOf(shown, 25).stream().map(Answer.Coverage::through)).isSorted();
        assertThat(answer(WEST, 25).sites()).isEqualTo(atEast.sites());
    }

    @Test
    void aWindowThatHasCountedTheNewLogStillDoesAfterARestartWithoutTheOtherHub() {
        hubs.world().sites().get(2).nodes().forEach(SimulatedNode::kill);
        SimulatedLog copy = site().log().copy();
        copy.acceptDataLoss();
        runUntil(40);
        hubs.restartSiteOn(1, copy);
        runUntil(90);
        Answer.Coverage before = entry(answer(WEST, 30));
        assertThat(before.complete()).isTrue();

        hubs.machine(EAST).kill();
        restart(WEST);
        runUntil(110);

        assertThat(entry(answer(WEST, 30))).isEqualTo(before);
    }

    @Test
    @Slow
    void aLostRecordThatWasDatedAheadLeavesItsWindowMarked() {
        SimulatedLog copy = site().log().copy();
        copy.acceptDataLoss();
        runUntil(40);
        save(at(40 + 600));

        hubs.restartSiteOn(1, copy);
        runUntil(720);

        assertThat(answer(EAST, 640).isFinal()).isTrue();
        assertThat(entry(answer(EAST, 640)).dataLoss()).isTrue();
        assertThat(entry(answer(EAST, 680)).dataLoss()).isFalse();
    }

    /**
     * West restarts, so it can follow s1 only in a new chain, and its request for one never reaches s1. Returns a copy of
     * the log from after the hubs' session began. East has heard more than that since.
     */
    private SimulatedLog leaveWestUnableToFollow() {
        hubs.world().network().cut("s1", "west");
        hubs.world().network().cut("west", "s1");
        hubs.machine(WEST).kill();
        runUntil(40);
        var hasSession = new AtomicBoolean();
        hubs.world().network().addTap((from, _, message, _) -> {
            if (from.equals("east") && MessageCodec.decode(message) instanceof PeerMessage.LogsHeard) {
                hasSession.set(true);
            }
        });
        hubs.machine(WEST).start();
        while (!hasSession.get()) {
            hubs.world().timeline().runFor(1);
        }
        hubs.world().network().cut("west", "east");
        SimulatedLog copy = site().log().copy();
        hubs.run(9);
        assertThat(status(WEST).position()).isLessThanOrEqualTo(copy.position());
        assertThat(status(EAST).position()).isGreaterThan(copy.position());
        hubs.machine(EAST).kill();
        mend("west", "east");
        return copy;
    }

    /** Only west comes back. Returns a final that east had made with records that are now lost. */
    private Answer restoreWhileBothHubsAreDown(boolean isCopyNoticed) {
        hubs.machine(WEST).kill();
        runUntil(22);
        SimulatedLog copy = site().log().copy();
        runUntil(45);
        Answer atEast = answer(EAST, 30);
        assertThat(atEast.isFinal()).isTrue();
        hubs.machine(EAST).kill();
        hubs.restartSiteOn(1, isCopyNoticed ? copy.onCopiedFolders() : copy);
        hubs.machine(WEST).start();
        runUntil(95);
        return atEast;
    }

    private void changeLeaderManyTimes() {
        for (int election = 0; election < 40; election++) {
            SimulatedNode leader = site().leader().orElseThrow();
            leader.kill();
            leader.start();
            hubs.run(5);
        }
    }

    private void cutHubsApartOnceWestHasTheLoss() {
        while (hubs.machine(WEST).fleet().orElseThrow().version() == 1) {
            assertThat(hubs.world().timeline().now()).isLessThan(at(90));
            hubs.world().timeline().runFor(1);
        }
        hubs.world().network().cut("east", "west");
        hubs.world().network().cut("west", "east");
        while (hubs.machine(WEST).serving().isEmpty()) {
            hubs.run(1);
        }
    }

    private void mend(String one, String other) {
        hubs.world().network().mend(one, other);
        hubs.world().network().mend(other, one);
    }

    private List<Answer> follow(int hub, int fromSecond) {
        var shown = new ArrayList<Answer>();
        AnswerFollower follower = new AnswerFollower() {
            @Override
            public void onAnswer(Answer answer) {
                shown.add(answer);
            }

            @Override
            public void onEnd() {}

            @Override
            public boolean isOpen() {
                return true;
            }
        };
        hubs.hub(hub)
                .follow(
                        "all",
                        OptionalLong.of(at(fromSecond)),
                        null,
                        follower,
                        hubs.machine(hub).machine().now());
        return shown;
    }

    private static List<Answer.Coverage> entriesOf(List<Answer> shown, int second) {
        return shown.stream()
                .filter(answer -> answer.window().start() == at(second))
                .map(DataLossTest::entry)
                .toList();
    }

    private static Answer.Coverage entry(Answer answer) {
        return answer.sites().stream()
                .filter(site -> site.site().equals("s1"))
                .findFirst()
                .orElseThrow(() -> new AssertionError("s1 is not among " + answer.sites()));
    }

    private void save(long time) {
        var builder = new BatchBuilder(Schema.CDN);
        builder.add(time, "example.org", "/", 200L, 1L, 1L);
        assertThat(site().save(null, builder.build())).isPresent();
    }

    private void acceptLoss() {
        hubs.call(EAST, (hub, now) -> hub.acceptLoss("s1", now));
        assertThat(status(EAST).member().losses()).hasSize(1);
    }

    private void restart(int hub) {
        hubs.machine(hub).kill();
        hubs.machine(hub).start();
    }

    private SimulatedSite site() {
        return hubs.world().sites().get(1);
    }

    private SiteStatus status(int hub) {
        return hubs.hub(hub).status(hubs.machine(hub).machine().now()).sites().get(1);
    }

    private Answer answer(int hub, int second) {
        return ((AnswerReply.Found) hubs.call(hub, (it, now) -> it.answer("all", at(second), null, now))).answer();
    }

    private void runUntil(int second) {
        VirtualTimeScheduler timeline = hubs.world().timeline();
        timeline.runFor(Math.max(0, at(second) - timeline.now()));
    }

    private static long at(int second) {
        return VirtualTimeScheduler.EPOCH + 1_000L * second;
    }
}
