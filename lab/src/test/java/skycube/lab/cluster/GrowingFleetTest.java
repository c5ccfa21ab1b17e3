package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.Main;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.shaper.Link;
import skycube.testing.UsesProcesses;

/** Real processes follow docs/schema.md, and add and retire a site while the hubs run. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
@UsesProcesses(hasDeadlines = true)
class GrowingFleetTest {
    private static final String GROWN = """
            {"measures": ["bytes", "latency_us", "origin_us"], "dimensions": [
              {"name": "city", "levels": [{"name": "country", "after_first": "."}]},
              {"name": "domain", "levels": [{"name": "parent_domain", "after_first": "."}]},
              {"name": "path", "levels": [{"name": "section", "before_second": "/"}]},
              {"name": "status", "type": "integer", "levels": [{"name": "status_class", "divide_by": 100}]}]}""";
    private static final String RECORD = """
            {"ts":%d,"domain":"a.example","path":"/","status":200,"bytes":1,"latency_us":1,"city":"ulm.bw.de","origin_us":7}""";
    private static final String SQL =
            "SELECT upper(country) AS place, count(*) AS n, sum(origin_us) AS total FROM requests GROUP BY place ORDER BY place";
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    Path folder;

    private final TopologyBuilder blueprint = TopologyBuilder.local(1);

    @Test
    void nodesWithTheEditedFileJoinThoseWithoutItAlsoOnEmptyFoldersAndWhileCutOff() throws Exception {
        try (Cluster cluster = Cluster.start(blueprint, folder)) {
            long from = save(cluster, "s0");
            assertThat(cluster.clients().node("west").read("/v1/schema").findValuesAsText("rollup"))
                    .containsExactly("true", "true", "true");
            blueprint
                    .root()
                    .set(
                            "schema",
                            NodeHttpClient.JSON.readTree(GROWN.replace("\"divide_by\": 100", "\"divide_by\": 10")));
            assertThat(apply("schema")).contains("cannot become the level status_class(status divide_by 10)");
            blueprint.root().set("schema", NodeHttpClient.JSON.readTree(GROWN));
            Wait.until("the change", PATIENCE, () -> apply("schema").contains("origin_us"));
            long since = System.currentTimeMillis() + 15_000;
            ObjectNode newSite =
                    blueprint.addSite(new SiteLocation("s1", "asia")).put("since", since);
            assertThat(apply("site", "s1")).contains("The fleet has s1 in asia since");

            cluster.link("s0").cut(true);
            cluster.nodesOf("s0").forEach(NodeProcess::kill);
            Folders.delete(cluster.node("s0-1").data());
            cluster.node("s0-1").start();
            Wait.until(
                    "the emptied node waits",
                    PATIENCE,
                    () -> post(
                                            cluster.clients().ingestAt("s0").getFirst(),
                                            "/v1/records",
                                            "x-ndjson",
                                            RECORD.formatted(from))
                                    .status()
                            == 503);
            cluster.node("s0-2").start();
            cluster.node("s0-3").start();
            cluster.startOn(_ -> true, _ -> cutLink());
            cluster.awaitHealthy();
            Wait.until(since);
            assertThat(postRecord(cluster, "s1", since).body().path("detail").asText())
                    .contains("no hub has followed its log");
            List.of("s0", "s1").forEach(site -> cluster.link(site).cut(false));
            save(cluster, "s0");
            long time = System.currentTimeMillis();
            Wait.until(
                    "a receipt at the new site",
                    PATIENCE,
                    () -> postRecord(cluster, "s1", time).isOk());
            long to = Span.sliceOf(System.currentTimeMillis()) + Span.SLICE_MILLIS;
            newSite.put("until", System.currentTimeMillis() + 3_600_000);
            Wait.until("the retirement", PATIENCE, () -> apply("site", "s1").matches("(?s)The fleet has .* until .*"));

            JsonNode answer = awaitFinal(cluster.clients().node("east"), from, to);
            assertThat(answer.get("rows"))
                    .hasToString(
                            "[{\"place\":\"BW.DE\",\"n\":2,\"total\":14},{\"place\":null,\"n\":1,\"total\":null}]");
            assertThat(answer.at("/sites/s0/kept_from/city").asLong()).isGreaterThan(from);
            assertThat(awaitFinal(cluster.clients().node("west"), from, to).get("sites"))
                    .isEqualTo(answer.get("sites"));
            assertThat(cluster.clients().node("s0-1").open("/v1/records?from=" + from + "&to=" + to))
                    .asString(UTF_8)
                    .contains("\"city\":null,\"origin_us\":null", "\"city\":\"ulm.bw.de\",\"origin_us\":7");
            assertThat(cluster.crashes()).isEmpty();
        }
    }

    @Test
    void aNewSiteWhoseFileLacksTheAddedColumnsKeepsThemFromItsFirstBatch() throws Exception {
        try (Cluster cluster = Cluster.start(blueprint, folder)) {
            blueprint.root().set("schema", NodeHttpClient.JSON.readTree(GROWN));
            Wait.until("the change", PATIENCE, () -> apply("schema").contains("origin_us"));
            blueprint.root().remove("schema");
            long since = System.currentTimeMillis() + 15_000;
            blueprint.addSite(new SiteLocation("s1", "asia")).put("since", since);
            assertThat(apply("site", "s1")).contains("The fleet has s1 in asia since");

            cluster.startOn(_ -> true, _ -> new Link(20, Duration.ofMillis(100)));
            NodeHttpClient node = cluster.clients().ingestAt("s1").getFirst();
            Wait.until("the new node", PATIENCE, () -> node.role().isPresent());
            HttpRequest.Builder batch = node.request("/v1/records")
                    .headers(
                            "Content-Type",
                            "application/x-ndjson",
                            "Skycube-Producer",
                            "first",
                            "Skycube-Sequence",
                            "1")
                    .POST(HttpRequest.BodyPublishers.ofString(RECORD.formatted(since + 60_000)));
            Wait.until(
                    "the first batch to be saved",
                    PATIENCE,
                    () -> node.send(batch).isOk());

            assertThat(cluster.clients().node("s1-1").open("/v1/records?from=0&to=" + (since + 600_000)))
                    .asString(UTF_8)
                    .contains("\"city\":\"ulm.bw.de\",\"origin_us\":7");

            assertThatAFileWithoutS1ReplacesNoAuthority();
        }
    }

    @Test
    void aNewSiteWhoseFileLacksItsSinceGivesNoReceiptWhileItIsCutOff() throws Exception {
        Path file = folder.resolve(Cluster.TOPOLOGY);
        blueprint.write(file);
        blueprint.addSite(new SiteLocation("s1", "asia"));
        blueprint.write(file);
        NodeLaunchSettings launcher = NodeLaunchSettings.ofThisBuild().frugal();

        try (var cluster = new Cluster(file, launcher, folder.resolve("data"), folder.resolve("logs"))) {
            for (String node : List.of("s1-1", "s1-2", "s1-3")) {
                cluster.node(node).start();
            }
            NodeHttpClient node = cluster.clients().ingestAt("s1").getFirst();
            Wait.until("the new node", PATIENCE, () -> node.role().isPresent());

            assertThat(postRecord(cluster, "s1", System.currentTimeMillis())
                            .body()
                            .toString())
                    .contains("no hub has followed its log");
        }
    }

    private void assertThatAFileWithoutS1ReplacesNoAuthority() throws IOException {
        blueprint.root().withArrayProperty("sites").remove(1);
        assertThat(run("authority", "add")).contains("Give ca.pem");
        assertThat(run("authority", "use")).contains("nothing has changed, because the topology lacks s1");
    }

    private String apply(String... what) throws IOException {
        return run("apply", what);
    }

    private String run(String command, String... what) throws IOException {
        Path file = folder.resolve(Cluster.TOPOLOGY);
        blueprint.write(file);
        String[] arguments = Stream.concat(Stream.of(command, "--topology", file.toString()), Stream.of(what))
                .toArray(String[]::new);
        var said = new StringWriter();
        var out = new PrintWriter(said, true);
        Main.commandLine(arguments).setOut(out).setErr(out).execute(arguments);
        return said.toString();
    }

    private static Link cutLink() {
        var link = new Link(20, Duration.ofMillis(40));
        link.cut(true);
        return link;
    }

    /** Returns the start of the slice in which the record is booked. */
    private static long save(Cluster cluster, String site) throws Exception {
        long now = System.currentTimeMillis();
        NodeHttpClient.Reply receipt = postRecord(cluster, site, now);
        assertThat(receipt.status()).as("%s", receipt.body()).isEqualTo(200);
        return Span.sliceOf(Math.max(now, receipt.body().get("sealed_before").asLong()));
    }

    private static NodeHttpClient.Reply postRecord(Cluster cluster, String site, long time)
            throws IOException, InterruptedException {
        return post(cluster.clients().ingestAt(site).getFirst(), "/v1/records", "x-ndjson", RECORD.formatted(time));
    }

    private static JsonNode awaitFinal(NodeHttpClient hub, long from, long to) throws Exception {
        String question = NodeHttpClient.JSON.writeValueAsString(Map.of("sql", SQL, "from", from, "to", to));
        var answers = new ArrayList<JsonNode>();
        Wait.until(
                "the final at " + hub,
                PATIENCE,
                () -> answers.add(post(hub, "/v1/sql", "json", question).body())
                        && answers.getLast().path("final").asBoolean());
        return answers.getLast();
    }

    private static NodeHttpClient.Reply post(NodeHttpClient node, String path, String type, String body)
            throws IOException, InterruptedException {
        return node.send(node.request(path)
                .header("Content-Type", "application/" + type)
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    }
}
