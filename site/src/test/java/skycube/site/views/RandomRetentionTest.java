package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;
import static skycube.site.views.ThreeCubes.HOUR;
import static skycube.site.views.ThreeCubes.MINUTE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.site.Retention;
import skycube.site.views.ThreeCubes.Node;
import skycube.testing.Slow;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;

/** An operator keeps changing the records' retention and restarting the nodes in turn, while disks fill up or are lost. */
class RandomRetentionTest {
    private final ThreeCubes site = new ThreeCubes();

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    @Slow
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

        assertEveryNodeAnswersAlone();
    }

    /** The operator takes the new name back only if the nodes refuse it. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void everyNodeAnswersForEveryMinuteAfterALevelIsRenamedOnAllNodesAtOnce(int seed) {
        var random = new SplittableRandom(seed);
        var file =
                new ClusterLayout(Schema.CDN, List.of("east"), List.of(new ClusterLayout.Site(Oracle.PLACE, "east")));
        Fleet fleet = Fleet.draft(file, 96 * HOUR).founded(START);
        site.retention = new Retention(20_000L << random.nextInt(5), 48 * HOUR, 96 * HOUR);
        for (int edit = 0; edit < 2; edit++) {
            site.live(random.nextInt(90) * 20_000L);
            restart(site.nodes.get(random.nextInt(3)), random);
            site.nodes.forEach(node -> node.isUp = false);
            Schema renamed = withALevelRenamed(site.schema, random);
            if (fleet.conflictWith(renamed).isEmpty()) {
                site.schema = renamed;
            }
            site.nodes.forEach(Node::start);
            site.runTasks();
        }
        site.live(20 * MINUTE);

        assertEveryNodeAnswersAlone();
    }

    private static Schema withALevelRenamed(Schema schema, SplittableRandom random) {
        var levels = new ArrayList<>(schema.levels());
        int index = random.nextInt(levels.size());
        Column.Level old = levels.get(index);
        levels.set(index, new Column.Level("new_" + old.name(), old.source(), old.rule()));
        return new Schema(schema.table(), schema.fields(), levels);
    }

    private void assertEveryNodeAnswersAlone() {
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
