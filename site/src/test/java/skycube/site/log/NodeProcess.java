package skycube.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import skycube.cube.FileOperations;

/** One {@link NodeMain} across its restarts, and its disk. */
final class NodeProcess {
    static final String SILENCE = "SILENCE";

    final int number;
    final Path folder;
    private final Path site;
    private final List<String> command;
    private final Map<String, CompletableFuture<String>> waiting = new ConcurrentHashMap<>();
    private final AtomicLong questions = new AtomicLong();
    private volatile Process process;

    NodeProcess(int number, Path site, int[] ports, List<String> options) {
        this.number = number;
        this.site = site;
        this.folder = site.resolve("n" + number);
        var words = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        words.addAll(List.of("-Xmx128m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"));
        words.addAll(List.of("-XX:+ExitOnOutOfMemoryError", "--enable-native-access=ALL-UNNAMED"));
        words.addAll(List.of("--sun-misc-unsafe-memory-access=allow", "-Dorg.slf4j.simpleLogger.defaultLogLevel=info"));
        words.add("-XX:+DisplayVMOutputToStderr"); // or the log would not say that the heap ran out
        words.addAll(options);
        words.addAll(List.of("-cp", System.getProperty("java.class.path"), NodeMain.class.getName()));
        words.addAll(List.of(String.valueOf(number), site.toString()));
        Arrays.stream(ports).forEach(port -> words.add(String.valueOf(port)));
        command = List.copyOf(words);
    }

    /** @param options for the JVM of this one run */
    void start(String... options) throws IOException {
        var all = new ArrayList<>(command);
        all.addAll(1, List.of(options));
        Process started = new ProcessBuilder(all)
                .redirectError(ProcessBuilder.Redirect.appendTo(logFile().toFile()))
                .start();
        process = started;
        started.onExit().thenRun(() -> waiting.values().forEach(answer -> answer.complete(SILENCE)));
        Thread.ofPlatform().daemon().start(() -> {
            try {
                started.inputReader().lines().map(line -> line.split(" ", 2)).forEach(words -> {
                    waiting.getOrDefault(words[0], new CompletableFuture<>()).complete(words[words.length - 1]);
                });
            } catch (UncheckedIOException _) {
                // It was killed.
            }
        });
    }

    void kill() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }

    /** A kill, and the loss of what was kept in the machine's memory. */
    void powerOff() throws IOException {
        kill();
        delete(site.resolve("hints" + number));
    }

    void signal(String name) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    /** From now on a write beyond that offset of any file fails, as it would on a full disk. */
    void limitFileSize(String bytes) throws IOException, InterruptedException {
        var prlimit = new ProcessBuilder("prlimit", "--pid", String.valueOf(process.pid()), "--fsize=" + bytes + ":");
        assertThat(prlimit.start().waitFor()).isZero();
    }

    /** See {@link FaultyDisk#set}. It holds until the process ends. */
    void setDisk(String fault) {
        assertThat(ask("disk " + fault)).isIn("SET", SILENCE);
    }

    boolean isAlive() {
        return process != null && process.isAlive();
    }

    int exitCode() {
        return process.exitValue();
    }

    String ask(String question, Duration patience) {
        String id = String.valueOf(questions.incrementAndGet());
        var answer = new CompletableFuture<String>();
        waiting.put(id, answer);
        try {
            if (!isAlive()) {
                return SILENCE;
            }
            process.getOutputStream().write((id + " " + question + "\n").getBytes(UTF_8));
            process.getOutputStream().flush();
            return answer.completeOnTimeout(SILENCE, patience.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (IOException _) {
            return SILENCE;
        } finally {
            waiting.remove(id);
        }
    }

    String ask(String question) {
        return ask(question, Duration.ofSeconds(90));
    }

    String health() {
        return ask("health", Duration.ofSeconds(1));
    }

    boolean isServing() {
        return health().matches("(LEADER|FOLLOWER).*");
    }

    /** Copies the disk while the process is stopped, which gives what a crash would leave. */
    void backUp() throws IOException, InterruptedException {
        signal("STOP");
        while (hasRunningThread()) {
            Thread.sleep(10);
        }
        copy(folder, backup());
        signal("CONT");
    }

    /** A thread finishes its system call, which may rename a file, before SIGSTOP stops it. */
    private boolean hasRunningThread() throws IOException {
        for (Path thread : FileOperations.list(Path.of("/proc/" + process.pid() + "/task"))) {
            try {
                if (!Files.readString(thread.resolve("status")).contains("State:\tT")) {
                    return true;
                }
            } catch (IOException _) {
                // The thread has ended.
            }
        }
        return false;
    }

    void restoreBackup() throws IOException {
        wipe();
        copy(backup(), folder);
    }

    /** Puts the backup back as a snapshot of the file system would, so that nothing shows the folder to be a copy. */
    void restoreSnapshot() throws IOException {
        restoreBackup();
        Files.writeString(
                folder.resolve("original.ctime"),
                Files.getAttribute(folder.resolve("original"), "unix:ctime").toString());
    }

    /** Puts the backup back without emptying the folder first. */
    void copyBackupOver() throws IOException {
        try (Stream<Path> all = Files.walk(backup())) {
            for (Path file : all.filter(Files::isRegularFile).toList()) {
                Path target = folder.resolve(backup().relativize(file));
                Files.createDirectories(target.getParent());
                Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    /** Copies the disk and the hint of a node that is down, as they stay on a machine that the node leaves. */
    void keepMachine(String name) throws IOException {
        copy(folder, site.resolve(name + number));
        copy(site.resolve("hints" + number), site.resolve(name + "-hints" + number));
    }

    void returnToMachine(String name) throws IOException {
        powerOff();
        wipe();
        copy(site.resolve(name + number), folder);
        copy(site.resolve(name + "-hints" + number), site.resolve("hints" + number));
    }

    void wipe() throws IOException {
        delete(folder);
    }

    void setDiskFull(boolean isFull) throws IOException {
        Path sign = site.resolve("full" + number);
        if (isFull) {
            Files.createFile(sign);
        } else {
            Files.delete(sign);
        }
    }

    /** Those whose names match, by the first number in them. */
    List<Path> files(String pattern) throws IOException {
        return FileOperations.filesUnder(folder).stream()
                .filter(file -> file.getFileName().toString().matches(pattern))
                .sorted(Comparator.comparing(file ->
                        Long.parseLong("0" + file.getFileName().toString().replaceFirst("\\D*(\\d*).*", "$1"))))
                .toList();
    }

    Path logFile() {
        return site.resolve("n" + number + ".log");
    }

    private Path backup() {
        return site.resolve("old" + number);
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> all = Files.walk(from)) {
            for (Path file : all.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    private static void delete(Path tree) throws IOException {
        try (Stream<Path> all = Files.exists(tree) ? Files.walk(tree) : Stream.of()) {
            for (Path file : all.toList().reversed()) {
                Files.delete(file);
            }
        }
    }
}
