package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import skycube.testing.UsesProcesses;

/** What three real nodes must agree on before records expire. */
@Execution(ExecutionMode.CONCURRENT)
@UsesProcesses(nodes = 9)
class ExpiryTest {
    @TempDir
    Path folder;

    @Test
    void oneNodesChangedFileSetsTheRetentionOfAllAndAStaleOneChangesNothing() throws Exception {
        try (var site = new TestSite(folder, "-Dretention=3600", "-DcheckpointBytes=1")) {
            site.startLoad();
            awaitRetention(site, 3_600);
            NodeProcess changed = site.others(site.leader()).getFirst();
            NodeProcess stale = site.others(site.leader()).getLast();
            Files.writeString(folder.resolve("retention" + changed.number), "1800");
            changed.kill();
            changed.start();
            awaitRetention(site, 1_800);

            stale.kill();
            stale.wipe();
            stale.start();
            site.awaitAllServing();
            site.await(
                    "the node to say that its file differs",
                    () -> Files.readString(stale.logFile()).contains("it has retention.records 1h, and the site"));
            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(site.nodes).map(node -> node.ask("retention")).containsOnly("1800");
        }
    }

    @Test
    void theRetentionCanBeShortenedWhileEveryDiskIsFull() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess follower = site.others(site.leader()).getFirst();
            follower.kill();
            for (NodeProcess node : site.nodes) {
                Files.createFile(folder.resolve("full" + node.number));
            }
            Files.writeString(folder.resolve("retention" + follower.number), "60");
            follower.start();

            awaitRetention(site, 60);
        }
    }

    @Test
    void recordsExpireOnlyOnceTwoNodesHaveTheirRollUp() throws Exception {
        try (var site = new TestSite(folder, "-Dretention=5", "-DrolledUpBefore=0")) {
            NodeProcess leader = site.leader();
            leader.ask("rolledUp " + Long.MAX_VALUE);
            long began = Long.parseLong(leader.ask("sealed"));
            site.await("the retention to pass", () -> Long.parseLong(leader.ask("sealed")) >= began + 15_000);
            assertThat(leader.ask("keptFrom")).isEqualTo("0");

            site.others(leader).getFirst().ask("rolledUp " + Long.MAX_VALUE);
            site.await("records to expire", () -> Long.parseLong(leader.ask("keptFrom")) > began);
        }
    }

    private static void awaitRetention(TestSite site, long seconds) throws Exception {
        site.await(
                "a retention of " + seconds + " s at every node",
                () -> site.nodes.stream().allMatch(node -> node.ask("retention").equals(String.valueOf(seconds))));
    }
}
