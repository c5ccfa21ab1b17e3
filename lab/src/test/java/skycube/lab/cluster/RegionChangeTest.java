package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;

/** Real processes follow "Changing a site's region" in docs/operations.md. */
@Timeout(value = 4, unit = TimeUnit.MINUTES)
@UsesProcesses(hasDeadlines = true)
class RegionChangeTest {
    private static final String SQL =
            "SELECT region, count(*) AS n, count(*) FILTER (WHERE region = 'europe') AS in_europe"
                    + " FROM requests GROUP BY region";
    private static final String RECORD =
            "{\"ts\":%d,\"domain\":\"a.example\",\"path\":\"/\",\"status\":200,\"bytes\":1,\"latency_us\":1}\n";
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @TempDir
    Path folder;

    @Test
    void hubsAndSiteNodesWithEitherFileGoByTheRegionAtASpansStart() throws Exception {
        TopologyBuilder blueprint = TopologyBuilder.local(1);
        try (Cluster cluster = Cluster.start(blueprint, folder)) {
            NodeHttpClient east = cluster.clients().node("east");
            assertThat(east.put("/v1/queries/regions", Map.of("sql", SQL, "window", "10s", "slide", "5s"))
                            .isOk())
                    .isTrue();
            ((ObjectNode) blueprint.root().at("/sites/0")).put("region", "emea");
            blueprint.write(folder.resolve(Cluster.TOPOLOGY));
            restart(cluster, "s0-1");
            restart(cluster, "east");
            JsonNode change = east.read("/v1/status").at("/sites/0/region_changes/0");
            assertThat(change.path("before").asText()).isEqualTo("europe");
            long from = change.get("from").asLong();

            // The one record is in two sliding windows, which start before the change and with it.
            Wait.until(from);
            save(cluster, from + 4_000);
            Wait.until(from + 10_000);

            assertFinals(cluster, from - 5_000, "[{\"region\":\"europe\",\"n\":1,\"in_europe\":1}]");
            assertFinals(cluster, from, "[{\"region\":\"emea\",\"n\":1,\"in_europe\":0}]");
            assertThat(cluster.crashes()).isEmpty();
        }
    }

    private static void assertFinals(Cluster cluster, long start, String rows) throws Exception {
        String lookBack =
                NodeHttpClient.JSON.writeValueAsString(Map.of("sql", SQL, "from", start, "to", start + 10_000));
        for (NodeHttpClient hub : cluster.clients().hubs()) {
            String window = "/v1/queries/regions/windows/" + start;
            Wait.until("the final at " + hub, PATIENCE, () -> isFinal(hub.get(window)));
            assertThat(hub.read(window).get("rows")).hasToString(rows);
        }
        for (String name : List.of("west", "s0-1", "s0-2", "s0-3")) {
            NodeHttpClient node = cluster.clients().node(name);
            Wait.until("the final at " + node, PATIENCE, () -> isFinal(post(node, "/v1/sql", "json", lookBack)));
            assertThat(post(node, "/v1/sql", "json", lookBack).body().get("rows"))
                    .hasToString(rows);
        }
    }

    private static boolean isFinal(NodeHttpClient.Reply reply) {
        return reply.body().path("final").asBoolean();
    }

    private static void save(Cluster cluster, long time) throws Exception {
        NodeHttpClient node = cluster.clients().ingestAt("s0").getFirst();
        assertThat(post(node, "/v1/records", "x-ndjson", RECORD.formatted(time)).isOk())
                .isTrue();
    }

    private static NodeHttpClient.Reply post(NodeHttpClient node, String path, String type, String body)
            throws IOException, InterruptedException {
        return node.send(node.request(path)
                .header("Content-Type", "application/" + type)
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    private static void restart(Cluster cluster, String node) throws Exception {
        cluster.node(node).stop();
        cluster.node(node).start();
        cluster.awaitHealthy();
    }
}
