package skycube.lab.bench;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import skycube.app.topology.Times;
import skycube.app.topology.Topology;
import skycube.cube.FileOperations;
import skycube.cube.Span;
import skycube.lab.audit.FinalsReader;
import skycube.lab.audit.Findings;
import skycube.lab.client.Clients;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.history.GeneratedHistory;

/** The part of a bench that {@code --age} adds: it writes the cluster's past, and checks that the nodes went on from it. */
final class AgedClusterSetup {
    private static final long MINUTE_MILLIS = 60_000;

    private final GeneratedHistory history;
    private final Path firstNode;
    private final long segments;
    private final long panes;
    private final long rollUpFiles;

    /** Fills the data folders in {@code out}, and gives the topology there the retention that the history needs. */
    AgedClusterSetup(TopologyBuilder blueprint, WorkloadOptions workload, Duration age, Path out) throws IOException {
        Path file = out.resolve(Cluster.TOPOLOGY);
        Topology topology = Topology.load(file);
        System.err.printf("Running the cluster through %s.%n", Times.durationText(age.toMillis()));
        long began = System.nanoTime();
        history = GeneratedHistory.write(
                topology,
                out.resolve("data"),
                age,
                Duration.ofMillis(workload.span(0).length()),
                workload.traffic(),
                workload.queries(Clients.of(file)));
        System.err.printf(
                "That took %d s.%n", Duration.ofNanos(System.nanoTime() - began).toSeconds());
        blueprint.root().withObject("retention").put("records", Times.durationText(history.recordsMillis()));
        blueprint.write(file);
        firstNode = out.resolve("data")
                .resolve(topology.sites().getFirst().nodes().getFirst().name());
        segments = count("log/records", "");
        panes = count("panes", "views-");
        rollUpFiles = count("panes", "standing-");
    }

    /** The start that the history was made for, unless that has passed. */
    long startMillis() {
        return Math.max(history.startMillis(), WorkloadOptions.nextStartMillis());
    }

    /** Call it after the run. It is a violation if a hub lacks a final of the past, or if nothing expired or was rolled up. */
    void check(Clients clients, Span run, Findings findings) throws IOException, InterruptedException {
        List<RegisteredQuery> queries = RegisteredQuery.list(clients.hubs().getFirst());
        var finals = new FinalsReader(clients.hubs(), Duration.ofMinutes(1), findings);
        for (long from : List.of(
                history.beganMillis(),
                history.expiring().start(),
                history.rollingUp().start(),
                run.start() - 10 * MINUTE_MILLIS)) {
            finals.require(queries, new Span(from, from + 10 * MINUTE_MILLIS));
        }
        long expired = history.expiring().start();
        for (String site : clients.siteNames()) {
            NodeHttpClient node = clients.nodesOf(site).getFirst();
            if (node.get("/v1/records?from=" + expired + "&to=" + (expired + 1)).status() != 410) {
                findings.violation("not-aged", site + " still has its records of " + expired);
            }
        }
        if (count("panes", "standing-" + history.rollingUp().start()) == 0 && run.length() >= MINUTE_MILLIS) {
            findings.violation("not-aged", "the minute " + history.rollingUp().start() + " has not joined the roll-up");
        }
    }

    void print(PrintStream out, Span run) {
        RunStatistics.line(out, "age at the start, hours", (run.start() - history.beganMillis()) / 3.6e6);
        RunStatistics.line(out, "  retention of records, hours", history.recordsMillis() / 3.6e6);
        RunStatistics.line(out, "  segments at a node", segments);
        RunStatistics.line(out, "  panes at a node", panes);
        RunStatistics.line(out, "  roll-up files at a node", rollUpFiles);
        long missedMillis = run.start() - history.startMillis();
        RunStatistics.line(
                out,
                "  s of roll-up and expiry at the full rate",
                Math.clamp(history.expiring().length() - missedMillis, 0, run.length()) / 1e3);
    }

    private long count(String folder, String prefix) throws IOException {
        return FileOperations.list(firstNode.resolve(folder)).stream()
                .filter(file -> file.toFile().getName().startsWith(prefix))
                .count();
    }
}
