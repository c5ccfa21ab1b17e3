package skycube.lab.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;

/** A process that a test has started. Its output goes to {@code output.log} in its folder. Closing it sends SIGKILL. */
public final class Program implements AutoCloseable {
    private final Process process;
    private final Path output;
    private boolean isKilled;

    Program(Path folder, List<String> command, Map<String, String> environment) throws IOException {
        output = folder.resolve("output.log");
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(output.toFile()));
        builder.environment().putAll(environment);
        process = builder.start();
    }

    /** Starts a command of this build that sends records to the cluster's first site. */
    public static Program sendingTo(Cluster cluster, Path folder, List<String> arguments) throws IOException {
        var command = new ArrayList<>(NodeLaunchSettings.ofThisBuild().command());
        command.addAll(arguments);
        cluster.clients().ingestAt("s0").forEach(node -> command.add("--to=" + node.address()));
        return new Program(
                folder, command, Map.of("SKYCUBE_JAVA_OPTS", "-Xmx128m -XX:+UseSerialGC -XX:TieredStopAtLevel=1"));
    }

    /** Fetches Debian packages if need be, and returns the folder that they are unpacked in. */
    public static Path unpack(String... packages) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of("../bin/debian-packages"));
        command.addAll(List.of(packages));
        Process script =
                new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
        String root = new String(script.getInputStream().readAllBytes(), UTF_8).strip();
        assertThat(script.waitFor()).as("the exit code of %s", command).isZero();
        return Path.of(root);
    }

    /** Starts one of the programs that {@link #unpack} put there, with the libraries that came with it. */
    public static Program unpacked(Path folder, Path root, String program, String... arguments) throws IOException {
        var command = new ArrayList<>(List.of(root.resolve(program).toString()));
        command.addAll(List.of(arguments));
        return new Program(folder, command, Map.of("LD_LIBRARY_PATH", libraryPath(root)));
    }

    public static String libraryPath(Path root) throws IOException {
        try (Stream<Path> libraries =
                Files.find(root, 5, (path, _) -> path.getFileName().toString().contains(".so"))) {
            return libraries
                    .map(library -> library.getParent().toString())
                    .distinct()
                    .collect(Collectors.joining(":"));
        }
    }

    void signal(String name) throws IOException, InterruptedException {
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                .start()
                .waitFor();
    }

    /** Waits until it has ended. The last tenth of a second is not counted. */
    Duration cpuAtExit() throws InterruptedException {
        Duration cpu = Duration.ZERO;
        while (!process.waitFor(100, TimeUnit.MILLISECONDS)) {
            cpu = process.info().totalCpuDuration().orElse(cpu);
        }
        return cpu;
    }

    int exitCode() throws InterruptedException {
        assertThat(process.waitFor(2, TimeUnit.MINUTES)).as("that it ended").isTrue();
        return process.exitValue();
    }

    @Override
    public void close() throws IOException {
        if (!isKilled && !process.isAlive() && process.exitValue() != 0) {
            throw new IOException("it ended by itself, with " + process.exitValue() + ": " + Files.readString(output));
        }
        kill();
    }

    void kill() {
        isKilled = true;
        process.destroyForcibly().onExit().join();
    }
}
