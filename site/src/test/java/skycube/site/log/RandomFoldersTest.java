package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.testing.UsesProcesses;

/**
 * An operator starts one node on a wrong folder or with an edited file, under load, while the other two fail in turn. A
 * seed draws the order of the slips, the nodes and the faults. For a longer search, set {@code -Dskycube.faults.seeds}.
 */
@Execution(ExecutionMode.CONCURRENT)
@UsesProcesses(nodes = 9)
class RandomFoldersTest {
    private static final String EARLIER_LOG = "earlier-log";

    private enum Slip {
        MOVED_AND_BACK,
        BACKUP_COPIED_OVER,
        FOREIGN_FOLDER,
        FOREIGN_FOLDER_WITH_DAMAGED_CHECKPOINT,
        RETENTION_EDITED
    }

    private interface Step {
        void run() throws Exception;
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private SplittableRandom random;
    private TestSite site;

    static LongStream seeds() {
        return RandomFaultsTest.seeds();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noSlipLosesDoublesOrAddsARecord(long seed) throws Exception {
        random = new SplittableRandom(seed);
        try (var started = new TestSite(folder, "-DcheckpointBytes=" + (20_000 << 2 * random.nextInt(6)))) {
            site = started;
            keepTheFoldersAndBeginAnotherLog();
            for (Slip slip : shuffled(List.of(Slip.values()))) {
                site.startLoad();
                List<NodeProcess> nodes = shuffled(site.nodes);
                System.out.printf("seed %d: %s at n%d%n", seed, slip, nodes.getFirst().number);
                play(slip, nodes.get(0), nodes.get(1), nodes.get(2));
                site.assertEveryNodeHasEveryReceiptOnce();
            }
        }
    }

    /** The lagging node misses some receipts. Only the witness and the node that gets the slip have those. */
    private void play(Slip slip, NodeProcess node, NodeProcess lagging, NodeProcess witness) throws Exception {
        prepare(slip, node);
        Step cureLagging = harm(lagging);
        site.save(1 + random.nextInt(10));
        boolean witnessFails = random.nextInt(4) > 0;
        Step cureWitness = witnessFails ? harm(witness) : () -> {};
        node.kill();
        Step finish = commit(slip, node);
        node.start();
        cureLagging.run();
        if (witnessFails) {
            // The two get time to elect a leader without the witness, which they must not do if both lack a receipt.
            for (int wait = random.nextInt(30, 70); wait > 0 && node.isAlive() && !node.isServing(); wait--) {
                Thread.sleep(100);
            }
        }
        cureWitness.run();
        finish.run();
    }

    private void prepare(Slip slip, NodeProcess node) throws Exception {
        if (slip == Slip.BACKUP_COPIED_OVER) {
            node.backUp();
        } else if (slip == Slip.MOVED_AND_BACK) {
            node.kill();
            node.keepMachine("left");
            node.powerOff();
            node.start();
            site.awaitAllServing();
        }
    }

    /** Changes the stopped node's files, and returns what is left to do once all faults are over. */
    private Step commit(Slip slip, NodeProcess node) throws Exception {
        switch (slip) {
            case MOVED_AND_BACK -> node.returnToMachine("left");
            case BACKUP_COPIED_OVER -> node.copyBackupOver();
            case FOREIGN_FOLDER, FOREIGN_FOLDER_WITH_DAMAGED_CHECKPOINT -> {
                node.returnToMachine(EARLIER_LOG);
                if (random.nextBoolean()) {
                    node.powerOff();
                }
                if (slip == Slip.FOREIGN_FOLDER_WITH_DAMAGED_CHECKPOINT) {
                    Files.writeString(node.folder.resolve("checkpoint"), "damaged");
                }
                return () -> emptyTheFolderIfItIsRefused(node);
            }
            case RETENTION_EDITED -> {
                String seconds = String.valueOf(random.nextInt(3_600, 80_000));
                Files.writeString(folder.resolve("retention" + node.number), seconds);
                return () -> site.await(
                        "a retention of " + seconds + " s at every node",
                        () -> site.nodes.stream()
                                .allMatch(each -> each.ask("retention").equals(seconds)));
            }
        }
        return () -> {};
    }

    private void emptyTheFolderIfItIsRefused(NodeProcess node) throws Exception {
        site.await("n" + node.number + " to serve or stop", () -> node.isServing() || !node.isAlive());
        if (!node.isAlive()) {
            assertThat(node.exitCode()).isEqualTo(NodeMain.REFUSED_EXIT);
            node.wipe();
            node.start();
        }
    }

    /** Returns the cure. */
    private Step harm(NodeProcess node) throws Exception {
        switch (random.nextInt(4)) {
            case 0 -> {
                node.signal("STOP");
                return () -> node.signal("CONT");
            }
            case 1 -> node.powerOff();
            default -> node.kill();
        }
        return node::start;
    }

    private void keepTheFoldersAndBeginAnotherLog() throws Exception {
        site.save(5 + random.nextInt(40));
        for (NodeProcess node : site.nodes) {
            node.kill();
            node.keepMachine(EARLIER_LOG);
            node.powerOff();
            node.wipe();
        }
        site.forgetReceipts();
        site.startAll();
        site.awaitAllServing();
    }

    private <T> List<T> shuffled(List<T> items) {
        var copy = new ArrayList<>(items);
        Collections.shuffle(copy, random);
        return copy;
    }
}
