package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;

@UsesProcesses(nodes = 11)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class DrainedSiteTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void windowsBecomeFinalWhileADrainedSiteIsSwitchedOff() throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(3), folder)) {
            NodeHttpClient hub = cluster.clients().hubs().getFirst();
            var query = Map.of("sql", "SELECT count(*) AS n FROM requests", "window", "5s");
            Wait.until(
                    "the query", PATIENCE, () -> hub.put("/v1/queries/n", query).isOk());
            Wait.until("the drain", PATIENCE, () -> drain(hub).isOk());

            JsonNode reply = drain(hub).body();
            assertThat(reply.fieldNames()).toIterable().containsExactlyInAnyOrder("site", "until");
            assertThat(reply.get("site").textValue()).isEqualTo("s2");
            assertThat(reply.get("until").longValue()).isGreaterThan(System.currentTimeMillis());

            cluster.nodesOf("s2").forEach(NodeProcess::kill);
            String window =
                    "/v1/queries/n/windows/" + (Span.sliceOf(System.currentTimeMillis()) + 2 * Span.SLICE_MILLIS);
            Wait.until(
                    "a final",
                    PATIENCE,
                    () -> hub.get(window).body().path("final").asBoolean());
            assertThat(hub.read(window).get("drained")).map(JsonNode::asText).containsExactly("s2");
        }
    }

    private static NodeHttpClient.Reply drain(NodeHttpClient hub) throws IOException, InterruptedException {
        return hub.send(hub.request("/v1/sites/s2/drain").POST(BodyPublishers.ofString("{\"for\": \"1h\"}")));
    }
}
