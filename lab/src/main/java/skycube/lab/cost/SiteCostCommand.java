package skycube.lab.cost;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.Subcommand;
import skycube.cube.Span;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Tasks;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.NodeProcess;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.shaper.Link;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Query;
import skycube.lab.traffic.QueryMixGenerator;

@Command(name = "site-cost", description = "Lab: measure the CPU that a record costs the three nodes of one warm site.")
public final class SiteCostCommand implements Subcommand, Callable<Integer> {
    private static final String SITE = "s0";
    /** A phase is measured only once its producers have connected and found their pace. */
    private static final Duration SETTLING = Duration.ofSeconds(2);

    /** Producers that fall silent hold the seals for 15 s, and followers total all records until those have caught up. */
    private static final Duration SETTLING_AFTER_SILENCE = Duration.ofSeconds(22);

    @Option(names = "--project", paramLabel = "DIR", description = "Run the nodes of another checkout.")
    private @Nullable Path project;

    @Option(names = "--out", paramLabel = "DIR", description = "A new folder for the logs.")
    private @Nullable Path named;

    @Option(names = "--rate", description = "Records a second. Default: ${DEFAULT-VALUE}.")
    private int rate = 200_000;

    @Option(names = "--queries", description = "Of the operators' mix. Default: ${DEFAULT-VALUE}.")
    private int queries = 3;

    @Option(names = "--customers", description = "More queries, each with a filter on a domain of its own.")
    private int customers;

    @Option(names = "--short-lines", description = "Lines of about 120 bytes, not 500.")
    private boolean hasShortLines;

    @Option(names = "--http", description = "Plain HTTP, not HTTPS.")
    private boolean isPlain;

    @Option(
            names = "--warm-up",
            description = "Seconds of all phases together that are not measured. Default: ${DEFAULT-VALUE}.")
    private int warmUpSeconds = 120;

    @Option(names = "--seconds", description = "For which each phase is measured. Default: ${DEFAULT-VALUE}.")
    private int seconds = 60;

    @Option(
            names = "--ship",
            split = ",",
            paramLabel = "FORMAT",
            description = "Then time a shipper on one core, with a log of each of those stock formats.")
    private List<String> shippedFormats = List.of();

    @Option(names = "--ship-lines", description = "In each log. Default: ${DEFAULT-VALUE}.")
    private int shippedLines = 5_000_000;

    @Option(
            names = "--shipper-core",
            description = "The core that the shipper is pinned to. Default: ${DEFAULT-VALUE}.")
    private int shipperCore;

    @Parameters(
            paramLabel = "PHASE",
            description =
                    "A number of producers. Add ,leader if they are to follow the leader, and then ,binary ,array ,otlp or a stock log format such as ,nginx. Default: 4 40.")
    private List<String> phaseNames = List.of("4", "40");

