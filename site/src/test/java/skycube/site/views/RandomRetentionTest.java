package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;
import static skycube.site.views.ThreeCubes.HOUR;
import static skycube.site.views.ThreeCubes.MINUTE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Span;
import skycube.site.Retention;
import skycube.site.views.ThreeCubes.Node;

/** An operator keeps changing the records' retention and restarting the nodes in turn, while disks fill up or are lost. */
class RandomRetentionTest {
    private final ThreeCubes site = new ThreeCubes();

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void everyNodeStillAnswersForEveryMinute(int seed) {
        var random = new SplittableRandom(seed);
        for (int edit = 0; edit < 6; edit++) {
            site.retention = new Retention(20_000L << random.nextInt(9), 48 * HOUR, 96 * HOUR);
            var turns = new ArrayList<>(site.nodes);
            Collections.shuffle(turns, random);
            for (Node node : turns) {
                restart(node, random);
                site.live(random.nextInt(15) * 20_000L);
            }
        }

        assertThat(site.records.keptFrom()).isGreaterThan(START);
        site.nodes.forEach(node -> node.isUp = false);
        for (Node node : site.nodes) {
            for (long at = START; at + MINUTE <= site.sealedBefore; at += MINUTE) {
                site.assertAnswers(node, new Span(at, at + MINUTE));
            }
        }
    }

    private void restart(Node node, SplittableRandom random) {
        node.isUp = false;
        if (random.nextInt(4) == 0) {
            node.startOn(new FullDisk());
        }
        site.live(random.nextInt(45) * 20_000L);
        if (random.nextInt(6) == 0) {
            node.disk = new MemoryPaneStore();
        }
        node.start();
        site.runTasks();
        assertThat(node.cube.rollUpObstacle()).isEmpty();
    }
}
