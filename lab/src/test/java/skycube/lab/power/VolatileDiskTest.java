package skycube.lab.power;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.FileOperations;
import skycube.lab.power.VolatileDisk.Loss;
import skycube.testing.UsesProcesses;

/** Shell commands stand in for a node. {@code sync PATH} calls fsync. */
@UsesProcesses
class VolatileDiskTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private SyncRecorder recorder;
    private VolatileDisk disk;
    private Path node;

    @BeforeEach
    void makeDisk(@TempDir Path folder) throws Exception {
        recorder = SyncRecorder.in(folder);
        disk = recorder.newDisk("node");
        node = recorder.data().resolve("node");
    }

    @Test
    void aCutKeepsOnlyTheBytesAndNamesThatWereSynced() throws Exception {
        run("printf a >kept; printf b >empty; printf c >deleted; sync kept deleted .");
        run(
                "printf more >>kept; rm deleted; printf d >unnamed; sync unnamed; mkdir inner; printf e >inner/file; sync inner/file inner");

        disk.cutPower(Loss.ALL, random);

        assertThat(files()).isEqualTo(Map.of("kept", "a", "empty", "", "deleted", "c"));
    }

    @Test
    void aRenameSurvivesWholeOrNotAtAll() throws Exception {
        var outcomes = new HashSet<Map<String, String>>();
        for (int cut = 0; cut < 10; cut++) {
            disk.replace();
            run("printf old >file; printf new >draft; sync file draft .; mv draft file");
            disk.cutPower(Loss.SCATTERED, random);
            outcomes.add(files());
        }

        assertThat(outcomes).containsExactlyInAnyOrder(Map.of("file", "old", "draft", "new"), Map.of("file", "new"));
    }

    @Test
    void anIgnoredSyncMakesNothingDurable() throws Exception {
        disk.ignoreSyncsOf("second");
        run("printf a >first; printf b >second; sync first second .");

        disk.cutPower(Loss.ALL, random);

        assertThat(files()).isEqualTo(Map.of("first", "a", "second", ""));
    }

    private void run(String script) throws IOException, InterruptedException {
        Process shell = new ProcessBuilder(recorder.preloadedInto(List.of("sh", "-ec", script)))
                .directory(node.toFile())
                .start();
        assertThat(shell.waitFor()).isZero();
    }

    private Map<String, String> files() throws IOException {
        var files = new TreeMap<String, String>();
        for (Path file : FileOperations.filesUnder(node)) {
            files.put(node.relativize(file).toString(), Files.readString(file));
        }
        return files;
    }
}
