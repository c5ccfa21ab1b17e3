package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import skycube.testing.UsesProcesses;

/** The disks of real processes hang, crawl or fail for a moment. */
@Execution(ExecutionMode.CONCURRENT)
@UsesProcesses(nodes = 9, hasDeadlines = true)
class StalledDiskTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void twoSoundNodesGoOnSavingWhileTheLeadersDiskHangs() throws Exception {
        try (var site = TestSite.onFaultyDisks(folder)) {
            site.startLoad();
            NodeProcess hung = site.leader();
            hung.setDisk("stall");

            site.awaitHealth(hung, "NOT_SERVING this node has stepped aside because its disk does not answer");
            site.awaitReceipts(30);
            hung.setDisk("sound");
            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(site.lateRecords()).isZero();
        }
    }

    @Test
    void aQuietProducerMaySpendSecondsOnANodeThatHasLongRefusedRecords() throws Exception {
        try (var site = TestSite.onFaultyDisks(folder)) {
            site.awaitAllServing();
            NodeProcess hung = site.others(site.leader()).getFirst();
            hung.setDisk("stall");
            site.awaitHealth(hung, "NOT_SERVING this node has stepped aside because its disk does not answer");
            Thread.sleep(30_000); // It outlasts the holds for a new leader, and for a node that has just failed.

            long sealedBefore = Long.parseLong(site.leader().ask("sealed"));

            assertThat(System.currentTimeMillis() - sealedBefore).isGreaterThan(11_000);
        }
    }

    @Test
    void aLeaderWhoseSyncsTakeSecondsMakesNoRecordLate() throws Exception {
        try (var site = TestSite.onFaultyDisks(folder)) {
            site.startLoad();
            NodeProcess slow = site.leader();
            slow.setDisk("slow 3000");
            Thread.sleep(35_000); // It outlasts the hold that a producer gets for itself.
            slow.setDisk("sound");

            site.awaitReceipts(150);
            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(site.lateRecords()).isZero();
        }
    }

    @Test
    void aLeaderWhoseSyncsTakeSecondsLetsASoundNodeLead() throws Exception {
        try (var site = TestSite.onFaultyDisks(folder)) {
            site.startLoad();
            NodeProcess slow = site.leader();
            slow.setDisk("slow 3500");

            site.awaitHealth(slow, "FOLLOWER");
            site.awaitReceipts(30);
            slow.setDisk("sound");
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void aSoundNodeIsElectedWithTheVoteOfOneWhoseSyncsTakeSeconds() throws Exception {
        try (var site = TestSite.onFaultyDisks(folder)) {
            site.awaitAllServing();
            NodeProcess leader = site.leader();
            NodeProcess slow = site.others(leader).getFirst();
            NodeProcess sound = site.others(leader).getLast();
            slow.setDisk("slow 3000");
            site.cut(leader, slow); // It falls behind, as it would under load, and so cannot win.
            site.save(3);

            int before = Files.readString(sound.logFile()).length();

            leader.kill();
            Thread.sleep(20_000);

            assertThat(Files.readString(sound.logFile()).substring(before))
                    .as("a new leader")
                    .containsOnlyOnce("from CANDIDATE to LEADER");
            site.awaitHealth(sound, "LEADER"); // After the vote's two syncs, its first commit takes four.
        }
    }

    /** Either of the two may win, and the site must then keep its leader. */
    @Test
    void twoNodesSaveRecordsWhileTheSyncsOfOneTakeSeconds() throws Exception {
        try (var site = TestSite.onFaultyDisks(folder)) {
            site.awaitAllServing();
            NodeProcess leader = site.leader();
            site.others(leader).getFirst().setDisk("slow 2200");

            leader.kill();

            site.save(3);
        }
    }

    @Test
    void aNodeWhoseCheckpointsFellBehindByMoreThanItsHeapStartsAgain() throws Exception {
        try (var site = TestSite.onFaultyDisks(folder, "-Xmx96m", "-DcheckpointBytes=1000000000")) {
            NodeProcess behind = site.others(site.leader()).getFirst();
            behind.setDisk("stall checkpoint");
            site.saveMegabytes(110);
            behind.kill();

            behind.start();

            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    /** Were each entry to travel and be synced on its own, every batch would outwait its five seconds. */
    @Test
    void manyProducersGetTheirReceiptsFromDisksThatAreAllSlow() throws Exception {
        try (var site = TestSite.onFaultyDisks(folder)) {
            site.startLoad(40);
            site.nodes.forEach(node -> node.setDisk("slow 400"));

            site.awaitReceipts(300);
            site.nodes.forEach(node -> node.setDisk("sound"));
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void theOnlyNodeThatCanLeadStandsAgainAfterItFailedToStoreItsTerm() throws Exception {
        try (var site = TestSite.onFaultyDisks(folder)) {
            NodeProcess leader = site.leader();
            NodeProcess ahead = site.others(leader).getFirst();
            NodeProcess behind = site.others(leader).getLast();
            behind.kill();
            site.save(3);
            ahead.setDisk("fail raft-meta.tmp");
            leader.kill();
            behind.start();

            site.save(1);
            assertThat(Files.readString(ahead.logFile())).contains("The test fails a sync");
        }
    }
}
