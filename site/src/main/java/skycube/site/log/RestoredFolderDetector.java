package skycube.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.FileOperations;

/**
 * Tells whether a node's folder has been copied or restored since the node last caught up. The folder holds an empty file
 * and a note of that file's change time, which the kernel sets and no copying program can preserve. A snapshot of a whole
 * file system does preserve it, so a folder also counts as a copy after its machine has rebooted. Safe for any thread.
 */
final class RestoredFolderDetector {
    private static final Logger LOG = LoggerFactory.getLogger(RestoredFolderDetector.class);

    private final Path marker;
    private final Path note;
    private volatile FolderOrigin origin;

    RestoredFolderDetector(Path folder) {
        marker = folder.resolve("original");
        note = folder.resolve("original.ctime");
        origin = Files.exists(note) ? originByMarker() : FolderOrigin.EMPTY;
    }

    /** Nothing tells a snapshot from the disk itself now. The marker is deleted, so that a further restart knows that too. */
    void onStartWithoutHint() {
        if (origin == FolderOrigin.OWN) {
            var _ = marker.toFile().delete();
            origin = FolderOrigin.UNPROVED;
        }
    }

    /** An emptied folder counts too, since it cannot show that a copy on another node is old. */
    boolean isCopy() {
        return origin != FolderOrigin.OWN;
    }

    FolderOrigin origin() {
        return origin;
    }

    /** The folder now has all that the site has, whatever it was before. One thread calls it. */
    void onCaughtUp() {
        if (!isCopy()) {
            return;
        }
        origin = FolderOrigin.OWN;
        try {
            FileOperations.replace(marker, new byte[0]);
            FileOperations.replace(note, changeTime());
        } catch (IOException e) {
            LOG.warn(
                    "Cannot write {}, so the next start may misjudge whether the folder is a copy: {}",
                    note,
                    e.toString());
        }
    }

    private FolderOrigin originByMarker() {
        try {
            return Arrays.equals(Files.readAllBytes(note), changeTime()) ? FolderOrigin.OWN : FolderOrigin.COPY;
        } catch (IOException _) {
            return FolderOrigin.UNPROVED;
        }
    }

    private byte[] changeTime() throws IOException {
        return Files.getAttribute(marker, "unix:ctime").toString().getBytes(UTF_8);
    }
}
