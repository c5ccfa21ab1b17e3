package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes lose power, and some of them start again on copies of their folders. */
class CopiedFoldersTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void theLogSaysWhenTwoNodesHaveStartedOnCopiesAndNotAfterAPowerCutOrOneCopy() throws Exception {
        try (var site = new TestSite(folder)) {
            site.save(5);

            assertThat(epochsOnCopiesAfterCopying(site, 0)).isZero();
            assertThat(epochsOnCopiesAfterCopying(site, 1)).isZero();
            int noticed = epochsOnCopiesAfterCopying(site, 2);
            assertThat(noticed).isPositive();
            assertThat(epochsOnCopiesAfterCopying(site, 0)).isEqualTo(noticed);
        }
    }

    private static int epochsOnCopiesAfterCopying(TestSite site, int count) throws Exception {
        site.assertEveryNodeHasEveryReceiptOnce();
        site.await("every node to note its folder", () -> site.nodes.stream().allMatch(CopiedFoldersTest::isNoted));
        for (NodeProcess node : site.nodes) {
            node.kill();
        }
        List<NodeProcess> copied = site.nodes.subList(0, count);
        for (NodeProcess node : copied) {
            node.keepMachine("backup" + count);
            node.returnToMachine("backup" + count);
        }
        for (NodeProcess node : site.nodes) {
            node.powerOff();
        }
        site.startAll();
        site.save(1);
        site.assertEveryNodeHasEveryReceiptOnce();
        return Integer.parseInt(site.leader().ask("copies"));
    }

    private static boolean isNoted(NodeProcess node) {
        return Files.exists(node.folder.resolve("original.ctime")) && !new CopyDetector(node.folder).isCopy();
    }
}
