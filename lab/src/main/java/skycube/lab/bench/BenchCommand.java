package skycube.lab.bench;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.topology.Times;
import skycube.app.topology.Topology;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.lab.audit.Audit;
import skycube.lab.audit.BaselineBytesEstimator;
import skycube.lab.audit.Findings;
import skycube.lab.audit.RawRecords;
import skycube.lab.client.Clients;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Tasks;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.CorePinning;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.TopologyBuilder;

@Command(
        name = "bench",
        description =
                "Lab: run a cluster on this machine, audit its answers, and print bytes, freshness, CPU and memory.")
public final class BenchCommand implements Subcommand, Callable<Integer> {
    private static final int USUAL_HUB_CORES = 8;

    @Option(names = "--sites", description = "Default: ${DEFAULT-VALUE}.")
    private int sites = 3;

    @Option(names = "--project", paramLabel = "DIR", description = "Run the nodes of another checkout.")
    private @Nullable Path project;

    @Option(names = "--out", paramLabel = "DIR", description = "A new folder for logs, seconds.csv and seconds.svg.")
    private @Nullable Path named;

    @Option(
            names = "--peer",
            paramLabel = "PROGRAM",
            description = "Afterwards run this, such as lab/flink/run, on a file of the first site's records.")
    private @Nullable Path peer;

