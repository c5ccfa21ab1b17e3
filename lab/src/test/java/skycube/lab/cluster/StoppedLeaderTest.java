package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;

/** A real leader gets SIGTERM. The producers have no names, so they cannot safely send a batch twice. */
@UsesProcesses
class StoppedLeaderTest {
    private static final String RECORD =
            "{\"ts\":%d,\"domain\":\"a.example\",\"path\":\"/\",\"status\":200,\"bytes\":1,\"latency_us\":1}\n";

    @TempDir
    Path folder;

    @Test
    @Timeout(240)
    void itFinishesTheBatchThatItIsReadingAndTheOthersKeepIt() throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(1), folder)) {
            String name = cluster.leaderOf("s0");
            NodeHttpClient leader = named(cluster.clients().ingestAt("s0"), name);
            HttpURLConnection request = beginBatch(leader);
            Thread stop = Thread.ofVirtual().unstarted(cluster.node(name)::stop);

            try (OutputStream body = request.getOutputStream()) {
                stop.start();
                Wait.until(
                        "the leader to be stopping",
                        Duration.ofMinutes(1),
                        () -> leader.role().isEmpty());
                body.write(RECORD.formatted(System.currentTimeMillis()).getBytes(UTF_8));
            }

            assertThat(request.getResponseCode()).isEqualTo(200);
            stop.join();
            NodeHttpClient successor = cluster.clients().node(cluster.leaderOf("s0"));
            assertThat(successor.open("/v1/records?from=0&to=" + (System.currentTimeMillis() + 60_000)))
                    .asString(UTF_8)
                    .hasLineCount(1);
        }
    }

    /** Its body can be opened only once the node has begun to read it. */
    private static HttpURLConnection beginBatch(NodeHttpClient node) throws IOException {
        HttpURLConnection request = node.connect("/v1/records");
        request.setDoOutput(true);
        request.setChunkedStreamingMode(0);
        request.setRequestProperty("Content-Type", "application/x-ndjson");
        request.setRequestProperty("Expect", "100-continue");
        return request;
    }

    private static NodeHttpClient named(List<NodeHttpClient> nodes, String name) {
        return nodes.stream().filter(node -> node.name().equals(name)).findAny().orElseThrow();
    }
}
