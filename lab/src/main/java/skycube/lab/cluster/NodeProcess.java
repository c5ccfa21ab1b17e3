package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A hub or a site node, through all its restarts. It cannot outlive this process, however this one ends. */
public final class NodeProcess {
    /**
     * Leaves a watcher on the pipe that is the node's input, then becomes the node. The kernel closes that pipe when
     * this process dies, even of SIGKILL, and the watcher then kills the node.
     */
    private static final String TETHER =
            "exec 3<&0; (trap '' INT TERM HUP; read -r _ <&3; kill -KILL $$ 2>/dev/null) & exec \"$@\" </dev/null 3<&-";

    private final ProcessBuilder builder;
    private final Path data;
    private final Path log;
    private @Nullable Process process;
    private long earlierCpuMillis;
    private long cpuMillis;

    NodeProcess(List<String> command, String javaOptions, Path data, Path log) {
        this.data = data;
        this.log = log;
        builder = new ProcessBuilder(
                        Stream.of(List.of("sh", "-c", TETHER, "sh"), command, List.of("--data", data.toString()))
                                .flatMap(List::stream)
                                .toList())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        builder.environment().merge("SKYCUBE_JAVA_OPTS", javaOptions, (inherited, own) -> own + " " + inherited);
    }

    public Path data() {
        return data;
    }

    /** Does nothing if it is running. */
    public synchronized void start() throws IOException {
        if (process == null) {
            process = builder.start();
        }
    }

    /** SIGKILL. Returns once it is gone. */
    public synchronized void kill() {
        end(ProcessHandle::destroyForcibly);
    }

    /** SIGTERM. Returns once it is gone. */
    public synchronized void stop() {
        end(ProcessHandle::destroy);
    }

    public void pause() throws IOException, InterruptedException {
        signal("STOP");
    }

    public void resume() throws IOException, InterruptedException {
        signal("CONT");
    }

    /** Whether it was started and has not been told to end. */
    public synchronized boolean isStarted() {
        return process != null;
    }

    /** The end of its log, if it has ended without being told to. */
    public synchronized Optional<String> crash() throws IOException {
        if (process == null || process.isAlive()) {
            return Optional.empty();
        }
        String text = new String(Files.readAllBytes(log), UTF_8);
        return Optional.of("exit code %d; %s ends:%n%s"
                .formatted(process.exitValue(), log, text.substring(Math.max(0, text.length() - 2_000))));
    }

    /** Over all its lives. */
    public synchronized long cpuMillis() {
        if (process != null) {
            process.info().totalCpuDuration().ifPresent(cpu -> cpuMillis = earlierCpuMillis + cpu.toMillis());
        }
        return cpuMillis;
    }

    /** That of the processes that it has started in its present life, also of those that have ended. It needs {@code /proc}. */
    public synchronized long childrenCpuMillis() throws IOException {
        String stat = Files.readString(
                Path.of("/proc", Long.toString(requireNonNull(process).pid()), "stat"));
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
        long endedTicks = Long.parseLong(fields[13]) + Long.parseLong(fields[14]); // cutime and cstime
        return 10 * endedTicks
                + process.children()
                        .flatMap(child -> child.info().totalCpuDuration().stream())
                        .mapToLong(Duration::toMillis)
                        .sum();
    }

    /** Zero while it is down, and on systems without {@code /proc}. */
    public synchronized long residentBytes() {
        return 1024 * countIn("status", "VmRSS:");
    }

    /** What it has written to disks since it last started. Zero likewise. */
    public synchronized long writtenBytes() {
        return countIn("io", "write_bytes:");
    }

    /** None while it is down. */
    public synchronized List<ThreadTimes> threads() {
        return process == null ? List.of() : ThreadTimes.of(process.pid());
    }

    private long countIn(String procFile, String label) {
        if (process == null) {
            return 0;
        }
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), procFile)).stream()
                    .filter(line -> line.startsWith(label))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException unknown) {
            return 0;
        }
    }

    /** By its handle, since {@link Process#destroy} would also close the tether and so kill it at once. */
    private void end(Consumer<ProcessHandle> how) {
        if (process != null) {
            earlierCpuMillis = cpuMillis();
            how.accept(process.toHandle());
            process.onExit().join();
            process = null;
        }
    }

    private synchronized void signal(String name) throws IOException, InterruptedException {
        new ProcessBuilder(
                        "sh",
                        "-c",
                        "kill -" + name + " " + requireNonNull(process).pid())
                .start()
                .waitFor();
    }
}
