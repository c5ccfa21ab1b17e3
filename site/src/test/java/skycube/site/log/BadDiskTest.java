package skycube.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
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

/** Real processes come back with less than they had. */
@Execution(ExecutionMode.CONCURRENT)
@UsesProcesses(nodes = 9)
class BadDiskTest {
    private static final String OPEN_LOG = "log_inprogress_.*";
    private static final String RECORDS = ".*\\.records";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    /** Plain Raft lets B and C elect a leader that lacks what A and B committed. */
    @ParameterizedTest(name = "machine restarted: {0}")
    @ValueSource(booleans = {false, true})
    void theSiteWaitsForTheOnlyNodeThatStillHasARecord(boolean machineRestarted) throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess a = site.leader();
            NodeProcess b = loseAllButOneCopy(site, a, machineRestarted);

            site.awaitHealth(b, machineRestarted ? "waiting to hear from n" + a.number + " (" : "disk lacks entry");
            site.assertStandstill(site.others(a));
            a.start();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void theOperatorCanGoOnWithoutALostNode() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess a = site.leader();
            NodeProcess b = loseAllButOneCopy(site, a, true);
            site.awaitHealth(b, "waiting to hear from n" + a.number + " (");
            assertThat(b.ask("health")).contains(Recovery.OVERRIDE);

            Files.createFile(b.folder.resolve(Recovery.OVERRIDE));
            site.save(1);
            a.wipe();
            a.start();
            site.awaitAllServing();

