package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;

/** A whole site goes back to a backup as the runbook says: one folder is restored, and the others are emptied. */
@UsesProcesses
class RestoredSiteTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String RECORD =
            "{\"ts\":%d,\"domain\":\"a.example\",\"path\":\"/\",\"status\":200,\"bytes\":1,\"latency_us\":1}\n";

    @TempDir
    private Path folder;

    @Test
    void itRefusesOldRecordsUntilAHubHasCheckedItAndThenRejectsThoseOfFinalWindows() throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(1), folder)) {
            List<NodeProcess> nodes = cluster.nodesOf("s0");
            Path backup = backUp(cluster);
            long inFinalWindow = awaitNewFinal(cluster.clients().node("east"));
            List.of("east", "west").forEach(hub -> cluster.node(hub).kill());
            for (NodeProcess node : nodes) {
                node.kill();
                Folders.delete(node.data());
            }
            Files.move(backup, nodes.getFirst().data());
            for (NodeProcess node : nodes) {
                node.start();
            }
            NodeHttpClient site = cluster.clients().ingestAt("s0").getFirst();

            Wait.until("the site to refuse it", PATIENCE, () -> {
                NodeHttpClient.Reply reply = post(site, inFinalWindow);
                assertThat(reply.status()).isNotEqualTo(200);
                return reply.body().path("detail").asText().contains("until both hubs have checked its log");
            });
            assertThat(awaitReceipt(site, System.currentTimeMillis())
                            .body()
                            .get("saved")
                            .asInt())
                    .isOne();

            cluster.node("east").start();
            cluster.node("west").start();
            NodeHttpClient.Reply receipt = awaitReceipt(site, System.currentTimeMillis(), inFinalWindow);
            assertThat(receipt.body().get("saved").asInt()).isOne();
            assertThat(receipt.body().at("/rejected/0/line").asInt()).isEqualTo(2);
            assertThat(receipt.body().at("/rejected/0/error").asText()).contains("gone back to old folders");
        }
    }

    private Path backUp(Cluster cluster) throws Exception {
        NodeProcess node = cluster.node("s0-1");
        Wait.until(
                "its first catching up",
                PATIENCE,
                () -> Files.exists(node.data().resolve("log/original.ctime")));
        node.stop();
        Path backup = folder.resolve("backup");
        assertThat(new ProcessBuilder("cp", "-a", node.data().toString(), backup.toString())
                        .start()
                        .waitFor())
                .isZero();
        node.start();
        cluster.awaitHealthy();
        return backup;
    }

    private static long awaitNewFinal(NodeHttpClient hub) throws Exception {
        Map<String, String> query = Map.of("sql", "SELECT count(*) AS n FROM requests", "window", "5s");
        Wait.until(
                "the query", PATIENCE, () -> hub.put("/v1/queries/all", query).isOk());
        long start = hub.read("/v1/queries/all").get("from").asLong();
        Wait.until(
                "a final",
                PATIENCE,
                () -> hub.get("/v1/queries/all/windows/" + start)
                        .body()
                        .path("final")
                        .asBoolean());
        return start;
    }

    private static NodeHttpClient.Reply awaitReceipt(NodeHttpClient site, long... times) throws Exception {
        var reply = new AtomicReference<NodeHttpClient.Reply>();
        Wait.until("a receipt", PATIENCE, () -> {
            reply.set(post(site, times));
            return reply.get().isOk();
        });
        return reply.get();
    }

    private static NodeHttpClient.Reply post(NodeHttpClient site, long... times)
            throws IOException, InterruptedException {
        String body = LongStream.of(times).mapToObj(RECORD::formatted).collect(Collectors.joining());
        return site.send(site.request("/v1/records")
                .header("Content-Type", "application/x-ndjson")
                .POST(BodyPublishers.ofString(body)));
    }
}
