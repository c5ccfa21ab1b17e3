package skycube.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.FileOperations;
import skycube.lab.client.Clients;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.load.SiteLoadGenerator;
import skycube.lab.load.TrafficOptions;
import skycube.lab.traffic.Query;
import skycube.testing.UsesProcesses;

/** Real processes under load are killed between two pages. The oracle is the page that the same cursor gave before. */
@Timeout(value = 6, unit = TimeUnit.MINUTES)
@UsesProcesses
class CursorsTest {
    private static final String SQL = "SELECT domain, %s AS n FROM requests GROUP BY domain ORDER BY n DESC";
    private static final String COUNTS = SQL.formatted("count(*)");
    private static final int LIMIT = 20;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** @param lookBack the body for {@code /v1/sql}, or empty for a window */
    private record Request(NodeHttpClient node, String path, String lookBack) {
        NodeHttpClient.Reply send() throws IOException, InterruptedException {
            return lookBack.isEmpty()
                    ? node.get(path)
                    : node.send(node.request(path).POST(HttpRequest.BodyPublishers.ofString(lookBack)));
        }

        /** The first reply that does not invite a retry. */
        NodeHttpClient.Reply settle() throws IOException, InterruptedException {
            Wait.until(path + " to be served", PATIENCE, () -> send().status() != 503);
            return send();
        }

        Request at(NodeHttpClient other) {
            return new Request(other, path, lookBack);
        }

        Request secondPage(boolean isFinal) throws IOException, InterruptedException {
            Wait.until(path + " to have a second page", PATIENCE, () -> {
                JsonNode page = send().body();
                return page.hasNonNull("cursor") && page.get("final").asBoolean() == isFinal;
            });
            return new Request(
                    node, path + "&cursor=" + send().body().get("cursor").asText(), lookBack);
        }
    }

    @Test
    void aCursorContinuesItsRevisionAfterItsNodeIsKilledAndNeverAnother(@TempDir Path folder) throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(1), folder);
                SiteLoadGenerator _ = TrafficOptions.of(2_000, 1_000, 2)
                        .load(cluster.clients(), "s0", folder)
                        .start(Wait.next(1_000), Long.MAX_VALUE / 2)) {
            Clients clients = cluster.clients();
            NodeHttpClient east = clients.node("east");
            RegisteredQuery brief = register(clients, new Query("brief", COUNTS, 5));
            long start = Math.max(brief.fromMillis(), Wait.next(5_000));
            String lookBack =
                    NodeHttpClient.JSON.writeValueAsString(Map.of("sql", COUNTS, "from", start, "to", start + 5_000));
            Request ofFinal = new Request(east, brief.path(start, LIMIT), "").secondPage(true);
            Request atHub = new Request(east, "/v1/sql?limit=" + LIMIT, lookBack).secondPage(true);
            Request atSite = new Request(clients.node("s0-1"), "/v1/sql?limit=" + LIMIT, lookBack).secondPage(true);
            Request open = openWindow(east, start).secondPage(false);
            List<Request> requests = List.of(open, atSite, atHub, ofFinal);
            var before = new ArrayList<NodeHttpClient.Reply>();
            for (Request request : requests) {
                before.add(request.send());
            }
            assertThat(before)
                    .allSatisfy(page -> assertThat(page.body().path("rows")).isNotEmpty());

            for (String node : List.of("east", "s0-1")) {
                cluster.node(node).kill();
                cluster.node(node).start();
            }

            for (int index = 0; index < requests.size(); index++) {
                assertThat(requests.get(index).settle()).isEqualTo(before.get(index));
            }
            assertThat(ofFinal.at(clients.node("west")).settle()).isEqualTo(before.getLast());
            assertThat(atSite.at(clients.node("s0-2")).settle()).isEqualTo(before.get(requests.indexOf(atSite)));

            assertThat(ofFinal.settle()).isEqualTo(before.getLast());
            assertThat(east.send(east.request("/v1/queries/brief").DELETE()).isOk())
                    .isTrue();
            put(east, "brief", Map.of("sql", SQL.formatted("sum(bytes)"), "window", "5s", "since", start));
            Request withoutBody = new Request(east, atHub.path(), "{}");
            Wait.until("the new query to have a final answer", PATIENCE, () -> {
                // Each page renews its cursor.
                assertThat(List.of(ofFinal.send().status(), atHub.settle().status()))
                        .containsOnly(200);
                return east.get(brief.path(start, LIMIT)).body().path("final").asBoolean();
            });
            cluster.node("east").kill();
            cluster.node("east").start();
            assertThat(ofFinal.settle()).isEqualTo(before.getLast());
            assertThat(withoutBody.settle()).isEqualTo(before.get(requests.indexOf(atHub)));

            cluster.node("east").kill();
            for (Path file : FileOperations.list(cluster.node("east").data().resolve("cursors"))) {
                Files.delete(file);
            }
            cluster.node("east").start();
            assertThat(ofFinal.settle().status()).isEqualTo(410);
            assertThat(cluster.crashes()).isEmpty();
        }
    }

    private static RegisteredQuery register(Clients clients, Query query) throws Exception {
        return RegisteredQuery.register(clients.hubs(), List.of(query)).getFirst();
    }

    /** An hour that has just begun, so that it stays open and is revised all through the test. */
    private static Request openWindow(NodeHttpClient hub, long millis) throws Exception {
        long start = millis - millis % 60_000;
        put(hub, "long", Map.of("sql", COUNTS, "window", "1h", "slide", "1m", "refresh", "1s", "since", start));
        return new Request(hub, "/v1/queries/long/windows/" + start + "?limit=" + LIMIT, "");
    }

    private static void put(NodeHttpClient hub, String name, Map<String, Object> definition) throws Exception {
        assertThat(hub.put("/v1/queries/" + name, definition).status()).isEqualTo(201);
    }
}