            long through = Long.parseLong(site.leader().ask("heard"));
            assertThat(site.positionsByBatch(a, through)).hasSize(3).isEqualTo(site.positionsByBatch(b, through));
            assertThat(b.folder.resolve(Recovery.OVERRIDE)).doesNotExist();
        }
    }

    @Test
    void aNodeWhoseLossWasAcceptedBeforeItsStartFirstListensForItsPeers() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess node = site.others(site.leader()).getFirst();
            site.others(site.leader()).getLast().kill();
            node.powerOff();
            Files.createFile(node.folder.resolve(Recovery.OVERRIDE));
            node.start();

            site.awaitHealth(node, "waiting to hear from");
            site.save(1);
        }
    }

    /** Ratis's leader would insist on what the follower once acknowledged, for as long as it leads. */
    @Test
    void aFollowerRolledBackToAnEntryThatWasNeverCommittedCatchesUp() throws Exception {
        try (var site = new TestSite(folder, "-DcheckpointBytes=1000000000")) {
            NodeProcess deposed = site.leader();
            site.isolate(deposed);
            assertThat(site.offer(deposed, 10, 40)).startsWith("UNAVAILABLE");
            deposed.backUp();
            site.save(5);
            site.heal();
            site.assertEveryNodeHasEveryReceiptOnce();

            deposed.kill();
            deposed.restoreBackup();
            deposed.start();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void aFollowerThatWasRolledBackFarCatchesUpUnderLoad() throws Exception {
        try (var site = new TestSite(folder, "-DcheckpointBytes=1000000000")) {
            NodeProcess follower = site.others(site.leader()).getFirst();
            site.startLoad();
            follower.backUp();
            site.saveMegabytes(30);

            follower.kill();
            follower.restoreBackup();
            follower.start();
            site.awaitAllServing();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void aFollowerOnAnOldAndThenAnEmptyDiskIsFedFromTheLeadersLog() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess follower = site.others(site.leader()).getFirst();
            site.save(3);
            follower.backUp();
            site.save(20);

            follower.kill();
            follower.restoreBackup();
            follower.start();
            site.assertEveryNodeHasEveryReceiptOnce();

            follower.kill();
            follower.wipe();
            follower.start();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    /** Ratis would hold the whole log on the heap at a restart, and a whole snapshot while it sends one. */
    @Test
    void aCubeOfTwiceTheHeapSurvivesARestartAndReachesAnEmptyDisk() throws Exception {
        try (var site = new TestSite(folder, "-Xmx96m", "-DcheckpointBytes=8000000")) {
            site.saveMegabytes(200);
            NodeProcess emptied = site.leader();
            site.await("the log to be purged", () -> emptied.files("log_.*").size() <= 6);
            site.nodes.forEach(NodeProcess::kill);
            emptied.wipe();

            site.startAll();
            site.startLoad();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    /** Ratis would not start on any of them. */
    @Test
    void powerLossThatTearsTheTailOnAllThreeLosesNothing() throws Exception {
        try (var site = new TestSite(folder)) {
            site.save(20);
            for (NodeProcess node : site.nodes) {
                node.powerOff();
            }
            for (NodeProcess node : site.nodes) {
                Path log = node.files(OPEN_LOG).getFirst();
                try (var file = new RandomAccessFile(log.toFile(), "rw")) {
                    file.seek(usedLength(log) + 4);
                    file.write("the middle of an entry".getBytes(UTF_8));
                }
                for (Path neverSynced : node.files(RECORDS)) {
                    Files.write(neverSynced, new byte[100]);
                }
            }

            site.startAll();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    /** Ratis, told to read on, would drop the entries after the bit and vote as if it had never had them. */
    @Test
    void aFlippedBitInTheLogIsNotTakenForItsEnd() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess a = site.leader();
            NodeProcess b = site.others(a).getFirst();
            NodeProcess c = site.others(a).getLast();
            c.kill();
            site.save(20);
            a.kill();
            b.kill();
            Path log = b.files(OPEN_LOG).getFirst();
            flipBit(log, usedLength(log) / 2);

            b.start();
            c.start();
            site.awaitHealth(b, "disk lacks entry");
            site.assertStandstill(List.of(b, c));
            a.start();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void damagedSegmentsAndCheckpointsAreCopiedFromPeers() throws Exception {
        try (var site = new TestSite(folder, "-DcheckpointBytes=1000000")) {
            site.saveMegabytes(80);
            site.nodes.forEach(NodeProcess::kill);
            flipBit(site.nodes.get(0).files(RECORDS).get(0), 5_000_000);
            Files.delete(site.nodes.get(1).files(RECORDS).get(1));
            flipBit(site.nodes.get(2).folder.resolve("checkpoint"), 20);
            Files.write(site.nodes.get(2).files("raft-meta").getFirst(), new byte[] {-1, -1});

            site.startAll();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void aNodeOnACopyIsNotHealthyUntilItHasVerifiedEveryFile() throws Exception {
        try (var site = new TestSite(folder, "-DcheckpointBytes=1")) {
            NodeProcess leader = site.leader();
            NodeProcess restored = site.others(leader).getFirst();
            site.saveMegabytes(40);
            site.assertEveryNodeHasEveryReceiptOnce();
            restored.backUp();
            restored.kill();
            restored.restoreBackup();
            Path oldest = restored.files(RECORDS).getFirst();
            flipBit(oldest, 5_000_000);

            restored.start();
            site.await("it to serve", restored::isServing);
            assertThat(Files.mismatch(oldest, leader.files(RECORDS).getFirst())).isNegative();
        }
    }

    /** A and B commit five batches while C is down. Then A dies, and B returns on a copy from before them. */
    private static NodeProcess loseAllButOneCopy(TestSite site, NodeProcess a, boolean machineRestarted)
            throws Exception {
        NodeProcess b = site.others(a).getFirst();
        NodeProcess c = site.others(a).getLast();
        site.save(1);
        site.assertEveryNodeHasEveryReceiptOnce();
        b.backUp();
        c.kill();
        site.save(5);
        a.kill();
        if (machineRestarted) {
            b.powerOff();
        }
        b.kill();
        b.restoreBackup();
        b.start();
        c.start();
        return b;
    }

    /** Ratis fills a new file with zeros. */
    private static int usedLength(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length;
        while (bytes[length - 1] == 0) {
            length--;
        }
        return length;
    }

    private static void flipBit(Path path, long offset) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int old = file.read();
            file.seek(offset);
            file.write(old ^ 0x10);
        }
    }
}
