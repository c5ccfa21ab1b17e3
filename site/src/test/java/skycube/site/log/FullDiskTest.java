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
import skycube.cube.FileOperations;
import skycube.testing.UsesProcesses;

/** The disks of real processes fill up under load. */
@Execution(ExecutionMode.CONCURRENT)
@UsesProcesses(nodes = 9)
class FullDiskTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @ParameterizedTest(name = "the leader's: {0}")
    @ValueSource(booleans = {false, true})
    void oneFullDiskStopsNeitherReceiptsNorSeals(boolean isLeaders) throws Exception {
        try (var site = new TestSite(folder)) {
            site.startLoad();
            NodeProcess full =
                    isLeaders ? site.leader() : site.others(site.leader()).getFirst();
            full.setDiskFull(true);
            site.awaitHealth(full, "stepped aside because its disk is full");
            assertThat(site.offer(full, 1, 4)).startsWith("DISK_FULL");

            long filledAt = System.currentTimeMillis();
            String heard = full.ask("heard");
            site.awaitReceipts(30);
            site.await("a seal", () -> Long.parseLong(site.leader().ask("sealed")) > filledAt);
            assertThat(full.ask("heard")).isEqualTo(heard);

            full.setDiskFull(false);
            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(site.lateRecords()).isZero();
        }
    }

    /** The refusal outlasts every hold that a silent producer or a failed node would get. */
    @ParameterizedTest(name = "the leader's among them: {0}")
    @ValueSource(booleans = {false, true})
    void twoFullDisksRefuseRecordsEverywhereAndMakeNoneLate(boolean isLeaderFull) throws Exception {
        try (var site = new TestSite(folder)) {
            site.startLoad();
            NodeProcess leader = site.leader();
            List<NodeProcess> full =
                    site.others(isLeaderFull ? site.others(leader).getFirst() : leader);
            for (NodeProcess node : full) {
                node.setDiskFull(true);
            }
            for (NodeProcess node : site.nodes) {
                site.await(
                        "a refusal",
                        () -> site.offer(node, 1, 4).startsWith("DISK_FULL the disks of n" + full.getFirst().number));
            }
            site.await("a vote", () -> site.leader().ask("vote").equals("true"));
            Thread.sleep(40_000);
            for (NodeProcess node : full) {
                node.setDiskFull(false);
            }

            site.awaitReceipts(150);
            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(site.lateRecords()).isZero();
        }
    }

    @Test
    void aNodeThatUsesUpItsReserveLeavesAndReturnsByItself() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess follower = site.others(site.leader()).getFirst();
            site.saveMegabytes(1);
            follower.setDiskFull(true);
            site.awaitHealth(follower, "stepped aside");
            site.saveMegabytes(1);
            follower.limitFileSize("500000");
            site.leader().setDiskFull(true);

            site.awaitHealth(follower, "the log is not running");
            assertThat(follower.isAlive()).isTrue();
            follower.limitFileSize("unlimited");
            for (NodeProcess node : site.nodes) {
                Files.deleteIfExists(folder.resolve("full" + node.number));
            }
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void aNodeThatStartsWithoutAFreeByteStillVouchesForAPeerThatHasRebooted() throws Exception {
        try (var site = TestSite.onFaultyDisks(folder)) {
            NodeProcess full = site.others(site.leader()).getFirst();
            NodeProcess rebooted = site.others(site.leader()).getLast();
            site.save(1);
            site.await("room to be set aside", () -> Files.exists(full.folder.resolve("spare-room")));
            full.kill();
            full.setDiskFull(true);
            full.start("-Dbrimful=" + full.folder);
            rebooted.powerOff();
            rebooted.start();

            site.save(1);
            site.awaitHealth(full, "stepped aside because its disk is full");
        }
    }

    @Test
    void aNodeWithAFullDiskStillServesTunnels() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess leader = site.leader();
            NodeProcess full = site.others(leader).getFirst();
            String name = "n" + full.number;
            site.saveMegabytes(1);
            full.setDiskFull(true);
            site.awaitHealth(full, "stepped aside");
            assertThat(leader.ask("tunnel " + name)).endsWith("served by " + name);

            site.saveMegabytes(1);
            full.limitFileSize("500000");
            leader.setDiskFull(true);
            site.awaitHealth(full, "the log is not running");
            leader.setDiskFull(false);
            Thread.sleep(2_000); // Ratis has closed its port by now.
            site.await("a tunnel", () -> leader.ask("tunnel " + name).endsWith("served by " + name));
            assertThat(full.ask("health")).contains("the log is not running");

            full.limitFileSize("unlimited");
            full.setDiskFull(false);
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void recordsGoOnExpiringWhileTheSiteRefusesMoreAndSealsNothing() throws Exception {
        try (var site = new TestSite(folder, "-Dretention=20", "-DcheckpointBytes=1")) {
            NodeProcess leader = site.leader();
            long savedAt = System.currentTimeMillis();
            assertThat(site.offer(leader, 10, 40)).startsWith("SAVED");
            site.nodes.forEach(node -> node.ask("need 0"));
            site.await("a seal", () -> Long.parseLong(leader.ask("sealed")) > savedAt);
            for (NodeProcess node : site.nodes) {
                node.setDiskFull(true);
            }
            site.await("a refusal", () -> site.offer(leader, 0, 4).startsWith("DISK_FULL the disks"));
            long refusedAt = System.currentTimeMillis();
            site.nodes.forEach(node -> node.ask("need " + Long.MAX_VALUE));

            site.await(
                    "the file to go",
                    () -> FileOperations.list(leader.folder.resolve("records")).isEmpty());
            assertThat(Long.parseLong(leader.ask("sealed"))).isLessThan(refusedAt);
        }
    }

    @Test
    void aNodeThatHasSteppedAsideDeletesTheRecordsThatExpire() throws Exception {
        try (var site = new TestSite(folder, "-Dretention=5")) {
            NodeProcess full = site.others(site.leader()).getFirst();
            site.nodes.forEach(node -> node.ask("need 0"));
            site.saveMegabytes(40);
            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(full.files(".*\\.records")).hasSize(2);
            full.setDiskFull(true);
            site.awaitHealth(full, "stepped aside");

            site.nodes.forEach(node -> node.ask("need " + Long.MAX_VALUE));
            site.await(
                    "a file to go",
                    () -> FileOperations.list(full.folder.resolve("records")).size() == 1);
            full.setDiskFull(false);
            site.awaitAllServing();
        }
    }
}
