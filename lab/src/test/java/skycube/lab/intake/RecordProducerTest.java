package skycube.lab.intake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.producer.RecordProducer;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.TopologyBuilder;
import skycube.shipper.refusal.ShipperStopException;
import skycube.testing.UsesProcesses;

@UsesProcesses
class RecordProducerTest {
    @Test
    void goodRecordsAreSavedOnceThroughALeadersDeathAndARestartAndBadOnesAreNamed(@TempDir Path folder)
            throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(1), folder)) {
            List<NodeHttpClient> nodes = cluster.clients().ingestAt("s0");
            long start = System.currentTimeMillis();
            assertThatThrownBy(() -> new RecordProducer(settings("s0", nodes, "wrong")))
                    .isInstanceOf(ShipperStopException.class);
            assertThatThrownBy(() -> new RecordProducer(
                            settings("s9", nodes, nodes.getFirst().token())))
                    .hasMessageContaining("belongs to s0");
            var settings = settings("s0", nodes, nodes.getFirst().token());
            var producer = new RecordProducer(settings);

            producer.add(start, "a.example", "/", 200, 1, 5);
            assertThatThrownBy(() -> producer.add(start, "b.example", "/", "200", 1_000, 5))
                    .hasMessageContaining("status");
            producer.add(start, "é.example", "/", 200, 2, null);
            assertThat(producer.flush().json().path("saved").asInt()).isEqualTo(2);

            String leader = cluster.leaderOf("s0");
            cluster.node(leader).kill();
            producer.add(start, "a.example", "/", 200, 4, 5);
            producer.add(1_000, "a.example", "/", 200, 1_000, 5);
            assertThat(producer.flush().errors()).containsOnlyKeys(2);

            var restarted = new RecordProducer(settings);
            restarted.add(start, "a.example", "/", 200, 8, 5);
            assertThat(restarted.flush().hasSavedAny()).isTrue();

            NodeHttpClient survivor = cluster.clients().nodesOf("s0").stream()
                    .filter(node -> !node.name().equals(leader))
                    .findFirst()
                    .orElseThrow();
            assertThat(sumOfBytes(survivor, Span.sliceOf(start))).isEqualTo(15);
        }
    }

    private static RecordProducer.Settings settings(String site, List<NodeHttpClient> nodes, String token) {
        return new RecordProducer.Settings(
                "edge-1", site, nodes.stream().map(NodeHttpClient::address).toList(), token, null);
    }

    private static long sumOfBytes(NodeHttpClient node, long from) throws Exception {
        String query = NodeHttpClient.JSON
                .createObjectNode()
                .put("sql", "SELECT sum(bytes) AS n FROM requests")
                .put("from", from)
                .put("to", from + 600_000)
                .toString();
        return node.send(node.request("/v1/sql").POST(HttpRequest.BodyPublishers.ofString(query)))
                .body()
                .path("rows")
                .path(0)
                .path("n")
                .asLong();
    }
}
