package skycube.lab.power;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.random.RandomGenerator;
import skycube.cube.FileOperations;
import skycube.cube.SharedMemoryFolder;
import skycube.lab.cluster.NodeProcess;

/** One node with its disk and its shared memory. */
record Machine(String name, NodeProcess process, VolatileDisk disk) {
    /** The process must be dead. Returns what was lost, in words. */
    String losePower(RandomGenerator random) throws IOException {
        forgetHints();
        VolatileDisk.Loss loss = VolatileDisk.Loss.values()[random.nextInt(VolatileDisk.Loss.values().length)];
        return name + " " + loss + " " + disk.cutPower(loss, random);
    }

    /** All nodes share one folder of hints here, and each hint names its node's data folder. */
    void forgetHints() throws IOException {
        for (Path hint : FileOperations.filesUnder(SharedMemoryFolder.usual())) {
            try {
                if (Files.readString(hint, ISO_8859_1).contains(process.data().toString())) {
                    Files.delete(hint);
                }
            } catch (NoSuchFileException _) {
                // Its own node has deleted it meanwhile.
            }
        }
    }
}
