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
import skycube.testing.KnownBug;
import skycube.testing.UsesProcesses;

/** All three machines lose power, and one does not come back. Each remedy does what the waiting nodes say of it. */
@Execution(ExecutionMode.CONCURRENT)
@UsesProcesses(nodes = 9)
class PowerCutTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void twoNodesOfWhichOneIsOnASnapshotWaitAndSayWhyAndLoseNothing() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess dead = site.leader();
            cutPowerAndRollBackTheOtherCopy(site, dead);

            site.assertStandstill(site.others(dead));
            for (NodeProcess node : site.others(dead)) {
                String[] advice = {
                    "waiting to hear from n" + dead.number + " (",
                    "a disk that was rolled back looks like a current one",
                    "To lose nothing, bring back n" + dead.number + ",",
                    "start n" + dead.number + " on an empty folder",
                    node.folder.resolve(Recovery.OVERRIDE).toString(),
                    "only if a second disk of this site was lost, damaged or rolled back"
                };
                assertThat(node.ask("health")).contains(advice);
                site.await("a reminder in the log", () -> !reminders(node).isEmpty());
                assertThat(reminders(node).getLast()).contains("WARN").contains(advice);
            }
            dead.start();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    /** This is the risk that the advice names, and what any rule that resumed by itself here would lose. */
    @Test
    void goingOnWithASnapshotLosesWhatOnlyTheDeadNodeHad() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess dead = site.leader();
            cutPowerAndRollBackTheOtherCopy(site, dead);

            acceptLoss(site.others(dead));
            site.save(1);

            NodeProcess leader = site.leader();
            assertThat(site.positionsByBatch(leader, Long.parseLong(leader.ask("heard"))))
                    .as("batches 3 to 7 have receipts too")
                    .containsOnlyKeys(1L, 2L, 8L);
        }
    }

    @Test
    @KnownBug(value = "after a reboot a current disk cannot be told from an old one", failsWith = "both serve")
    void twoSoundDisksGoOnByThemselvesAfterAPowerCut() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess dead = site.leader();
            cutPowerWhileOneNodeLags(site, dead);
            Thread.sleep(10_000);

            assertThat(site.others(dead)).as("both serve").allMatch(NodeProcess::isServing);
        }
    }

    @Test
    void withTwoSoundDisksAnEmptyThirdNodeLosesNothing() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess dead = site.leader();
            cutPowerWhileOneNodeLags(site, dead);

            dead.wipe();
            dead.start();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void withTwoSoundDisksGoingOnWithoutTheThirdNodeLosesNothing() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess dead = site.leader();
            cutPowerWhileOneNodeLags(site, dead);

            acceptLoss(site.others(dead));
            site.assertHaveEveryReceiptOnce(site.others(dead));
        }
    }

    private static void cutPowerWhileOneNodeLags(TestSite site, NodeProcess dead) throws Exception {
        saveWithoutOneFollowerAndCutPower(site, dead);
        startAllBut(site, dead);
    }

    /** The two disks end up as if the power had failed when the snapshot was taken. */
    private static void cutPowerAndRollBackTheOtherCopy(TestSite site, NodeProcess dead) throws Exception {
        saveWithoutOneFollowerAndCutPower(site, dead);
        NodeProcess rolledBack = site.others(dead).getFirst();
        rolledBack.restoreSnapshot();
        assertThat(new RestoredFolderDetector(rolledBack.folder).isCopy()).isFalse();
        startAllBut(site, dead);
    }

    /** Batches 1 and 2 reach all nodes. The first follower is then backed up, and batches 3 to 7 miss the second. */
    private static void saveWithoutOneFollowerAndCutPower(TestSite site, NodeProcess leader) throws Exception {
        site.save(1);
        site.assertEveryNodeHasEveryReceiptOnce();
        site.others(leader).getLast().powerOff();
        site.others(leader).getFirst().backUp();
        site.save(5);
        for (NodeProcess node : site.nodes) {
            node.powerOff();
        }
    }

    private static void startAllBut(TestSite site, NodeProcess dead) throws Exception {
        for (NodeProcess node : site.others(dead)) {
            node.start();
        }
        for (NodeProcess node : site.others(dead)) {
            site.awaitHealth(node, "start n" + dead.number + " on an empty folder");
        }
    }

    private static void acceptLoss(List<NodeProcess> nodes) throws Exception {
        for (NodeProcess node : nodes) {
            Files.createFile(node.folder.resolve(Recovery.OVERRIDE));
        }
    }

    private static List<String> reminders(NodeProcess node) throws Exception {
        return Files.readAllLines(node.logFile()).stream()
                .filter(line -> line.contains("still does not serve"))
                .toList();
    }
}
