package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Real processes are killed, paused and cut off, while their disks stay as they were. */
@Execution(ExecutionMode.CONCURRENT)
class CrashTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void killingTheLeaderAndThenAllThreeLosesNothingAndMakesNothingLate() throws Exception {
        try (var site = new TestSite(folder)) {
            site.startLoad();
            NodeProcess leader = site.leader();
            leader.kill();
            site.awaitReceipts(30);
            leader.start();
            site.awaitAllServing();

            for (NodeProcess node : site.nodes) {
                node.powerOff();
            }
            Thread.sleep(5_000);
            long restartedAt = System.currentTimeMillis();
            site.startAll();
            site.awaitAllServing();
            site.await("sealing to resume", () -> Long.parseLong(leader.ask("sealed")) > restartedAt);

            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(site.lateRecords()).isZero();
        }
    }
}
