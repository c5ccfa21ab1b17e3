package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.FileOperations;
import skycube.testing.UsesProcesses;

/** Real processes are killed, and some of them start again on rebooted machines, or on copies of their folders there. */
@UsesProcesses
class CopiedFoldersTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void theLogSaysWhenTwoNodesHaveStartedOnCopiesOrRebootedAndNotAfterARestartOrOneCopy() throws Exception {
        try (var site = new TestSite(folder)) {
            site.save(5);

            assertThat(epochsOnCopiesAfter(site, 0, 0)).isZero();
            assertThat(epochsOnCopiesAfter(site, 1, 1)).isZero();
            int afterCopies = epochsOnCopiesAfter(site, 2, 2);
            assertThat(afterCopies).isPositive();
            assertThat(epochsOnCopiesAfter(site, 0, 0)).isEqualTo(afterCopies);
            assertThat(epochsOnCopiesAfter(site, 0, 2))
                    .as("a snapshot looks just so")
                    .isGreaterThan(afterCopies);
        }
    }

    /** A copy can be put back on a machine that still has its hint, so a reboot is not the only sign. */
    @Test
    void aCopyIsToldFromTheOriginalWithoutAReboot(@TempDir Path copy) throws Exception {
        new RestoredFolderDetector(folder).onCaughtUp();
        Thread.sleep(50); // The kernel stamps files by a coarse clock.
        for (Path file : FileOperations.list(folder)) {
            Files.copy(file, copy.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
        }

        assertThat(new RestoredFolderDetector(folder).isCopy()).isFalse();
        assertThat(new RestoredFolderDetector(copy).isCopy()).isTrue();
    }

    @Test
    void theLogSaysSoAfterOneFolderWasRestoredAndTheOthersEmptied() throws Exception {
        try (var site = new TestSite(folder)) {
            site.save(5);
            stopOnceNoted(site);
            site.nodes.getFirst().keepMachine("backup");
            site.nodes.getFirst().returnToMachine("backup");
            for (NodeProcess node : site.nodes.subList(1, 3)) {
                node.wipe();
            }

            assertThat(epochsOnCopiesAfterRebooting(site, 3)).isPositive();
        }
    }

    private static int epochsOnCopiesAfter(TestSite site, int count, int reboots) throws Exception {
        stopOnceNoted(site);
        List<NodeProcess> copied = site.nodes.subList(0, count);
        for (NodeProcess node : copied) {
            node.keepMachine("backup" + count);
            node.returnToMachine("backup" + count);
        }
        return epochsOnCopiesAfterRebooting(site, reboots);
    }

    private static void stopOnceNoted(TestSite site) throws Exception {
        site.assertEveryNodeHasEveryReceiptOnce();
        site.await("every node to note its folder", () -> site.nodes.stream().allMatch(CopiedFoldersTest::isNoted));
        for (NodeProcess node : site.nodes) {
            node.kill();
        }
    }

    private static int epochsOnCopiesAfterRebooting(TestSite site, int reboots) throws Exception {
        for (NodeProcess node : site.nodes.subList(0, reboots)) {
            node.powerOff();
        }
        site.startAll();
        site.save(1);
        site.assertEveryNodeHasEveryReceiptOnce();
        return Integer.parseInt(site.leader().ask("copies"));
    }

    private static boolean isNoted(NodeProcess node) {
        return Files.exists(node.folder.resolve("original.ctime")) && !new RestoredFolderDetector(node.folder).isCopy();
    }
}
