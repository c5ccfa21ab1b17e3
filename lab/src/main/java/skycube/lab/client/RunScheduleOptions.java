package skycube.lab.client;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** When a run starts and what goes wrong in it, as a picocli mixin. Every machine of a run is given the same. */
public final class RunScheduleOptions {
    @Option(
            names = "--start",
            paramLabel = "MILLIS",
            description = "When the run starts, since the epoch (default: now).")
    private long startMillis = Wait.next(1_000);

    @Option(names = "--fault", paramLabel = "FAULT", description = Fault.HELP)
    private List<String> faults = new ArrayList<>();

    public long startMillis() {
        return startMillis;
    }

    public List<Fault> faults() {
        return faults.stream().map(Fault::parse).toList();
    }
}
