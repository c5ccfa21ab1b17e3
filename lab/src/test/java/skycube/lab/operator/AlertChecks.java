package skycube.lab.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.app.CommandFailure;
import skycube.app.alerts.ListedAlert;
import skycube.app.topology.AlertmanagerUrl;
import skycube.hub.alerts.AlertOutbox;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;

/** From a rule in a file to a page. Its records would upset the checks before it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class AlertChecks {
    private static final String SQL =
            "SELECT domain AS \"the domain\", count(*) FROM requests WHERE status = 599 GROUP BY domain HAVING count(*) >= 20";

    /** As an editor on Windows saves it. */
    private static final String RULE =
            "\ufeffsql: " + SQL + "\r\nwindow: 5s\r\nrefresh: 1s\r\nalert:\r\n  labels: {severity: page}\r\n";

    private static final long AHEAD_MILLIS = 10_000;

    private final Stage stage = OperatorTest.stage();

    @Test
    void bothHubsDeliverToARealAlertmanagerThatWasDownAndItNotifiesOnce(@TempDir Path folder) throws Exception {
        Path rules = Files.createDirectory(folder.resolve("rules"));
        Files.writeString(rules.resolve("failing.yaml"), RULE);
        assertThat(stage.run("query", "apply", rules.toString()).out()).contains("added");
        assertThat(stage.run("query", "apply", rules.toString()).out()).contains("unchanged");
        assertThat(stage.run("query", "add", "failing", SQL, "--window=5s", "--refresh=1s", "--for=1m")
                        .exitCode())
                .isEqualTo(CommandFailure.REFUSED);
        var isFailing = new AtomicBoolean(true);
        var failures = new FutureTask<>(() -> failWhile(isFailing));
        Thread.startVirtualThread(failures);
        try (Browser browser = stage.console(Stage.QUERY)) {
            awaitAtBothHubs("a failed delivery", "skycube_alertmanager_failing\\S+ 1");
            awaitAtBothHubs("the alert", "skycube_alerts.alert=.failing.,state=.firing.. 1");
            checkThatItShows(browser);
        }

        try (var alertmanager = new Alertmanager(folder, stage.alertmanagerAddress)) {
            awaitAtBothHubs("a delivery", "skycube_alertmanager_sent_total\\S+ [1-9]\\d*");
            Wait.until(
                    "the page",
                    Stage.PATIENCE,
                    () -> !alertmanager.notifications("failing").isEmpty());
            checkThatItIsListed();
            isFailing.set(false);
            assertThat(failures.get()).isPositive();
            Wait.until(
                    "the end of the page",
                    Stage.PATIENCE,
                    () -> alertmanager.notifications("failing").size() > 1);
            for (NodeHttpClient hub : stage.cluster.clients().hubs()) {
                Wait.until(
                        "no alert",
                        Stage.PATIENCE,
                        () -> hub.read("/v1/alerts?name=failing").get("alerts").isEmpty());
            }
            List<JsonNode> notifications = alertmanager.notifications("failing");
            assertThat(notifications)
                    .extracting(each -> each.get("status").asText())
                    .containsExactly("firing", "resolved");
            assertThat(notifications.getFirst().get("commonLabels"))
                    .isEqualTo(NodeHttpClient.JSON.valueToTree(
                            Map.of("alertname", "failing", "severity", "page", "the_domain", Stage.MARKUP)));
            assertThat(notifications
                            .getFirst()
                            .at("/commonAnnotations/count___")
                            .asText())
                    .isEqualTo("50");
        } finally {
            isFailing.set(false);
        }
        assertThat(stage.run("query", "rm", "failing").exitCode()).isZero();
    }

    /** The hubs get the late windows at their own pace, so a page may come from each. */
    @Test
    @Order(Order.DEFAULT + 1)
    void aRuleWithOuterSqlAndAWaitNotifiesOfWhatACutHasHidden(@TempDir Path folder) throws Exception {
        String sql =
                "SELECT domain, count(DISTINCT path) FROM requests WHERE status = 598 GROUP BY 1 HAVING count(*) >= 20";
        stage.run("query", "add", "hidden", sql, "--window=5s", "--for=10s", "--json")
                .json();
        try (var alertmanager = new Alertmanager(folder, stage.alertmanagerAddress)) {
            stage.cluster.link("s1").cut(true);
            long over = saveLongAndShortIncident();
            Wait.until(over);
            stage.cluster.link("s1").cut(false);
            for (NodeHttpClient hub : stage.cluster.clients().hubs()) {
                Wait.until(
                        "a later final",
                        Stage.PATIENCE,
                        () -> stage.answer(hub, over).get("final").asBoolean());
            }

            Wait.until(
                    "a page and its end",
                    Stage.PATIENCE,
                    () -> alertmanager.notifications("hidden").size() > 1);
            assertThat(alertmanager.notifications("hidden"))
                    .allMatch(each -> each.at("/commonLabels/domain").asText().equals("long.example"))
                    .extracting(each -> each.get("status").asText())
                    .startsWith("firing", "resolved");
        } finally {
            stage.cluster.link("s1").cut(false);
        }
        assertThat(stage.run("query", "rm", "hidden").exitCode()).isZero();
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

    /** The records are dated ahead, so that a busy machine leaves no window without them. Returns the number of windows. */
    private int failWhile(AtomicBoolean isFailing) throws IOException, InterruptedException {
        long first = Wait.next(Stage.WINDOW_MILLIS);
        int windows = 0;
        while (isFailing.get()) {
            long start = first + windows * Stage.WINDOW_MILLIS;
            if (start < System.currentTimeMillis() + AHEAD_MILLIS) {
                stage.save(Stage.line(start, Stage.MARKUP, "/", 599).repeat(50));
                windows++;
            }
            Thread.sleep(100);
        }
        return windows;
    }

    /** A hub that is cut off reads from that list when a page was last renewed. */
    private void checkThatItIsListed() throws IOException {
        var url = AlertmanagerUrl.parse("http://" + stage.alertmanagerAddress);
        try (var reply = ListedAlert.address(url, List.of("another-rule", "failing"))
                .toURL()
                .openStream()) {
            List<ListedAlert> listed = ListedAlert.parse(new String(reply.readAllBytes(), UTF_8));

            assertThat(listed).hasSize(1);
            assertThat(listed.getFirst().labels())
                    .isEqualTo(Map.of("alertname", "failing", "severity", "page", "the_domain", Stage.MARKUP));
            assertThat(listed.getFirst().endsAt() - System.currentTimeMillis())
                    .isGreaterThan(AlertOutbox.LEASE_MILLIS / 2);
        }
    }

    /** One domain fails for three windows to come, and another for one. Returns when that is over. */
    private long saveLongAndShortIncident() throws IOException, InterruptedException {
        long first = Wait.next(Stage.WINDOW_MILLIS);
        long over = first + 3 * Stage.WINDOW_MILLIS;
        var lines = new StringBuilder(Stage.line(first, "short.example", "/", 598));
        for (long start = first; start < over; start += Stage.WINDOW_MILLIS) {
            lines.append(Stage.line(start, "long.example", "/", 598));
        }
        // On a machine that stalls, the first window may be sealed before its records are saved.
        return stage.save(lines.toString().repeat(50)).get("late").asInt() == 0 ? over : saveLongAndShortIncident();
    }

    private void checkThatItShows(Browser browser) throws IOException, InterruptedException {
        assertThat(stage.run("alerts", "failing").out()).contains("firing", "severity=page the_domain=" + Stage.MARKUP);
        assertThat(stage.run("status").out()).contains("Alerts: ", "DOES NOT TAKE this hub's alerts");
        assertThat(metricsOf(stage.hub("west")))
                .contains("skycube_alerts{alert=\"failing\",state=\"firing\"} 1")
                .doesNotContain("onerror");
        browser.await("#alerts td", "the_domain=" + Stage.MARKUP);
        browser.await("#alerts-trouble", "does not take");
        browser.press("#alerts tr:has([title*='the_domain=']) .to-rule");
        browser.await("#rest", "1 row with");
        browser.picture("alert");
        traceToLogLines(browser);
        assertThat(browser.texts("main img")).isEmpty();
        assertThat(browser.complaints()).isEmpty();
    }

    /** With the click on the alert, that takes five clicks. */
    private static void traceToLogLines(Browser browser) throws IOException, InterruptedException {
        browser.click("#trace");
        browser.await("#filters .chip", "domain = " + Stage.MARKUP);
        browser.driver().executeScript("""
                document.getElementById('to').valueAsNumber = Math.ceil(Date.now() / 5000) * 5000;
                document.getElementById('span').requestSubmit();""");
        browser.press("#by-site");
        browser.await("#breakdown td", "s1");
        browser.awaitPaintedLine("trend-chart");
        browser.press("#breakdown tr:has([title=s1]) .only");
        browser.press("#lines-failing");
        browser.await("#lines td", "599");
        browser.picture("lines");

        browser.driver().navigate().refresh();
        browser.await("#lines td", Stage.MARKUP);
        browser.await("#filters .chip", "site = s1");
        browser.await("#lines-sql", "status >= 500");
        browser.driver().navigate().back();
        browser.await("#lines-failing[aria-current=false]", "");
        browser.press("#keep");
        browser.await("#sql-marks", "\"site\" = 's1'");
    }

    private void awaitAtBothHubs(String what, String metric) throws IOException, InterruptedException {
        for (NodeHttpClient hub : stage.cluster.clients().hubs()) {
            Wait.until(what, Stage.PATIENCE, () -> metricsOf(hub).lines().anyMatch(line -> line.matches(metric)));
        }
    }

    private static String metricsOf(NodeHttpClient hub) throws IOException, InterruptedException {
        return new String(hub.open("/metrics").readAllBytes(), UTF_8);
    }
}
