package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.topology.Times;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.history.GeneratedHistory;
import skycube.lab.load.TrafficOptions;
import skycube.lab.traffic.Query;
import skycube.lab.traffic.QueryMixGenerator;
import skycube.testing.UsesProcesses;

/** Real nodes start on the folders that {@code bench --age} writes. */
@UsesProcesses
class AgedClusterTest {
    private static final String SQL = "SELECT count(*) AS n FROM requests";
    private static final long MINUTE = 60_000;
    private static final int LIGHT_PER_MINUTE = 12;
    private static final int RATE = 400;

    @TempDir
    Path folder;

    @Test
    @Timeout(180)
    void hubsHaveEveryFinalAndSitesAnswerForExpiredRecordsFromTheRollUp() throws Exception {
        TopologyBuilder blueprint = TopologyBuilder.local(1);
        GeneratedHistory history = GeneratedHistory.write(
                blueprint.write(folder.resolve(Cluster.TOPOLOGY)),
                folder.resolve("data"),
                Duration.ofHours(4),
                Duration.ofMinutes(1),
                TrafficOptions.of(RATE, 100, 4),
                List.of(new Query("all", SQL, 60), QueryMixGenerator.LATENCY));
        blueprint.root().withObject("retention").put("records", Times.durationText(history.recordsMillis()));
        long early = history.beganMillis() + 10 * MINUTE;

        try (Cluster cluster = Cluster.start(blueprint, folder)) {
            for (NodeHttpClient hub : cluster.clients().hubs()) {
                for (long start = early; start < history.startMillis() - 10 * MINUTE; start += MINUTE) {
                    boolean isFull = history.expiring().contains(start)
                            || history.rollingUp().contains(start);
                    JsonNode answer = hub.read("/v1/queries/all/windows/" + start);
                    assertThat(answer.get("final").asBoolean())
                            .as("%s at %s", answer, hub)
                            .isTrue();
                    assertThat(answer.at("/rows/0/n").asInt()).isEqualTo(isFull ? 60 * RATE : LIGHT_PER_MINUTE);
                    // A percentile is exact only after several rounds between the hub and the site.
                    JsonNode percentiles = hub.read("/v1/queries/latency/windows/" + start);
                    assertThat(percentiles.get("final").asBoolean())
                            .as("%s at %s", percentiles, hub)
                            .isTrue();
                }
            }
            String lookBack = NodeHttpClient.JSON.writeValueAsString(
                    Map.of("sql", SQL, "from", early, "to", early + 60 * MINUTE));
            for (NodeHttpClient node : cluster.clients().nodesOf("s0")) {
                assertThat(node.get("/v1/records?from=" + early + "&to=" + (early + MINUTE))
                                .status())
                        .isEqualTo(410);
                NodeHttpClient.Reply reply = node.send(node.request("/v1/sql")
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(lookBack)));
                assertThat(reply.body().at("/rows/0/n").asInt()).isEqualTo(60 * LIGHT_PER_MINUTE);
            }
            for (NodeHttpClient hub : cluster.clients().hubs()) {
                Wait.until(
                        hub + " to hear the site",
                        Duration.ofSeconds(30),
                        () -> hub.read("/v1/status").at("/sites/0/reachable").asBoolean());
            }
            assertThat(cluster.crashes()).isEmpty();
        }
    }
}
