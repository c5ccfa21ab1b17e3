package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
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

/** A real site's own answers and receipts agree with what the hubs have decided about it. */
@UsesProcesses
class SiteAnswersTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String COUNT = "SELECT count(*) AS n FROM requests";
    private static final String BY_REGION = "SELECT region, count(*) AS n FROM requests GROUP BY region";

    private Cluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        cluster = Cluster.start(TopologyBuilder.local(1), folder);
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void anAnswerByRegionIsNotFinalWhileTheHubsCouldHaveMovedTheSite() throws Exception {
        long connected = Span.sliceOf(System.currentTimeMillis());
        Wait.until(
                "a final",
                PATIENCE,
                () -> ask(BY_REGION, connected).path("final").asBoolean());
        cluster.link("s0").cut(true);
        long apart = Span.sliceOf(System.currentTimeMillis() + 15_000);

        Wait.until(
                "a final without regions",
                PATIENCE,
                () -> ask(COUNT, apart).path("final").asBoolean());
        assertThat(ask(BY_REGION, apart).get("final").asBoolean()).isFalse();
        assertThat(ask(BY_REGION, connected).get("final").asBoolean()).isTrue();

        cluster.link("s0").cut(false);
        Wait.until(
                "a final", PATIENCE, () -> ask(BY_REGION, apart).path("final").asBoolean());
    }

    @Test
    void itMarksAnAcceptedLossAndGivesNoMoreReceiptsOnceItIsWrittenOff() throws Exception {
        NodeHttpClient east = cluster.clients().node("east");
        long slice = Span.sliceOf(System.currentTimeMillis() + 5_000);
        Wait.until("a receipt", PATIENCE, () -> save(slice).isOk());
        Wait.until(
                "a final at a hub",
                PATIENCE,
                () -> ask(east, COUNT, slice).path("final").asBoolean());

        cluster.nodesOf("s0").forEach(NodeProcess::kill);
        for (NodeProcess node : cluster.nodesOf("s0")) {
            Folders.delete(node.data());
            node.start();
        }
        Wait.until(
                "a refusal",
                PATIENCE,
                () -> east.read("/v1/status").at("/sites/0/refused").isTextual());
        Wait.until(
                "the mark of the refused loss",
                PATIENCE,
                () -> ask(COUNT, slice).at("/sites/s0/data_loss").asBoolean());
        assertThat(ask(COUNT, slice).path("final").asBoolean()).isFalse();
        Wait.until("the mark on an export", PATIENCE, () -> "refused".equals(lossInExportOf(slice)));
        Wait.until(
                "the acceptance",
                PATIENCE,
                () -> post(east, "/v1/sites/s0/accept-loss", Map.of()).isOk());
        Wait.until(
                "a final at the site",
                PATIENCE,
                () -> ask(COUNT, slice).path("final").asBoolean());
        assertThat(ask(COUNT, slice).at("/sites/s0/data_loss").asBoolean()).isTrue();
        long later = Span.sliceOf(System.currentTimeMillis());
        Wait.until(
                "the mark of the loss",
                PATIENCE,
                () -> ask(COUNT, later).at("/sites/s0/data_loss").asBoolean());

        Wait.until(
                "the write-off",
                PATIENCE,
                () -> post(east, "/v1/sites/s0/write-off", Map.of("from", later))
                        .isOk());
        Wait.until(
                "a refusal",
                PATIENCE,
                () -> save(System.currentTimeMillis())
                        .body()
                        .path("detail")
                        .asText()
                        .contains("written off"));
        Reply refusal = save(System.currentTimeMillis());
        assertThat(refusal.status()).isEqualTo(503);
        assertThat(refusal.body().path("detail").asText())
                .contains("written off", "is not saved")
                .doesNotContain("send it again");

        cluster.nodesOf("s0").forEach(NodeProcess::kill);
        Wait.until(
                "the earlier loss to stop passing for a new one",
                PATIENCE,
                () -> post(east, "/v1/sites/s0/accept-loss", Map.of()).status() == 409);
    }

    private JsonNode ask(String sql, long slice) throws IOException, InterruptedException {
        return ask(cluster.clients().node("s0-1"), sql, slice);
    }

    private static JsonNode ask(NodeHttpClient node, String sql, long slice) throws IOException, InterruptedException {
        return post(node, "/v1/sql", Map.of("sql", sql, "from", slice, "to", slice + Span.SLICE_MILLIS))
                .body();
    }

    private String lossInExportOf(long slice) throws IOException {
        var export = cluster.clients().node("s0-1").connect("/v1/records?from=" + slice + "&to=" + (slice + 1));
        try {
            return String.valueOf(export.getHeaderField("Skycube-Data-Loss"));
        } finally {
            export.disconnect();
        }
    }

    private Reply save(long time) throws IOException, InterruptedException {
        var record = Map.of("ts", time, "domain", "a.example", "path", "/", "status", 200, "bytes", 1, "latency_us", 1);
        return post(cluster.clients().ingestAt("s0").getFirst(), "/v1/records", new Object[] {record});
    }

    private static Reply post(NodeHttpClient node, String path, Object body) throws IOException, InterruptedException {
        return node.send(node.request(path)
                .header("Content-Type", "application/json")
                .POST(BodyPublishers.ofByteArray(NodeHttpClient.JSON.writeValueAsBytes(body))));
    }
}
