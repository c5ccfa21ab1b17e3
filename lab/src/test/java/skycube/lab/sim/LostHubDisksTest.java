package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.testing.Slow;
import skycube.wire.ClusterLayout;

/** What becomes of the finals that only the hubs have, when their disks are lost. */
@Execution(CONCURRENT)
class LostHubDisksTest {
    private final TwoHubs hubs = TwoHubs.countingAll();

    @Test
    @Slow
    void hubsThatAreEmptiedInTurnKeepEveryFinalOfASiteThatIsAway() {
        var since = new QueryRequest("old", COUNT, 5_000, 5_000, 5_000, false, OptionalLong.of(at(-7_200)), "test");
        hubs.call(EAST, (hub, now) -> hub.register(since, now));
        hubs.runUntil(150);
        assertThat(hubs.answer(EAST, "old", -7_200).isFinal()).isTrue();
        hubs.stopSite(1);
        hubs.run(60);

        for (int hub : List.of(WEST, EAST)) {
            hubs.restartOn(hub, new SimulatedHubStore());
            hubs.awaitServing(hub);
            assertThat(hubs.status(hub).isCopyingFinals()).isTrue();
            hubs.run(10);
            assertThat(hubs.status(hub).isCopyingFinals()).isFalse();
        }

        hubs.machine(WEST).kill();
        assertThat(IntStream.iterate(-7_200, second -> second < 140, second -> second + 5))
                .allMatch(second -> hubs.answer(EAST, "old", second).isFinal());
    }

    @Test
    @Slow
    void aHubWhoseFinalsAreNotYetCopiedIsRemovedOnlyIfItIsDeclaredLost() {
        hubs.runUntil(50);
        hubs.stopSite(1);
        hubs.machine(EAST).kill();
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(30);

        hubs.askToRemoveOtherAt(WEST);
        hubs.run(20);
        assertThat(hubs.hub(WEST).fleet().hubNames()).containsExactly("east", "west");
        assertThat(hubs.status(WEST).warnings()).singleElement().asString().contains("--lost east");

        hubs.machine(WEST).kill();
        hubs.machine(WEST).setLostHub(Optional.of("east"));
        hubs.machine(WEST).start();
        hubs.run(20);
        assertThat(hubs.status(WEST).warnings()).singleElement().asString().contains("waits for the sites [s1]");

        hubs.call(WEST, (hub, now) -> hub.writeOff("s1", at(50), now));
        assertThat(hubs.hub(WEST).fleet().hubNames()).containsExactly("west");
        assertThat(hubs.status(WEST).isCopyingFinals()).isFalse();
    }

    @Test
    void anEmptiedHubThatBeganWithoutTheOtherInItsFileCanStillRemoveItWhileASiteIsLost() {
        ClusterLayout both = hubs.machine(WEST).file();
        hubs.stopSite(1);
        hubs.machine(EAST).kill();
        hubs.machine(WEST).setLostHub(Optional.of("east"));
        hubs.machine(WEST).setFile(TopologyEdits.withHubs(both, List.of("west")));
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(20);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).setFile(both);
        hubs.machine(WEST).start();
        hubs.run(20);

        hubs.askToRemoveOtherAt(WEST);
        writeOffAt(WEST);

