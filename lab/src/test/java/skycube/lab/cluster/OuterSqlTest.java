package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.SiteLocation;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.load.SiteLoadGenerator;
import skycube.testing.UsesProcesses;

/** Real processes under load answer SQL beyond the sites' dialect. The oracle is DuckDB over the records that the sites export. */
@Timeout(value = 8, unit = TimeUnit.MINUTES)
@UsesProcesses(nodes = 8)
class OuterSqlTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final long WINDOW = 5_000;
    private static final String OWNERS = "\ufeffdomain,owner\r\nwww.example.org,\"Doe, Ann\"\r\nd1.example.org,Bob\r\n";

    /** It reads the records twice, and its rows need more than one page. */
    private static final String SHARES =
            "SELECT domain, round(count(*) / (SELECT count(*) FROM requests), 4) AS share, count(*) > 99 AS busy FROM requests GROUP BY domain";

    private static final String BROKEN = "SELECT CAST(max(domain) AS INTEGER) AS n FROM requests";

    private static final String GREEDY = "SELECT length(repeat('x', 2000000000 + count(*))) AS n FROM requests";
    private static final String GREEDY_AT_SITES =
            "SELECT length(repeat(path, 1000000000)) AS n, count(*) FROM requests WHERE path = '/7' GROUP BY n";
    private static final String PAGES =
            "SELECT regexp_replace(path, '.$', 'x') AS page, count(*) AS n, median(bytes) AS usual FROM requests WHERE domain ILIKE 'W%' GROUP BY page ORDER BY n DESC, page LIMIT 5";
    private static final String RULE =
            "SELECT upper(site) AS place, count(*) AS n FROM requests GROUP BY place HAVING n > 10";

    private final Random random = new Random(1);

    @Test
    void theCookbookIsTrueAtBothHubsAlsoAfterOneHasLostItsDisk(@TempDir Path folder) throws Exception {
        try (Cluster cluster = Cluster.start(TopologyBuilder.local(2), folder);
                SiteLoadGenerator _ = load(cluster, "s0", folder);
                SiteLoadGenerator _ = load(cluster, "s1", folder);
                Connection oracle = DriverManager.getConnection("jdbc:duckdb:")) {
            NodeHttpClient east = cluster.clients().node("east");
            NodeHttpClient west = cluster.clients().node("west");
            long start = Wait.next(WINDOW) + WINDOW;
            Map<String, String> standing = cookbook("standing: (\\w+)");
            standing.put("shares", SHARES);
            standing.put("pages", PAGES);
            assertThat(upload(east, OWNERS)).isEqualTo(201);
            for (var query : standing.entrySet()) {
                put(east, query.getKey(), query.getValue(), start);
            }
            put(west, "broken", BROKEN, start);
            put(west, "greedy", GREEDY, start);
            put(west, "greedy-at-sites", GREEDY_AT_SITES, start);
            assertThat(east.put(
                                    "/v1/queries/rule",
                                    Map.of("sql", RULE, "alert", Map.of(), "window", "24h", "since", start))
                            .status())
                    .isEqualTo(201);
            assertThat(upload(east, "other,columns\n")).isEqualTo(200);
            assertThat(east.put("/v1/queries/top", definition(standing.get("top"), start))
                            .status())
                    .isEqualTo(200);
            assertThat(upload(west, "domain,owner\nwww.example.org,Somebody Else\n"))
                    .isEqualTo(200);

            checkStreamAndPages(east, west, start);
            loadOracle(oracle, cluster, folder, start, standing);
            var finals = new LinkedHashMap<String, JsonNode>();
            for (var query : standing.entrySet()) {
                finals.put(query.getKey(), finalOf(east, query.getKey(), start));
                checkRows(finals.get(query.getKey()), oracle, query.getValue(), start);
            }
            for (String sql : cookbook("once()").values()) {
                checkRows(ask(east, sql, start), oracle, sql, start);
            }
            checkFailureAndSite(cluster, oracle, start);
            checkAnswersTableAndAlert(east, start);
            checkKeep(east);

            cluster.node("west").kill();
            Files.move(cluster.node("west").data(), folder.resolve("lost-disk"));
            cluster.node("west").start();
            for (String name : standing.keySet()) {
                assertThat(finalOf(west, name, start)).isEqualTo(finals.get(name));
            }
            assertThat(new String(west.open("/v1/lookups/owners").readAllBytes(), UTF_8))
                    .contains("Somebody Else");
            assertThat(cluster.crashes()).isEmpty();
            checkMissingSite(cluster);
        }
    }

    /** The stream ends in one final answer, and the other hub has an answer that does not regress from each of its revisions. */
    private static void checkStreamAndPages(NodeHttpClient east, NodeHttpClient west, long start) throws Exception {
        String window = "/v1/queries/shares/windows/" + start;
        try (var lines = new BufferedReader(new InputStreamReader(
                east.follow("/v1/queries/shares/stream?limit=3&from=" + start, PATIENCE), UTF_8))) {
            for (boolean isFinal = false; !isFinal; ) {
                String line = lines.readLine();
                JsonNode answer = NodeHttpClient.JSON.readTree(
                        line.startsWith("data: ") ? line.substring("data: ".length()) : "{}");
                if (answer.at("/window/start").asLong() == start) {
                    isFinal = answer.get("final").asBoolean();
                    Wait.until(
                            "west to follow",
                            PATIENCE,
                            () -> west.get(window + "?after="
                                            + answer.get("revision").asText())
                                    .isOk());
                }
            }
            assertThat(lines.lines()
                            .filter(line -> line.startsWith("id: "))
                            .limit(30)
                            .map(line -> Long.parseLong(line.substring("id: ".length())))
                            .anyMatch(id -> id > start))
                    .as("an event's id moves past the final window")
                    .isTrue();
        }
        String cursor = finalOf(east, "shares", start, 3).get("cursor").asText();
        assertThat(west.read(window + "?limit=3&cursor=" + cursor).get("rows"))
                .hasSize(3)
                .isEqualTo(east.read(window + "?limit=3&offset=3").get("rows"));
        assertThat(east.get(window + "?after=nonsense").status()).isEqualTo(400);
        Wait.until(
                "a scrape",
                PATIENCE,
                () -> new String(east.open("/v1/queries/shares/metrics").readAllBytes(), UTF_8)
                        .contains("domain=\"www.example.org\",column=\"share\""));
    }

    private static void checkFailureAndSite(Cluster cluster, Connection oracle, long start) throws Exception {
        NodeHttpClient east = cluster.clients().node("east");
        Wait.until(
                "the failure",
                PATIENCE,
                () -> east.get("/v1/queries/broken/windows/" + start).status() == 422);
        assertThat(east.read("/v1/queries/broken").get("state").asText())
                .startsWith("suspended: ")
                .contains("Could not convert");
        assertThat(east.get("/v1/queries/greedy/windows/" + start).status()).isEqualTo(503);
        assertThat(east.read("/v1/queries/greedy").get("state").asText())
                .startsWith("suspended: ")
                .contains("memory");
        Wait.until(
                "the sites to give up",
                PATIENCE,
                () -> east.read("/v1/queries/greedy-at-sites")
                        .get("state")
                        .asText()
                        .startsWith("suspended: an expression"));
        assertThat(ask(east, GREEDY_AT_SITES, start).at("/missing_because/s0").asText())
                .isEqualTo("too_costly");
        assertThat(east.read("/v1/queries/shares").get("state").asText()).isEqualTo("running");

        String lines =
                "SELECT upper(path) AS p, bytes FROM requests WHERE site = 's1' AND length(path) % 2 = 0 ORDER BY bytes % 1000 DESC, bytes, p LIMIT 7 OFFSET 2";
        checkRows(ask(east, lines, start), oracle, lines, start);
        String joined =
                "SELECT bytes, word FROM requests LEFT JOIN (VALUES (200::BIGINT, 'fine'), (304, 'same')) AS words(status, word) USING (status)"
                        + " WHERE word IS DISTINCT FROM 'fine' ORDER BY word, bytes LIMIT 5";
        checkRows(ask(east, joined, start), oracle, joined, start);
        assertThat(ask(east, "SELECT * FROM requests WHERE 1 = 0", start).get("rows"))
                .isEmpty();
        checkRows(ask(cluster.clients().node("s1-2"), lines, start), oracle, lines, start);
        assertThat(ask(cluster.clients().node("s1-3"), "SELECT owner FROM owners", start)
                        .at("/rows/0/owner")
                        .asText())
                .isEqualTo("Somebody Else");
        checkRows(
                ask(cluster.clients().node("s0-1"), SHARES, start),
                oracle,
                SHARES.replace("FROM requests", "FROM requests WHERE site = 's0'"),
                start);
    }

    private static void checkAnswersTableAndAlert(NodeHttpClient east, long start) throws Exception {
        JsonNode table = ask(east, "FROM answers.health WHERE domain = 'www.example.org'", start);
        JsonNode row = table.at("/rows/0");
        assertThat(table.get("columns").valueStream().map(JsonNode::asText))
                .containsExactly(
                        "window_start",
                        "window_end",
                        "final",
                        "missing_sites",
                        "maybe",
                        "domain",
                        "hits",
                        "errors",
                        "hits_low",
                        "hits_high",
                        "errors_low",
                        "errors_high");
        assertThat(List.of(row.get("hits_low"), row.get("hits_high"))).containsOnly(row.get("hits"));
        assertThat(row.get("window_end").asLong()).isEqualTo(start + WINDOW);
        Wait.until(
                "the alert",
                PATIENCE,
                () -> east.read("/v1/alerts").findValuesAsText("place").containsAll(List.of("S0", "S1")));
    }

    private static void checkKeep(NodeHttpClient east) throws Exception {
        String sql = "SELECT count(*) AS n FROM requests";
        for (Object bad : List.of("23h", "36501d", "-2d", "for ever", true)) {
            var refusal = east.put("/v1/queries/kept", Map.of("sql", sql, "keep", bad));
            assertThat(refusal.status()).isEqualTo(400);
            assertThat(refusal.body().toString()).contains("keep");
        }
        assertThat(east.get("/v1/queries/kept").status()).isEqualTo(404);
        assertThat(east.put("/v1/queries/kept", Map.of("sql", sql, "keep", "400d"))
                        .body()
                        .get("keep")
                        .asText())
                .isEqualTo("400d");
    }

    /** The question leaves its span to WHERE. */
    private static void checkMissingSite(Cluster cluster) throws Exception {
        cluster.nodesOf("s1").forEach(NodeProcess::kill);
        NodeHttpClient east = cluster.clients().node("east");
        String sql =
                "SELECT upper(site) AS place, count() FROM requests WHERE ts > now() - INTERVAL 12 SECOND GROUP BY place";
        var question = HttpRequest.BodyPublishers.ofString(
                NodeHttpClient.JSON.writeValueAsString(Map.of("sql", sql, "timeout", "2s")));
        Wait.until("s1 to be called unreachable", PATIENCE, () -> {
            JsonNode answer = east.send(east.request("/v1/sql").POST(question)).body();
            return answer.at("/missing_because/s1").asText().equals("unreachable")
                    && answer.findValuesAsText("place").equals(List.of("S0"));
        });
    }

    /** By name or number, the entries whose first line matches. */
    private static Map<String, String> cookbook(String kind) throws IOException {
        var entries = new LinkedHashMap<String, String>();
        Pattern.compile("```sql\n-- " + kind + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../docs/sql.md")))
                .results()
                .forEach(entry ->
                        entries.put(entry.group(1).isEmpty() ? "" + entries.size() : entry.group(1), entry.group(2)));
        assertThat(entries).hasSizeGreaterThan(3);
        return entries;
    }

    /** Its tables have the records and the answers of one window. */
    private static void loadOracle(
            Connection oracle, Cluster cluster, Path folder, long start, Map<String, String> standing)
            throws Exception {
        var sites = new ArrayList<String>();
        for (SiteLocation place : cluster.clients().places()) {
            Path file = folder.resolve(place.site() + ".ndjson");
            Files.copy(
                    cluster.clients()
                            .node(place.site() + "-1")
                            .open("/v1/records?from=" + start + "&to=" + (start + WINDOW)),
                    file);
            sites.add("SELECT *, '%s' AS site, '%s' AS region FROM '%s'".formatted(place.site(), place.region(), file));
        }
        Files.writeString(folder.resolve("owners.csv"), OWNERS);
        try (var statement = oracle.createStatement()) {
            statement.execute(
                    "SET ieee_floating_point_ops = false; CREATE SCHEMA answers; CREATE TABLE owners AS FROM read_csv('"
                            + folder + "/owners.csv', header = true)");
            statement.execute(
                    "CREATE TABLE requests AS SELECT * REPLACE (epoch_ms(booked) AS ts), epoch_ms(ts) AS event_ts, 'example.org' AS parent_domain FROM ("
                            + String.join(" UNION ALL ", sites) + ")");
            for (var query : standing.entrySet()) {
                statement.execute(
                        "CREATE TABLE answers.%s AS SELECT epoch_ms(%d) AS window_start, true AS final, * FROM (%s)"
                                .formatted(query.getKey(), start, query.getValue()));
            }
        }
    }

    private static void checkRows(JsonNode answer, Connection oracle, String sql, long start) throws SQLException {
        var truth = new ArrayList<List<String>>();
        try (ResultSet rows =
                oracle.createStatement().executeQuery(sql.replace("now()", "epoch_ms(" + (start + WINDOW) + ")"))) {
            while (rows.next()) {
                truth.add(new ArrayList<>());
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    truth.getLast().add(textOf(rows.getObject(column)));
                }
            }
        }
        List<List<String>> rows = answer.get("rows")
                .valueStream()
                .map(row -> answer.get("columns")
                        .valueStream()
                        .map(column -> textOf(NodeHttpClient.JSON.convertValue(row.get(column.asText()), Object.class)))
                        .toList())
                .toList();
        assertThat(answer.get("final").asBoolean()).as(sql).isTrue();
        assertThat(rows).as(sql).isNotEmpty().containsExactlyInAnyOrderElementsOf(truth);
    }

    private static String textOf(Object value) {
        return switch (value) {
            case java.sql.Timestamp time ->
                textOf(time.toLocalDateTime().toInstant(ZoneOffset.UTC).toEpochMilli());
            case Number number -> Double.toString(number.doubleValue());
            case null, default -> String.valueOf(value);
        };
    }

    private static JsonNode ask(NodeHttpClient node, String sql, long start) throws Exception {
        String body = NodeHttpClient.JSON.writeValueAsString(
                Map.of("sql", sql, "from", start, "to", start + WINDOW, "timeout", "50s"));
        NodeHttpClient.Reply reply = node.send(node.request("/v1/sql").POST(HttpRequest.BodyPublishers.ofString(body)));
        assertThat(reply.status()).as("%s gave %s", sql, reply.body()).isEqualTo(200);
        return reply.body();
    }

    private static JsonNode finalOf(NodeHttpClient hub, String name, long start) throws Exception {
        return finalOf(hub, name, start, 1_000);
    }

    private static JsonNode finalOf(NodeHttpClient hub, String name, long start, int limit) throws Exception {
        String path = "/v1/queries/" + name + "/windows/" + start + "?limit=" + limit;
        Wait.until(
                path + " to be final",
                PATIENCE,
                () -> hub.get(path).body().path("final").asBoolean());
        return hub.read(path);
    }

    private static void put(NodeHttpClient hub, String name, String sql, long since) throws Exception {
        Map<String, Object> definition = definition(sql, since);
        Wait.until(
                name + " to be confirmed",
                PATIENCE,
                () -> hub.put("/v1/queries/" + name, definition).status() != 503);
        assertThat(hub.read("/v1/queries/" + name).get("sql").asText()).isEqualTo(sql);
    }

    private static Map<String, Object> definition(String sql, long since) {
        return Map.of("sql", sql, "window", "5s", "refresh", "1s", "since", since);
    }

    private static int upload(NodeHttpClient hub, String csv) throws Exception {
        return hub.send(hub.request("/v1/lookups/owners").PUT(HttpRequest.BodyPublishers.ofString(csv)))
                .status();
    }

    private SiteLoadGenerator load(Cluster cluster, String site, Path folder) throws Exception {
        return new SiteLoadGenerator(
                        cluster.clients().ingestAt(site),
                        List.<SiteLoadGenerator.Lines>of(this::lines),
                        1_000,
                        folder.resolve("receipts-" + site))
                .start(Wait.next(1_000), Long.MAX_VALUE / 2);
    }

    private byte[] lines(int count, long fromMillis, long toMillis) {
        String line =
                "{\"ts\":%d,\"domain\":\"%s.example.org\",\"path\":\"/%d\",\"status\":%d,\"bytes\":%d,\"latency_us\":1}\n";
        return IntStream.range(0, count)
                .mapToObj(_ -> line.formatted(
                        fromMillis,
                        random.nextBoolean() ? "www" : "d" + random.nextInt(12),
                        random.nextInt(300),
                        List.of(200, 200, 304, 503).get(random.nextInt(4)),
                        random.nextInt(100_000_000)))
                .collect(Collectors.joining())
                .getBytes(UTF_8);
    }
}
