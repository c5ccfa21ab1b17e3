package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;

/** On real processes, a site is down for longer than records are kept. */
@Timeout(value = 6, unit = TimeUnit.MINUTES)
@UsesProcesses(nodes = 8, hasDeadlines = true)
class MissingSiteTest {
    private static final String SQL = "SELECT domain, sum(bytes) AS total,"
            + " percentile_disc(0.5) WITHIN GROUP (ORDER BY latency_us) AS median"
            + " FROM requests GROUP BY domain ORDER BY total DESC LIMIT 2";
    private static final String RECORD =
            "{\"ts\":%d,\"domain\":\"d%d.example\",\"path\":\"/\",\"status\":200,\"bytes\":%d,\"latency_us\":%d}\n";
    private static final int DOMAINS = 500;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** The rest of the minute, the retention and the grace of 30 s come to 100 s at most. */
    private static final Duration UNTIL_EXPIRY = Duration.ofSeconds(130);

    @TempDir
    Path folder;

    @Test
    void theOthersRecordsExpireAndItsWindowsStillBecomeFinal() throws Exception {
        TopologyBuilder blueprint = TopologyBuilder.local(2);
        blueprint.root().putObject("retention").put("records", "10s");
        try (Cluster cluster = Cluster.start(blueprint, folder)) {
            NodeHttpClient east = cluster.clients().node("east");
            long start = east.put("/v1/queries/top", Map.of("sql", SQL, "window", "10s"))
                            .body()
                            .get("from")
                            .asLong()
                    + 20_000;
            save(cluster, "s0", start, 1_000_000, 1_000_001);
            save(cluster, "s1", start, 1_000_002);
            cluster.nodesOf("s1").forEach(NodeProcess::kill);

            NodeHttpClient site = cluster.clients().node("s0-1");
            Wait.until(start + 10_000);
            Wait.until("the records at s0 to expire", UNTIL_EXPIRY, () -> hasExpired(site, start));
            JsonNode status = east.read("/v1/status").at("/sites/0");
            assertThat(status.get("keeps").asText()).isEqualTo("totals");
            assertThat(status.get("keeps_for")).hasToString("[\"s1\"]");

            for (String node : List.of("s0-1", "s0-2", "s0-3", "west")) {
                replaceDisk(cluster, node);
            }
            for (NodeProcess node : cluster.nodesOf("s1")) {
                node.start();
            }
            cluster.awaitHealthy();

            String window = "/v1/queries/top/windows/" + start;
            for (NodeHttpClient hub : cluster.clients().hubs()) {
                Wait.until(
                        "the final at " + hub,
                        PATIENCE,
                        () -> hub.get(window).body().path("final").asBoolean());
                assertThat(hub.read(window).get("rows"))
                        .hasToString("[{\"domain\":\"d499.example\",\"total\":1497,\"median\":1000001},"
                                + "{\"domain\":\"d498.example\",\"total\":1494,\"median\":1000001}]");
            }
            assertThat(cluster.crashes()).isEmpty();
        }
    }

    private static boolean hasExpired(NodeHttpClient site, long start) throws IOException, InterruptedException {
        return site.get("/v1/records?from=%d&to=%d".formatted(start, start + 5_000))
                        .status()
                == 410;
    }

    /** Saves a record for each domain and latency. A domain's number is also its records' size. */
    private static void save(Cluster cluster, String site, long time, int... latencies) throws Exception {
        String body = IntStream.range(0, DOMAINS)
                .boxed()
                .flatMap(domain ->
                        IntStream.of(latencies).mapToObj(latency -> RECORD.formatted(time, domain, domain, latency)))
                .collect(Collectors.joining());
        NodeHttpClient node = cluster.clients().ingestAt(site).getFirst();
        NodeHttpClient.Reply receipt = node.send(node.request("/v1/records")
                .header("Content-Type", "application/x-ndjson")
                .POST(HttpRequest.BodyPublishers.ofString(body)));
        assertThat(receipt.body().path("late").asInt(-1)).as("%s", receipt).isZero();
    }

    private void replaceDisk(Cluster cluster, String name) throws Exception {
        NodeProcess node = cluster.node(name);
        node.kill();
        Files.move(node.data(), folder.resolve("lost-" + name));
        node.start();
        Wait.until(
                name + " to be healthy",
                PATIENCE,
                () -> cluster.clients().node(name).role().isPresent());
    }
}
