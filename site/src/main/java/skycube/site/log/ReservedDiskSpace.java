package skycube.site.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import skycube.cube.FileOperations;

/**
 * A file that only holds room. Starting the log takes a few small writes, and a node whose log does not run cannot vouch
 * for a peer that has restarted. So on a disk without a free byte, the node gives this file up. Safe for any thread.
 */
final class ReservedDiskSpace {
    private static final int BYTES = 1 << 20;

    private final Path file;
    private boolean isHeld;

    ReservedDiskSpace(Path folder) {
        file = folder.resolve("spare-room");
    }

    /** Call it only while the disk has room. It is cheap once the room is held. */
    synchronized void hold() throws IOException {
        if (!isHeld && file.toFile().length() < BYTES) {
            byte[] noise = new byte[BYTES]; // A file system may compress zeros to nothing.
            new SplittableRandom(0).nextBytes(noise);
            FileOperations.replace(file, noise);
        }
        isHeld = true;
    }

    /** Returns whether there was any to give up. */
    synchronized boolean release() throws IOException {
        isHeld = false;
        return Files.deleteIfExists(file);
    }
}
