package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.hub.RocksStore;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.shaper.Link;
import skycube.lab.sim.InventedFinals;
import skycube.sql.Plan;
import skycube.testing.UsesProcesses;

/**
 * Prints what 100 of the manual's burn-rate rules cost a hub, over three days of 5,000 customers who all have traffic. No two rules have the same
 * text. It takes six minutes, so it runs only with {@code -Dtest.long=true}.
 */
@EnabledIfSystemProperty(named = "test.long", matches = "true")
@UsesProcesses
class BurnRateLoadTest {
    private static final int CUSTOMERS = 5_000;
    private static final int RULES = 100;
    private static final long MINUTE_MILLIS = 60_000;
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final String RECORD =
            "{\"ts\":%d,\"domain\":\"%s\",\"path\":\"/\",\"status\":%d,\"bytes\":1,\"latency_us\":1}\n";

    private volatile boolean isFailing;

    @Test
    void eachRulePagesForTheOneCustomerThatBurns(@TempDir Path folder) throws Exception {
        Path topology = folder.resolve(Cluster.TOPOLOGY);
        TopologyBuilder.local(1).write(topology);
        var launcher = NodeLaunchSettings.ofThisBuild().withHeaps(256, 2_048);
        try (var cluster = new Cluster(topology, launcher, folder.resolve("data"), folder.resolve("logs"));
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            NodeHttpClient east = startWithThreeDays(cluster);
            Future<?> traffic = threads.submit(
                    () -> produce(cluster.clients().ingestAt("s0").getFirst()));
            try {
                long began = System.currentTimeMillis();
                String burn = InventedFinals.fromCookbook("burn");
                for (int rule = 0; rule < RULES; rule++) {
                    var definition = Map.of(
                            "sql", burn.replace(">= 1000", ">= " + (1_000 + rule)), "alert", Map.of(), "since", began);
                    String path = "/v1/queries/burn" + rule;
                    threads.submit(() -> {
                        Wait.until(
                                path + " is added",
                                PATIENCE,
                                () -> east.put(path, definition).isOk());
                        return path;
                    });
                    Wait.until(
                            path + " is there", PATIENCE, () -> east.get(path).isOk());
                }
                Wait.until("each rule pages", PATIENCE, () -> firing(east) == RULES);
                System.out.printf(
                        "all rules were added and had paged after %d ms%n", System.currentTimeMillis() - began);
                for (int minute = 0; minute < 2; minute++) {
                    printCores(cluster);
                }
                assertThat(firing(east)).isEqualTo(RULES);
                assertThat(firingDomains(east)).containsExactly(domainOf(1_000));
                assertThat(traffic).isNotDone();
                isFailing = true;
                long failedAt = System.currentTimeMillis();
                Wait.until("each rule pages for the outage", PATIENCE, () -> firing(east) == 2 * RULES);
                System.out.printf("the last page for an outage: after %d ms%n", System.currentTimeMillis() - failedAt);
                assertThat(firingDomains(east)).containsExactlyInAnyOrder(domainOf(1_000), domainOf(4_000));
            } finally {
                traffic.cancel(true);
            }
        }
    }

    /** The other hub stays stopped. */
    private static NodeHttpClient startWithThreeDays(Cluster cluster) throws Exception {
        long to = System.currentTimeMillis() / MINUTE_MILLIS * MINUTE_MILLIS;
        var past = new Span(to - 3 * 1_440 * MINUTE_MILLIS, to);
        cluster.startOn(_ -> true, _ -> new Link(1_000, Duration.ofMillis(40)));
        cluster.awaitHealthy();
        NodeHttpClient east = cluster.clients().node("east");
        east.put("/v1/queries/health", Map.of("sql", InventedFinals.fromCookbook("health"), "since", past.start()));
        String part = east.send(east.request("/v1/explain?query=health").POST(HttpRequest.BodyPublishers.noBody()))
                .body()
                .at("/at_sites/0/sql")
                .asText();
        TopologyBuilder.HUBS.forEach(hub -> cluster.node(hub).stop());
        try (RocksStore store = RocksStore.open(cluster.node("east").data())) {
            InventedFinals.store(store, Plan.compile(Schema.CDN, part), past, 1, window -> {
                var random = new SplittableRandom(window.start());
                return IntStream.range(0, CUSTOMERS)
                        .mapToObj(number -> List.<Object>of(
                                domainOf(number),
                                20 + random.nextLong(1 + 100_000 / (1 + number)),
                                number == 1_000 ? 9L : 0L))
                        .toList();
            });
        }
        cluster.node("east").start();
        Wait.until("east has archived all, and is idle", PATIENCE, () -> {
            long before = cluster.node("east").cpuMillis();
            Wait.until(System.currentTimeMillis() + 3_000);
            return east.role().isPresent() && cluster.node("east").cpuMillis() - before < 500;
        });
        return east;
    }

    /** Each customer has a request in every two seconds. One customer always fails, and another does so in the end. */
    private Void produce(NodeHttpClient site) throws Exception {
        for (int round = 0; ; round++) {
            var body = new StringBuilder();
            for (int number = round % 2; number < CUSTOMERS; number += 2) {
                body.append(
                        RECORD.formatted(System.currentTimeMillis(), domainOf(number), number == 1_000 ? 503 : 200));
            }
            body.repeat(RECORD.formatted(System.currentTimeMillis(), domainOf(4_000), 503), isFailing ? 1_000 : 0);
            var receipt = site.send(site.request("/v1/records")
                    .header("Content-Type", "application/x-ndjson")
                    .POST(HttpRequest.BodyPublishers.ofString(body.toString())));
            assertThat(receipt.isOk()).as("%s", receipt).isTrue();
            Wait.until(System.currentTimeMillis() + 1_000);
        }
    }

    private static void printCores(Cluster cluster) throws IOException, InterruptedException {
        long hub = cluster.node("east").cpuMillis();
        long children = cluster.node("east").childrenCpuMillis();
        Wait.until(System.currentTimeMillis() + MINUTE_MILLIS);
        System.out.printf(
                "cores in a minute: the whole hub %.2f, its DuckDB children %.2f%n",
                (cluster.node("east").cpuMillis() - hub) / 60e3,
                (cluster.node("east").childrenCpuMillis() - children) / 60e3);
    }

    private static Set<String> firingDomains(NodeHttpClient hub) throws IOException, InterruptedException {
        return hub.read("/v1/alerts?limit=1000")
                .get("alerts")
                .valueStream()
                .filter(alert -> alert.get("state").asText().equals("firing"))
                .map(alert -> alert.at("/labels/domain").asText())
                .collect(Collectors.toSet());
    }

    private static long firing(NodeHttpClient hub) throws IOException, InterruptedException {
        return hub.read("/v1/alerts?limit=1")
                .get("rules")
                .valueStream()
                .filter(rule -> rule.get("name").asText().startsWith("burn"))
                .mapToLong(rule -> rule.get("firing").asLong())
                .sum();
    }

    private static String domainOf(int number) {
        return "customer-" + (100_000 + number) + ".example";
    }
}
