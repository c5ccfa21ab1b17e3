package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.Main;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.NodeHttpClient.Reply;
import skycube.lab.client.Wait;
import skycube.testing.Slow;
import skycube.testing.UsesProcesses;

/** The runbook's steps for a lost quorum, on real processes. */
@UsesProcesses(nodes = 11)
@Slow
class RefoundedClusterTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final List<String> SITES = List.of("s0", "s1", "s2");

    private Cluster cluster;

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void theSurvivorsKeepTheirRecordsQueriesAndFinalsWhileAllThatWasGivenUpRunsOn(@TempDir Path folder)
            throws Exception {
        cluster = Cluster.start(TopologyBuilder.local(SITES.size()), folder);
        var query = Map.of("sql", "SELECT count(*) AS n FROM requests", "window", "5s");
        Wait.until(
                "the query",
                PATIENCE,
                () -> east().put("/v1/queries/all", query).isOk());
        long before = saveAtEachOf(SITES);
        JsonNode first = awaitFinal(before);
        List.of("s1", "s2").forEach(site -> cluster.link(site).cut(true));
        long during = saveAtEachOf(SITES);
        assertThat(post(east(), "/v1/sites/s1/write-off", Map.of("from", during))
                        .status())
                .isEqualTo(503);

        String[] refound = {
            "refound",
            "--topology",
            folder.resolve(Cluster.TOPOLOGY).toString(),
            "--lost",
            "s1,s2,west",
            "--from",
            Instant.ofEpochMilli(during).toString(),
            "--yes"
        };
        assertThat(Main.commandLine(refound).execute(refound)).isZero();
        List.of("s1", "s2").forEach(site -> cluster.link(site).cut(false));
        for (String survivor : List.of("s0", "east")) {
            for (NodeProcess node : cluster.nodesOf(survivor)) {
                node.kill();
                node.start();
            }
        }
        Wait.until(
                "the write-offs",
                PATIENCE,
                () -> east().get("/v1/status")
                        .body()
                        .at("/sites/2/written_off_from")
                        .isNumber());
        long after = saveAtEachOf(List.of("s0"));

        JsonNode last = awaitFinal(after);
        assertThat(last.at("/rows/0/n").asInt()).isEqualTo(1);
        assertThat(last.get("written_off")).map(JsonNode::asText).containsExactly("s1", "s2");
        assertThat(first.at("/rows/0/n").asInt()).isEqualTo(SITES.size());
        assertThat(awaitFinal(before).get("rows")).isEqualTo(first.get("rows"));
        var question =
                Map.of("sql", "SELECT sum(bytes) AS n FROM requests", "from", during, "to", during + Span.SLICE_MILLIS);
        assertThat(post(east(), "/v1/sql", question).body().at("/rows/0/n").asInt())
                .isEqualTo(1);
        JsonNode status = east().read("/v1/status");
        assertThat(status.get("peer").isNull()).isTrue();
        assertThat(status.get("sites"))
                .map(site -> site.get("reachable").asBoolean())
                .containsExactly(true, false, false);
        assertThat(cluster.clients().node("west").role())
                .as("the hub that was given up")
                .isPresent();
        assertThat(cluster.crashes()).isEmpty();
    }

    private NodeHttpClient east() {
        return cluster.clients().node("east");
    }

    private JsonNode awaitFinal(long window) throws IOException, InterruptedException {
        String path = "/v1/queries/all/windows/" + window;
        Wait.until(
                "a final", PATIENCE, () -> east().get(path).body().path("final").asBoolean());
        return east().read(path);
    }

    /** Saves one record at each of those sites, in a window that has yet to begin. Returns its start. */
    private long saveAtEachOf(List<String> sites) throws IOException, InterruptedException {
        for (String site : sites) {
            cluster.leaderOf(site);
        }
        long window = Span.sliceOf(System.currentTimeMillis()) + 2 * Span.SLICE_MILLIS;
        var record =
                Map.of("ts", window, "domain", "a.example", "path", "/", "status", 200, "bytes", 1, "latency_us", 1);
        for (String site : sites) {
            NodeHttpClient node = cluster.clients().ingestAt(site).getFirst();
            Wait.until(
                    "a receipt",
                    PATIENCE,
                    () -> node.send(node.request("/v1/records")
                                    .header("Content-Type", "application/x-ndjson")
                                    .header("Skycube-Producer", "test")
                                    .header("Skycube-Sequence", Long.toString(window))
                                    .POST(BodyPublishers.ofByteArray(NodeHttpClient.JSON.writeValueAsBytes(record))))
                            .isOk());
        }
        Wait.until("the window to begin", PATIENCE, () -> System.currentTimeMillis() >= window);
        return window;
    }

    private static Reply post(NodeHttpClient node, String path, Object body) throws IOException, InterruptedException {
        return node.send(node.request(path)
                .header("Content-Type", "application/json")
                .POST(BodyPublishers.ofByteArray(NodeHttpClient.JSON.writeValueAsBytes(body))));
    }
}
