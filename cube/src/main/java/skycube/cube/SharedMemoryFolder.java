package skycube.cube;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * The folder in shared memory where this user's nodes note how far their disks had come. It outlives a process but not
 * the machine, so a restarted node can tell its own disk from an old copy.
 */
public final class SharedMemoryFolder {
    private SharedMemoryFolder() {}

    public static Path usual() {
        return Path.of("/dev/shm", "skycube-" + System.getProperty("user.name"));
    }

    /** Makes the folder if need be. It throws if another user could have put hints there. */
    public static void requireOwn(Path folder) throws IOException {
        try {
            Files.createDirectory(
                    folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        } catch (FileAlreadyExistsException _) {
            // The usual case; the owner is checked next.
        }
        if (!Files.getOwner(folder, LinkOption.NOFOLLOW_LINKS).getName().equals(System.getProperty("user.name"))) {
            throw new IOException(folder + " belongs to another user");
        }
    }
}
