package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.cluster.TokenClients.addToken;
import static skycube.lab.cluster.TokenClients.as;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.Ports;
import skycube.testing.UsesProcesses;

/** Four tokens send random requests to real hubs. The properties {@code requests.seed} and {@code requests.count} choose another run, or a longer one. */
@UsesProcesses
class RandomRequestsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final long SEED = Long.getLong("requests.seed", 1);
    private static final int REQUESTS_OF_EACH = Integer.getInteger("requests.count", 300);

    private static final List<String> TOKENS = List.of(
            "shop --where domain='a.shop' --max-queries 2", "bank --where status=200", "ada", "eve --role read");

    private final Queue<String> pages = new ConcurrentLinkedQueue<>();
    private int sequence;

    @Test
    void noNodeStopsNothingThrowsAndTheOperatorsRuleStillPages(@TempDir Path folder) throws Exception {
        HttpServer alertmanager = startAlertmanager();
        TopologyBuilder blueprint = TopologyBuilder.local(1);
        blueprint
                .root()
                .putArray("alertmanagers")
                .add("http://127.0.0.1:" + alertmanager.getAddress().getPort());
        var clients = new ArrayList<RandomClient>();
        try (Cluster cluster = Cluster.start(blueprint, folder)) {
            List<NodeHttpClient> hubs =
                    Stream.of("east", "west").map(cluster.clients()::node).toList();
            NodeHttpClient producer = cluster.clients().ingestAt("s0").getFirst();
            addOperatorsQueries(hubs.getFirst());
            for (String words : TOKENS) {
                String token = addToken(folder.resolve(Cluster.TOPOLOGY), hubs.getFirst(), words)
                        .token();
                clients.add(new RandomClient(
                        SEED * TOKENS.size() + clients.size(),
                        words.split(" ", 2)[0],
                        hubs.stream().map(hub -> as(token, hub)).toList()));
            }

            List<FutureTask<Boolean>> runs =
                    clients.stream().map(RandomRequestsTest::start).toList();
            while (!runs.stream().allMatch(FutureTask::isDone)) {
                save(producer, 200);
                Thread.sleep(200);
            }

            assertThat(cluster.crashes()).isEmpty();
            for (FutureTask<Boolean> run : runs) {
                run.get();
            }
            Wait.until(
                    "the rule pages",
                    PATIENCE,
                    () -> save(producer, 500) && pages.stream().anyMatch(page -> page.contains("\"outage\"")));
            assertThat(successesOf(clients))
                    .containsKeys("edit", "window", "stream", "board", "question")
                    .doesNotContainEntry("edit", 0)
                    .doesNotContainEntry("stream", 0);
            for (NodeHttpClient hub : hubs) {
                checkMetrics(hub);
            }
            assertThat(cluster.crashes()).isEmpty();
        } finally {
            clients.forEach(RandomClient::close);
            alertmanager.stop(0);
        }
    }

    private static void addOperatorsQueries(NodeHttpClient hub) throws Exception {
        String usage = "SELECT domain, status, count(*) AS n FROM requests GROUP BY ALL";
        String outage =
                "SELECT domain, sum(n) AS n FROM answers.usage WHERE status = 500 AND window_end = now() GROUP BY domain";
        for (var query : List.of(
                Map.entry("usage", Map.of("sql", usage, "window", "5s", "shared", true)),
                Map.entry("outage", Map.of("sql", outage, "window", "5s", "alert", Map.of())))) {
            Wait.until(
                    "the query is added",
                    PATIENCE,
                    () -> hub.put("/v1/queries/" + query.getKey(), query.getValue())
                            .isOk());
        }
    }

    private static void checkMetrics(NodeHttpClient hub) throws Exception {
        Wait.until(
                "the operator's scrape names the queries",
                PATIENCE,
                () -> metricsOf(hub).contains("\"usage\""));
        assertThat(metricsOf(as("none", hub)))
                .doesNotContain("usage\"", "outage")
                .containsPattern("failures_total.*} 0")
                .doesNotContainPattern("skycube_hub_failures_total.*} [1-9]");
    }

    private static String metricsOf(NodeHttpClient hub) throws IOException, InterruptedException {
        try (var text = hub.open("/metrics")) {
            return new String(text.readAllBytes(), UTF_8);
        }
    }

    private static Map<String, Integer> successesOf(List<RandomClient> clients) {
        var all = new TreeMap<String, Integer>();
        clients.forEach(client -> client.successes().forEach((kind, count) -> all.merge(kind, count, Integer::sum)));
        System.out.println("Requests that succeeded: " + all);
        return all;
    }

    private static FutureTask<Boolean> start(RandomClient client) {
        var run = new FutureTask<>(() -> {
            for (int sent = 0; sent < REQUESTS_OF_EACH; sent++) {
                client.sendOne();
            }
            return true;
        });
        Thread.ofPlatform().daemon().start(run);
        return run;
    }

    private boolean save(NodeHttpClient producer, int status) throws IOException, InterruptedException {
        String lines = Stream.of("a.shop", "b.bank", "c.news")
                .map(domain ->
                        "{\"ts\":%d,\"domain\":\"%s\",\"path\":\"/%d\",\"status\":%d,\"bytes\":1,\"latency_us\":1}\n"
                                .formatted(System.currentTimeMillis(), domain, sequence % 3, status))
                .collect(Collectors.joining());
        return producer.send(producer.request("/v1/records")
                        .headers(
                                "Content-Type",
                                "application/x-ndjson",
                                "Skycube-Producer",
                                "test",
                                "Skycube-Sequence",
                                Integer.toString(++sequence))
                        .POST(BodyPublishers.ofString(lines)))
                .isOk();
    }

    private HttpServer startAlertmanager() throws IOException {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.take()), 0);
        server.createContext("/", exchange -> {
            pages.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write("[]".getBytes(UTF_8));
            exchange.close();
        });
        server.start();
        return server;
    }
}
