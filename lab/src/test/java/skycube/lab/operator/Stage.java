package skycube.lab.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.app.Main;
import skycube.app.security.SecretsFolder;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.load.SiteLoadGenerator;
import skycube.testing.Ports;

/** A real cluster, usually of two sites, under a trickle of records whose text is hostile, with one standing query on it. */
final class Stage implements AutoCloseable {
    static final String QUERY = "paths";
    static final String SQL =
            "SELECT domain, path, count(*) AS requests, sum(bytes) AS total FROM requests GROUP BY domain, path";
    static final String MARKUP = "<img src=x onerror=\"document.title='owned'\">";
    static final String SCRIPT = "/</td><script>document.title='owned'</script>\\";
    static final String CONTROLS = "/\u001b[2J\u202e,\"\nevent: deleted\n\n";
    static final Map<String, String> PATHS = Map.of(MARKUP, SCRIPT, "plain.example", CONTROLS, "__proto__", "/");
    static final Duration PATIENCE = Duration.ofSeconds(90);
    static final long WINDOW_MILLIS = 5_000;

    /** What a command did. */
    record Ran(int exitCode, String out, String err) {
        JsonNode json() throws IOException {
            assertThat(exitCode).as(err).isZero();
            return NodeHttpClient.JSON.readTree(out);
        }
    }

    /** The hubs deliver to it, but only the checks of alerts start an Alertmanager there. */
    final String alertmanagerAddress = "127.0.0.1:" + Ports.take();

    final Path folder;
    final Cluster cluster;
    final Map<String, SiteLoadGenerator> loads = new TreeMap<>();
    /** The start of a window that is final at both hubs, and full of records. */
    final long settled;

    Stage(Path folder, boolean isHttps) throws Exception {
        this(folder, isHttps, 2);
    }

    Stage(Path folder, boolean isHttps, int sites) throws Exception {
        this.folder = folder;
        TopologyBuilder blueprint = TopologyBuilder.local(sites);
        blueprint.root().put("https", isHttps).putArray("alertmanagers").add("http://" + alertmanagerAddress);
        cluster = Cluster.start(blueprint, folder);
        run("query", "add", QUERY, SQL, "--window=5s", "--refresh=1s", "--json").json();
        settled = Wait.next(WINDOW_MILLIS);
        for (String site : cluster.clients().siteNames()) {
            SiteLoadGenerator.Lines lines = Stage::lines;
            var load = new SiteLoadGenerator(
                    cluster.clients().ingestAt(site), List.of(lines), 300, folder.resolve(site + ".receipts"));
            loads.put(site, load.start(System.currentTimeMillis(), settled + 3_600_000));
        }
        for (NodeHttpClient hub : cluster.clients().hubs()) {
            Wait.until(
                    "a final answer",
                    PATIENCE,
                    () -> answer(hub, settled).get("final").asBoolean());
        }
    }

    NodeHttpClient hub(String name) {
        return cluster.clients().node(name);
    }

    /** The console of the hub east, signed in and showing that query. */
    Browser console(String query) throws IOException, InterruptedException {
        return consoleAt("query=" + query);
    }

    /** @param link what follows the {@code #} */
    Browser consoleAt(String link) throws IOException, InterruptedException {
        return Browser.open(hub("east").address() + "/#token=" + hub("east").token() + "&" + link);
    }

    /** Saves the lines at the site s1, whose records no check counts, and returns the receipt. */
    JsonNode save(String lines) throws IOException, InterruptedException {
        return saveAt("s1", lines);
    }

    JsonNode saveAt(String name, String lines) throws IOException, InterruptedException {
        NodeHttpClient site = cluster.clients().ingestAt(name).getFirst();
        NodeHttpClient.Reply receipt = site.send(site.request("/v1/records")
                .header("Content-Type", "application/x-ndjson")
                .POST(HttpRequest.BodyPublishers.ofString(lines)));
        assertThat(receipt.status()).isEqualTo(200);
        return receipt.body();
    }

    static String line(long time, String domain, String path, int status) {
        return NodeHttpClient.JSON
                        .createObjectNode()
                        .put("ts", time)
                        .put("domain", domain)
                        .put("path", path)
                        .put("status", status)
                        .put("bytes", 1_000)
                        .put("latency_us", 40)
                + "\n";
    }

    SecretsFolder secrets() {
        return new SecretsFolder(cluster.clients().topology().secrets());
    }

    JsonNode answer(NodeHttpClient hub, long start) throws IOException, InterruptedException {
        return hub.read("/v1/queries/" + QUERY + "/windows/" + start);
    }

    /** Runs {@code skycube} with these arguments, on this cluster. */
    Ran run(String... arguments) {
        return run(new StringWriter(), arguments);
    }

    Ran run(StringWriter out, String... arguments) {
        var err = new StringWriter();
        String[] all = Stream.concat(Stream.of(arguments), Stream.of("--topology=" + folder.resolve(Cluster.TOPOLOGY)))
                .toArray(String[]::new);
        int exitCode = Main.commandLine(all)
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(all);
        return new Ran(exitCode, out.toString(), err.toString());
    }

    @Override
    public void close() throws IOException {
        try (cluster) {
            for (SiteLoadGenerator load : loads.values()) {
                load.close();
            }
        }
    }

    private static byte[] lines(int count, long fromMillis, long toMillis) {
        var domains = List.copyOf(PATHS.keySet());
        return IntStream.range(0, count)
                .mapToObj(line -> domains.get(line % domains.size()))
                .map(domain -> line(fromMillis, domain, PATHS.get(domain), 200))
                .collect(Collectors.joining())
                .getBytes(UTF_8);
    }
}
