package skycube.duckdb;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The parent's end of one child. One thread at a time talks to it, and any thread may kill it. */
final class ChildProcess {
    private static final long START_SECONDS = 60;
    private static final Pattern DATA_SIZE = Pattern.compile("VmData:\\s*(\\d+) kB");

    final DataInputStream in;
    final DataOutputStream out;
    /** By {@link Table#version}, the staging tables that the child has kept, the least recently used first. */
    final SequencedMap<String, String> keptTables = new LinkedHashMap<>();

    private final Process process;
    private long stagedTables;

    private ChildProcess(Process process) {
        this.process = process;
        in = new DataInputStream(process.getInputStream());
        out = new DataOutputStream(process.getOutputStream());
    }

    /** Returns once the child is confined and ready. */
    static ChildProcess start(DuckDbPool.Limits limits, ChildClassPath code) throws IOException {
        Path folder = ChildProcesses.newLibraryFolder();
        var ready = new CompletableFuture<Void>().orTimeout(START_SECONDS, TimeUnit.SECONDS);
        try {
            var builder = new ProcessBuilder(command(limits, folder, code.prepareIn(folder)))
                    .redirectError(ProcessBuilder.Redirect.INHERIT);
            builder.environment().clear();
            builder.environment().put("MALLOC_ARENA_MAX", Integer.toString(limits.threads() + 1));
            var child = new ChildProcess(builder.start());
            var _ = ready.exceptionally(_ -> {
                child.kill();
                return null;
            });
            if (child.in.read() != Protocol.END) {
                child.kill();
                throw new IOException("it ended before it was ready");
            }
            return child;
        } finally {
            ready.complete(null);
            removeFolder(folder);
        }
    }

    String newStagingName() {
        return "t" + stagedTables++;
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** The memory that counts against the kernel's limit. It includes what the child has freed but not unmapped. It is 0 once the child has ended. */
    long mappedBytes() {
        try {
            Matcher size = DATA_SIZE.matcher(Files.readString(Path.of("/proc/" + process.pid() + "/status")));
            return size.find() ? Long.parseLong(size.group(1)) << 10 : 0;
        } catch (IOException _) {
            return 0;
        }
    }

    /** The handle only sends the signal. The process's own method would also wait for a thread that is writing to the pipe. */
    void kill() {
        process.toHandle().destroyForcibly();
    }

    static void removeFolder(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Files.deleteIfExists(file);
            }
            Files.deleteIfExists(folder);
        } catch (NoSuchFileException _) {
            // The other process has removed it.
        }
    }

    private static List<String> command(DuckDbPool.Limits limits, Path temporaryFolder, String classPath) {
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + (DuckDbPool.Limits.CHILD_HEAP_BYTES >> 20) + "m",
                limits.threads() == 1 ? "-Xms16m" : "-Xmn128m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=" + (limits.threads() == 1 ? 1 : 4),
                "-XX:-UsePerfData",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+SuppressFatalErrorMessage",
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable",
                "--enable-native-access=ALL-UNNAMED",
                "-Duser.timezone=UTC",
                "-Djava.io.tmpdir=" + temporaryFolder,
                "-cp",
                classPath,
                ChildMain.class.getName(),
                Long.toString(ProcessHandle.current().pid()),
                Long.toString(limits.queryBytes()),
                Long.toString(limits.processBytes()),
                Long.toString(limits.resultBytes()),
                Integer.toString(limits.threads()));
    }
}
