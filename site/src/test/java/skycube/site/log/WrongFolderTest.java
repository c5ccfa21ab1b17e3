package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.testing.UsesProcesses;

/** Real processes start on folders and hints that are out of date, of another fork, or of another log. */
@Execution(ExecutionMode.CONCURRENT)
@UsesProcesses(nodes = 9)
class WrongFolderTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void theHintOnAMachineThatANodeHadLeftCostsNoRecord() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess a = site.leader();
            NodeProcess moved = site.others(a).getFirst();
            NodeProcess c = site.others(a).getLast();
            site.assertEveryNodeHasEveryReceiptOnce();
            moved.kill();
            moved.keepMachine("first");
            moved.powerOff();
            moved.start();
            site.awaitAllServing();
            c.kill();
            site.save(5);
            a.kill();

            moved.returnToMachine("first");
            moved.start();
            c.start();
            site.awaitHealth(c, "waiting");
            site.assertStandstill(List.of(moved, c));
            a.start();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @ParameterizedTest(name = "with its hint: {0}")
    @ValueSource(booleans = {false, true})
    void aFolderFromBeforeTheSiteWasRebuiltIsRefused(boolean hasHint) throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess node = site.nodes.getFirst();
            site.save(20);
            awaitCheckpoints(site);
            node.kill();
            node.keepMachine("earlier");
            for (NodeProcess each : site.nodes) {
                each.powerOff();
                each.wipe();
            }
            site.forgetReceipts();
            site.startAll();
            site.assertEveryNodeHasEveryReceiptOnce();

            node.returnToMachine("earlier");
            if (!hasHint) {
                node.powerOff();
            }
            byte[] checkpoint = Files.readAllBytes(node.folder.resolve("checkpoint"));
            node.start();
            site.await("the node to stop", () -> !node.isAlive());
            assertThat(node.exitCode()).isEqualTo(NodeMain.REFUSED_EXIT);
            assertThat(node.logFile()).content().contains("from before the site was rebuilt");
            assertThat(node.folder.resolve("checkpoint")).hasBinaryContent(checkpoint);

            node.wipe();
            node.start();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    /** Without its checkpoint the folder names no log, and its entries have the site's terms or later ones. */
    @ParameterizedTest(name = "after {0} more elections")
    @ValueSource(ints = {0, 2})
    void theEntriesOfAnotherLogAreDroppedIfItsCheckpointIsDamaged(int elections) throws Exception {
        try (var site = new TestSite(folder)) {
            for (int i = 0; i < elections; i++) {
                restartAll(site);
            }
            site.save(20);
            for (NodeProcess each : site.nodes) {
                each.kill();
                each.keepMachine("earlier");
                each.powerOff();
                each.wipe();
            }
            site.forgetReceipts();
            site.startAll();
            site.save(40);

            NodeProcess node = site.others(site.leader()).getFirst();
            node.returnToMachine("earlier");
            Files.writeString(node.folder.resolve("checkpoint"), "damaged");
            node.start();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    /** Only one node has the last records, and a peer's checkpoint names an epoch that this node has only as an entry. */
    @Test
    void theEntriesOfTheSitesOwnLogAreKeptIfItsCheckpointIsDamaged() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess node = site.leader();
            List<NodeProcess> others = site.others(node);
            awaitCheckpoints(site);
            others.getFirst().kill();
            site.save(5);
            for (NodeProcess each : site.nodes) {
                each.powerOff();
            }
            others.getLast().wipe();
            Files.writeString(node.folder.resolve("checkpoint"), "damaged");

            site.startAll();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @ParameterizedTest(name = "it kept running: {0}")
    @ValueSource(booleans = {false, true})
    void theLostNodeThatReturnsAfterAnAcceptedLossAdoptsTheSitesLog(boolean keptRunning) throws Exception {
        try (var site = new TestSite(folder, "-DcheckpointBytes=1")) {
            NodeProcess lost = site.leader();
            NodeProcess b = site.others(lost).getFirst();
            NodeProcess c = site.others(lost).getLast();
            site.assertEveryNodeHasEveryReceiptOnce();
            c.kill();
            site.save(10);
            long sealed = Long.parseLong(lost.ask("sealed"));
            site.await("a seal", () -> Long.parseLong(lost.ask("sealed")) > sealed);
            long lostSeal = Long.parseLong(lost.ask("sealed"));
            site.isolate(lost);
            if (!keptRunning) {
                Thread.sleep(1_000);
                lost.kill();
            }
            b.powerOff();
            b.wipe();
            b.start();
            c.start();
            site.awaitHealth(c, "waiting to hear from n" + lost.number + " (");
            site.awaitHealth(b, "waiting to hear from n" + lost.number + " (");
            Files.createFile(b.folder.resolve(Recovery.OVERRIDE));
            site.forgetReceipts();
            site.save(20);

            site.heal();
            if (!keptRunning) {
                lost.start();
            }
            site.await(
                    "the fork to be given up",
                    () -> Files.readString(lost.logFile()).contains("has given up"));
            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(Long.parseLong(lost.ask("discarded"))).isLessThan(lostSeal);
            assertThat(site.nodes).allMatch(node -> node.ask("losses").equals("1"));
        }
    }

    /** Raft alone would take the old fork's entries for the new one's, since both have the same terms. */
    @Test
    void aBackupFromAForkThatWasGivenUpDoesNotOutvoteTheSitesLog() throws Exception {
        try (var site = new TestSite(folder, "-DcheckpointBytes=1")) {
            NodeProcess node = site.nodes.getFirst();
            for (NodeProcess each : site.nodes) {
                site.save(2);
                each.kill();
                each.keepMachine("backup");
                each.start();
                site.awaitAllServing();
            }
            site.leader().kill();
            site.save(30);
            restartAll(site);
            site.assertEveryNodeHasEveryReceiptOnce();
            awaitCheckpoints(site);
            node.kill();
            node.keepMachine("fork");

            for (NodeProcess each : site.nodes) {
                each.returnToMachine("backup");
            }
            site.forgetReceipts();
            restartAll(site);
            site.save(5);
            site.assertEveryNodeHasEveryReceiptOnce();
            awaitCheckpoints(site);

            node.returnToMachine("fork");
            for (NodeProcess each : site.nodes) {
                each.powerOff();
            }
            site.startAll();
            site.awaitHealth(node, "keeps them until their loss is accepted");
            Files.createFile(node.folder.resolve(Recovery.OVERRIDE));
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void rightFoldersThatComeBackInTurnAreNotGivenUpForOldCopies() throws Exception {
        try (var site = new TestSite(folder, "-DcheckpointBytes=1")) {
            site.save(2);
            keepAll(site, "old");
            restartAll(site);
            site.save(20);
            awaitCheckpoints(site);
            keepAll(site, "right");
            for (NodeProcess each : site.nodes) {
                each.returnToMachine("old");
            }
            restartAll(site);
            awaitCheckpoints(site);

            for (NodeProcess each : site.nodes) {
                each.returnToMachine("right");
                each.powerOff();
                each.start();
                if (each != site.nodes.getLast()) {
                    site.awaitHealth(each, "keeps them until their loss is accepted");
                    site.assertStandstill(List.of(each));
                }
            }
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void aSiteGoesOnFromOneBackupAndTwoEmptyFolders() throws Exception {
        try (var site = new TestSite(folder)) {
            site.save(5);
            awaitCheckpoints(site);
            NodeProcess restored = site.leader();
            restored.backUp();
            for (NodeProcess node : site.nodes) {
                node.powerOff();
                node.wipe();
            }
            restored.restoreBackup();

            site.startAll();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void theLeaderIsElectedAgainAfterBothFollowersWereEmptied() throws Exception {
        try (var site = new TestSite(folder)) {
            site.save(5);
            NodeProcess leader = site.leader();
            for (NodeProcess node : site.others(leader)) {
                node.kill();
                node.wipe();
            }
            site.awaitHealth(leader, "waiting for a leader");

            for (NodeProcess node : site.others(leader)) {
                node.start();
            }
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void ofTwoProcessesThatRunAsOneNodeOnlyOneTakesPart() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess first = site.leader();
            NodeProcess second = site.twinOf(first, folder.resolve("twin"));
            try {
                site.startLoad();
                second.start();
                site.awaitHealth(second, "another process");
                site.assertStandstill(List.of(second));
                assertThat(second.ask("health")).contains("another process");

                first.signal("STOP");
                site.await("the second to join", () -> second.health().matches(".*(leader|disk lacks).*"));
                first.signal("CONT");
                site.awaitHealth(first, "another process");
                site.awaitReceipts(15);
            } finally {
                second.kill();
            }
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void aLossThatIsAcceptedWhileTheOtherTwoServeCostsNothing() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess node = site.others(site.leader()).getFirst();
            site.startLoad();
            site.isolate(node);
            site.awaitHealth(node, "cannot reach");
            Files.createFile(node.folder.resolve(Recovery.OVERRIDE));
            site.await("the file to go", () -> Files.notExists(node.folder.resolve(Recovery.OVERRIDE)));
            site.awaitReceipts(15);

            site.heal();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    private static void keepAll(TestSite site, String name) throws Exception {
        site.nodes.forEach(NodeProcess::kill);
        for (NodeProcess node : site.nodes) {
            node.keepMachine(name);
        }
    }

    private static void restartAll(TestSite site) throws Exception {
        for (NodeProcess node : site.nodes) {
            node.powerOff();
        }
        site.startAll();
        site.awaitAllServing();
    }

    /** A checkpoint that is due is written within half a second. */
    private static void awaitCheckpoints(TestSite site) throws Exception {
        site.await(
                "checkpoints",
                () -> site.nodes.stream().allMatch(node -> Files.exists(node.folder.resolve("checkpoint"))));
        Thread.sleep(1_500);
    }
}