        assertThat(hubs.hub(WEST).fleet().hubNames()).containsExactly("west");
    }

    @Test
    void aHubOnABackupStillSaysAfterARestartThatItMayLackFinals() {
        hubs.machine(EAST).kill();
        hubs.machine(EAST).setFile(TopologyEdits.withUntil(hubs.machine(EAST).file(), "s1", at(60)));
        hubs.machine(EAST).start();
        hubs.runUntil(40);
        SimulatedHubStore backup = hubs.machine(WEST).copyOfDisk();
        hubs.runUntil(80);
        hubs.stopSite(1);
        hubs.machine(EAST).kill();
        hubs.restartOn(WEST, backup);
        hubs.run(30);

        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.run(30);

        assertThat(hubs.status(WEST).isCopyingFinals()).isTrue();
    }

    @ParameterizedTest(name = "they have backups: {0}")
    @ValueSource(booleans = {false, true})
    @Slow
    void aFinalWithAWrittenOffSiteIsNotMadeAgainWithoutIt(boolean haveBackups) {
        List<SimulatedHubStore> disks = hubs.world().hubs().stream()
                .map(hub -> haveBackups ? hub.copyOfDisk() : new SimulatedHubStore())
                .toList();
        writeOffAfterAFinal();

        hubs.machine(WEST).kill();
        hubs.restartOn(EAST, disks.get(EAST));
        hubs.machine(WEST).replaceDisk(disks.get(WEST));
        hubs.machine(WEST).start();
        hubs.run(60);

        for (int hub : List.of(WEST, EAST)) {
            assertThat(hubs.read(hub, "all", 30)).isInstanceOf(AnswerReply.Expired.class);
            assertThat(hubs.answer(hub, "all", 55).isFinal())
                    .as("s1 never sealed it")
                    .isTrue();
        }
    }

    @Test
    @Slow
    void thatFinalOutlivesDisksThatAreLostInTurn() {
        Answer first = writeOffAfterAFinal();

        for (int hub : List.of(WEST, EAST, WEST)) {
            hubs.restartOn(hub, new SimulatedHubStore());
            hubs.run(20);
            assertThat(hubs.answer(hub, "all", 30).sites()).isEqualTo(first.sites());
        }
    }

    @Test
    void aFinalThatOnlyTheLostHubHadIsNotMadeAgainWithoutItsSite() {
        hubs.machine(WEST).kill();
        hubs.runUntil(50);
        assertThat(hubs.answer(EAST, "all", 30).isFinal()).isTrue();
        hubs.stopSite(1);
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.machine(WEST).start();

        writeOffAt(WEST);

        assertOnlyLaterWindowsBecomeFinal(EAST, WEST);
    }

    @Test
    void aFinalThatOnlyARemovedHubHadIsNotMadeAgain() {
        hubs.machine(WEST).kill();
        hubs.runUntil(50);
        hubs.stopSite(1);
        hubs.machine(EAST).kill();
        hubs.run(20);
        hubs.machine(WEST).setLostHub(Optional.of("east"));
        hubs.machine(WEST).start();
        hubs.askToRemoveOtherAt(WEST);

        writeOffAt(WEST);

        assertOnlyLaterWindowsBecomeFinal(WEST);
    }

    @Test
    void aFinalThatIsInNeitherBackupOfRebootedHubsIsNotMadeAgain() {
        List<SimulatedHubStore> backups =
                hubs.world().hubs().stream().map(SimulatedHub::copyOfDisk).toList();
        hubs.runUntil(50);
        hubs.stopSite(1);
        hubs.machine(WEST).kill();
        hubs.restartOn(EAST, backups.get(EAST));
        hubs.machine(WEST).replaceDisk(backups.get(WEST));
        hubs.machine(WEST).start();

        writeOffAt(EAST);

        assertOnlyLaterWindowsBecomeFinal(EAST, WEST);
    }

    @Test
    void aHubTakesTheFinalThatARemovedHubBringsBack() {
        hubs.runUntil(50);
        hubs.stopSite(1);
        hubs.run(10);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        writeOffAt(WEST);
        ClusterLayout both = hubs.machine(WEST).file();
        hubs.machine(EAST).kill();
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(20);
        hubs.machine(WEST).setLostHub(Optional.of("east"));
        hubs.askToRemoveOtherAt(WEST);
        hubs.run(30);

        hubs.machine(EAST).start();
        hubs.machine(WEST).kill();
        hubs.machine(WEST).setFile(both);
        hubs.machine(WEST).start();
        hubs.run(60);

        assertThat(hubs.answer(EAST, "all", 55).isFinal()).isTrue();
        assertThat(hubs.read(WEST, "all", 55)).as("the hubs' replies").isInstanceOf(AnswerReply.Found.class);
    }

    @Test
    void aHubThatSawTheSiteAndTheOtherHubGoMakesEveryWindowFinalWithoutThem() {
        hubs.runUntil(30);
        hubs.stopSite(1);
        hubs.machine(EAST).kill();
        hubs.run(20);
        hubs.askToRemoveOtherAt(WEST);

        writeOffAt(WEST);

        assertThat(hubs.answer(WEST, "all", 30).isFinal()).isTrue();
    }

    @Test
    void anAbsenceThatTheOtherHubHasAccountedForCostsNoWindow() {
        hubs.machine(WEST).kill();
        hubs.runUntil(30);
        hubs.stopSite(1);
        hubs.runUntil(120);
        hubs.machine(WEST).start();
        hubs.run(20);
        hubs.restartOn(EAST, new SimulatedHubStore());

        writeOffAt(WEST);

        assertThat(hubs.answer(WEST, "all", 30).isFinal()).isTrue();
    }

    @ParameterizedTest(name = "west is cut off from {0}")
    @ValueSource(strings = {"east s1", "east s0 s1 s2"})
    @Slow
    void aFinalThatTheLostHubMadeBehindAPartitionIsNotMadeAgainEither(String hidden) {
        hubs.cut(WEST, hidden.split(" "));
        hubs.runUntil(50);
        assertThat(hubs.answer(EAST, "all", 30).isFinal()).isTrue();
        hubs.stopSite(1);
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.reconnect(WEST);

        writeOffAt(WEST);

        assertOnlyLaterWindowsBecomeFinal(EAST, WEST);
    }

    @Test
    void aRestartDoesNotMakeAHubForgetThatItIsCutOff() {
        hubs.cutOff(WEST);
        hubs.runUntil(50);
        hubs.stopSite(1);
        hubs.machine(WEST).kill();
        hubs.machine(WEST).start();
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.reconnect(WEST);

        writeOffAt(WEST);

        assertOnlyLaterWindowsBecomeFinal(EAST, WEST);
    }

    @Test
    @Slow
    void aSiteThatWasLostLongBeforeBothHubsRebootedCostsNoWindow() {
        hubs.runUntil(30);
        hubs.stopSite(1);
        hubs.run(30);
        hubs.world().hubs().forEach(SimulatedHub::kill);
        hubs.run(90);
        for (SimulatedHub hub : hubs.world().hubs()) {
            hub.replaceDisk(hub.copyOfDisk());
            hub.start();
        }

        writeOffAt(WEST);

        assertThat(hubs.answer(WEST, "all", 30).isFinal()).isTrue();
    }

    @Test
    @Slow
    void aHubThatKnowsItsBackupToBeOldDoesNotRemoveTheOther() {
        assertOtherHubStaysAfterRestoring(hubs.machine(WEST).copyOfDisk().besideNewerHint());
    }

    @Test
    void aHubOnABackupDoesNotRemoveTheOtherAfterARebootEither() {
        assertOtherHubStaysAfterRestoring(hubs.machine(WEST).copyOfDisk());
    }

    @Test
    void aHubThatHasOnlyRebootedRemovesTheOtherOnceTheSitesHaveFilledItsGap() {
        hubs.runUntil(50);
        hubs.machine(EAST).kill();
        hubs.run(20);
        hubs.restartOn(WEST, hubs.machine(WEST).copyOfDisk());

        hubs.askToRemoveOtherAt(WEST);
        hubs.run(30);

        assertThat(hubs.hub(WEST).fleet().hubNames()).containsExactly("west");
    }

    @Test
    @Slow
    void aRebootedHubRemovesTheOtherThoughAQueryBeginsBeforeTheRetention() {
        var since = new QueryRequest("old", COUNT, 3_600_000, 3_600_000, 5_000, false, OptionalLong.of(0), "test");
        hubs.call(EAST, (hub, now) -> hub.register(since, now));

        aHubThatHasOnlyRebootedRemovesTheOtherOnceTheSitesHaveFilledItsGap();
    }

    private void writeOffAt(int hub) {
        hubs.run(20);
        hubs.call(hub, (it, now) -> it.writeOff("s1", at(30), now));
        hubs.run(30);
    }

    private void assertOnlyLaterWindowsBecomeFinal(int... atHubs) {
        for (int hub : atHubs) {
            assertThat(hubs.read(hub, "all", 30)).isInstanceOf(AnswerReply.Expired.class);
            assertThat(hubs.answer(hub, "all", 85).isFinal()).isTrue();
        }
    }

    private void assertOtherHubStaysAfterRestoring(SimulatedHubStore backup) {
        hubs.runUntil(50);
        hubs.stopSite(1);
        hubs.machine(EAST).kill();
        hubs.restartOn(WEST, backup);
        hubs.run(30);

        hubs.askToRemoveOtherAt(WEST);
        hubs.run(20);

        assertThat(hubs.hub(WEST).fleet().hubNames()).as("the fleet's hubs").containsExactly("east", "west");
    }

    private Answer writeOffAfterAFinal() {
        hubs.runUntil(50);
        Answer first = hubs.answer(EAST, "all", 30);
        assertThat(first.isFinal()).isTrue();
        hubs.stopSite(1);
        hubs.runUntil(70);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(30), now));
        return first;
    }
}
