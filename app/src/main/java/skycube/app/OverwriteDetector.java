package skycube.app;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import skycube.cube.Digest;
import skycube.cube.FileOperations;

/**
 * Notices that a running node's folder was deleted, moved, or overwritten with a backup. The node would otherwise go on
 * confirming writes that its next start cannot find.
 *
 * <p>The file {@code running} is one line, {@code 1 RANDOM DIGEST}, and is written anew each second. Any copy of the
 * folder therefore has another line. The file is never synced, and means nothing to the next start.
 */
public final class OverwriteDetector {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final int LINE_BYTES = line(UUID.randomUUID().toString()).length();

    private final Path folder;
    private final Path file;
    /** Null while it is not known what the file holds. */
    private @Nullable String written;

    OverwriteDetector(Path folder) {
        this.folder = folder;
        this.file = folder.resolve("running");
    }

    /** Stops the process with exit code 2, so that a supervisor does not start it again while the copy is under way. */
    public static void watch(DataFolder data) {
        var detector = new OverwriteDetector(data.path());
        detector.renew();
        Thread.ofPlatform().name("overwrite-detector").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(INTERVAL.toNanos());
                detector.check().ifPresent(Halt::with);
                detector.renew();
            }
        });
    }

    /** A damaged line or a failing disk shows no overwriting, and is left to the stores' own checks. */
    Optional<CommandFailure> check() {
        if (written == null) {
            return Optional.empty();
        }
        try {
            String found = new String(FileOperations.read(file, 0, LINE_BYTES), ISO_8859_1);
            return isIntact(found) && !found.equals(written)
                    ? Optional.of(failure("overwritten with a copy"))
                    : Optional.empty();
        } catch (IOException _) {
            return Files.notExists(file) ? Optional.of(failure("deleted, moved or replaced")) : Optional.empty();
        }
    }

    /** The file keeps its length, so that a full disk has room for it. */
    void renew() {
        String next = line(UUID.randomUUID().toString());
        try {
            Files.writeString(file, next, ISO_8859_1, CREATE, WRITE);
            written = next;
        } catch (IOException _) {
            written = null;
        }
    }

    private CommandFailure failure(String what) {
        return new CommandFailure(
                ("the data folder %s was %s while this node ran. Let that finish, and start the node again."
                                + " It then catches up, as from any old or empty folder")
                        .formatted(folder, what));
    }

    private static boolean isIntact(String line) {
        String[] words = line.split(" ", -1);
        return words.length == 3 && line.equals(line(words[1]));
    }

    private static String line(String random) {
        return "1 %s %016x\n".formatted(random, Digest.of(random));
    }
}
