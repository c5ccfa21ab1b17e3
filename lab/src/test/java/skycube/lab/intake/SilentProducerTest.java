package skycube.lab.intake;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.Main;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.TopologyBuilder;
import skycube.testing.UsesProcesses;

/** On real nodes, a producer takes a lease and is never heard of again. */
@UsesProcesses(hasDeadlines = true)
class SilentProducerTest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final long WAIT_MILLIS = 25_000;

    @TempDir
    private Path folder;

    @Test
    void itsWindowWaitsThenIsFinalWithAMarkAtBothHubsAndLaterOnesAreMarkedUntilAnOperatorEndsTheLease()
            throws Exception {
        TopologyBuilder blueprint = TopologyBuilder.local(1);
        ((ObjectNode) blueprint.root().at("/sites/0")).put("producer_wait", WAIT_MILLIS + "ms");
        try (Cluster cluster = Cluster.start(blueprint, folder)) {
            NodeHttpClient east = cluster.clients().node("east");
            NodeHttpClient west = cluster.clients().node("west");
            var query = Map.of("sql", "SELECT count(*) AS n FROM requests", "window", "5s");
            Wait.until(
                    "the query is added",
                    PATIENCE,
                    () -> east.put("/v1/queries/hits", query).isOk());
            long held = Wait.next(5_000) + 5_000;
            Wait.until(held + 2_500);
            Wait.until("the batch is saved", PATIENCE, () -> saveWithLease(cluster, held + 2_500));

            Wait.until("the mark", PATIENCE, () -> silentIn(window(east, held)) == 1);
            assertThat(command("status")).contains("SILENT PRODUCERS", "skycube lease list s0");
            assertThat(command("lease", "list", "s0")).containsPattern("edge-7 +127.0.0.1 +(silent|overdue)");
            JsonNode marked = awaitFinal(east, held);
            assertThat(System.currentTimeMillis()).isGreaterThan(held + WAIT_MILLIS);
            assertThat(silentIn(marked)).isEqualTo(1);
            assertThat(awaitFinal(west, held)).isEqualTo(marked);
            assertThat(silentIn(awaitFinal(west, held + 15_000))).isEqualTo(1);
            assertThat(command("export", "--query", "hits", "--from", "" + held, "--to", "" + (held + 5_000)))
                    .contains("Records may be lacking", "SILENT PRODUCERS at s0");

            assertThat(command("lease", "end", "s0", "edge-7")).contains("no longer waits");
            assertThat(silentIn(awaitFinal(east, Wait.next(5_000)))).isZero();
            assertThat(window(east, held)).isEqualTo(marked);
            assertThat(cluster.crashes()).isEmpty();
        }
    }

    private static boolean saveWithLease(Cluster cluster, long time) throws IOException, InterruptedException {
        NodeHttpClient node = cluster.clients().ingestAt("s0").getFirst();
        String line = "{\"ts\":%d,\"domain\":\"a\",\"path\":\"/\",\"status\":200,\"bytes\":1,\"latency_us\":1}"
                .formatted(time);
        return node.send(node.request("/v1/records")
                        .headers("Content-Type", "application/x-ndjson", "Skycube-Producer", "edge-7")
                        .headers("Skycube-Sequence", "1", "Skycube-Sent-Through", Long.toString(time))
                        .POST(BodyPublishers.ofString(line)))
                .isOk();
    }

    private static JsonNode awaitFinal(NodeHttpClient hub, long start) throws IOException, InterruptedException {
        Wait.until(
                "a final at " + hub,
                PATIENCE,
                () -> window(hub, start).path("final").asBoolean());
        return window(hub, start);
    }

    private static JsonNode window(NodeHttpClient hub, long start) throws IOException, InterruptedException {
        return hub.get("/v1/queries/hits/windows/" + start).body();
    }

    private static int silentIn(JsonNode answer) {
        return answer.at("/sites/s0/silent_producers").asInt();
    }

    /** All that the command prints. */
    private String command(String... arguments) {
        var printed = new StringWriter();
        String[] all = Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--topology", folder.resolve(Cluster.TOPOLOGY).toString()))
                .toArray(String[]::new);
        Main.commandLine(all)
                .setOut(new PrintWriter(printed, true))
                .setErr(new PrintWriter(printed, true))
                .execute(all);
        return printed.toString();
    }
}
