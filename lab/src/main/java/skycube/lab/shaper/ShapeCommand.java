package skycube.lab.shaper;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.Subcommand;
import skycube.app.topology.Address;
import skycube.lab.client.RunScheduleOptions;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;

@Command(
        name = "shape",
        description = "Lab: stand in for a wide-area link, and print its byte counts every second as CSV.")
public final class ShapeCommand implements Subcommand, Callable<Integer> {
    @Option(
            names = "--route",
            required = true,
            paramLabel = "LISTEN=TARGET",
            description = "Two addresses, each HOST:PORT. All routes share one bottleneck.")
    private Map<String, String> routes = new LinkedHashMap<>();

    @Option(names = "--mbit", description = "The usual capacity each way (default: ${DEFAULT-VALUE}).")
    private double megabits = 20;

    @Option(names = "--rtt-ms", description = "The round trip (default: ${DEFAULT-VALUE}).")
    private long roundTripMillis = 100;

    @Option(names = "--site", description = "The site whose faults apply (default: ${DEFAULT-VALUE}).")
    private String site = "link";

    @Option(names = "--seconds", description = "How long to run (default: until stopped).")
    private int seconds = Integer.MAX_VALUE;

    @Mixin
    private RunScheduleOptions schedule = new RunScheduleOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (var link = new Link(megabits, Duration.ofMillis(roundTripMillis));
                var faults = new Tasks()) {
            for (var route : routes.entrySet()) {
                link.route(
                        Address.parse(route.getKey()).resolve(),
                        Address.parse(route.getValue()).resolve());
            }
            schedule.faults().stream()
                    .filter(fault -> fault.hits(site, false))
                    .forEach(fault -> faults.start(() -> fault.inflict(link, schedule.startMillis())));
            System.out.println("second,capacity_share,bytes_up,bytes_down");
            for (long second = 0; second <= seconds; second++) {
                Wait.until(schedule.startMillis() + 1000 * second);
                System.out.println(second + "," + link.share() + "," + link.bytesUp() + "," + link.bytesDown());
            }
        }
        return 0;
    }
}
