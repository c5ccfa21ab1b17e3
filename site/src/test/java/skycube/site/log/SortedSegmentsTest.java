package skycube.site.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.FileOperations;
import skycube.testing.UsesProcesses;

/** Real nodes sort their record files while they fail. */
@UsesProcesses
class SortedSegmentsTest {
    private static final int VERSION_OFFSET = 7;
    private static final int SORTED = 2;

    @Test
    void aPowerCutAmidSortingAndThenALostDiskLoseNothing(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        try (var site = new TestSite(folder)) {
            site.startLoad();
            site.awaitReceipts(40);
            NodeProcess first = site.leader();
            first.kill();
            site.await("a follower to sort", () -> sortedAmong(site.others(first)) > 0);

            for (NodeProcess node : site.nodes) {
                node.powerOff();
            }
            site.startAll();
            site.await("all nodes to have the sorted file", () -> sortedAmong(site.nodes) == 3);
            first.powerOff();
            first.wipe();
            first.start();
            site.awaitAllServing();

            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    /** How many of those nodes have their oldest file in the sorted form. */
    private static int sortedAmong(List<NodeProcess> nodes) throws IOException {
        int count = 0;
        for (NodeProcess node : nodes) {
            List<Path> files = node.files(".*\\.records");
            byte[] version = files.isEmpty() ? new byte[0] : FileOperations.read(files.getFirst(), VERSION_OFFSET, 1);
            count += version.length == 1 && version[0] == SORTED ? 1 : 0;
        }
        return count;
    }
}