    private final LongAdder saved = new LongAdder();
    private int lastProducers;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<SendingPhase> phases = phaseNames.stream().map(SendingPhase::parse).toList();
        System.setProperty("http.maxConnections", "10000"); // Each producer keeps its connection.
        Path out = Folders.fresh(named, "skycube-site-cost");
        try (Cluster cluster = newCluster(out)) {
            long startMillis = System.currentTimeMillis();
            start(cluster);
            var pool = new RecordPool(!hasShortLines);
            for (SendingPhase phase : phases) {
                System.out.println("warm-up " + measure(cluster, pool, phase, warmUpSeconds / phases.size()));
            }
            for (SendingPhase phase : phases) {
                System.out.println("phase " + measure(cluster, pool, phase, seconds));
            }
            var shipper = new ShipperRun(launcher(), cluster.clients().ingestAt(SITE), out, shipperCore);
            for (String format : shippedFormats) {
                System.out.printf(
                        "ship %s: %d lines/s%n",
                        format, shipper.linesPerSecond(format, shippedLines, pool.from(saved.sum())));
                saved.add(shippedLines);
            }
            int exitCode = checkCount(cluster, startMillis);
            cluster.nodesOf(SITE)
                    .forEach(NodeProcess::stop); // A JVM that is killed writes no recording for bin/train-site.
            return exitCode;
        } finally {
            Folders.delete(out.resolve("data"));
        }
    }

    private Cluster newCluster(Path out) throws IOException {
        TopologyBuilder blueprint = TopologyBuilder.local(1);
        blueprint.root().put("https", !isPlain);
        blueprint.write(out.resolve(Cluster.TOPOLOGY));
        return new Cluster(
                out.resolve(Cluster.TOPOLOGY),
                launcher().withHeaps(2_048, 4_096),
                out.resolve("data"),
                out.resolve("logs"));
    }

    private NodeLaunchSettings launcher() {
        return project == null ? NodeLaunchSettings.ofThisBuild() : NodeLaunchSettings.of(project);
    }

    private void start(Cluster cluster) throws IOException, InterruptedException {
        long startMillis = System.currentTimeMillis();
        cluster.startOn(_ -> true, _ -> new Link(20, Duration.ofMillis(40)));
        cluster.awaitHealthy();
        System.out.printf(
                Locale.ROOT,
                "started in %.1f s, with %.1f CPU-s at the site%n",
                (System.currentTimeMillis() - startMillis) / 1e3,
                cpuMillis(cluster) / 1e3);
        List<Query> mix = QueryMixGenerator.mix(
                queries, Profile.DEFAULT, cluster.clients().places());
        RegisteredQuery.register(
                cluster.clients().hubs(),
                Stream.concat(mix.stream(), QueryMixGenerator.oneForEachCustomer(customers, Profile.DEFAULT).stream())
                        .toList());
    }

    private String measure(Cluster cluster, RecordPool pool, SendingPhase phase, int forSeconds)
            throws IOException, InterruptedException {
        var shared = new PacedProducer.Shared(
                phase, cluster.clients().ingestAt(SITE), pool, rate, saved, new ConcurrentLinkedQueue<>());
        Duration settling = phase.producers() < lastProducers ? SETTLING_AFTER_SILENCE : SETTLING;
        lastProducers = phase.producers();
        long endMillis =
                System.currentTimeMillis() + settling.plusSeconds(forSeconds).toMillis();
        try (var tasks = new Tasks()) {
            for (int index = 0; index < phase.producers(); index++) {
                var producer = new PacedProducer(shared, index);
                tasks.start(() -> producer.sendUntil(endMillis));
            }
            Thread.sleep(settling);
            long cpuBefore = cpuMillis(cluster);
            long savedBefore = saved.sum();
            Thread.sleep(Duration.ofSeconds(forSeconds));
            long records = Math.max(1, saved.sum() - savedBefore);
            long nanos = 1_000_000 * (cpuMillis(cluster) - cpuBefore) / records;
            tasks.join();
            return "%s: %d ns a record at %d records/s; %s"
                    .formatted(
                            phase.name(),
                            nanos,
                            records / Math.max(1, forSeconds),
                            describeReceipts(shared.receiptNanos()));
        }
    }

    private static String describeReceipts(Collection<Long> nanos) {
        long[] millis = nanos.stream().mapToLong(NANOSECONDS::toMillis).sorted().toArray();
        return "receipts p50 %d ms, p99 %d ms, max %d ms"
                .formatted(millis[millis.length / 2], millis[(int) (millis.length * 0.99)], millis[millis.length - 1]);
    }

    private static long cpuMillis(Cluster cluster) {
        return cluster.nodesOf(SITE).stream().mapToLong(NodeProcess::cpuMillis).sum();
    }

    /** Returns the exit code: 0 if the site counts exactly the records that have receipts. */
    private int checkCount(Cluster cluster, long startMillis) throws IOException, InterruptedException {
        NodeHttpClient leader = cluster.clients().node(cluster.leaderOf(SITE));
        String query = NodeHttpClient.JSON
                .createObjectNode()
                .put("sql", "SELECT count(*) AS n FROM requests")
                .put("from", Span.sliceOf(startMillis))
                .put("to", Span.sliceOf(System.currentTimeMillis()) + 2 * Span.SLICE_MILLIS)
                .toString();
        JsonNode answer = leader.send(leader.request("/v1/sql").POST(HttpRequest.BodyPublishers.ofString(query)))
                .body();
        long counted = answer.path("rows").path(0).path("n").asLong();
        System.out.println(saved.sum() + " records have receipts, and the site counts " + counted);
        return counted == saved.sum() ? 0 : 1;
    }
}
