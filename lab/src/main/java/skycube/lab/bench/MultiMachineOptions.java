package skycube.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.lab.client.Folders;
import skycube.lab.client.Wait;

/** A run across machines, as a picocli mixin. Every machine and the report are given the same. */
final class MultiMachineOptions {
    static final String FINDINGS = "findings.json";

    private static final Duration START_PATIENCE = Duration.ofHours(1);

    @Option(names = "--topology", required = true, paramLabel = "FILE")
    Path topology = Path.of("");

    @Option(
            names = "--start",
            required = true,
            paramLabel = "MILLIS|FILE",
            description =
                    "When traffic starts: a whole minute, or a file that will hold one once all machines are ready.")
    private String start = "";

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "The run's small files.")
    Path out = Path.of("");

    @Option(names = "--scratch", paramLabel = "DIR", description = "Room for the audit: about 20 bytes a record.")
    Path scratch = Folders.TEMPORARY;

    @Mixin
    WorkloadOptions workload = new WorkloadOptions();

    /** Waits for the start's file, if there is to be one. */
    long awaitStartMillis() throws IOException, InterruptedException {
        if (start.matches("\\d+")) {
            return Long.parseLong(start);
        }
        Path file = Path.of(start);
        Wait.until(
                file + " to hold the start",
                START_PATIENCE,
                () -> Files.readString(file).matches("\\d{13}\\s*"));
        return Long.parseLong(Files.readString(file).strip());
    }
}
