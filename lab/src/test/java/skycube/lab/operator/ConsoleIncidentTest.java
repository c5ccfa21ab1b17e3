package skycube.lab.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.testing.UsesProcesses;

/**
 * A board and the first screen while sites are cut off, flooded and drained, with values checked against the raw records. A drain takes
 * three sites, so this cannot share the cluster of {@link OperatorTest}.
 */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@UsesProcesses(nodes = 11)
class ConsoleIncidentTest {
    private static final int FLOOD_RECORDS = 20_000;

    /** The ready-made board's panels. */
    private static final String TRAFFIC = "panel-3";

    private static final String ERROR_RATE = "panel-4";
    private static final String P99 = "panel-5";
    private static final String TOP_DOMAINS = "panel-6";
    private static final String LINES = "panel-8";

    private static Stage stage;
    private static Browser browser;

    private final SplittableRandom random = new SplittableRandom(84);

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        stage = new Stage(folder, false, 3);
        stage.run(
                        "query",
                        "add",
                        "quiet",
                        "SELECT count(*) AS n FROM requests HAVING n < 1",
                        "--window=5s",
                        "--alert",
                        "--json")
                .json();
        browser = stage.console(Stage.QUERY);
    }

    @AfterEach
    void nothingHasFailed() throws IOException {
        assertThat(browser.complaints()).isEmpty();
        assertThat(stage.cluster.crashes()).isEmpty();
    }

    @AfterAll
    static void stop() throws IOException {
        try (Stage _ = stage) {
            browser.close();
        }
    }

    @Test
    @Order(1)
    void theReadyMadeBoardAsksFourQuestionsAtOnceAndShowsWhatTheRecordsSay() throws Exception {
        long step = saveMixedRecords();
        browser.await("#rows td", "plain.example");
        browser.holdQuestions("true");
        browser.press("#to-board");
        Wait.until("the questions", Stage.PATIENCE, () -> browser.questions().size() >= 4);
        browser.releaseQuestions();

        awaitFinalStep(step);
        assertThat(browser.questions().stream().distinct()).hasSize(4);
        browser.press("#board-pin");
        browser.await("#board-times:not([hidden])", "");
        awaitFinalBoard();

        RawRecords records = RawRecords.of(stage, browser.timeIn("board-from"), browser.timeIn("board-to"));
        checkCharts(records, step);
        assertThat(browser.titles(".figure").stream().map(RawRecords::number))
                .containsExactly(records.count(), records.errorRate(), records.volume());
        checkTopDomains(records);
        assertThat(browser.texts("#" + P99 + "-series b")).allMatch(text -> text.matches(" [\\d.]+ [µm]?s"));
        assertThat(browser.lines(TRAFFIC + "-chart"))
                .as("each site's colour")
                .extracting(Browser.Line::colour)
                .doesNotHaveDuplicates()
                .hasSize(3)
                .isEqualTo(browser.lines(P99 + "-chart").stream()
                        .map(Browser.Line::colour)
                        .toList());
        browser.picture("board");
    }

    @Test
    @Order(2)
    void aSiteThatIsCutOffKeepsItsPastIsMarkedSinceAndIsFilledInWhenItReturns() throws Exception {
        long before = Wait.next(Stage.WINDOW_MILLIS) - 3 * Stage.WINDOW_MILLIS;
        browser.click("#board-span [value='5m']");
        browser.await("#board-times[hidden]", "");
        browser.await("#%s-window-%d.final".formatted(TRAFFIC, before), "s1: ");
        stage.cluster.link("s1").cut(true);
        Wait.until(Wait.next(Stage.WINDOW_MILLIS));
        long step = saveMixedRecords();

        browser.await("#%s-window-%d.missing".formatted(TRAFFIC, step), "s0: ");
        assertThat(browser.texts("#%s-window-%d".formatted(TRAFFIC, step)).getFirst())
                .contains("missing s1")
                .doesNotContain("s1: ");
        assertThat(browser.texts("#%s-window-%d.final".formatted(TRAFFIC, before))
                        .getFirst())
                .contains("s1: ");
        assertThat(browser.texts("#" + TRAFFIC + "-state .badge"))
                .anyMatch(badge -> badge.startsWith("missing: s1"))
                .doesNotContain("final");
        browser.await("#trouble-count", "1 site in trouble");
        browser.picture("board-cut");
        checkTheFirstScreenWithoutS1();

        stage.cluster.link("s1").cut(false);

        awaitFinalStep(step);
        checkCharts(RawRecords.of(stage, step, step + Stage.WINDOW_MILLIS), step);
    }

    private void checkTheFirstScreenWithoutS1() throws Exception {
        try (Browser colleague = stage.consoleAt("")) {
            colleague.await("#finals tr", "s1for ");
            colleague.await("#unjudged tr", "quietwaits for s1 (missing)");
            colleague.await("#costliest tr", Stage.QUERY);
            colleague.picture("first-screen");
        }
        JsonNode site = stage.hub("east").read("/v1/status").at("/sites/1");
        long oldest = site.get("owed_since").asLong() - Stage.WINDOW_MILLIS;
        assertThat(oldest)
                .isBetween(
                        stage.settled,
                        System.currentTimeMillis() - site.get("silent_ms").asLong() + Stage.WINDOW_MILLIS);
    }

    @Test
    @Order(3)
    void aFloodsAlertLeadsToItsBoardAndItsLinesComeAsEachSitesDo() throws Exception {
        String rule =
                "SELECT parent_domain, count(*) AS errors FROM requests WHERE status >= 500 AND parent_domain LIKE 'victim.%' GROUP BY 1 HAVING errors > 100";
        stage.run("query", "add", "failing", rule, "--window=1m", "--slide=10s", "--refresh=1s", "--alert", "--json")
                .json();
        stage.cluster.link("s1").squeeze(0.004);
        long now = System.currentTimeMillis();
        stage.saveAt("s0", Stage.line(now, "www.victim.example", "/calm", 502));
        long step = stepOf(
                stage.saveAt(
                        "s1",
                        IntStream.range(0, FLOOD_RECORDS)
                                .mapToObj(line -> Stage.line(
                                        now,
                                        Long.toHexString(random.nextLong()) + ".victim.example",
                                        "/flood",
                                        line % 4 == 0 ? 503 : 404))
                                .collect(Collectors.joining())),
                now);
        browser.await(".site.degraded", "s1");

        browser.press("#alerts tr:has([title='parent_domain=victim.example']) .to-board");

        browser.await("#board-alert:not([hidden])", "failing parent_domain=victim.example");
        assertThat(browser.texts("#board-filters .chip"))
                .containsExactly("parent_domain LIKE 'victim.%' ✕", "parent_domain = victim.example ✕");
        browser.await("#%s-window-%d".formatted(ERROR_RATE, step), "s1: 0.25 (25%)");
        browser.picture("board-flood");
        checkThatLinesComeWithoutS1();
        stage.cluster.link("s1").squeeze(1);
        browser.press("#board-pin");
        browser.await("#board-times:not([hidden])", "");
        awaitFinalBoard();
        RawRecords records = RawRecords.of(stage, browser.timeIn("board-from"), browser.timeIn("board-to"))
                .where(record -> record.get("domain").asText().endsWith(".victim.example"));
        assertThat(RawRecords.number(browser.titles(".figure").getFirst()))
                .isEqualTo(records.count())
                .isEqualTo(FLOOD_RECORDS + 1);
        checkTopDomains(records);
        assertThat(browser.texts("#" + LINES + " td:nth-child(3)"))
                .hasSize(100)
                .isSubsetOf(records.where(record -> record.get("status").asInt() >= 500)
                        .by("domain")
                        .keySet());
    }

    /** The question's own reply is held back, so what appears is what the hub had of it meanwhile. */
    private void checkThatLinesComeWithoutS1() throws Exception {
        stage.cluster.link("s1").cut(true);
        browser.holdQuestions("question.timeout === '60s'");

        browser.press("#alert-lines-0");

        browser.await("#" + LINES + " td", "/calm");
        assertThat(browser.texts("#" + LINES + "-state .missing").getFirst()).startsWith("missing: s1");
        assertThat(browser.texts("#" + LINES + "-note").getFirst()).contains("incomplete");
        stage.cluster.link("s1").cut(false);
        browser.releaseQuestions();
        browser.await("#" + LINES + " td", "/flood");
    }

    @Test
    @Order(4)
    void aDrainedSiteIsNamedAndNotWaitedFor() throws Exception {
        stage.loads.get("s2").endAt(System.currentTimeMillis());
        stage.loads.get("s2").join();
        assertThat(stage.run("site", "drain", "s2", "--for=1h")).matches(ran -> ran.exitCode() == 0);
        stage.cluster.link("s2").cut(true);
        long from = Wait.next(Stage.WINDOW_MILLIS);

        try (Browser colleague =
                stage.consoleAt("board=&edited={\"from\":%d,\"to\":%d}".formatted(from, from + Stage.WINDOW_MILLIS))) {
            colleague.await("#%s-window-%d.final".formatted(TRAFFIC, from), "drained: s2");
            colleague.await("#panel-0-state", "drained: s2");
            colleague.await("#sites-summary", "drained: s2");
            RawRecords.of(stage, from, from + Stage.WINDOW_MILLIS)
                    .checkStep(colleague, TRAFFIC, from, records -> records.count() / 5);
            assertThat(colleague.texts("#trouble-count, #panels .missing")).containsExactly("");
            colleague.picture("board-drained");
        }
    }

    /** Returns a step in which some of them are booked. */
    private long saveMixedRecords() throws IOException, InterruptedException {
        long step = 0;
        for (String site : List.of("s2", "s1", "s0")) {
            long now = System.currentTimeMillis();
            String lines = IntStream.range(0, random.nextInt(200, 900))
                    .mapToObj(_ -> NodeHttpClient.JSON.valueToTree(Map.of(
                                    "ts",
                                    now,
                                    "domain",
                                    "d" + random.nextInt(1 + random.nextInt(30)) + ".example",
                                    "path",
                                    "/",
                                    "status",
                                    random.nextInt(9) == 0 ? 500 : 200,
                                    "bytes",
                                    random.nextInt(1_000_000),
                                    "latency_us",
                                    random.nextInt(900_000)))
                            + "\n")
                    .collect(Collectors.joining());
            step = stepOf(stage.saveAt(site, lines), now);
        }
        return step;
    }

    private static long stepOf(JsonNode receipt, long time) {
        return Math.max(time, receipt.get("sealed_before").asLong()) / Stage.WINDOW_MILLIS * Stage.WINDOW_MILLIS;
    }

    private static void awaitFinalStep(long step) throws IOException, InterruptedException {
        for (String panel : List.of(TRAFFIC, ERROR_RATE, P99)) {
            browser.await("#%s-window-%d.final".formatted(panel, step), "");
        }
    }

    private static void awaitFinalBoard() throws IOException, InterruptedException {
        Wait.until(
                "every panel to be final",
                Stage.PATIENCE,
                () -> browser.texts(".panel:not(:has(.badge.final))").isEmpty());
    }

    private static void checkCharts(RawRecords records, long step) {
        records.checkStep(browser, TRAFFIC, step, ofSite -> ofSite.count() / 5);
        records.checkStep(browser, ERROR_RATE, step, RawRecords::errorRate);
        records.checkStep(browser, P99, step, RawRecords::p99);
    }

    private static void checkTopDomains(RawRecords records) {
        List<String> expected = records.by("domain").entrySet().stream()
                .sorted(Comparator.comparingDouble(domain -> -domain.getValue().count()))
                .limit(10)
                .flatMap(domain -> List.of(
                        domain.getKey(), "%,.0f".formatted(domain.getValue().count()))
                        .stream())
                .toList();
        assertThat(browser.texts("#" + TOP_DOMAINS + " td:not(.actions)")).isEqualTo(expected);
    }
}
