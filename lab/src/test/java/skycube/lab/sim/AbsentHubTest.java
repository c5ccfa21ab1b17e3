package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.world.Bottleneck;
import skycube.lab.sim.world.SimulatedHubStore;

/** East makes a final with s1 while west is away. East's disk and s1 are then lost, and s1 is written off. */
@Execution(CONCURRENT)
class AbsentHubTest {
    private TwoHubs hubs = TwoHubs.countingAll();

    @Test
    void theFinalIsNotMadeAgainAfterWestHasMovedToAnEmptyFolder() {
        hubs.machine(WEST).kill();
        hubs.runUntil(50);
        loseEastsDiskAndS1();
        hubs.run(20);

        assertThat(hubs.status(EAST).isCopyingFinals()).isFalse();
        hubs.restartOn(WEST, new SimulatedHubStore());

        assertWindowIsGoneAfterWriteOff();
    }

    @Test
    void theFinalIsNotMadeAgainIfTheDiskIsLostJustAfterTheWriteOff() {
        hubs.machine(WEST).kill();
        hubs.runUntil(200);
        hubs.stopSite(1);
        hubs.world().network().setRate("east", "west", 2_000);
        hubs.machine(WEST).start();
        hubs.awaitServing(WEST);
        var _ = hubs.hub(WEST)
                .writeOff("s1", at(30), hubs.machine(WEST).machine().now());
        hubs.runWhile(() -> hubs.hub(WEST).fleet().version() == 1);

        assertThat(hubs.status(WEST).isCopyingFinals()).isTrue();
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.world().network().setRate("east", "west", Bottleneck.USUAL_BYTES_PER_SECOND);

        assertWindowIsGoneAfterWriteOff();
    }

    @Test
    void theFinalIsNotMadeAgainIfTheSiteCameAndWentMeanwhile() {
        hubs.separate("s1", "east", "west");
        hubs.runUntil(40);
        hubs.machine(WEST).kill();
        hubs.join("s1", "east");
        hubs.runUntil(70);
        loseEastsDiskAndS1();

        assertWindowIsGoneAfterWriteOff();
    }

    @Test
    void theFinalIsNotMadeAgainIfWestWasOnlyRestarted() {
        hubs.runUntil(34);
        hubs.machine(WEST).disk().sync();
        hubs.machine(WEST).kill();
        hubs.runUntil(42);
        loseEastsDiskAndS1();

        assertWindowIsGoneAfterWriteOff();
    }

    @Test
    void theFinalIsNotMadeAgainIfTheSitesLinkWasStarvedAndEastWasDownWhenWestLeft() {
        hubs.machine(EAST).kill();
        hubs.separate("s1", "west");
        hubs.runUntil(60);
        hubs.join("s1", "west");
        hubs.world().network().setRate("s1", "east", 20);
        hubs.runUntil(70);
        hubs.machine(WEST).kill();
        hubs.world().network().setRate("s1", "east", Bottleneck.USUAL_BYTES_PER_SECOND);
        hubs.machine(EAST).start();
        hubs.runUntil(140);
        loseEastsDiskAndS1();

        assertWindowIsGoneAfterWriteOff();
    }

    @Test
    void theFinalIsNotMadeAgainIfBothTheSiteAndEastCameAndWent() {
        hubs.machine(EAST).kill();
        hubs.separate("s1", "east", "west");
        hubs.runUntil(40);
        hubs.machine(WEST).kill();
        hubs.machine(EAST).start();
        hubs.join("s1", "east");
        hubs.runUntil(110);
        loseEastsDiskAndS1();

        assertWindowIsGoneAfterWriteOff();
    }

    @Test
    void theFinalIsNotMadeAgainIfTheSiteAndEastCameAndWentWithinAMinute() {
        hubs.machine(EAST).kill();
        hubs.separate("s1", "east", "west");
        hubs.runUntil(40);
        hubs.machine(WEST).kill();
        hubs.machine(EAST).start();
        hubs.join("s1", "east");
        hubs.runUntil(80);
        loseEastsDiskAndS1();

        assertWindowIsGoneAfterWriteOff();
    }

    @Test
    void theFinalIsNotMadeAgainIfAPartitionHidEastAndAllSitesOfTheQuery() {
        hideEastWithS1();
        hubs.runUntil(90);
        loseBothBehindThePartition();

        assertHiddenWindowIsGoneAfterWriteOff();
    }

    @ParameterizedTest(name = "{0} s after the partition began")
    @ValueSource(ints = {2, 30})
    void theFinalIsNotMadeAgainIfWestRestartedDuringAPartition(int seconds) {
        hideEastWithS1();
        hubs.run(seconds);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.runUntil(90);
        loseBothBehindThePartition();

        assertHiddenWindowIsGoneAfterWriteOff();
    }

    @Test
    void theFinalIsNotMadeAgainIfWestMovedToAnEmptyFolderAfterAPartition() {
        hideEastWithS1();
        hubs.runUntil(90);
        loseBothBehindThePartition();
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(20);

        assertHiddenWindowIsGoneAfterWriteOff();
    }

    @Test
    void theFinalIsNotMadeAgainIfTheQuerysOtherSiteHadBeenWrittenOffEarlier() {
        hubs.put(EAST, "s1", COUNT + " WHERE site <> 's0'");
        hubs.stopSite(2);
        hubs.call(WEST, (hub, now) -> hub.writeOff("s2", at(15), now));
        hubs.runUntil(48);
        hubs.separate("west", "east", "s1");
        hubs.separate("east", "s0", "s2");
        hubs.runUntil(90);
        // A hub of the last release makes this final with one of two voters, so the write-off must still allow for it.
        assertThat(hubs.isFinal(EAST, "s1", 50)).isFalse();
        loseS1AndEastsDisk();

        assertHiddenWindowIsGoneAfterWriteOff();
    }

