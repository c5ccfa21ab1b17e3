package skycube.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.intake.Program;
import skycube.testing.Ports;
import skycube.testing.UsesProcesses;

/** The real psql asks real processes for charts and log lines, and then again while a site is down. */
@Timeout(value = 6, unit = TimeUnit.MINUTES)
@UsesProcesses(nodes = 8)
class PsqlTest {
    private static final String RECORD =
            "{\"ts\":%d,\"domain\":\"a.example\",\"path\":\"/%s/%d\",\"status\":%d,\"bytes\":%d,\"latency_us\":1}\n";

    private final int port = Ports.take();
    private Path psql = Path.of("psql");
    private String libraries = "";
    private String token = "";

    @Test
    void chartsAndLogLinesAreRightAndNeverSilentlyLackASite(@TempDir Path folder) throws Exception {
        findPsql();
        TopologyBuilder blueprint = TopologyBuilder.local(2);
        ((ObjectNode) blueprint.root().at("/hubs/0")).put("postgres", "127.0.0.1:" + port);
        try (Cluster cluster = Cluster.start(blueprint, folder)) {
            token = cluster.clients().node("east").token();
            long start = Span.sliceOf(System.currentTimeMillis()) + 15_000;
            save(cluster, "s0", start);
            save(cluster, "s1", start);
            String within = " FROM requests WHERE ts BETWEEN '%s' AND '%s' "
                    .formatted(Instant.ofEpochMilli(start), Instant.ofEpochMilli(start + 4_999));
            String chart = "SELECT floor(extract(epoch from ts))::BIGINT % 5 AS t, count(*), median(bytes)" + within
                    + "GROUP BY 1 ORDER BY 1";
            assertThat(ask("\\dt", "\\d requests"))
                    .contains("public|requests|table|skycube", "ts|timestamp without time zone|||", "bytes|bigint|||");
            Wait.until(
                    "the span to be sealed",
                    Duration.ofMinutes(1),
                    () -> ask("SELECT now() >= epoch_ms(" + (start + 5_000) + ")")
                            .contains("t"));

            assertThat(ask(chart)).containsExactly("0|200|49.5", "1|200|149.5", "2|200|249.5");
            assertThat(ask("SELECT site, path" + within + "AND status = 500 ORDER BY ts DESC LIMIT 3"))
                    .containsExactly("s0|/s0/250", "s1|/s1/250", "s0|/s0/200");
            assertThat(ask("SELECT upper(path)" + within
                            + "AND regexp_matches(path, '1/.*77$') ORDER BY reverse(path) DESC LIMIT 2"))
                    .containsExactly("/S1/277", "/S1/177");

            assertThat(ask("\\du")).singleElement().asString().startsWith("skycube|");
            for (String statement : dashboard(start)) {
                assertThat(ask(statement)).as(statement).isNotEmpty().noneMatch(line -> line.contains("ERROR"));
            }

            cluster.nodesOf("s1").forEach(NodeProcess::kill);
            String lines = "SELECT path" + within + "LIMIT 2";
            assertThat(ask("SET skycube.timeout = '2s'", lines))
                    .singleElement()
                    .asString()
                    .contains("ERROR", "s1");
            assertThat(ask("SET skycube.partial = on", lines))
                    .satisfiesExactly(
                            notice -> assertThat(notice).contains("NOTICE", "s1"),
                            line -> assertThat(line).isEqualTo("/s0/0"),
                            line -> assertThat(line).isEqualTo("/s0/1"));
            requireDashboardWithoutS1(start);
        }
    }

    private void requireDashboardWithoutS1(long start) throws Exception {
        Wait.until(
                "s1 to be missing",
                Duration.ofMinutes(1),
                () -> ask("SELECT s.name /* é system.sites */ FROM \"system\".sites s WHERE missing")
                        .equals(List.of("s1")));
        assertThat(ask(dashboard(start).getLast())).containsExactly("s0");
        var lines = new ArrayList<String>();
        for (String statement : dashboard(start)) {
            lines.addAll(ask(statement.replace("'s0','s1'", "'s0'")));
        }
        assertThat(lines).noneMatch(line -> line.contains("ERROR")).anyMatch(line -> line.startsWith("s1|"));
    }

    /** The statements of the dashboard that is shipped, with its macros and variables spelled out as Grafana's data source does. */
    private static List<String> dashboard(long start) throws IOException {
        JsonNode dashboard = NodeHttpClient.JSON.readTree(
                Path.of("../deploy/grafana/traffic.json").toFile());
        return Stream.concat(
                        dashboard.findValuesAsText("rawSql").stream(),
                        Stream.of(dashboard.at("/templating/list/1/query").asText()))
                .map(sql -> sql.replace(
                                "$__timeFilter(ts)",
                                "ts BETWEEN '%s' AND '%s'"
                                        .formatted(Instant.ofEpochMilli(start - 1_234), Instant.now()))
                        .replace("${__from}", "" + (start - 1_234))
                        .replace("${__to}", "" + System.currentTimeMillis())
                        .replace("$__interval_ms", "5000")
                        .replace("${site:sqlstring}", "'s0','s1'"))
                .toList();
    }

    /** Returns the lines that it prints, errors and notices too. */
    private List<String> ask(String... commands) throws IOException, InterruptedException {
        var command =
                new ArrayList<>(List.of(psql.toString(), "-XAtqw", "-h", "127.0.0.1", "-p", "" + port, "-U", "any"));
        Stream.of(commands).forEach(one -> command.add("--command=" + one));
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("PGPASSWORD", token);
        builder.environment().put("LD_LIBRARY_PATH", libraries);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        process.waitFor();
        return output.lines().toList();
    }

    /** Debian's own is used if it is installed. Otherwise it is unpacked. */
    private void findPsql() throws IOException, InterruptedException {
        if (!Files.isExecutable(Path.of("/usr/bin/psql"))) {
            Path root = Program.unpack("postgresql-client");
            libraries = Program.libraryPath(root);
            try (Stream<Path> files = Files.walk(root.resolve("usr/lib/postgresql"))) {
                psql = files.filter(file -> file.endsWith("bin/psql"))
                        .findFirst()
                        .orElseThrow();
            }
        }
    }

    /** Saves 300 records, 10 ms apart. A record's number is its size, and each 50th fails. */
    private static void save(Cluster cluster, String site, long start) throws IOException, InterruptedException {
        String body = IntStream.range(0, 300)
                .mapToObj(n -> RECORD.formatted(start + 10L * n, site, n, n % 50 == 0 ? 500 : 200, n))
                .collect(Collectors.joining());
        NodeHttpClient node = cluster.clients().ingestAt(site).getFirst();
        NodeHttpClient.Reply receipt = node.send(node.request("/v1/records")
                .header("Content-Type", "application/x-ndjson")
                .POST(HttpRequest.BodyPublishers.ofString(body)));
        assertThat(receipt.body().path("late").asInt(-1)).as("%s", receipt).isZero();
    }
}
