package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.lab.cluster.TokenClients.addToken;
import static skycube.lab.cluster.TokenClients.as;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.security.SecretsFolder;
import skycube.app.security.TokenFile;
import skycube.app.security.TokenGrant;
import skycube.app.security.TokenGrant.Role;
import skycube.app.security.Tokens;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;

/** A customer and a reader try each route of real processes. Two of the four records are the customer's. */
@Timeout(value = 6, unit = TimeUnit.MINUTES)
@UsesProcesses
class ScopedTokenTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final long WINDOW = 5_000;
    private static final String LISTING = "SELECT domain, count(*) AS n FROM requests GROUP BY domain";
    private static final String DISGUISED =
            "SELECT real AS domain, count(*) AS n FROM (SELECT 'a.mine' AS domain, domain AS real FROM requests) AS requests GROUP BY real ORDER BY 1";
    private static final List<String> OWN = List.of("a.mine", "b.mine");

    private final String customer = Tokens.generate();
    private final String reader = Tokens.generate();
    private long start;

    @Test
    void eachSeesAndChangesOnlyWhatItMay(@TempDir Path folder) throws Exception {
        TopologyBuilder blueprint = TopologyBuilder.local(1);
        String postgres = blueprint.address("127.0.0.1");
        ((ObjectNode) blueprint.root().put("private_metrics", true).at("/hubs/0")).put("postgres", postgres);
        try (Cluster cluster = Cluster.start(blueprint, folder)) {
            NodeHttpClient east = cluster.clients().node("east");
            NodeHttpClient site = cluster.clients().nodesOf("s0").getFirst();
            grant(cluster, "reader", reader, Role.READ, Optional.empty());
            grant(cluster, "shop", customer, Role.WRITE, Optional.of("domain LIKE '%.mine'"));
            save(cluster.clients().ingestAt("s0").getFirst(), site);
            assertThat(put(east, "theirs", LISTING).status()).isEqualTo(201);
            assertThat(east.send(east.request("/v1/lookups/plans")
                                    .header("Content-Type", "text/csv")
                                    .PUT(BodyPublishers.ofString("domain\nc.secret\n")))
                            .status())
                    .isEqualTo(201);

            checkStandingQueries(as(customer, east));
            checkQuestions(as(customer, east), east);
            checkQuestions(as(customer, site), site);
            checkOtherRoutes(as(customer, east), as(customer, site));
            checkBoards(as(customer, east), as(reader, east), east);
            checkReplacements(as(customer, east), east);
            checkSharedQuery(as(customer, east), east);
            checkPostgres(postgres);
            checkReader(as(reader, east));
            checkQuotas(
                    folder.resolve(Cluster.TOPOLOGY),
                    new SecretsFolder(cluster.clients().topology().secrets()),
                    east,
                    site);
            Path audit = cluster.node(site.name()).data().resolve("audit/0.ndjson");
            Wait.until(
                    "the export is in the audit log",
                    PATIENCE,
                    () -> Files.readAllLines(audit).stream()
                            .anyMatch(line -> line.contains("\"shop\"") && line.contains("GET /v1/records")));

            checkShareOfExports(cluster.clients().ingestAt("s0").getFirst(), site);
            checkShareOfLookups(east);

            String narrower = Tokens.generate();
            grant(cluster, "shop", narrower, Role.WRITE, Optional.of("domain = 'a.mine'"));
            assertThat(as(narrower, east)
                            .get("/v1/queries/plain/windows/" + start)
                            .status())
                    .isEqualTo(404);
        }
    }

    private void checkStandingQueries(NodeHttpClient hub) throws Exception {
        for (var query : Map.of("plain", LISTING, "disguised", DISGUISED).entrySet()) {
            assertThat(put(hub, query.getKey(), query.getValue()).status()).isEqualTo(201);
            assertThat(put(hub, query.getKey(), query.getValue()).status()).isEqualTo(200);
            String window = "/v1/queries/" + query.getKey() + "/windows/" + start;
            Wait.until(
                    "the final",
                    PATIENCE,
                    () -> hub.get(window).body().path("final").asBoolean());
            assertThat(domains(hub.read(window))).isEqualTo(OWN);
            assertThat(domains(hub.read(window + "?cursor="
                            + hub.read(window + "?limit=1").get("cursor").asText())))
                    .containsExactly("b.mine");
        }
        assertThat(hub.read("/v1/queries").findValuesAsText("name")).containsExactlyInAnyOrder("plain", "disguised");
        for (String path : List.of("", "/windows/" + start, "/metrics", "/stream")) {
            assertThat(hub.get("/v1/queries/theirs" + path).status()).as(path).isEqualTo(404);
        }
        assertThat(hub.get("/v1/stream?queries=plain,theirs").status()).isEqualTo(404);
        assertThat(hub.send(hub.request("/v1/queries/theirs").DELETE()).status())
                .isEqualTo(404);
        for (String sql : List.of(LISTING, DISGUISED)) {
            NodeHttpClient.Reply taken = put(hub, "theirs", sql);
            assertThat(taken.status()).isEqualTo(409);
            assertThat(taken.body().has("existing")).isFalse();
        }
        assertThat(domains(ask(hub, "/v1/sql", "SELECT domain FROM answers.plain ORDER BY 1")
                        .body()))
                .isEqualTo(OWN);
        assertThat(ask(hub, "/v1/sql", "SELECT domain FROM answers.theirs").status())
                .isEqualTo(404);
        assertThat(ask(hub, "/v1/explain", LISTING).body().toString())
                .contains(".mine")
                .doesNotContain("theirs");
        assertThat(hub.put("/v1/queries/rule", Map.of("sql", LISTING, "alert", Map.of()))
                        .status())
                .isEqualTo(403);
    }

    private void checkQuestions(NodeHttpClient node, NodeHttpClient operator) throws Exception {
        for (String sql : List.of(
                LISTING, DISGUISED, "SELECT domain FROM requests WHERE status = 1 OR true ORDER BY domain LIMIT 9")) {
            assertThat(domains(ask(node, "/v1/sql", sql).body())).as(sql).isEqualTo(OWN);
            String own = ask(node, "/v1/sql?limit=1", sql).body().get("cursor").asText();
            assertThat(domains(ask(node, "/v1/sql?cursor=" + own, sql).body()))
                    .as(sql)
                    .containsExactly("b.mine");
        }
        assertThat(ask(node, "/v1/sql", "SELECT * FROM plans").status()).isEqualTo(400);
        String cursor =
                ask(operator, "/v1/sql?limit=2", LISTING).body().get("cursor").asText();
        assertThat(cursor).startsWith("final_");
        assertThat(ask(node, "/v1/sql?cursor=" + cursor, LISTING).status()).isEqualTo(410);
    }

    private void checkOtherRoutes(NodeHttpClient hub, NodeHttpClient site) throws Exception {
        assertThat(export(site, start))
                .map(record -> record.get("domain").asText())
                .isEqualTo(OWN);
        for (String path : List.of("/v1/rejected", "/v1/leases", "/metrics")) {
            assertThat(site.get(path).status()).as(path).isEqualTo(403);
        }
        for (String path : List.of("/v1/alerts", "/v1/lookups", "/v1/lookups/plans", "/metrics")) {
            assertThat(hub.get(path).status()).as(path).isEqualTo(403);
        }
        assertThat(hub.read("/v1/status").fieldNames())
                .toIterable()
                .containsOnly("hub", "version", "time", "you", "role");
    }

    private void checkBoards(NodeHttpClient shop, NodeHttpClient onlyReads, NodeHttpClient admin) throws Exception {
        var board = Map.of("panels", List.of(Map.of("value", "count(*)")));
        assertThat(admin.put("/v1/boards/main", board).status()).isEqualTo(201);
        String owner = admin.read("/v1/boards").at("/boards/0/owner").asText();
        String theirs = "/v1/boards/main?owner=" + owner;

        assertThat(shop.put("/v1/boards/main", board).status()).isEqualTo(201);
        assertThat(shop.read("/v1/boards").findValuesAsText("owner"))
                .singleElement()
                .isNotEqualTo(owner);
        assertThat(shop.get(theirs).status()).isEqualTo(404);
        assertThat(shop.put(theirs, board).status()).isEqualTo(404);
        assertThat(onlyReads.get(theirs).status()).isEqualTo(200);
        assertThat(onlyReads.put(theirs, board).status()).isEqualTo(403);
        assertThat(admin.put(theirs, Map.of("title", "x".repeat(70_000))).status())
                .isEqualTo(413);
        assertThat(admin.read("/v1/lookups").get("lookups")).hasSize(1);
    }

    /** The admin's text would lack the customer's condition. */
    private void checkReplacements(NodeHttpClient shop, NodeHttpClient admin) throws Exception {
        var edited = Map.of("sql", LISTING + " HAVING n > 0", "window", "5s");

        assertThat(put(admin, "plain", LISTING).status())
                .as("an equal text without the condition")
                .isEqualTo(409);
        assertThat(put(shop, "THEIRS", LISTING).status())
                .as("a name that SQL takes for another")
                .isEqualTo(409);
        assertThat(shop.get("/v1/queries/plain/stream?after=junk").status()).isEqualTo(400);
        assertThat(admin.put("/v1/queries/plain?replace=true", edited).status()).isEqualTo(403);
        assertThat(shop.put("/v1/queries/theirs?replace=true", edited).body().toString())
                .contains("not free")
                .doesNotContain("existing");
        assertThat(shop.put("/v1/queries/plain?replace=true", edited)
                        .body()
                        .get("view")
                        .asText())
                .contains(".mine");
    }

    private void checkSharedQuery(NodeHttpClient shop, NodeHttpClient admin) throws Exception {
        var shared = Map.of("sql", LISTING, "window", "5s", "since", start, "shared", true);
        assertThat(shop.put("/v1/queries/usage", shared).status()).isEqualTo(403);
        assertThat(admin.put("/v1/queries/usage", Map.of("sql", LISTING + " LIMIT 3", "shared", true))
                        .status())
                .isEqualTo(400);
        assertThat(admin.put("/v1/queries/usage", shared).status()).isEqualTo(201);
        String window = "/v1/queries/usage/windows/" + start;
        Wait.until(
                "the final",
                PATIENCE,
                () -> admin.get(window).body().path("final").asBoolean());

        JsonNode first = shop.read(window + "?limit=1&sort=domain");
        assertThat(first.get("row_count").asInt()).isEqualTo(OWN.size());
        assertThat(domains(shop.read(window + "?cursor=" + first.get("cursor").asText())))
                .containsExactly("b.mine");
        assertThat(shop.get(window + "?cursor="
                                + admin.read(window + "?limit=2").get("cursor").asText())
                        .status())
                .isEqualTo(410);
        assertThat(shop.read(window + "?search=secret").get("row_count").asInt())
                .isZero();
        assertThat(domains(ask(shop, "/v1/sql", "SELECT domain FROM answers.usage ORDER BY 1")
                        .body()))
                .isEqualTo(OWN);
        JsonNode listed = shop.read("/v1/queries?search=usage").at("/queries/0");
        assertThat(listed.get("shared").asBoolean()).isTrue();
        assertThat(listed.get("bytes_per_minute")).isEmpty();
        assertThat(listed.get("shared_with").asInt()).isZero();
        assertThat(shop.send(shop.request("/v1/queries/usage").DELETE()).status())
                .isEqualTo(403);

        var aliased = Map.of(
                "sql", "SELECT path AS domain, count(*) AS n FROM requests GROUP BY 1", "window", "5s", "shared", true);
        long replacedFrom = admin.put("/v1/queries/usage?replace=true", aliased)
                .body()
                .get("replaced_from")
                .asLong();
        assertThat(shop.get("/v1/queries/usage/windows/" + replacedFrom).status())
                .as("a window of a definition that is not grouped by the condition's column")
                .isEqualTo(404);
        assertThat(domains(shop.read(window + "?sort=domain"))).isEqualTo(OWN);

        String next = window + "?cursor="
                + shop.read(window + "?limit=1").get("cursor").asText();
        assertThat(admin.put("/v1/queries/usage?replace=true", Map.of("sql", LISTING, "window", "5s"))
                        .status())
                .isEqualTo(200);
        assertThat(shop.get(next).status())
                .as("a cursor, once sharing has ended")
                .isEqualTo(404);
    }

    private void checkPostgres(String address) throws Exception {
        try (var connection = DriverManager.getConnection("jdbc:postgresql://" + address + "/any", "any", customer);
                var statement = connection.createStatement()) {
            var count = statement.executeQuery("SELECT count(*) FROM requests WHERE ts >= epoch_ms(" + start + ")");
            assertThat(count.next()).isTrue();
            assertThat(count.getLong(1)).isEqualTo(OWN.size());
            assertThatThrownBy(() -> statement.executeQuery("SELECT * FROM answers.theirs"))
                    .hasMessageContaining("theirs");
            assertThat(connection
                            .getMetaData()
                            .getTables(null, "answers", "plain", null)
                            .next())
                    .isTrue();
            assertThat(connection
                            .getMetaData()
                            .getTables(null, "answers", "theirs", null)
                            .next())
                    .isFalse();
        }
    }

    private void checkQuotas(Path topology, SecretsFolder secrets, NodeHttpClient hub, NodeHttpClient site)
            throws Exception {
        NodeHttpClient few = addToken(topology, hub, "few --max-queries 1 --max-questions 1");
        assertThat(put(few, "first", LISTING).status()).isEqualTo(201);
        assertThat(put(few, "second", LISTING).status()).isEqualTo(422);
        assertThat(put(few, "first", LISTING).status()).isEqualTo(200);
        Wait.until(
                "the site knows the token",
                PATIENCE,
                () -> as(few.token(), site).get("/v1/leases").isOk());
        for (NodeHttpClient node : List.of(few, as(few.token(), site))) {
            assertThat(ask(node, "/v1/sql", LISTING).status()).isEqualTo(200);
            assertThat(ask(node, "/v1/sql", LISTING).status()).isEqualTo(429);
        }

        NodeHttpClient thin = addToken(topology, hub, "thin --max-link-bytes 1");

        assertThat(ask(thin, "/v1/sql", "SELECT domain, path, max(bytes) FROM requests GROUP BY 1, 2")
                        .status())
                .isEqualTo(200);
        Wait.until(
                "its bytes are measured",
                PATIENCE,
                () -> ask(thin, "/v1/sql", LISTING).status() == 429);
        assertThat(put(thin, "third", LISTING).body().get("detail").asText())
                .contains("on the links, and its quota is 1");

        assertThat(Files.deleteIfExists(Tokens.fileOf(secrets, "few"))).isTrue();
        NodeHttpClient narrowed = addToken(topology, hub, "few --max-link-bytes 1");
        Wait.until(
                "its bytes are measured",
                PATIENCE,
                () -> ask(narrowed, "/v1/sql", LISTING).status() == 429);
        assertThat(put(narrowed, "first", LISTING).status()).as("a repeat").isEqualTo(200);
        assertThat(narrowed.put(
                                "/v1/queries/first?replace=true",
                                Map.of("sql", LISTING, "window", "5s", "refresh", "1s"))
                        .status())
                .as("an edit that keeps the SQL")
                .isEqualTo(429);
    }

    private void checkReader(NodeHttpClient hub) throws Exception {
        assertThat(put(hub, "new", LISTING).status()).isEqualTo(403);
        assertThat(hub.send(hub.request("/v1/lookups/plans").DELETE()).status()).isEqualTo(403);
        assertThat(hub.get("/v1/queries/theirs").status()).isEqualTo(200);
        assertThat(domains(ask(hub, "/v1/sql", LISTING).body())).hasSize(4);
    }

    /** An export of 14 MB fits into no socket's buffers, so it stays open while nobody reads it. */
    private void checkShareOfExports(NodeHttpClient producer, NodeHttpClient site) throws Exception {
        post(
                producer,
                2,
                line(System.currentTimeMillis(), "c.secret", "/" + "x".repeat(900))
                        .repeat(14_000));
        String path = "/v1/records?from=" + start + "&to=" + (System.currentTimeMillis() + 1);
        NodeHttpClient greedy = as(reader, site);
        try (var _ = greedy.open(path);
                var _ = greedy.open(path);
                var _ = greedy.open(path);
                var _ = greedy.open(path)) {
            assertThat(greedy.get(path).status()).isEqualTo(429);
            assertThat(export(as(customer, site), start)).hasSameSizeAs(OWN);
        }
    }

    private void checkShareOfLookups(NodeHttpClient hub) throws Exception {
        String file = "text\n" + ("x".repeat(1_000) + "\n").repeat(12_000);
        assertThat(hub.send(hub.request("/v1/lookups/large")
                                .header("Content-Type", "text/csv")
                                .PUT(BodyPublishers.ofString(file)))
                        .status())
                .isEqualTo(201);
        NodeHttpClient greedy = as(reader, hub);
        try (var _ = greedy.open("/v1/lookups/large");
                var _ = greedy.open("/v1/lookups/large")) {
            assertThat(hub.send(hub.request("/v1/lookups/small")
                                    .header("Content-Type", "text/csv")
                                    .PUT(BodyPublishers.ofString("a\n1\n")))
                            .status())
                    .isEqualTo(201);
        }
    }

    private void save(NodeHttpClient producer, NodeHttpClient site) throws Exception {
        long now = System.currentTimeMillis();
        post(
                producer,
                1,
                Stream.of("a.mine", "b.mine", "c.secret", "d.secret")
                        .map(domain -> line(now, domain, "/"))
                        .collect(joining()));
        start = export(site, now).getFirst().get("booked").asLong() / WINDOW * WINDOW;
    }

    private static String line(long time, String domain, String path) {
        return "{\"ts\":%d,\"domain\":\"%s\",\"path\":\"%s\",\"status\":200,\"bytes\":1,\"latency_us\":1}\n"
                .formatted(time, domain, path);
    }

    private static void post(NodeHttpClient producer, int sequence, String lines) throws Exception {
        Wait.until(
                "the receipt",
                PATIENCE,
                () -> producer.send(producer.request("/v1/records")
                                .headers(
                                        "Content-Type",
                                        "application/x-ndjson",
                                        "Skycube-Producer",
                                        "test",
                                        "Skycube-Sequence",
                                        Integer.toString(sequence))
                                .POST(BodyPublishers.ofString(lines)))
                        .isOk());
    }

    private static List<JsonNode> export(NodeHttpClient site, long from) throws Exception {
        try (var lines = site.open("/v1/records?from=" + from + "&to=" + (System.currentTimeMillis() + 1))) {
            return NodeHttpClient.JSON
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(new String(lines.readAllBytes(), UTF_8))
                    .readAll();
        }
    }

    private NodeHttpClient.Reply put(NodeHttpClient hub, String name, String sql) throws Exception {
        return hub.put("/v1/queries/" + name, Map.of("sql", sql, "window", "5s", "since", start));
    }

    private NodeHttpClient.Reply ask(NodeHttpClient node, String path, String sql)
            throws IOException, InterruptedException {
        String body = NodeHttpClient.JSON.writeValueAsString(
                Map.of("sql", sql, "from", start, "to", start + WINDOW, "timeout", "1m"));
        return node.send(node.request(path).POST(BodyPublishers.ofString(body)));
    }

    private static List<String> domains(JsonNode answer) {
        assertThat(answer.has("rows")).as("%s has rows", answer).isTrue();
        return answer.get("rows").findValuesAsText("domain");
    }

    private static void grant(Cluster cluster, String name, String token, Role role, Optional<String> where)
            throws Exception {
        var grant = new TokenGrant(name, role, where, List.of(), List.of());
        SecretsFolder.write(
                Tokens.fileOf(new SecretsFolder(cluster.clients().topology().secrets()), name),
                new TokenFile(token, grant).text());
        Wait.until(
                "the hub knows the token",
                PATIENCE,
                () -> as(token, cluster.clients().node("east"))
                        .get("/v1/queries")
                        .isOk());
    }
}
