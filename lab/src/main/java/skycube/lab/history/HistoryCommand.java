package skycube.lab.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.Subcommand;
import skycube.cube.Schema;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.NodeProcess;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.shaper.Link;
import skycube.sql.Plan;

/** Every answer of the hubs is compared with DuckDB's. One of the two sites is down while they are timed. */
@Command(
        name = "history",
        description = "Lab: make a month of finals, and time answers.NAME beside DuckDB over Parquet.")
public final class HistoryCommand implements Subcommand, Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofMinutes(30);
    private static final int READERS = 50;
    private static final String ALL = "SELECT count(*), sum(volume) FROM answers.traffic WHERE final";

    private static final String BILLING = """
            WITH steps AS (SELECT customer, step, sum(volume) * 8 / 300 AS rate FROM answers.traffic WHERE final GROUP BY customer, step)
            SELECT floor(list(rate ORDER BY rate DESC)[1 + %d * 288 // 20])::BIGINT AS billed, floor(max(rate))::BIGINT AS peak
            FROM steps GROUP BY customer ORDER BY customer""";

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "An empty folder. A month takes 5 GB.")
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

    private interface Work {
        void run() throws Exception;
    }

    @Override
    public Integer call() throws Exception {
        long to = Math.floorDiv(System.currentTimeMillis(), MonthOfFinals.MINUTE_MILLIS) * MonthOfFinals.MINUTE_MILLIS;
        var month = new MonthOfFinals(to - days * MonthOfFinals.DAY_MILLIS, days, customers, listedSites);
        Path topology = Files.createDirectories(out).resolve(Cluster.TOPOLOGY);
        TopologyBuilder.local(2).write(topology);
        var launcher = NodeLaunchSettings.ofThisBuild().withHeaps(256, hubHeapMegabytes);
        try (var parquet = new ParquetHistory(month, out.resolve("parquet"));
                var cluster = new Cluster(topology, launcher, out.resolve("data"), out.resolve("logs"))) {
            fill(cluster, month);
            NodeHttpClient east = cluster.clients().node("east");
            System.out.printf("%,d rows%n", parquet.ask(ALL).getFirst().getFirst());
            time("a start with those finals, until healthy", () -> start(cluster, "east"));
            time("archiving them", () -> awaitArchives(out.resolve("logs")));
            cluster.nodesOf("s1").forEach(NodeProcess::kill);
            compare(east, parquet, month);
            time("a restart, until healthy", () -> {
                cluster.node("east").kill();
                start(cluster, "east");
            });
            System.out.printf(
                    "bytes at rest: %,d; Parquet %,d%n",
                    bytesIn(cluster.node("east").data().resolve("store")), bytesIn(out.resolve("parquet")));
            if (listedSites == 2) {
                time("refilling the other hub", () -> {
                    start(cluster, "west");
                    Wait.until(
                            "west has copied all",
                            PATIENCE,
                            () -> hasLogged(out.resolve("logs"), "west", "no final answer left to copy"));
                });
                check(ALL, ask(cluster.clients().node("west"), ALL, month), parquet.ask(ALL));
            }
        }
        return 0;
    }

    /** Leaves both hubs stopped: east with the month, and west without a disk. */
    private static void fill(Cluster cluster, MonthOfFinals month) throws Exception {
        cluster.startOn(_ -> true, _ -> new Link(1_000, Duration.ofMillis(40)));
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

    private void compare(NodeHttpClient hub, ParquetHistory parquet, MonthOfFinals month) throws Exception {
        for (int run = 0; run < 3; run++) {
            compare("one customer by the minute", ofCustomer(run), hub, parquet, month);
            int first = 3 + run * READERS;
            time(READERS + " such readers at once", () -> {
                try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                    List<Callable<JsonNode>> readers = IntStream.range(first, first + READERS)
                            .<Callable<JsonNode>>mapToObj(reader -> () -> page(hub, ofCustomer(reader), month, ""))
                            .toList();
                    for (Future<JsonNode> reader : threads.invokeAll(readers)) {
                        reader.get();
                    }
                }
            });
            compare("a sum over all", ALL, hub, parquet, month);
            compare("95th-percentile billing", BILLING.formatted(days), hub, parquet, month);
            long start = month.from() + (100 + 300L * run) * MonthOfFinals.MINUTE_MILLIS;
            time("one old window", () -> hub.read("/v1/queries/traffic/windows/" + start));
        }
    }

    private static void compare(
            String what, String sql, NodeHttpClient hub, ParquetHistory parquet, MonthOfFinals month) throws Exception {
        long began = System.nanoTime();
        List<List<Long>> rows = ask(hub, sql, month);
        long between = System.nanoTime();
        List<List<Long>> truth = parquet.ask(sql);
        System.out.printf(
                "%s: %.2f s; Parquet %.2f s%n", what, (between - began) / 1e9, (System.nanoTime() - between) / 1e9);
        check(sql, rows, truth);
    }

    private static void check(String sql, List<List<Long>> rows, List<List<Long>> truth) {
        if (!rows.equals(truth)) {
            throw new IllegalStateException("the hub's answer is wrong: " + sql);
        }
    }

    private String ofCustomer(int number) {
        return "SELECT epoch_ms(window_start) AS time, volume FROM answers.traffic WHERE final AND customer = '%s' ORDER BY 1"
                .formatted(MonthOfFinals.customer(number * 31 % customers));
    }

    private static List<List<Long>> ask(NodeHttpClient hub, String sql, MonthOfFinals month)
            throws IOException, InterruptedException {
        var rows = new ArrayList<List<Long>>();
        for (JsonNode page = page(hub, sql, month, "");
                ;
                page = page(hub, sql, month, "&cursor=" + page.get("cursor").asText())) {
            page.get("rows")
                    .forEach(row ->
                            rows.add(row.valueStream().map(JsonNode::asLong).toList()));
            if (!page.hasNonNull("cursor")) {
                return rows;
            }
        }
    }

    private static JsonNode page(NodeHttpClient hub, String sql, MonthOfFinals month, String cursor)
            throws IOException, InterruptedException {
        String body =
                NodeHttpClient.JSON.writeValueAsString(Map.of("sql", sql, "from", month.from(), "to", month.to()));
        var reply = hub.send(hub.request("/v1/sql?limit=100000" + cursor)
                .timeout(PATIENCE)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body)));
        if (!reply.isOk()) {
            throw new IOException(sql + " has failed: " + reply.body());
        }
        return reply.body();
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

    private static void time(String what, Work work) throws Exception {
        long began = System.nanoTime();
        work.run();
        System.out.printf("%s: %.2f s%n", what, (System.nanoTime() - began) / 1e9);
    }
}
