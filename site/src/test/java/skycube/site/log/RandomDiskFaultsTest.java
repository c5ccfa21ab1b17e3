package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.testing.UsesProcesses;

/**
 * Disks are slow, stall and fail under load, while connections break and leaders are deposed. No disk loses anything, so
 * any number of faults may overlap. For a longer search, set {@code -Dskycube.faults.seeds} and {@code
 * -Dskycube.faults.rounds}.
 */
@Execution(ExecutionMode.CONCURRENT)
@UsesProcesses(nodes = 9)
class RandomDiskFaultsTest {
    /** The file of the term, the Raft log, its folder, the records, and the checkpoint. */
    private static final List<String> SYNCED = List.of("raft-meta", "log_", "current", ".records", "checkpoint");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    static LongStream seeds() {
        return RandomFaultsTest.seeds();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noReceiptIsLostOrDoubled(long seed) throws Exception {
        var random = new Random(seed);
        try (var site = TestSite.onFaultyDisks(folder, "-DcheckpointBytes=" + (20_000 << random.nextInt(6)))) {
            site.startLoad(12);
            for (int round = Integer.getInteger("skycube.faults.rounds", 6); round > 0; round--) {
                playRound(site, random);
                recover(site);
                site.awaitReceipts(10);
            }
            recover(site); // A node whose sync failed in the last moment may have stopped only now.
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    /** Entries pile up before a follower's disk, come again over new connections, and meet an election. */
    private static void playRound(TestSite site, Random random) throws Exception {
        NodeProcess leader = site.leader();
        var followers = new ArrayList<>(site.others(leader));
        Collections.shuffle(followers, random);
        harmDisk(site.nodes.get(random.nextInt(3)), random);
        followers.getFirst().setDisk(random.nextInt(4) == 0 ? "slow 250" : "stall");
        site.cut(leader, followers.getLast());
        for (int resets = random.nextInt(3); resets >= 0; resets--) {
            Thread.sleep(random.nextInt(100, 600));
            site.resetConnections(leader, followers.get(random.nextInt(4) == 0 ? 1 : 0));
        }
        Thread.sleep(random.nextInt(600));
        site.cut(leader, followers.getFirst());
        Thread.sleep(random.nextInt(2_500));
        followers.getFirst().setDisk("sound");
        Thread.sleep(random.nextInt(300));
        switch (random.nextInt(3)) {
            case 0 -> leader.kill();
            case 1 -> site.isolate(leader);
            default -> harmDisk(followers.getLast(), random);
        }
        Thread.sleep(random.nextInt(3_000));
    }

    private static void harmDisk(NodeProcess node, Random random) {
        node.setDisk(
                switch (random.nextInt(4)) {
                    case 0 -> "stall";
                    case 1 -> "slow " + random.nextInt(5, 400);
                    default -> "fail " + SYNCED.get(random.nextInt(SYNCED.size()));
                });
    }

    /** A node may stop only because a sync has failed, and is then started again. */
    private static void recover(TestSite site) throws Exception {
        site.heal();
        site.nodes.forEach(node -> node.setDisk("sound"));
        site.await("all three to serve", () -> {
            for (NodeProcess node : site.nodes) {
                if (!node.isAlive()) {
                    if (node.exitCode() == NodeMain.FATAL_EXIT) {
                        assertThat(Files.readString(node.logFile())).contains("The test fails a sync");
                    }
                    node.start();
                }
            }
            return site.nodes.stream().allMatch(NodeProcess::isServing);
        });
    }
}
