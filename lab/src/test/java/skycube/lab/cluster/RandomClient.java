package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import skycube.lab.client.NodeHttpClient;

/**
 * Sends one token's random requests, good and bad, to the hubs. The seed decides all but the revisions and cursors, which it takes from the replies.
 * Its newest streams stay open, so that they outlive edits.
 */
final class RandomClient implements AutoCloseable {
    private static final int OPEN_STREAMS = 6;

    private static final List<String> TEXTS = List.of(
            "SELECT domain, count(*) AS n FROM requests GROUP BY domain",
            "SELECT domain, path, sum(bytes) AS n FROM requests GROUP BY ALL ORDER BY n DESC LIMIT 3",
            "SELECT domain, count(*) / (SELECT max(bytes) FROM requests) AS n FROM requests GROUP BY domain",
            "SELECT domain, CAST(domain AS INTEGER) + rank() OVER (ORDER BY count(*)) AS n FROM requests GROUP BY domain",
            "SELECT domain, sum(n) AS n FROM answers.NAME GROUP BY domain",
            "SELECT domain, max(n) AS n FROM answers.NAME WHERE window_end = now() GROUP BY domain",
            "SELECT count(*) AS n FROM system.queries",
            "SELECT nothing FROM");

    private static final List<String> JUNK =
            List.of("", "junk", "~~x", ".", "-1", "0", "9223372036854775807", "\u00e4'\"");

    private final SplittableRandom random;
    private final String prefix;
    private final List<NodeHttpClient> hubs;
    private final Deque<HttpURLConnection> streams = new ArrayDeque<>();
    private final List<String> revisions = new ArrayList<>(List.of("none"));
    private final List<String> cursors = new ArrayList<>(List.of("none"));
    private final Map<String, Integer> successes = new TreeMap<>();
    private String lastWindow = "/v1/queries/usage/windows/0";

    /** @param prefix that of the names of its own queries */
    RandomClient(long seed, String prefix, List<NodeHttpClient> hubs) {
        random = new SplittableRandom(seed);
        this.prefix = prefix;
        this.hubs = hubs;
    }

    /** By kind of request, how many have succeeded. */
    Map<String, Integer> successes() {
        return successes;
    }

    void sendOne() throws IOException, InterruptedException {
        NodeHttpClient hub = any(hubs);
        String query = "/v1/queries/" + name();
        switch (random.nextInt(16)) {
            case 0, 1, 2, 3 -> send("edit", hub, "PUT", query + "?replace=" + orJunk("true"), definition());
            case 4, 5, 6 -> {
                lastWindow = query + "/windows/" + orJunk(Long.toString(recentStart()));
                send("window", hub, "GET", lastWindow + "?limit=" + orJunk("1") + maybe("after", any(revisions)), null);
            }
            case 7, 8 ->
                send(
                        "cursor",
                        hub,
                        "GET",
                        lastWindow + "?cursor=" + orJunk(random.nextBoolean() ? cursors.getLast() : any(cursors)),
                        null);
            case 9, 10 ->
                follow(
                        hub,
                        query + "/stream?limit=1" + maybe("after", any(revisions))
                                + maybe("from", Long.toString(recentStart())));
            case 11 -> follow(hub, "/v1/stream?queries=" + name() + "," + name() + maybe("ending_from", "0"));
            case 12 ->
                send(
                        "question",
                        hub,
                        "POST",
                        "/v1/sql?limit=1" + maybe("cursor", any(cursors)),
                        Map.of("sql", sql(), "from", recentStart(), "timeout", "2s"));
            case 13 ->
                send(
                        "board",
                        hub,
                        any(List.of("PUT", "PUT", "DELETE")),
                        "/v1/boards/" + name(),
                        Map.of("panels", List.of(Map.of("value", orJunk("count(*)")))));
            case 14 ->
                send("other", hub, "GET", any(List.of(query, query + "/metrics", "/v1/queries", "/v1/boards")), null);
            default -> send("deletion", hub, random.nextBoolean() ? "DELETE" : "POST", query, null);
        }
    }

    private Map<String, Object> definition() {
        var body = new HashMap<String, Object>(Map.of("sql", sql(), "window", orJunk(any(List.of("5s", "10s")))));
        Map<String, Object> extra = any(List.of(
                Map.of(),
                Map.of(),
                Map.of("slide", "5s"),
                Map.of("keep", random.nextInt(1, 9) + "d"),
                Map.of("live", "on_demand"),
                Map.of("shared", true),
                Map.of("alert", Map.of()),
                Map.of("since", recentStart())));
        body.putAll(extra);
        return body;
    }

    private void send(String kind, NodeHttpClient hub, String method, String path, Object body)
            throws IOException, InterruptedException {
        String json = body == null ? "" : NodeHttpClient.JSON.writeValueAsString(body);
        var reply = hub.transport()
                .client()
                .send(
                        hub.request(path)
                                .header("Content-Type", "application/json")
                                .method(method, BodyPublishers.ofString(json))
                                .build(),
                        BodyHandlers.ofString());
        note(kind, reply.statusCode(), method + " " + path + " " + json);
        if (reply.statusCode() == 200 && reply.body().startsWith("{")) {
            JsonNode answer = NodeHttpClient.JSON.readTree(reply.body());
            if (answer.hasNonNull("revision")) {
                revisions.add(answer.get("revision").asText());
            }
            if (answer.hasNonNull("cursor")) {
                cursors.add(answer.get("cursor").asText());
            }
        }
    }

    private void follow(NodeHttpClient hub, String path) throws IOException {
        HttpURLConnection stream = hub.connect(path);
        streams.add(stream);
        note("stream", stream.getResponseCode(), path);
        if (streams.size() > OPEN_STREAMS) {
            streams.remove().disconnect();
        }
    }

    private void note(String kind, int status, String request) {
        assertThat(status).as("the status of %s's %s", prefix, request).isNotEqualTo(500);
        successes.merge(kind, status / 100 == 2 ? 1 : 0, Integer::sum);
    }

    private String name() {
        return random.nextInt(4) == 0 ? any(List.of("usage", "USAGE", "shop0", "ada0")) : prefix + random.nextInt(3);
    }

    private String sql() {
        return any(TEXTS).replace("NAME", name());
    }

    private long recentStart() {
        return (System.currentTimeMillis() / 5_000 - random.nextInt(3)) * 5_000;
    }

    private String maybe(String parameter, String value) {
        return random.nextInt(3) == 0 ? "&" + parameter + "=" + orJunk(value) : "";
    }

    private String orJunk(String good) {
        return URLEncoder.encode(
                        switch (random.nextInt(12)) {
                            case 0 -> any(JUNK);
                            case 1 -> good + "." + any(JUNK);
                            default -> good;
                        },
                        UTF_8)
                .replace("%28", "(")
                .replace("%29", ")");
    }

    /** It draws one number whatever the list's length, so that the replies do not move the later draws. */
    private <T> T any(List<T> choices) {
        return choices.get((int) (random.nextDouble() * choices.size()));
    }

    @Override
    public void close() {
        streams.forEach(HttpURLConnection::disconnect);
    }
}