    @Option(
            names = "--age",
            paramLabel = "DURATION",
            description = "Start from a cluster that has already run for this long, such as 3d.")
    private @Nullable String age;

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            description = "Keep records, roll-ups and finals for this long, such as 8m. Narrow --audit to fit.")
    private @Nullable String retention;

    @Option(
            names = "--hub-cores",
            paramLabel = "N",
            description = "Pin each hub to this many cores of its own, or 0 not to."
                    + " The default is 8 with --light on 32 cores or more, and otherwise 0.")
    private @Nullable Integer hubCores;

    @Mixin
    private WorkloadOptions workload = new WorkloadOptions();

    private final Findings findings = new Findings();
    private final MachineTimeMeters timeSpent = new MachineTimeMeters(workload);

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        Path out = Folders.fresh(named, "skycube-bench");
        TopologyBuilder blueprint =
                workload.isLight() ? TopologyBuilder.localForLightSites(sites) : TopologyBuilder.local(sites);
        if (retention != null) {
            for (String kept : List.of("records", "minutes", "hours", "finals")) {
                blueprint.root().withObject("retention").put(kept, retention);
            }
        }
        Topology topology = blueprint.write(out.resolve(Cluster.TOPOLOGY));
        workload.faults(topology);
        CorePinning cores = CorePinning.of(topology.layout().hubs(), coresPerHub());
        cores.pinThisProcess();
        workload.runOnOneMachine(cores);
        NodeLaunchSettings launcher =
                workload.sized(project == null ? NodeLaunchSettings.ofThisBuild() : NodeLaunchSettings.of(project));
        try (var cluster =
                new Cluster(out.resolve(Cluster.TOPOLOGY), launcher, out.resolve("data"), out.resolve("logs"))) {
            cluster.pin(cores);
            AgedClusterSetup aged = age == null ? null : new AgedClusterSetup(blueprint, workload, parseAge(age), out);
            long startMillis = run(cluster, cores, aged, out);
            if (aged != null) {
                aged.check(cluster.clients(), workload.span(startMillis), findings);
                aged.print(System.out, workload.span(startMillis));
            }
            var figures = new RunStatistics(topology, workload, startMillis, out, findings);
            figures.print(System.out);
            timeSpent.print(System.out);
            figures.writeSeconds(out);
            if (workload.isLight()) {
                workload.auditLightSites(cluster.clients(), startMillis, out, out, findings);
            } else {
                auditAndCompare(cluster.clients(), startMillis, figures, out);
            }
        } finally {
            Folders.delete(out.resolve("data"));
        }
        return findings.print(System.out);
    }

    private int coresPerHub() {
        boolean hasRoom = Runtime.getRuntime().availableProcessors() >= 4 * USUAL_HUB_CORES;
        return hubCores != null ? hubCores : workload.isLight() && hasRoom ? USUAL_HUB_CORES : 0;
    }

    private Duration parseAge(String text) {
        if (workload.isLight() || project != null) {
            throw new CommandFailure(
                    "--age writes this version's data folders, so it goes with neither --light nor --project");
        }
        try {
            return Duration.ofMillis(Times.duration(text));
        } catch (IllegalArgumentException e) {
            throw new CommandFailure("--age: " + e.getMessage());
        }
    }

    /** Returns when the traffic started. */
    private long run(Cluster cluster, CorePinning cores, @Nullable AgedClusterSetup aged, Path out)
            throws IOException, InterruptedException {
        try (var share = new MachineBenchRunner(cluster, workload, out)) {
            share.start(_ -> true);
            if (workload.isLight()) {
                System.out.printf("%,d of %,d light sites are twins.%n", sites - share.originals(), sites);
            }
            try (var observer = new QueryObserver(cluster.clients(), workload, out)) {
                long startMillis = aged == null ? WorkloadOptions.nextStartMillis() : aged.startMillis();
                System.err.printf("Traffic starts at %s. Files go to %s.%n", Instant.ofEpochMilli(startMillis), out);
                try (var tasks = new Tasks()) {
                    tasks.start(() -> share.run(startMillis));
                    tasks.start(() -> observer.awaitEnd(startMillis, findings));
                    timeSpent.start(cluster, startMillis, cores.lab().size(), tasks);
                    tasks.join();
                }
                share.stopMeters();
                cluster.crashes().forEach(crash -> findings.violation("crash", crash));
                return startMillis;
            }
        }
    }

    private void auditAndCompare(Clients clients, long startMillis, RunStatistics figures, Path out)
            throws IOException, SQLException, InterruptedException {
        List<RegisteredQuery> queries = RegisteredQuery.list(clients.hubs().getFirst());
        new Audit(
                        clients,
                        workload.followed(clients, queries),
                        workload.auditedSpan(startMillis),
                        Duration.ZERO,
                        out,
                        findings)
                .whole(out);
        printPlain(clients, queries, workload.steadySpan(startMillis), figures, out);
        if (peer != null) {
            runPeer(peer, clients, workload.span(startMillis), out.resolve("data/records.ndjson"));
        }
    }

    private static void runPeer(Path program, Clients clients, Span span, Path file)
            throws IOException, InterruptedException {
        NodeHttpClient node = clients.nodesOf(clients.siteNames().getFirst()).getFirst();
        try (InputStream records = node.open("/v1/records?from=" + span.start() + "&to=" + span.end())) {
            Files.copy(records, file);
        }
        if (new ProcessBuilder(program.toString(), file.toString())
                        .inheritIO()
                        .start()
                        .waitFor()
                != 0) {
            throw new CommandFailure(program + " failed");
        }
    }

    /** From the first site's records in the middle slice of the run. */
    private static void printPlain(
            Clients clients, List<RegisteredQuery> queries, Span span, RunStatistics figures, Path scratch)
            throws IOException, SQLException, InterruptedException {
        long sliceMillis = Span.sliceOf(span.start() + span.length() / 2);
        SiteLocation place = clients.places().getFirst();
        try (var truth = new RawRecords(clients.topology().schema(), scratch)) {
            truth.fetch(place, clients.nodesOf(place.site()), new Span(sliceMillis, sliceMillis + Span.SLICE_MILLIS));
            double kilobytes = BaselineBytesEstimator.bytes(truth, queries) / 1e3 * (60_000 / Span.SLICE_MILLIS);
            RunStatistics.line(System.out, "plain partials kB per site-minute", kilobytes);
            RunStatistics.line(System.out, "saving over plain partials", kilobytes / figures.kilobytesPerSiteMinute());
        }
    }
}
