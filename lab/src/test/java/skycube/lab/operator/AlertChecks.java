package skycube.lab.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.app.Failure;
import skycube.lab.client.Api;
import skycube.lab.client.Wait;

/** From a rule in a file to a page. Its records would upset the checks before it. */
abstract class AlertChecks {
    private static final String SQL =
            "SELECT domain AS \"the domain\", count(*) FROM requests WHERE status = 599 GROUP BY domain HAVING count(*) >= 20";

    /** As an editor on Windows saves it. */
    private static final String RULE =
            "\ufeffsql: " + SQL + "\r\nwindow: 5s\r\nrefresh: 1s\r\nalert:\r\n  labels: {severity: page}\r\n";

    private static final int FAILING_WINDOWS = 4;

    private final Stage stage = OperatorTest.stage();

    @Test
    void bothHubsDeliverToARealAlertmanagerThatWasDownAndItNotifiesOnce(@TempDir Path folder) throws Exception {
        Path rules = Files.createDirectory(folder.resolve("rules"));
        Files.writeString(rules.resolve("failing.yaml"), RULE);
        assertThat(stage.run("query", "apply", rules.toString()).out()).contains("added");
        assertThat(stage.run("query", "apply", rules.toString()).out()).contains("unchanged");
        assertThat(stage.run("query", "add", "failing", SQL, "--window=5s", "--refresh=1s", "--for=1m")
                        .exitCode())
                .isEqualTo(Failure.REFUSED);
        try (Browser browser = stage.console(Stage.QUERY)) {
            failFrom(Wait.next(Stage.WINDOW_MILLIS));
            for (Api hub : stage.cluster.clients().hubs()) {
                Wait.until(
                        "a failed delivery",
                        Stage.PATIENCE,
                        () -> hub.read("/v1/status")
                                .at("/alertmanagers/0/failure")
                                .isTextual());
            }
            checkThatItShows(browser);
        }

        try (var alertmanager = new Alertmanager(folder, stage.alertmanagerAddress)) {
            Wait.until(
                    "the end of the page",
                    Stage.PATIENCE,
                    () -> alertmanager.notifications("failing").size() > 1);
            for (Api hub : stage.cluster.clients().hubs()) {
                Wait.until("both hubs to be done", Stage.PATIENCE, () -> isDone(hub));
            }
            List<JsonNode> notifications = alertmanager.notifications("failing");
            assertThat(notifications)
                    .extracting(each -> each.get("status").asText())
                    .containsExactly("firing", "resolved");
            assertThat(notifications.getFirst().get("commonLabels"))
                    .isEqualTo(Api.JSON.valueToTree(
                            Map.of("alertname", "failing", "severity", "page", "the_domain", Stage.MARKUP)));
            assertThat(notifications
                            .getFirst()
                            .at("/commonAnnotations/count___")
                            .asText())
                    .isEqualTo("50");
        }
        assertThat(stage.run("query", "rm", "failing").exitCode()).isZero();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT domain, count(*) FROM requests GROUP BY domain | --label=count(*)=1 | Alertmanager takes a label's name only if",
                "SELECT domain, count(*) FROM requests GROUP BY domain | --label=domain=x | the label domain twice",
                "SELECT domain, count(*) FROM requests GROUP BY domain | --label=alertname=x | the label alertname twice",
                "SELECT domain, count(*) FROM requests GROUP BY domain | --label=team= | alert.labels.team: expected 1 to 512",
                "SELECT domain, count(*) FROM requests GROUP BY domain | --for=soon | alert.for: expected a duration",
                "SELECT count(*) FROM requests GROUP BY domain | --alert | SELECT every column of GROUP BY"
            })
    void aRuleThatCouldNotPageAsMeantIsRefused(String sql, String option, String complaint) {
        assertThat(stage.run("query", "add", "refused", sql, option).err()).contains(complaint);
    }

    /** The records are dated ahead, so that a busy machine cannot leave a window without them. */
    private void failFrom(long start) throws IOException, InterruptedException {
        var lines = new StringBuilder();
        for (int window = 0; window < FAILING_WINDOWS; window++) {
            lines.append(Stage.line(start + window * Stage.WINDOW_MILLIS, Stage.MARKUP, "/", 599)
                    .repeat(50));
        }
        stage.save(lines.toString());
    }

    private void checkThatItShows(Browser browser) throws IOException, InterruptedException {
        assertThat(stage.run("alerts", "failing").out()).contains("firing", "severity=page the_domain=" + Stage.MARKUP);
        assertThat(stage.run("status").out()).contains("Alerts: ", "DOES NOT TAKE this hub's alerts");
        assertThat(metricsOf(stage.hub("west")))
                .contains("skycube_alerts{alert=\"failing\",state=\"firing\"} 1")
                .doesNotContain("onerror");
        browser.await("#alerts td", "the_domain=" + Stage.MARKUP);
        browser.await("#alerts-trouble", "does not take");
        browser.click("#alerts button");
        browser.await("#rest", "1 row with");
        browser.picture("alert");
        assertThat(browser.texts("main img")).isEmpty();
        assertThat(browser.complaints()).isEmpty();
    }

    /** Whether it has no alert left, and the Alertmanager has taken both the firing and the end. */
    private static boolean isDone(Api hub) throws IOException, InterruptedException {
        return hub.read("/v1/alerts?name=failing").get("alerts").isEmpty()
                && metricsOf(hub).matches("(?s).*\nskycube_alertmanager_sent_total\\S+ ([2-9]|\\d\\d).*");
    }

    private static String metricsOf(Api hub) throws IOException, InterruptedException {
        return new String(hub.open("/metrics").readAllBytes(), UTF_8);
    }
}
