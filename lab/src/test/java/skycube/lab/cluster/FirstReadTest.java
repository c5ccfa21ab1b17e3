package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;

/** Each route has a query on demand with a view of its own, whose window is a day. So only a read by that route can bring its records. */
@Timeout(value = 4, unit = TimeUnit.MINUTES)
@UsesProcesses
class FirstReadTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final int RECORDS = 3;
    private static final String RECORD =
            "{\"ts\":%d,\"domain\":\"d\",\"path\":\"/\",\"status\":200,\"bytes\":1,\"latency_us\":1}\n";
    private static final String COUNT = "SELECT count(*) AS n FROM requests WHERE status <> %d";
    private static final String OUTER = "SELECT abs(count(*)) AS n FROM requests WHERE status <> %d";
    private static final String TABLE = "SELECT n, missing_sites FROM answers.%s";

    private record Seen(long records, long missingSites) {}

    private interface Route {
        Seen read(String query) throws IOException, InterruptedException;
    }

    private final long start = System.currentTimeMillis() / DAY_MILLIS * DAY_MILLIS;

    /** A busy machine may keep the site from replying in 2 s. The first answer must then say so. */
    @Test
    void everyRouteWakesAQueryAndItsFirstAnswerHasAllRecordsOrNamesTheSite(@TempDir Path folder) throws Exception {
        TopologyBuilder topology = TopologyBuilder.local(1);
        String postgres = topology.address("127.0.0.1");
        ((ObjectNode) topology.root().at("/hubs/0")).put("postgres", postgres);
        try (Cluster cluster = Cluster.start(topology, folder)) {
            NodeHttpClient east = cluster.clients().node("east");
            var routes = new LinkedHashMap<String, Route>();
            for (String kind : new String[] {"plain", "outer"}) {
                routes.put(kind + "_window", query -> window(east, query));
                routes.put(kind + "_stream", query -> stream(east, query));
                routes.put(kind + "_scrape", query -> scrape(east, query));
                routes.put(kind + "_table", query -> table(east, query));
                routes.put(kind + "_postgres", query -> table(postgres, east.token(), query));
            }
            int status = 0;
            for (String query : routes.keySet()) {
                put(east, query, (query.startsWith("outer") ? OUTER : COUNT).formatted(++status), "on_demand");
            }
            put(east, "control", COUNT.formatted(++status), "exact");
            saveRecords(cluster.clients().ingestAt("s0").getFirst(), east);

            for (var route : routes.entrySet()) {
                String query = route.getKey();
                Seen first = route.getValue().read(query);
                System.out.println("SEEN " + query + first); // DBG
                assertThat(first)
                        .as(query)
                        .matches(seen -> seen.equals(new Seen(RECORDS, 0)) || seen.missingSites() == 1);
                Wait.until(query, PATIENCE, () -> route.getValue().read(query).equals(new Seen(RECORDS, 0)));
            }
        }
    }

    private void put(NodeHttpClient hub, String name, String sql, String live) throws Exception {
        var definition = Map.of("sql", sql, "window", "24h", "refresh", "1s", "since", start, "live", live);
        assertThat(hub.put("/v1/queries/" + name, definition).status()).isEqualTo(201);
    }

    /** One at a time, so that the site has known every query since before the last. */
    private void saveRecords(NodeHttpClient site, NodeHttpClient hub) throws Exception {
        for (int saved = 1; saved <= RECORDS; saved++) {
            var request = site.request("/v1/records")
                    .header("Content-Type", "application/x-ndjson")
                    .POST(BodyPublishers.ofString(RECORD.formatted(System.currentTimeMillis())));
            assertThat(site.send(request).status()).isEqualTo(200);
            var expected = new Seen(saved, 0);
            Wait.until("the record", PATIENCE, () -> window(hub, "control").equals(expected));
        }
    }

    private Seen window(NodeHttpClient hub, String query) throws IOException, InterruptedException {
        return seenIn(hub.read("/v1/queries/" + query + "/windows/" + start));
    }

    private static Seen stream(NodeHttpClient hub, String query) throws IOException {
        try (var events = new BufferedReader(
                new InputStreamReader(hub.follow("/v1/queries/" + query + "/stream", PATIENCE), UTF_8))) {
            return seenIn(NodeHttpClient.JSON.readTree(valueOf(events, "data:")));
        }
    }

    private static Seen scrape(NodeHttpClient hub, String query) throws IOException, InterruptedException {
        try (var text = hub.open("/v1/queries/" + query + "/metrics?window=open")) {
            String metrics = new String(text.readAllBytes(), UTF_8);
            return new Seen(
                    sample(metrics, "skycube_answer_value\\{.*"),
                    sample(metrics, "skycube_answer_sites\\{.*missing.*"));
        }
    }

    private static Seen table(NodeHttpClient hub, String query) throws IOException, InterruptedException {
        String body = NodeHttpClient.JSON.writeValueAsString(Map.of("sql", TABLE.formatted(query)));
        JsonNode row = hub.send(hub.request("/v1/sql").POST(BodyPublishers.ofString(body)))
                .body()
                .at("/rows/0");
        return new Seen(row.path("n").asLong(), row.path("missing_sites").asLong());
    }

    private static Seen table(String address, String token, String query) throws IOException {
        try (var connection = DriverManager.getConnection("jdbc:postgresql://" + address + "/any", "any", token);
                var rows = connection.createStatement().executeQuery(TABLE.formatted(query))) {
            assertThat(rows.next()).isTrue();
            return new Seen(rows.getLong(1), rows.getLong(2));
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }

    private static Seen seenIn(JsonNode answer) {
        return new Seen(answer.at("/rows/0/n").asLong(), answer.path("missing").size());
    }

    private static String valueOf(BufferedReader events, String field) {
        return events.lines()
                .filter(line -> line.startsWith(field))
                .findFirst()
                .orElseThrow()
                .substring(field.length());
    }

    private static long sample(String metrics, String pattern) {
        return metrics.lines()
                .filter(line -> line.matches(pattern))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
