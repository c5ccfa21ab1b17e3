package skycube.lab.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.Main;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;

/** An operator and a customer ask real processes what queries cost. The customer has ten of 10,000 domains. */
@Timeout(value = 6, unit = TimeUnit.MINUTES)
@UsesProcesses
class CostsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int DOMAINS = 10_000;
    private static final String SUMS = "SELECT domain, sum(bytes) AS b FROM requests GROUP BY domain";
    private static final String OUTER =
            "SELECT upper(domain) AS d, count(DISTINCT path) AS n FROM requests GROUP BY domain";

    private Path topology = Path.of("");

    @Test
    void queriesArePricedBeforeAndAfterTheyAreAddedAndACustomerSeesOnlyItsOwn(@TempDir Path folder) throws Exception {
        TopologyBuilder blueprint = TopologyBuilder.local(1);
        String postgres = blueprint.address("127.0.0.1");
        ((ObjectNode) blueprint.root().at("/hubs/0")).put("postgres", postgres);
        try (Cluster cluster = Cluster.start(blueprint, folder);
                var producer = Executors.newSingleThreadScheduledExecutor()) {
            topology = folder.resolve(Cluster.TOPOLOGY);
            NodeHttpClient hub = cluster.clients().node("east");
            NodeHttpClient site = cluster.clients().ingestAt("s0").getFirst();
            var _ = producer.scheduleWithFixedDelay(() -> save(site), 0, 1, TimeUnit.SECONDS);
            String token = run("token", "add", "shop", "--role=write", "--where=domain LIKE 'd1_.example'")
                    .strip();
            var customer = new NodeHttpClient(hub.name(), hub.address(), token, hub.transport());
            Wait.until("the token", PATIENCE, () -> customer.get("/v1/queries").isOk());
            Map.of("sums", SUMS, "twin", SUMS, "outer", OUTER)
                    .forEach((name, sql) -> run("query", "add", name, sql, "--window=5s"));
            assertThat(customer.put("/v1/queries/own", Map.of("sql", SUMS)).status())
                    .isEqualTo(201);

            checkQueries(hub, customer);
            checkEstimates(hub, customer);
            checkQuestions(hub, customer, postgres);
        }
    }

    private static void checkQueries(NodeHttpClient hub, NodeHttpClient customer) throws Exception {
        String costs = "SELECT name, link_bytes_per_minute AS bytes FROM system.queries"
                + " WHERE hub_cpu_ms_per_minute > 0 AND link_bytes_per_minute > if(name = 'sums', 30000, 0) ORDER BY name";
        Wait.until(
                "a few reports to be measured", PATIENCE, () -> rows(hub, costs).size() == 4);

        List<Long> bytes = rows(hub, costs)
                .valueStream()
                .map(row -> row.get("bytes").asLong())
                .toList();
        assertThat(bytes.get(2)).isEqualTo(bytes.get(3)).isGreaterThan(10 * bytes.get(1));
        assertThat(rows(customer, "SELECT name FROM system.queries").findValuesAsText("name"))
                .containsExactly("own");
    }

    /** Each report has a sum of about three bytes for each domain, twelve times a minute. */
    private void checkEstimates(NodeHttpClient hub, NodeHttpClient customer) throws Exception {
        double kilobytes = 12 * 3 * DOMAINS / 1e3;
        Wait.until("a sample of all domains", PATIENCE, () -> estimate(hub, SUMS) > kilobytes / 2);
        assertThat(estimate(hub, SUMS)).isLessThan(2 * kilobytes);
        assertThat(estimate(customer, SUMS)).isBetween(0.1, 2.0);
        for (String sql : List.of(
                SUMS + " ORDER BY b DESC LIMIT 10",
                SUMS + " HAVING b > 1e15",
                "SELECT region, avg(bytes * 8 / latency_us) FROM requests GROUP BY region")) {
            assertThat(estimate(hub, sql)).as(sql).isBetween(0.1, 5.0);
        }
        assertThat(estimate(hub, "SELECT reverse(domain) AS d, count(*) FROM requests GROUP BY d, status"))
                .isGreaterThan(10);
        assertThat(run("query", "explain", OUTER, "--window=5s"))
                .containsPattern("estimate: \\d.*B a minute")
                .contains("warning: ");
    }

    private static void checkQuestions(NodeHttpClient hub, NodeHttpClient customer, String postgres) throws Exception {
        assertThat(post(customer, "/v1/sql", "SELECT nothing").status()).isEqualTo(400);
        try (var connection =
                        DriverManager.getConnection("jdbc:postgresql://" + postgres + "/any", "any", customer.token());
                var statement = connection.createStatement()) {
            statement.execute("SELECT count(*) FROM requests WHERE ts > now() - INTERVAL 5 SECOND");
        }

        String questions = "SELECT owner, sql, outcome FROM system.questions WHERE duration_ms >= 0 ORDER BY asked_at";
        assertThat(rows(customer, questions).findValuesAsText("outcome"))
                .containsExactly("answered", "invalid", "answered");
        assertThat(rows(hub, questions).findValuesAsText("sql"))
                .contains("SELECT nothing")
                .anyMatch(sql -> sql.contains("hub_cpu"));
    }

    private static double estimate(NodeHttpClient hub, String sql) throws IOException, InterruptedException {
        Wait.until(
                "an estimate of " + sql,
                PATIENCE,
                () -> post(hub, "/v1/explain", sql)
                        .body()
                        .path("link_kb_per_site_minute")
                        .isNumber());
        return post(hub, "/v1/explain", sql)
                .body()
                .path("link_kb_per_site_minute")
                .asDouble();
    }

    private static JsonNode rows(NodeHttpClient hub, String sql) throws IOException, InterruptedException {
        JsonNode answer = post(hub, "/v1/sql", sql).body();
        assertThat(answer.has("rows")).as("%s has rows", answer).isTrue();
        return answer.get("rows");
    }

    private static NodeHttpClient.Reply post(NodeHttpClient hub, String path, String sql)
            throws IOException, InterruptedException {
        return hub.send(hub.request(path)
                .POST(BodyPublishers.ofString(NodeHttpClient.JSON.writeValueAsString(Map.of("sql", sql)))));
    }

    private String run(String... words) {
        String[] arguments = Stream.concat(Stream.of(words), Stream.of("--topology=" + topology))
                .toArray(String[]::new);
        var printed = new StringWriter();
        assertThat(Main.commandLine(arguments)
                        .setOut(new PrintWriter(printed, true))
                        .execute(arguments))
                .isZero();
        return printed.toString();
    }

    /** A batch that fails is simply left out. */
    private static void save(NodeHttpClient site) {
        long now = System.currentTimeMillis();
        String lines = IntStream.range(0, DOMAINS)
                .mapToObj(domain ->
                        "{\"ts\":%d,\"domain\":\"d%d.example\",\"path\":\"/\",\"status\":200,\"bytes\":%d,\"latency_us\":1}\n"
                                .formatted(now, domain, Long.hashCode((now + domain) * 0x9e3779b97f4a7c15L) & 0xfffff))
                .collect(joining());
        try {
            var _ = site.send(site.request("/v1/records")
                    .header("Content-Type", "application/x-ndjson")
                    .POST(BodyPublishers.ofString(lines)));
        } catch (IOException | InterruptedException _) {
            // The next batch is as good.
        }
    }
}
