package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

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
 * Two faults at a time, at most one of them to a disk, under load and with a log that is purged often. For a longer
 * search, set {@code -Dskycube.faults.seeds} and {@code -Dskycube.faults.rounds}.
 */
@Execution(ExecutionMode.CONCURRENT)
@UsesProcesses(nodes = 9)
class RandomFaultsTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private interface Cure {
        void apply() throws Exception;
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("skycube.faults.seeds", 1));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noReceiptIsLostOrDoubledAndNoRecordTurnsLate(long seed) throws Exception {
        var random = new Random(seed);
        try (var site = new TestSite(folder, "-DcheckpointBytes=" + (20_000 << random.nextInt(6)))) {
            site.startLoad();
            for (NodeProcess node : site.nodes) {
                node.backUp();
            }
            for (int round = Integer.getInteger("skycube.faults.rounds", 6); round > 0; round--) {
                var victims = new ArrayList<>(site.nodes);
                Collections.shuffle(victims, random);
                var cures = new ArrayList<>(List.of(harm(site, victims.get(0), random.nextInt(8))));
                Thread.sleep(random.nextInt(4_000));
                cures.add(harm(site, victims.get(1), random.nextInt(6)));
                Collections.shuffle(cures, random);
                for (Cure cure : cures) {
                    Thread.sleep(random.nextInt(2_000));
                    cure.apply();
                }
                site.awaitAllServing();
                site.awaitReceipts(10);
            }
            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(site.lateRecords()).isZero();
        }
    }

    private static Cure harm(TestSite site, NodeProcess node, int kind) throws Exception {
        switch (kind) {
            case 0 -> node.signal("STOP");
            case 1 -> site.isolate(node);
            case 2 -> site.others(node).forEach(other -> site.cut(node, other));
            case 3 -> site.cut(site.others(node).getFirst(), node);
            case 4 -> node.kill();
            case 5 -> node.powerOff();
            case 6 -> {
                node.kill();
                node.wipe();
            }
            default -> {
                node.kill();
                node.restoreBackup();
            }
        }
        return kind == 0 ? () -> node.signal("CONT") : kind <= 3 ? site::heal : node::start;
    }
}
