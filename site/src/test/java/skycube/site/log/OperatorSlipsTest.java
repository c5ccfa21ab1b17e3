package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.testing.UsesProcesses;

/** Real processes are started with a wrong address, or on a folder that was restored carelessly. */
@Execution(ExecutionMode.CONCURRENT)
@UsesProcesses(nodes = 9)
class OperatorSlipsTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    /** Only A and B have the last records. B loses its disk, and finds C at the addresses of both its peers. */
    @Test
    void aNodeDoesNotTakeOnePeerForBoth() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess a = site.leader();
            NodeProcess b = site.others(a).getFirst();
            NodeProcess c = site.others(a).getLast();
            site.save(1);
            site.assertEveryNodeHasEveryReceiptOnce();
            c.kill();
            site.save(5);
            a.kill();
            b.kill();
            b.wipe();
            site.redirect(b, a, c);
            b.start();
            c.start();

            site.awaitHealth(b, "its log address leads to n" + c.number);
            site.assertStandstill(site.others(a));

            site.redirect(b, a, a);
            a.start();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    /** The backup holds an entry that was never committed, and the folder has since gone on in later terms. */
    @ParameterizedTest(name = "a checkpoint every {0} bytes")
    @ValueSource(ints = {4_000_000, 1_000_000_000})
    void aBackupThatIsCopiedOverALiveFolderCostsNoRecord(int checkpointBytes) throws Exception {
        try (var site = new TestSite(folder, "-DcheckpointBytes=" + checkpointBytes)) {
            site.saveMegabytes(6);
            NodeProcess deposed = site.leader();
            site.isolate(deposed);
            assertThat(site.offer(deposed, 10, 40)).startsWith("UNAVAILABLE");
            deposed.backUp();
            site.save(5);
            site.heal();
            site.saveMegabytes(40);
            site.assertEveryNodeHasEveryReceiptOnce();

            site.startLoad();
            deposed.kill();
            deposed.copyBackupOver();
            deposed.start();
            site.awaitAllServing();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }
}
