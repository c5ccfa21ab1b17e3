package skycube.lab.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import skycube.app.CommandFailure;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.load.SiteLoadGenerator;

/** The runbook, followed. Each step leaves the cluster the worse for it, so they come last and in order. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class TroubleChecks {
    private final Stage stage = OperatorTest.stage();

    @Test
    @Order(1)
    void watchMovesToTheOtherHubWithoutRegressingOrSkippingAFinalAnswer() throws Exception {
        var out = new StringWriter();
        var watching = CompletableFuture.supplyAsync(
                () -> stage.run(out, "query", "watch", Stage.QUERY, "--hub=east", "--json", "--count=3"),
                Thread::startVirtualThread);
        Wait.until("an open window", Stage.PATIENCE, () -> out.toString().contains("\"final\":false"));

        stage.cluster.node("east").kill();

        Stage.Ran ran = watching.get();
        stage.cluster.node("east").start();
        assertThat(ran.exitCode()).isZero();
        assertThat(ran.err()).contains("trying on");
        var through = new HashMap<String, Long>();
        var finals = new ArrayList<Long>();
        for (String line : ran.out().lines().toList()) {
            JsonNode answer = NodeHttpClient.JSON.readTree(line);
            long start = answer.at("/window/start").asLong();
            for (String site : List.of("s0", "s1")) {
                long now = answer.at("/sites/" + site + "/through").asLong(-1);
                assertThat(now).isGreaterThanOrEqualTo(Objects.requireNonNullElse(through.put(start + site, now), -1L));
            }
            if (answer.get("final").asBoolean()) {
                finals.add(start);
            }
        }
        long first = Collections.min(finals);
        assertThat(finals)
                .containsExactlyInAnyOrder(first, first + Stage.WINDOW_MILLIS, first + 2 * Stage.WINDOW_MILLIS);
        stage.cluster.awaitHealthy();
    }

    @Test
    @Order(2)
    void renewedCertificatesAndARollingRestartLoseNothing() throws Exception {
        JsonNode before = stage.answer(stage.hub("west"), stage.settled);
        assertThat(stage.run("init", "--renew").exitCode()).isZero();

        for (String node : List.of("s0-1", "s0-2", "s0-3", "west")) {
            stage.cluster.node(node).stop();
            stage.cluster.node(node).start();
            stage.cluster.awaitHealthy();
        }

        SiteLoadGenerator load = stage.loads.get("s0");
        load.endAt(System.currentTimeMillis());
        load.join();
        // OpenApiChecks has saved one record of the domain d, dated nine minutes ahead, which a slow run reaches.
        String[] count = {
            "sql",
            "SELECT count(*) AS n FROM requests WHERE domain <> 'd'",
            "--from=" + (stage.settled - 60_000),
            "--to=" + Wait.next(Stage.WINDOW_MILLIS),
            "--site=s0",
            "--json"
        };
        // Only a final answer covers every batch: until then, a follower may not have applied the last.
        Wait.until(
                "the count to be final", Stage.PATIENCE, () -> stage.run(count).exitCode() == 0);
        assertThat(stage.run(count).json().at("/rows/0/n").asLong()).isEqualTo(load.savedRecords());
        assertThat(stage.answer(stage.hub("west"), stage.settled).get("rows")).isEqualTo(before.get("rows"));
    }

    @Test
    @Order(3)
    void aLostSiteIsPlainToSeeAndWindowsBecomeFinalOnlyOnceItIsWrittenOff() throws Exception {
        NodeHttpClient hub = stage.hub("east");
        stage.cluster.link("s1").cut(true);
        long start = Wait.next(Stage.WINDOW_MILLIS);
        try (Browser browser = Browser.open(hub.address() + "/#token=" + hub.token() + "&query=" + Stage.QUERY)) {
            browser.await(".site.missing", "s1");
            browser.await("#state .missing", "s1");
            browser.await("#state .coverage", "1 of 2 sites (s0)");
            browser.await("#chart .window.missing", "s1");
            browser.await("#alerts tr", "SkycubeSiteMissingsite=s1");
            browser.picture("missing");
            browser.press("#alerts tr:has([title='site=s1']) button");
            browser.await("#site-filter:focus", "");
            assertThat(browser.texts(".site:not([hidden]) b")).containsExactly("s1");
            browser.press("#all-records");
            browser.await("#trend-chart-state b", "");
            assertThat(browser.texts("#trend-chart-state .badge"))
                    .anyMatch(badge -> badge.startsWith("missing: s1"))
                    .doesNotContain("final");
        }
        String[] span = {"--from=" + start, "--to=" + (start + Stage.WINDOW_MILLIS)};
        assertThat(stage.run("status"))
                .matches(ran -> ran.exitCode() == CommandFailure.UNAVAILABLE
                        && ran.out().contains("MISSING"));
        assertThat(stage.run("sql", Stage.SQL, span[0], span[1], "--timeout=1s"))
                .matches(ran ->
                        ran.exitCode() == CommandFailure.NOT_FINAL && ran.out().matches("(?s).*MISSING: (s0, )?s1.*"));
        assertThat(stage.run("sql", Stage.SQL, span[0], span[1], "--site=s1").out())
                .contains("plain.example");
        assertThat(stage.run("export", "--query=" + Stage.QUERY, span[0], span[1])
                        .exitCode())
                .isEqualTo(CommandFailure.NOT_FINAL);
        assertThat(stage.run("write-off", "s1", span[0]).err()).contains("--yes");

        assertThat(stage.run("write-off", "s1", span[0], "--yes")).matches(ran -> ran.exitCode() == 0);

        for (NodeHttpClient each : stage.cluster.clients().hubs()) {
            Wait.until(
                    "a final answer",
                    Stage.PATIENCE,
                    () -> stage.answer(each, start).get("final").asBoolean());
            assertThat(stage.answer(each, start).get("written_off")).hasToString("[\"s1\"]");
        }
        try (Browser browser = stage.console(Stage.QUERY)) {
            browser.await("#chart .window.missing", "final · written off: s1");
            browser.press("#all-records");
            browser.await("#trend-chart-state .missing", "written off: s1");
            browser.await("#breakdown p", "incomplete");
        }
    }
}
