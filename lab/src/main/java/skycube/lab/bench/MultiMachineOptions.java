package skycube.lab.bench;

import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.lab.client.Folders;

/** A run across machines, as a picocli mixin. Every machine and the report are given the same. */
final class MultiMachineOptions {
    static final String FINDINGS = "findings.json";

    @Option(names = "--topology", required = true, paramLabel = "FILE")
    Path topology = Path.of("");

    @Option(
            names = "--start",
            required = true,
            paramLabel = "MILLIS",
            description = "When traffic starts: a whole minute.")
    long startMillis;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "The run's small files.")
    Path out = Path.of("");

    @Option(names = "--scratch", paramLabel = "DIR", description = "Room for the audit: about 20 bytes a record.")
    Path scratch = Folders.TEMPORARY;

    @Mixin
    WorkloadOptions workload = new WorkloadOptions();
}
