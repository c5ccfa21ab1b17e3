package skycube.lab.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.intake.Program;
import skycube.testing.Ports;

abstract class PrometheusChecks {
    private static final Path DEPLOY = Programs.CHECKOUT.resolve("deploy/prometheus");

    private final Stage stage = OperatorTest.stage();

    @Test
    void theAlertRulesPassTheirTestsAndNameOnlyMetricsAndRunbooksThatExist(@TempDir Path folder) throws Exception {
        String promtool =
                Program.unpack("prometheus").resolve("usr/bin/promtool").toString();
        Programs.succeeds(
                "",
                promtool,
                "test",
                "rules",
                DEPLOY.resolve("alerts.test.yaml").toString());
        Programs.succeeds(
                "",
                promtool,
                "check",
                "config",
                "--syntax-only",
                DEPLOY.resolve("prometheus.yaml").toString());
        var served = new StringBuilder();
        for (String node : List.of("east", "s0-1")) {
            String metrics = new String(stage.hub(node).open("/metrics").readAllBytes(), UTF_8);
            Programs.succeeds(metrics, promtool, "check", "metrics");
            served.append(metrics);
        }
        served.append(new String(
                stage.hub("east")
                        .open("/v1/queries/" + Stage.QUERY + "/metrics")
                        .readAllBytes(),
                UTF_8));

        served.append(metricsOfAShipper(folder));

        String rules = Files.readString(DEPLOY.resolve("alerts.yaml"));
        assertThat(found("(skycube_\\w+)", rules)).isNotEmpty().isSubsetOf(found("(?m)^(skycube_\\w+)", served));
        String runbook = Files.readString(Programs.CHECKOUT.resolve("docs/runbook.md"))
                .toLowerCase(Locale.ROOT)
                .replace(' ', '-');
        assertThat(found("runbook: ([a-z-]+)", rules)).isNotEmpty().isSubsetOf(found("(?m)^#+-(.+)", runbook));
    }

    @Test
    void aRealPrometheusScrapesAnAnswerWithItsBoundsAndCoverage(@TempDir Path folder) throws Exception {
        Path config = Files.writeString(folder.resolve("prometheus.yaml"), """
                global: {scrape_interval: 1s}
                rule_files: [%s]
                scrape_configs:
                  - job_name: answers
                    metrics_path: /v1/queries/%s/metrics
                    authorization: {credentials_file: %s}
                    static_configs: [{targets: ["%s"]}]
                """.formatted(
                        DEPLOY.resolve("alerts.yaml"),
                        Stage.QUERY,
                        stage.secrets().operatorToken(),
                        stage.hub("west").address().getAuthority()));
        String address = "127.0.0.1:" + Ports.take();
        try (var _ = startPrometheus(folder, config, address)) {
            var prometheus = new NodeHttpClient("prometheus", URI.create("http://" + address), "none");
            String exact =
                    "skycube_answer_value{column='total'} == ignoring (column) 1000 * skycube_answer_low{column='requests'}"
                            + " and ignoring (column) skycube_answer_high == skycube_answer_low and on (query) skycube_answer_sites{state='covered'} == 2";
            var paths = new HashMap<String, String>();
            Wait.until("a scrape", Stage.PATIENCE, () -> {
                prometheus
                        .read("/api/v1/query?query=" + URLEncoder.encode(exact, UTF_8))
                        .at("/data/result")
                        .forEach(series -> paths.put(
                                series.at("/metric/domain").asText(),
                                series.at("/metric/path").asText()));
                return !paths.isEmpty();
            });

            assertThat(paths).isEqualTo(Stage.PATHS);
        }
    }

    @Test
    void theExampleJobCountsEachRowOnceThoughOneTargetIsDownAndTwoAnswer(@TempDir Path folder) throws Exception {
        String example = Files.readString(DEPLOY.resolve("prometheus.yaml"));
        String targets = String.join(
                "\", \"",
                stage.hub("east").address().getAuthority(),
                stage.hub("west").address().getAuthority(),
                "127.0.0.1:" + Ports.take());
        Path config = Files.writeString(
                folder.resolve("prometheus.yaml"),
                example.replaceAll("(?s)  - job_name: (skycube|shippers)\n.*?(?=  - job_name)", "")
                        .replaceAll("(?m)^ +(scheme|tls_config):.*", "")
                        .replaceAll("(answers|alerts)\\.yaml(?=[],])", DEPLOY + "/$0")
                        .replace("15s", "1s")
                        .replace("/errors/", "/" + Stage.QUERY + "/")
                        .replace(
                                "prometheus.token",
                                stage.secrets().operatorToken().toString())
                        .replace("east.example:7000\", \"west.example:7000", targets));
        String address = "127.0.0.1:" + Ports.take();
        try (var _ = startPrometheus(folder, config, address)) {
            var prometheus = new NodeHttpClient("prometheus", URI.create("http://" + address), "none");
            String onceBothAnswer =
                    "count(skycube_answer_value{column='requests'}) and on () sum(min_over_time(up[3s])) == 2";
            var rows = new AtomicInteger();
            Wait.until("rows from both hubs", Stage.PATIENCE, () -> {
                rows.set(prometheus
                        .read("/api/v1/query?query=" + URLEncoder.encode(onceBothAnswer, UTF_8))
                        .at("/data/result/0/value/1")
                        .asInt());
                return rows.get() >= Stage.PATHS.size();
            });

            assertThat(rows).hasValue(Stage.PATHS.size());
        }
    }

    private String metricsOfAShipper(Path folder) throws Exception {
        String address = "127.0.0.1:" + Ports.take();
        var arguments = List.of(
                "ship",
                Files.createFile(folder.resolve("empty.log")).toString(),
                "--no-lease",
                "--state=" + folder.resolve("state"),
                "--token-file=" + stage.secrets().ingestToken(),
                "--metrics=" + address);
        var metrics = new StringBuilder();
        try (var _ = Program.sendingTo(stage.cluster, folder, arguments)) {
            var shipper = new NodeHttpClient("shipper", URI.create("http://" + address), "none");
            Wait.until(
                    "the shipper's metrics",
                    Stage.PATIENCE,
                    () -> !metrics.append(new String(shipper.open("/metrics").readAllBytes(), UTF_8))
                            .isEmpty());
        }
        return metrics.toString();
    }

    private static Program startPrometheus(Path folder, Path config, String address) throws Exception {
        return Program.unpacked(
                folder,
                Program.unpack("prometheus"),
                "usr/bin/prometheus",
                "--config.file=" + config,
                "--storage.tsdb.path=" + folder.resolve("data"),
                "--web.listen-address=" + address);
    }

    private static Set<String> found(String pattern, CharSequence text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .collect(Collectors.toSet());
    }
}
