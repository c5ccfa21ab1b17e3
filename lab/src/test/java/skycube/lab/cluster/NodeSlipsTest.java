package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Span;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.NodeHttpClient.Reply;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;

/** Reads around a lost leader, backups copied over running nodes, and a site that begins with a wrong schema. */
@UsesProcesses
class NodeSlipsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final List<String> SITE_NODES = List.of("s0-1", "s0-2", "s0-3");

    @TempDir
    private Path folder;

    private final TopologyBuilder blueprint = TopologyBuilder.local(1);
    private Cluster cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = Cluster.start(blueprint, folder);
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void readsJustAfterTheLeaderIsLostHaveItsLastBatchThoughTheSiteIsCutOff() throws Exception {
        cluster.link("s0").cut(true);
        for (int saved = 1; saved <= 3; saved++) {
            String leader = cluster.leaderOf("s0");
            List<String> others =
                    SITE_NODES.stream().filter(node -> !node.equals(leader)).toList();
            assertThat(post(leader).status()).isEqualTo(200);
            cluster.node(leader).kill();

            var counted = new FutureTask<>(() -> count(others.getFirst()));
            Thread.startVirtualThread(counted);
            assertThat(export(others.getLast())).hasSize(saved);
            assertThat(counted.get().body().at("/rows/0/n").asInt()).isEqualTo(saved);
            cluster.node(leader).start();
            cluster.awaitHealthy();
        }
    }

    @Test
    void aNodeThatCannotProveItselfCurrentGivesNoOpenSpan() throws Exception {
        String leader = cluster.leaderOf("s0");
        assertThat(count(leader).status()).isEqualTo(200);
        SITE_NODES.stream()
                .filter(node -> !node.equals(leader))
                .forEach(node -> cluster.node(node).kill());

        assertThat(count(leader).status()).isEqualTo(503);
    }

    @Test
    void aBackupCopiedOverARunningNodeStopsItWithAdviceAndLosesNothing() throws Exception {
        assertThat(Folders.find(cluster.data(), ".so"))
                .as("libraries that a copy could overwrite")
                .isEmpty();
        List<String> victims = List.of("east", cluster.leaderOf("s0"));
        assertThat(post("s0-1").status()).isEqualTo(200);
        for (String node : victims) {
            cluster.node(node).pause();
            copy(cluster.node(node).data(), folder.resolve(node));
            cluster.node(node).resume();
        }
        Thread.sleep(3_000);
        assertThat(post("s0-1").status()).isEqualTo(200);

        for (String node : victims) {
            copy(folder.resolve(node), cluster.node(node).data());
            assertThat(awaitExit(node)).contains("exit code 2;", "was overwritten with a copy while this node ran");
            cluster.node(node).start();
        }

        cluster.awaitHealthy();
        for (String node : SITE_NODES) {
            assertThat(export(node)).hasSize(2);
        }
    }

    @Test
    void nodesOnEmptyFoldersAreRefusedAWrongSchemaAndStartOnceItIsRight() throws Exception {
        restartSiteOnEmptyFoldersWithOtherMeasures();
        for (String node : SITE_NODES) {
            assertThat(awaitExit(node)).contains("exit code 2;", "This node has saved nothing");
        }

        blueprint.root().remove("schema");
        blueprint.write(folder.resolve(Cluster.TOPOLOGY));
        for (String node : SITE_NODES) {
            cluster.node(node).start();
        }

        cluster.awaitHealthy();
        assertThat(post("s0-1").status()).isEqualTo(200);
    }

    @Test
    void aSiteThatBeganCutOffWithAWrongSchemaGivesNoMoreReceiptsOnceItHearsAHub() throws Exception {
        awaitFleet();
        cluster.link("s0").cut(true);
        restartSiteOnEmptyFoldersWithOtherMeasures();
        cluster.awaitHealthy();
        assertThat(post("s0-1").status()).isEqualTo(200);

        cluster.link("s0").cut(false);

        Wait.until("a refusal", PATIENCE, () -> post("s0-1").status() == 503);
        for (String node : SITE_NODES) {
            assertThat(post(node).body().path("detail").asText()).contains("Export what it has saved");
            assertThat(export(node)).isNotEmpty();
        }

        cluster.link("s0").cut(true);
        NodeProcess leader = cluster.node(cluster.leaderOf("s0"));
        leader.kill();
        leader.start();
        cluster.awaitHealthy();
        for (String node : SITE_NODES) {
            assertThat(post(node).status()).as("after an election, cut off").isEqualTo(503);
        }
    }

    private void awaitFleet() throws Exception {
        for (String hub : TopologyBuilder.HUBS) {
            NodeHttpClient api = cluster.clients().node(hub);
            Wait.until(
                    "a fleet",
                    PATIENCE,
                    () -> api.read("/v1/status").path("fleet_version").asInt() > 0);
        }
    }

    /** The hubs go on running with the default schema. */
    private void restartSiteOnEmptyFoldersWithOtherMeasures() throws Exception {
        awaitFleet();
        blueprint.root().set("schema", NodeHttpClient.JSON.readTree("""
                {"table": "requests", "dimensions": [{"name": "domain"}], "measures": ["bytes"]}"""));
        blueprint.write(folder.resolve(Cluster.TOPOLOGY));
        cluster.nodesOf("s0").forEach(NodeProcess::kill);
        for (NodeProcess node : cluster.nodesOf("s0")) {
            Folders.delete(node.data());
            node.start();
        }
    }

    private String awaitExit(String node) throws Exception {
        var ending = new AtomicReference<String>();
        Wait.until(node + " to exit", PATIENCE, () -> {
            cluster.node(node).crash().ifPresent(ending::set);
            return ending.get() != null;
        });
        cluster.node(node).kill();
        return ending.get();
    }

    private Reply post(String node) throws IOException, InterruptedException {
        NodeHttpClient api = cluster.clients().ingestAt("s0").get(SITE_NODES.indexOf(node));
        String line = """
                {"ts":%d,"domain":"a.example","path":"/","status":200,"bytes":1,"latency_us":1}
                """.formatted(System.currentTimeMillis());
        return api.send(api.request("/v1/records")
                .header("Content-Type", "application/x-ndjson")
                .POST(BodyPublishers.ofString(line)));
    }

    private List<JsonNode> export(String node) throws Exception {
        Span span = aroundNow();
        try (InputStream in =
                cluster.clients().node(node).open("/v1/records?from=%d&to=%d".formatted(span.start(), span.end()))) {
            return NodeHttpClient.JSON
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(in)
                    .readAll();
        }
    }

    private Reply count(String node) throws Exception {
        Span span = aroundNow();
        var question = Map.of(
                "sql", "SELECT count(*) AS n FROM requests", "from", span.start(), "to", span.end(), "timeout", "50s");
        NodeHttpClient api = cluster.clients().node(node);
        return api.send(api.request("/v1/sql")
                .POST(BodyPublishers.ofByteArray(NodeHttpClient.JSON.writeValueAsBytes(question))));
    }

    private static Span aroundNow() {
        long now = Span.sliceOf(System.currentTimeMillis());
        return new Span(now - 600_000, now + 60_000);
    }

    /** As {@code cp} does it, this writes into the files that exist. */
    private static void copy(Path from, Path to) throws Exception {
        assertThat(new ProcessBuilder("cp", "-a", from + "/.", to.toString())
                        .start()
                        .waitFor())
                .isZero();
    }
}
