package skycube.lab.searches;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.traffic.Domains;

/** One of the questions in {@code searches.txt}. */
record Search(String name, String sql, Span span) {
    static List<Search> about(Span past, Domains domains) throws IOException {
        try (InputStream file = requireNonNull(Search.class.getResourceAsStream("searches.txt"))) {
            String text = new String(file.readAllBytes(), UTF_8).replace("<parent>", "'" + domains.parent(500) + "'");
            return Pattern.compile("<(\\d+)>")
                    .matcher(text)
                    .replaceAll(rank -> "'" + domains.name(Integer.parseInt(rank.group(1))) + "'")
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> line.split(" = ", 2))
                    .map(parts -> new Search(
                            parts[0],
                            parts[1],
                            parts[0].startsWith("~") ? new Span(past.end() - Span.SLICE_MILLIS, past.end()) : past))
                    .toList();
        }
    }

    NodeHttpClient.Reply ask(NodeHttpClient node) throws IOException, InterruptedException {
        byte[] body = NodeHttpClient.JSON.writeValueAsBytes(
                Map.of("sql", sql, "from", span.start(), "to", span.end(), "timeout", "60s"));
        return node.send(node.request("/v1/sql")
                .timeout(Duration.ofMinutes(3))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(body)));
    }
}
