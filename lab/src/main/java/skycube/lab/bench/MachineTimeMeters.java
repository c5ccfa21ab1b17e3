package skycube.lab.bench;

import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import skycube.cube.Span;
import skycube.lab.client.Fault;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;

/** Measures where this machine's hubs and the lab itself spend their time, and how long a killed hub takes to be healthy. */
final class MachineTimeMeters {
    private final WorkloadOptions workload;
    private final Map<String, String> linesBySubject = new ConcurrentSkipListMap<>();

    MachineTimeMeters(WorkloadOptions workload) {
        this.workload = workload;
    }

    /** Call it once the hubs have been started. The tasks end by themselves, at the latest when the run has settled. */
    void start(Cluster cluster, long startMillis, int labCores, Tasks tasks) {
        Span steady = workload.steadySpan(startMillis);
        tasks.start(() -> linesBySubject.put("lab", LabLoadMeter.measure(steady, labCores)));
        for (NodeHttpClient hub : cluster.clients().hubs()) {
            if (cluster.nodesOf(hub.name()).isEmpty()) {
                continue;
            }
            tasks.start(
                    () -> linesBySubject.put(hub.name(), HubTimeMeter.measure(cluster.node(hub.name()), hub, steady)));
            for (Fault fault : workload.faults(cluster.clients().topology())) {
                if (fault.kind() == Fault.Kind.KILL && fault.hits(hub.name(), true)) {
                    long restartMillis = fault.atMillis() + fault.forMillis();
                    tasks.start(() -> linesBySubject.put(
                            "%s %09d".formatted(hub.name(), restartMillis),
                            timeRestart(hub, startMillis, restartMillis)));
                }
            }
        }
    }

    void print(PrintStream out) {
        linesBySubject.values().forEach(out::print);
    }

    /** @param restartMillis counts from the start of the run */
    private String timeRestart(NodeHttpClient hub, long startMillis, long restartMillis) throws InterruptedException {
        Wait.until(startMillis + restartMillis);
        Duration patience = workload.settling().plusMillis(workload.span(0).length() - restartMillis);
        String outcome = "healthy";
        try {
            Wait.until(hub + " to be healthy", patience, () -> hub.role().isPresent());
        } catch (IOException inVain) {
            outcome = "still not healthy";
        }
        return "%s was %s %.1f s after its restart at second %d.%n"
                .formatted(
                        hub.name(),
                        outcome,
                        (System.currentTimeMillis() - startMillis - restartMillis) / 1e3,
                        restartMillis / 1000);
    }
}
