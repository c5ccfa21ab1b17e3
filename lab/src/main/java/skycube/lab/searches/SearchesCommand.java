package skycube.lab.searches;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.Subcommand;
import skycube.cube.Span;
import skycube.lab.audit.ParquetRecords;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.CorePinning;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.load.Receipt;
import skycube.lab.load.ReceiptFile;
import skycube.lab.load.SiteLoadGenerator;
import skycube.lab.load.TrafficOptions;
import skycube.lab.shaper.Link;
import skycube.lab.traffic.Domains;
import skycube.lab.traffic.QueryMixGenerator;

/**
 * It uses only the public interface, so it times any release. The standing queries are registered after the records have been saved,
 * so they have no panes for those, as for any old time. Each answer is compared with DuckDB's.
 */
@Command(name = "searches", description = "Lab: time questions about stored records, beside DuckDB over Parquet.")
public final class SearchesCommand implements Subcommand, Callable<Integer> {
    private static final String SITE = "s0";
    private static final Duration PATIENCE = Duration.ofMinutes(20);

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description = "A new folder, or that of an earlier run.")
    private Path out = Path.of("");

    @Option(names = "--project", paramLabel = "DIR", description = "Run the nodes of another checkout.")
    private @Nullable Path project;

    @Option(names = "--minutes", description = "Of records to search (default: ${DEFAULT-VALUE}).")
    private int minutes = 10;

    @Option(names = "--queries", description = "Standing ones (default: ${DEFAULT-VALUE}).")
    private int queries = 400;

    @Option(names = "--only", paramLabel = "REGEX", description = "The names of the searches to time.")
    private String only = ".*";

    @Option(names = "--runs", description = "Of each search (default: ${DEFAULT-VALUE}).")
    private int runs = 4;

    @Option(
            names = "--node-cores",
            description = "Give each site node so many cores of its own, and DuckDB as many threads.")
    private int nodeCores;

    @Option(
            names = "--peak",
            paramLabel = "SECONDS",
            description = "Then send records for so long, with searches and without.")
    private int peakSeconds;

    @Mixin
    private TrafficOptions traffic = new TrafficOptions();

    private int wrongAnswers;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        Path topology = Files.createDirectories(out).resolve(Cluster.TOPOLOGY);
        if (Files.notExists(topology)) {
            TopologyBuilder.local(1).write(topology);
        }
        var launcher = project == null ? NodeLaunchSettings.ofThisBuild() : NodeLaunchSettings.of(project);
        int threads =
                Math.min(4, nodeCores > 0 ? nodeCores : Runtime.getRuntime().availableProcessors());
        try (var cluster = new Cluster(
                        topology, launcher.withHeaps(2_048, 2_048), out.resolve("data"), out.resolve("logs"));
                var parquet = new ParquetRecords(out.resolve("records.parquet"), threads)) {
            cluster.pin(CorePinning.of(
                    cluster.clients().nodesOf(SITE).stream()
                            .map(NodeHttpClient::name)
                            .toList(),
                    nodeCores));
            cluster.startOn(_ -> true, _ -> new Link(20, Duration.ofMillis(40)));
            cluster.awaitHealthy();
            List<Search> searches = Search.about(pastOf(cluster, parquet), new Domains(traffic.profile())).stream()
                    .filter(search -> search.name().matches(only))
                    .toList();
            List<NodeHttpClient> hubs = cluster.clients().hubs();
            RegisteredQuery standing = RegisteredQuery.register(
                            hubs,
                            QueryMixGenerator.mix(
                                    queries,
                                    traffic.profile(),
                                    cluster.clients().places()))
                    .getFirst();
            NodeHttpClient leader = cluster.clients().node(cluster.leaderOf(SITE));
            System.out.println("Seconds for each run. A hub is asked once, since it stores its answer.");
            for (Search search : searches) {
                System.out.printf(
                        "%-17s site%s | hub%s | DuckDB%s%n",
                        search.name(),
                        time(search, leader, runs, parquet),
                        time(search, hubs.getFirst(), 1, parquet),
                        time(search, parquet));
            }
            for (int phase = 0; phase < 4 && peakSeconds > 0; phase++) {
                peak(cluster, standing, phase % 2 == 0 ? searches : List.of());
            }
        }
        System.out.println("wrong answers " + wrongAnswers);
        return wrongAnswers == 0 ? 0 : 1;
    }

    /** The span of the records to search. They are saved, exported and sorted unless an earlier run has done that. */
    private Span pastOf(Cluster cluster, ParquetRecords parquet)
            throws IOException, SQLException, InterruptedException {
        Path noted = out.resolve("first-minute");
        boolean isNew = Files.notExists(noted);
        long start = isNew ? Wait.next(60_000) : Long.parseLong(Files.readString(noted));
        var past = new Span(start, start + minutes * 60_000L);
        if (isNew) {
            // The newest file is never sorted, so more records follow.
            try (SiteLoadGenerator load = traffic.load(cluster.clients(), SITE, out)) {
                load.start(past.start(), past.end() + 20_000).join();
            }
            parquet.write(cluster.clients(), past);
            Wait.until("the nodes to sort their files", PATIENCE, this::areFilesAtRest);
            Files.writeString(noted, Long.toString(start));
        }
        System.out.println(parquet.rows("SELECT count(*) AS records FROM requests", past));
        return past;
    }

    private boolean areFilesAtRest() throws IOException {
        return Folders.find(out.resolve("data"), "").stream()
                .filter(file -> file.toString().contains("/log/records/"))
                .allMatch(file -> file.toFile().lastModified() < System.currentTimeMillis() - 40_000);
    }

    private String time(Search search, NodeHttpClient node, int runs, ParquetRecords parquet)
            throws IOException, SQLException, InterruptedException {
        var times = new StringBuilder();
        for (int run = 0; run < runs; run++) {
            long began = System.nanoTime();
            NodeHttpClient.Reply reply = search.ask(node);
            times.append(secondsSince(began));
            if (!reply.isOk()
                    || !reply.body().path("missing").isEmpty()
                    || !reply.body().path("exact").asBoolean()) {
                return times + " (no exact answer: " + reply.status() + ")";
            }
            parquet.difference(search.sql(), search.span(), reply.body().get("rows"))
                    .ifPresent(difference -> {
                        wrongAnswers++;
                        System.out.println(search.name() + " is wrong at " + node.name() + ": " + difference);
                    });
        }
        return times.toString();
    }

    private String time(Search search, ParquetRecords parquet) throws SQLException {
        var times = new StringBuilder();
        for (int run = 0; run < runs; run++) {
            long began = System.nanoTime();
            var _ = parquet.rows(search.sql(), search.span());
            times.append(secondsSince(began));
        }
        return times.toString();
    }

    /** Sends records while each site node is asked those searches without a pause, and times receipts and a standing query. */
    private void peak(Cluster cluster, RegisteredQuery standing, List<Search> searches)
            throws IOException, InterruptedException {
        long end = System.currentTimeMillis() + 1_000L * peakSeconds;
        var firstShownAt = new TreeMap<Long, Long>();
        var answered = new LongAdder();
        Path folder = Files.createTempDirectory(out, "peak");
        NodeHttpClient hub = cluster.clients().hubs().getFirst();
        try (SiteLoadGenerator load = traffic.load(cluster.clients(), SITE, folder);
                var tasks = new Tasks()) {
            load.start(System.currentTimeMillis(), end);
            for (NodeHttpClient node : cluster.clients().nodesOf(SITE)) {
                tasks.start(() -> {
                    for (int next = 0; !searches.isEmpty() && System.currentTimeMillis() < end; next++) {
                        answered.add(
                                searches.get(next % searches.size()).ask(node).isOk() ? 1 : 0);
                    }
                });
            }
            for (long now; (now = System.currentTimeMillis()) < end; Thread.sleep(100)) {
                JsonNode answer = hub.get(standing.path(now - now % standing.slideMillis(), 0))
                        .body();
                firstShownAt.putIfAbsent(
                        answer.path("sites").path(SITE).path("through").asLong(), System.currentTimeMillis());
            }
            load.join();
            tasks.join();
        }
        List<Receipt> receipts = ReceiptFile.read(folder.resolve(SITE + ReceiptFile.SUFFIX));
        Histogram latencies = Receipt.latencies(receipts);
        long stalest = receipts.stream()
                .mapToLong(receipt -> firstShownAt.tailMap(receipt.position()).values().stream()
                                .findFirst()
                                .orElse(end)
                        - receipt.savedMillis())
                .max()
                .orElseThrow();
        System.out.printf(
                "peak with %d searches: receipts p50 %d ms, p99 %d ms, max %d ms; stalest answer %d ms%n",
                answered.sum(),
                latencies.getValueAtPercentile(50),
                latencies.getValueAtPercentile(99),
                latencies.getMaxValue(),
                stalest);
    }

    private static String secondsSince(long beganNanos) {
        return String.format(Locale.ROOT, " %.3f", (System.nanoTime() - beganNanos) / 1e9);
    }
}