    @Test
    void aHubThatIsHiddenWithAMinorityMakesNoFinalAndSoLosesNone() {
        hideEastWithS1();
        hubs.separate("east", "s2", "s3");
        hubs.runUntil(90);
        assertThat(hubs.answer(EAST, "s1", 50).exact()).isTrue();
        assertThat(hubs.answer(EAST, "s1", 50).isFinal()).isFalse();

        hubs.stopSite(1);
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.reconnect(EAST);
        hubs.call(WEST, (hub, now) -> hub.writeOff("s1", at(30), now));
        hubs.run(30);

        for (int hub : List.of(EAST, WEST)) {
            assertThat(hubs.answer(hub, "s1", 50).isFinal()).isTrue();
            assertThat(hubs.answer(hub, "s1", 50).writtenOff()).containsExactly("s1");
        }
    }

    @Test
    void aSiteThatWasLostWellBeforeEastsDiskCostsItsOwnQueryNoWindow() {
        hubs.put(EAST, "s1", COUNT + " WHERE site = 's1'");
        hubs.stopSite(1);
        hubs.runUntil(60);
        hubs.machine(EAST).kill();
        hubs.runUntil(120);
        hubs.machine(EAST).replaceDisk(new SimulatedHubStore());
        hubs.machine(EAST).start();
        hubs.run(20);

        hubs.call(WEST, (hub, now) -> hub.writeOff("s1", at(15), now));
        hubs.run(30);

        assertThat(hubs.answer(WEST, "s1", 50).isFinal()).isTrue();
    }

    @Test
    void aCutThatEndsBetweenTwoStartsLeavesWestSayingThatItMayLackFinals() {
        hubs.cutOff(WEST);
        hubs.runUntil(50);
        hubs.stopSite(1);
        hubs.machine(EAST).kill();
        hubs.run(20);
        hubs.join("west", "s0", "s2");
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.run(7);
        assertThat(hubs.machine(WEST).serving()).isEmpty();

        hubs.machine(WEST).disk().sync();
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.run(20);

        assertThat(hubs.status(WEST).isCopyingFinals()).isTrue();
    }

    @ParameterizedTest(name = "it was stopped, and not cut off: {0}")
    @ValueSource(booleans = {true, false})
    void westDoesNotRemoveEastUnlessThatIsDeclaredLost(boolean isStopped) {
        hubs.cutOff(WEST);
        if (isStopped) {
            hubs.machine(WEST).kill();
        }
        hubs.runUntil(50);
        hubs.stopSite(1);
        hubs.machine(EAST).kill();
        if (isStopped) {
            hubs.machine(WEST).start();
        }

        hubs.askToRemoveOtherAt(WEST);
        hubs.reconnect(WEST);

        assertThat(hubs.status(WEST).isCopyingFinals()).isTrue();
        assertThat(hubs.status(WEST).warnings()).singleElement().asString().contains("--lost east");
    }

    @Test
    void aOneTimeQuestionStillGetsThatWindow() {
        theFinalIsNotMadeAgainIfWestWasOnlyRestarted();

        AnswerReply found = hubs.call(WEST, (hub, now) -> hub.lookBack(COUNT, new Span(at(30), at(35)), 10_000, now));

        assertThat(found).isInstanceOfSatisfying(AnswerReply.Found.class, it -> {
            assertThat(it.answer().exact()).isTrue();
            assertThat(it.answer().sites()).hasSize(2).allMatch(Answer.Coverage::complete);
        });
        assertThat(hubs.read(WEST, "all", 30)).isInstanceOf(AnswerReply.Expired.class);
    }

    /** East keeps its quorum, since s2 and s3 reach both hubs. With only three sites, it would need them all. */
    private void hideEastWithS1() {
        hubs = TwoHubs.countingAll(4);
        hubs.put(EAST, "s1", COUNT + " WHERE site = 's1'");
        hubs.separate("west", "east", "s1");
        hubs.separate("east", "s0");
    }

    private void loseBothBehindThePartition() {
        assertThat(hubs.answer(EAST, "s1", 50).isFinal()).isTrue();
        loseS1AndEastsDisk();
    }

    private void loseS1AndEastsDisk() {
        hubs.stopSite(1);
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.join("east", "west", "s0", "s2");
        hubs.run(20);
    }

    private void assertHiddenWindowIsGoneAfterWriteOff() {
        hubs.call(WEST, (hub, now) -> hub.writeOff("s1", at(30), now));
        hubs.run(30);
        for (int hub : List.of(EAST, WEST)) {
            assertThat(hubs.read(hub, "s1", 50)).as("the final").isInstanceOf(AnswerReply.Expired.class);
            assertThat(hubs.answer(hub, "s1", 100).isFinal())
                    .as("a window after the loss")
                    .isTrue();
            assertThat(hubs.answer(hub, "all", 70).isFinal())
                    .as("one that east cannot have made")
                    .isTrue();
        }
    }

    private void loseEastsDiskAndS1() {
        Answer first = hubs.answer(EAST, "all", 30);
        assertThat(first.isFinal()).as("whether east has finished the window").isTrue();
        hubs.stopSite(1);
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.machine(WEST).start();
    }

    private void assertWindowIsGoneAfterWriteOff() {
        hubs.run(20);
        hubs.call(WEST, (hub, now) -> hub.writeOff("s1", at(30), now));
        hubs.run(30);
        for (int hub : List.of(EAST, WEST)) {
            assertThat(hubs.read(hub, "all", 30)).as("the final").isInstanceOf(AnswerReply.Expired.class);
        }
    }
}
