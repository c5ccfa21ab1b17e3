package skycube.lab.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;
import skycube.lab.load.SiteLoadGenerator;
import skycube.lab.load.TrafficOptions;
import skycube.testing.UsesProcesses;

/** A hub asks new questions without a pause, while the followers that scan for them are paused and killed. */
@UsesProcesses
class FollowerScanFaultsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final AtomicInteger answered = new AtomicInteger();
    private volatile boolean isOver;

    @Test
    void everyAnswerCountsEachRecordOnce(@TempDir Path folder) throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(1), folder);
                SiteLoadGenerator load = TrafficOptions.of(4_000, 100, 2).load(cluster.clients(), "s0", folder);
                var tasks = new Tasks()) {
            long start = Span.sliceOf(System.currentTimeMillis());
            var span = new Span(start, start + 5 * Span.SLICE_MILLIS);
            load.start(System.currentTimeMillis(), span.end() - 4_000).join();
            Wait.until(span.end());
            String leader = cluster.leaderOf("s0");
            List<NodeHttpClient> followers = cluster.clients().nodesOf("s0").stream()
                    .filter(node -> !node.name().equals(leader))
                    .toList();
            tasks.start(() -> askUntilOver(cluster.clients().hubs().getFirst(), span, load.savedRecords()));
            Wait.until(
                    "a follower to scan",
                    PATIENCE,
                    () -> tasks.hasEnded() || scannedSeconds(followers.getFirst()) > span.length() / 1e3);

            cluster.node(followers.getFirst().name()).pause();
            awaitAnswers(tasks);
            cluster.node(followers.getFirst().name()).resume();
            awaitAnswers(tasks);
            cluster.node(followers.getFirst().name()).kill();
            awaitAnswers(tasks);

            isOver = true;
            tasks.join();
        }
    }

    private void awaitAnswers(Tasks tasks) throws IOException, InterruptedException {
        int wanted = answered.get() + 3;
        Wait.until("more answers", PATIENCE, () -> tasks.hasEnded() || answered.get() >= wanted);
    }

    /** Each has a filter of its own, so no pane serves it. */
    private void askUntilOver(NodeHttpClient hub, Span span, long records) throws IOException, InterruptedException {
        while (!isOver) {
            String sql = "SELECT count(*) AS n FROM requests WHERE path NOT LIKE '%none" + answered.get() + "%'";
            byte[] body = NodeHttpClient.JSON.writeValueAsBytes(Map.of(
                    "sql", sql, "from", span.start(), "to", span.end(), "timeout", "50s", "wait_for_missing", true));
            JsonNode answer = hub.send(hub.request("/v1/sql").POST(HttpRequest.BodyPublishers.ofByteArray(body)))
                    .body();
            if (answer.path("rows").path(0).path("n").asLong() != records) {
                throw new IOException("expected " + records + " records, found " + answer);
            }
            answered.incrementAndGet();
        }
    }

    private static double scannedSeconds(NodeHttpClient node) throws IOException, InterruptedException {
        try (InputStream metrics = node.open("/metrics")) {
            return new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("skycube_cube_scanned_seconds_total"))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
    }
}
