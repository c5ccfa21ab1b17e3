package skycube.lab.intake;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.exporter.otlp.http.logs.OtlpHttpLogRecordExporter;
import io.opentelemetry.sdk.logs.SdkLoggerProvider;
import io.opentelemetry.sdk.logs.export.BatchLogRecordProcessor;
import io.opentelemetry.sdk.resources.Resource;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.FileOperations;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.traffic.Query;
import skycube.testing.UsesProcesses;

/** Real programs send to a real cluster: nginx through the shipper, syslog-ng, and OpenTelemetry's Java SDK. */
@UsesProcesses
class RealSourcesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String TOTALS = "count(*) AS requests, sum(bytes) AS bytes FROM requests";

    @TempDir
    private static Path folder;

    private static Cluster cluster;
    private static long startedAt;

    @BeforeAll
    static void start() throws Exception {
        TopologyBuilder blueprint = TopologyBuilder.local(0);
        blueprint.addSite(List.of("127.0.0.1")).put("lateness", "10s"); // The test's machine may be busy.
        cluster = Cluster.start(blueprint, folder);
        startedAt = Span.sliceOf(System.currentTimeMillis());
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void finalAnswersEqualTheAccessLogByWindowWhileTheShipperKeepsUpAndInTotalAcrossItsCrashes() throws Exception {
        String sql =
                "SELECT domain, status, " + TOTALS + " WHERE parent_domain = 'nginx.example' GROUP BY domain, status";
        RegisteredQuery query = RegisteredQuery.register(cluster.clients().hubs(), List.of(new Query("nginx", sql, 5)))
                .getFirst();
        try (var nginx = new Nginx(Files.createDirectory(folder.resolve("nginx")))) {
            Wait.until(query.fromMillis());
            shipWithoutCrashing(nginx);
            var calm = new Span(query.fromMillis(), Wait.next(5_000));
            Wait.until(calm.end());
            shipWithCrashes(nginx);
            var whole = new Span(calm.start(), Wait.next(5_000));

            for (Span window : query.windowsWithin(calm)) {
                assertThat(finalTotals(query, window)).isEqualTo(nginx.totals(window));
            }
            assertThat(finalTotals(query, whole)).isEqualTo(nginx.totals(whole)).hasSize(Nginx.GROUPS);
        }
    }

    @Test
    void caddyAndHaproxyFeedASiteThroughShippersThatWaitForTheRightToken() throws Exception {
        Path token = Files.writeString(folder.resolve("replaced.token"), "outdated");
        try (var servers = new ProxiedCaddy(folder);
                var _ = shipper("caddy", servers.logOf("caddy"), token);
                var _ = shipper("haproxy", servers.logOf("haproxy"), token)) {
            for (int round = 0; round < 20; round++) {
                servers.request("GET /ok/\"a%20b?round=" + round + " HTTP/1.1");
                servers.request("GET /broken HTTP/1.1");
                servers.request("\1garbage");
            }
            Wait.until(
                    "a refusal",
                    PATIENCE,
                    () -> Files.readString(folder.resolve("output.log")).contains("refuses the token"));
            Files.write(token, Files.readAllBytes(folder.resolve("secrets/ingest.token")));

            for (String domain : List.of("caddy.example", "haproxy.example")) {
                String timed = "domain = '" + domain + "' AND latency_us IS NOT NULL AND ";
                assertThat(awaitSaved(timed + "status = 200 AND path LIKE '/ok/%a_20b'", 20)
                                .requests())
                        .isEqualTo(20);
                assertThat(awaitSaved(timed + "status = 502 AND path = '/broken'", 20)
                                .requests())
                        .isEqualTo(20);
            }
            assertThat(awaitSaved("domain = '-' AND path = '-' AND status = 400", 20)
                            .requests())
                    .isEqualTo(20);
            awaitSaved("domain = 'caddy.example'", 40, 20 * "hello".length());
        }
        for (String format : List.of("caddy", "haproxy")) {
            assertThat(FileOperations.filesUnder(folder.resolve(format + "-shipper")))
                    .as("kept lines")
                    .isNotEmpty()
                    .noneMatch(file -> file.toString().endsWith(".tsv"));
        }
    }

    @Test
    void syslogNgSendsArraysOfWhichOnlyTheBadElementsAreRejected() throws Exception {
        Path home = Files.createDirectory(folder.resolve("syslog-ng"));
        Files.write(
                home.resolve("input.log"),
                IntStream.rangeClosed(-599, 1_000)
                        .map(bytes ->
                                bytes <= 0 || bytes == 500 ? -1 : bytes) // The first batches have no good message.
                        .mapToObj("syslog.example /é\"] 200 %d 5"::formatted)
                        .toList());
        Files.writeString(home.resolve("input.log"), "syslog.example /unchanged 304 - 5\n", StandardOpenOption.APPEND);
        NodeHttpClient node = cluster.clients().ingestAt("s0").getFirst();
        String documented = Files.readString(Path.of("../docs/ingest.md"))
                .replaceFirst("(?s).*\n(destination skycube \\{.*?\n};).*", "$1")
                .replace("http://fra-1.example:7010", node.address().toString())
                .replace("TOKEN", node.token());
        Files.writeString(home.resolve("syslog-ng.conf"), """
                @version: current
                %s
                log {
                  source { file("%s/input.log" flags(no-parse) log-iw-size(1000)); };
                  parser { csv-parser(columns("domain", "path", "status", "bytes", "latency") quote-pairs("") flags(escape-none)); };
                  destination(skycube);
                };
                """.formatted(documented, home));
        Path root = Program.unpack("syslog-ng-core", "syslog-ng-mod-http");
        String modules;
        try (var versions = Files.list(root.resolve("usr/lib/syslog-ng"))) {
            modules = versions.map(Path::toString).collect(Collectors.joining(":"));
        }

        try (var _ = Program.unpacked(
                home,
                root,
                "usr/sbin/syslog-ng",
                "--foreground",
                "--stderr",
                "--no-caps",
                "--cfgfile=" + home.resolve("syslog-ng.conf"),
                "--module-path=" + modules,
                "--persist-file=" + home.resolve("persist"),
                "--pidfile=" + home.resolve("pid"),
                "--control=" + home.resolve("control"))) {
            awaitSaved("domain = 'syslog.example' AND path = '/é\"]'", 999, 500_000);
            awaitSaved("domain = 'syslog.example' AND path = '/unchanged'", 1);
        }
        assertThat(cluster.clients().node(node.name()).read("/v1/rejected").toString())
                .contains("bytes: expected 0 to 2^40, found \\\"-1\\\"");
    }

    @Test
    void theOpenTelemetrySdkSendsLogRecords() throws Exception {
        NodeHttpClient node = cluster.clients().ingestAt("s0").getLast();
        var exporter = OtlpHttpLogRecordExporter.builder()
                .setEndpoint(node.address() + "/v1/logs")
                .addHeader("Authorization", "Bearer " + node.token())
                .setCompression("gzip")
                .build();
        try (var provider = SdkLoggerProvider.builder()
                .setResource(Resource.create(
                        Attributes.builder().put("domain", "otel.example").build()))
                .addLogRecordProcessor(BatchLogRecordProcessor.builder(exporter).build())
                .build()) {
            for (long bytes = 1; bytes <= 1_000; bytes++) {
                provider.get("access")
                        .logRecordBuilder()
                        .setBody("served")
                        .setAttribute("path", "/é\"\n")
                        .setAttribute("status", 200L)
                        .setAttribute("bytes", bytes == 500 ? -1 : bytes)
                        .setAttribute("latency_us", 5.0)
                        .setAttribute("cached", true)
                        .emit();
            }
            assertThat(provider.forceFlush().join(2, TimeUnit.MINUTES).isSuccess())
                    .isTrue();
        }
        awaitSaved("domain = 'otel.example' AND path LIKE '/é\"_'", 999, 500_000);
    }

    private static void shipWithoutCrashing(Nginx nginx) throws Exception {
        try (var _ = shipper(nginx)) {
            nginx.serve(Duration.ofSeconds(2));
            awaitShipped(nginx);
            nginx.serveAcrossRename(Duration.ofSeconds(4));
            nginx.copyAndTruncate();
            nginx.serveAcrossRename(Duration.ofSeconds(4));
            awaitShipped(nginx);
        }
    }

    /** Closing a program kills it. */
    private static void shipWithCrashes(Nginx nginx) throws Exception {
        var random = new SplittableRandom(1);
        for (int life = 0; life < 5; life++) {
            try (var _ = shipper(nginx)) {
                nginx.serveAcrossRename(Duration.ofMillis(random.nextLong(1_000, 3_000)));
            }
            nginx.serve(Duration.ofMillis(200));
            nginx.copyAndTruncate();
        }
        try (var last = shipper(nginx, "--once")) {
            assertThat(last.exitCode()).isZero();
        }
    }

    private static Program shipper(Nginx nginx, String... more) throws IOException {
        return shipper("nginx", nginx.accessLog(), folder.resolve("secrets/ingest.token"), more);
    }

    private static Program shipper(String format, Path log, Path token, String... more) throws IOException {
        var command = new ArrayList<>(List.of(
                "ship",
                "--format=" + format,
                "--state=" + folder.resolve(format + "-shipper"),
                "--token-file=" + token,
                log.toString()));
        command.addAll(List.of(more));
        return Program.sendingTo(cluster, folder, command);
    }

    private static void awaitShipped(Nginx nginx) throws Exception {
        var totals = nginx.totals(new Span(0, Long.MAX_VALUE)).values();
        awaitSaved(
                "parent_domain = 'nginx.example'",
                totals.stream().mapToLong(Nginx.Total::requests).sum(),
                totals.stream().mapToLong(Nginx.Total::bytes).sum());
    }

    private static void awaitSaved(String where, long requests, long bytes) throws Exception {
        assertThat(awaitSaved(where, requests)).isEqualTo(new Nginx.Total(requests, bytes));
    }

    private static Nginx.Total awaitSaved(String where, long requests) throws Exception {
        NodeHttpClient node = cluster.clients().nodesOf("s0").getFirst();
        byte[] question = NodeHttpClient.JSON.writeValueAsBytes(
                Map.of("sql", "SELECT " + TOTALS + " WHERE " + where, "from", startedAt, "to", startedAt + 900_000));
        JsonNode[] row = new JsonNode[1];
        Wait.until(requests + " records where " + where, PATIENCE, () -> {
            row[0] = node.send(node.request("/v1/sql").POST(BodyPublishers.ofByteArray(question)))
                    .body()
                    .at("/rows/0");
            return row[0].path("requests").asLong() >= requests;
        });
        return totalOf(row[0]);
    }

    /** The final answers of the span's windows, added up by domain and status. */
    private static Map<String, Nginx.Total> finalTotals(RegisteredQuery query, Span span) throws Exception {
        NodeHttpClient hub = cluster.clients().hubs().getFirst();
        var totals = new TreeMap<String, Nginx.Total>();
        for (Span window : query.windowsWithin(span)) {
            String path = query.path(window.start(), 100);
            Wait.until(
                    window + " to be final",
                    PATIENCE,
                    () -> hub.read(path).path("final").asBoolean());
            for (JsonNode row : hub.read(path).path("rows")) {
                totals.merge(row.path("domain").asText() + " " + row.path("status"), totalOf(row), Nginx.Total::plus);
            }
        }
        return totals;
    }

    private static Nginx.Total totalOf(JsonNode row) {
        return new Nginx.Total(row.path("requests").asLong(), row.path("bytes").asLong());
    }
}
