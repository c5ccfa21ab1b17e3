package skycube.lab.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.Subcommand;
import skycube.cube.Schema;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.NodeProcess;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.load.TrafficOptions;
import skycube.lab.shaper.Link;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.QueryMixGenerator;
import skycube.sql.Plan;

/** Every answer of the hubs is compared with DuckDB's. One of the two sites is down while they are timed. */
@Command(
        name = "history",
        description = "Lab: make a month of finals, and time answers.NAME beside DuckDB over Parquet.")
public final class HistoryCommand implements Subcommand, Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofMinutes(30);

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description = "An empty folder, or one whose month is to be timed again. A month takes 5 GB.")
    private Path out = Path.of("");

    @Option(names = "--days", description = "(default: ${DEFAULT-VALUE})")
    private int days = 30;

    @Option(names = "--customers", description = "(default: ${DEFAULT-VALUE})")
    private int customers = 5_000;

    @Option(
            names = "--listed-sites",
            description =
                    "How many sites each final lists. Only with 2 is a lost disk timed (default: ${DEFAULT-VALUE}).")
    private int listedSites = 2;

    @Option(names = "--hub-heap-mb", description = "(default: ${DEFAULT-VALUE})")
    private int hubHeapMegabytes = 2_048;

    @Option(names = "--runs", description = "(default: ${DEFAULT-VALUE})")
    private int runs = 3;

    @Option(
            names = "--queries",
            description = "Standing queries of the usual mix, as the hub's other load (default: ${DEFAULT-VALUE}).")
    private int queries;

    @Option(names = "--rate", description = "Records a second for those queries (default: ${DEFAULT-VALUE}).")
    private int rate = 5_000;

    @Override
    public Integer call() throws Exception {
        Path described = Files.createDirectories(out).resolve("month.json");
        Path topology = out.resolve(Cluster.TOPOLOGY);
        boolean isNew = !Files.exists(described);
        long to = Math.floorDiv(System.currentTimeMillis(), MonthOfFinals.MINUTE_MILLIS) * MonthOfFinals.MINUTE_MILLIS;
        MonthOfFinals month = isNew
                ? new MonthOfFinals(to - days * MonthOfFinals.DAY_MILLIS, days, customers, listedSites)
                : NodeHttpClient.JSON.readValue(described.toFile(), MonthOfFinals.class);
        TopologyBuilder.local(2).write(topology); // An earlier run's ports may have been taken since.
        if (isNew) {
            ParquetHistory.write(month, out.resolve("parquet"));
        }
        var launcher = NodeLaunchSettings.ofThisBuild().withHeaps(512, hubHeapMegabytes);
        try (var parquet = new ParquetHistory(out.resolve("parquet"));
                var cluster = new Cluster(topology, launcher, out.resolve("data"), out.resolve("logs"))) {
            if (isNew) {
                fill(cluster, month);
                Stopwatch.print("a start with those finals, until healthy", () -> start(cluster, "east"));
                Stopwatch.print("archiving them", () -> awaitArchives(out.resolve("logs")));
                NodeHttpClient.JSON.writeValue(described.toFile(), month);
            } else {
                cluster.startOn(_ -> true, _ -> newLink());
                cluster.node("west").kill();
                cluster.awaitHealthy();
            }
            System.out.printf(
                    "%,d rows%n", parquet.ask(HistoryQuestions.ALL).getFirst().getFirst());
            measure(cluster, parquet, month);
            if (isNew && month.sites() == 2) {
                refill(cluster, parquet, month);
            }
        }
        return 0;
    }

    private void measure(Cluster cluster, ParquetHistory parquet, MonthOfFinals month) throws Exception {
        NodeHttpClient east = cluster.clients().node("east");
        var traffic = TrafficOptions.of(rate, Profile.DEFAULT.domains(), 1);
        RegisteredQuery.register(
                List.of(east),
                QueryMixGenerator.mix(
                        queries, traffic.profile(), cluster.clients().places()));
        cluster.nodesOf("s1").forEach(NodeProcess::kill);
        var questions = new HistoryQuestions(east, cluster.node("east"), parquet, month);
        try (var load = traffic.load(cluster.clients(), "s0", out)) {
            if (queries > 0) {
                load.start(System.currentTimeMillis(), Long.MAX_VALUE);
            }
            for (int run = 0; run < runs; run++) {
                questions.timeAll(run);
            }
            Stopwatch.print("a restart, until healthy", () -> {
                cluster.node("east").kill();
                start(cluster, "east");
            });
            questions.checkSum();
        }
        System.out.printf(
                "bytes at rest: %,d; Parquet %,d%n",
                bytesIn(cluster.node("east").data().resolve("store")), bytesIn(out.resolve("parquet")));
    }

    private void refill(Cluster cluster, ParquetHistory parquet, MonthOfFinals month) throws Exception {
        Stopwatch.print("refilling the other hub", () -> {
            start(cluster, "west");
            Wait.until(
                    "west has copied all",
                    PATIENCE,
                    () -> hasLogged(out.resolve("logs"), "west", "no final answer left to copy"));
        });
        NodeHttpClient west = cluster.clients().node("west");
        new HistoryQuestions(west, cluster.node("west"), parquet, month).checkSum();
    }

    private static Link newLink() {
        return new Link(1_000, Duration.ofMillis(40));
    }

    /** Leaves both hubs stopped: east with the month, and west without a disk. */
    private static void fill(Cluster cluster, MonthOfFinals month) throws Exception {
        cluster.startOn(_ -> true, _ -> newLink());
        cluster.awaitHealthy();
        var reply = cluster.clients()
                .node("east")
                .put("/v1/queries/traffic", Map.of("sql", MonthOfFinals.SQL, "window", "1m", "since", month.from()));
        if (!reply.isOk()) {
            throw new IOException("the query was refused: " + reply.body());
        }
        TopologyBuilder.HUBS.forEach(hub -> cluster.node(hub).stop());
        Files.move(cluster.node("west").data(), cluster.data().resolve("lost"));
        month.storeIn(cluster.node("east").data(), Plan.compile(Schema.CDN, MonthOfFinals.SQL));
    }

    private static void start(Cluster cluster, String hub) throws IOException, InterruptedException {
        cluster.node(hub).start();
        Wait.until(
                hub + " is healthy",
                PATIENCE,
                () -> cluster.clients().node(hub).role().isPresent());
    }

    private static void awaitArchives(Path logs) throws IOException, InterruptedException {
        Wait.until("east has archived all", PATIENCE, () -> hasLogged(logs, "east", "has archived the finals of"));
    }

    private static boolean hasLogged(Path logs, String node, String text) throws IOException {
        return Files.readString(logs.resolve(node + ".log")).contains(text);
    }

    private static long bytesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
