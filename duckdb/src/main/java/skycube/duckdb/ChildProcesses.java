package skycube.duckdb;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Starts the children of all of a process's pools, and knows whether that works. It is safe for any thread. */
public final class ChildProcesses {
    private record Failure(String reason, DuckDbPool.Limits limits, ChildClassPath code) {}

    private static final AtomicBoolean IS_RETRYING = new AtomicBoolean();
    private static volatile Path libraryFolder = Path.of(System.getProperty("java.io.tmpdir"));
    private static volatile @Nullable Failure lastFailure;

    private ChildProcesses() {}

    /** Children unpack their native libraries there, and not in the temporary folder. */
    public static void unpackLibrariesUnder(Path folder) {
        libraryFolder = folder;
    }

    public static Path newLibraryFolder() throws IOException {
        return Files.createTempDirectory(libraryFolder, "skycube-native");
    }

    /** Why the latest start failed, if it did. Asking has it tried again in the background, since no statement may come that would. */
    public static Optional<String> whyNoneStarts() {
        if (!(lastFailure instanceof Failure failure)) {
            return Optional.empty();
        }
        if (IS_RETRYING.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> retry(failure));
        }
        return Optional.of("this node cannot start the child process that runs SQL: " + failure.reason);
    }

    static ChildProcess start(DuckDbPool.Limits limits, ChildClassPath code) throws IOException {
        try {
            ChildProcess child = ChildProcess.start(limits, code);
            lastFailure = null;
            return child;
        } catch (IOException e) {
            lastFailure = new Failure(e.toString(), limits, code);
            throw e;
        }
    }

    private static void retry(Failure failure) {
        try {
            start(failure.limits, failure.code).kill();
        } catch (IOException _) {
            // The start has noted its reason.
        } finally {
            IS_RETRYING.set(false);
        }
    }
}
