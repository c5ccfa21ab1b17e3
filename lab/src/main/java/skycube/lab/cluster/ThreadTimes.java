package skycube.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What Linux has counted for one thread of a process since it began.
 *
 * @param folder its folder under {@code /proc}
 * @param name its first 15 characters
 * @param queuedNanos the time for which it could have run, but had no core
 */
public record ThreadTimes(Path folder, String name, long runningNanos, long queuedNanos) {
    /** Empty on systems without {@code /proc}, and if the process has ended. */
    public static List<ThreadTimes> of(long pid) {
        try (Stream<Path> folders = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
            return folders.flatMap(folder -> read(folder).stream()).toList();
        } catch (IOException | UncheckedIOException unknown) {
            return List.of();
        }
    }

    /** Whether it is waiting for a disk at this moment. */
    public boolean isOnDisk() {
        try {
            return Files.readString(folder.resolve("stat")).contains(") D ");
        } catch (IOException ended) {
            return false;
        }
    }

    public ThreadTimes minus(ThreadTimes earlier) {
        return new ThreadTimes(folder, name, runningNanos - earlier.runningNanos, queuedNanos - earlier.queuedNanos);
    }

    private static Optional<ThreadTimes> read(Path folder) {
        try {
            String[] counts = Files.readString(folder.resolve("schedstat")).split(" ");
            return Optional.of(new ThreadTimes(
                    folder,
                    Files.readString(folder.resolve("comm")).strip(),
                    Long.parseLong(counts[0]),
                    Long.parseLong(counts[1])));
        } catch (IOException ended) {
            return Optional.empty();
        }
    }
}
