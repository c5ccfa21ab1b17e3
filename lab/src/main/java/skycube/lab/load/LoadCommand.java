package skycube.lab.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.Subcommand;
import skycube.lab.client.Clients;
import skycube.lab.client.RunScheduleOptions;
import skycube.lab.client.Tasks;

@Command(name = "load", description = "Lab: send a site seeded, skewed, open-loop traffic, and keep the receipts.")
public final class LoadCommand implements Subcommand, Callable<Integer> {
    @Option(names = "--topology", required = true, paramLabel = "FILE")
    private Path topology = Path.of("");

    @Option(names = "--site", required = true, paramLabel = "NAME")
    private String site = "";

    @Option(names = "--seconds", description = "How long (default: ${DEFAULT-VALUE}).")
    private long seconds = 60;

    @Option(names = "--out", paramLabel = "DIR", description = "Where SITE.receipts.zst goes (default: here).")
    private Path out = Path.of(".");

    @Mixin
    private TrafficOptions traffic = new TrafficOptions();

    @Mixin
    private RunScheduleOptions schedule = new RunScheduleOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        long startMillis = schedule.startMillis();
        try (SiteLoadGenerator load = traffic.load(Clients.of(topology), site, out);
                var floods = new Tasks()) {
            schedule.faults().stream()
                    .filter(fault -> fault.hits(site, false))
                    .forEach(fault -> floods.start(() -> fault.inflict(load, startMillis)));
            load.start(startMillis, startMillis + 1000 * seconds).join();
            System.out.printf(
                    "saved %,d records, %,d a second, with %,d retries%n",
                    load.savedRecords(),
                    load.savedRecords() * 1000 / (System.currentTimeMillis() - startMillis),
                    load.retries());
        }
        Histogram millis = Receipt.latencies(ReceiptFile.read(out.resolve(site + ReceiptFile.SUFFIX)));
        System.out.printf(
                "receipts took %d ms at p50, %d at p99 and %d at most%n",
                millis.getValueAtPercentile(50), millis.getValueAtPercentile(99), millis.getMaxValue());
        return 0;
    }
}
