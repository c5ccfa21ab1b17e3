package skycube.lab.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.lab.client.Wait;

/** The console keeps to the time that an alert or a link is about, and a chart keeps its past. */
abstract class ConsoleTimeChecks {
    private static final long DAY_MILLIS = 86_400_000;

    private final Stage stage = OperatorTest.stage();

    @ParameterizedTest
    @ValueSource(strings = {"countif(status = 404) / count(*)", "avg(CASE WHEN status = 404 THEN 1 ELSE 0 END)"})
    void anAlertLeadsToTheLinesThatItsRuleCountsInItsWholeWindow(String share) throws Exception {
        String domain = "lost" + share.length() + ".example";
        String sql = "SELECT domain, %s AS share FROM requests WHERE domain = '%s' GROUP BY 1 HAVING share > 0.1"
                .formatted(share, domain);
        stage.run(
                        "query",
                        "add",
                        "lost",
                        sql,
                        "--window=1h",
                        "--slide=10m",
                        "--refresh=1s",
                        "--alert",
                        "--since=-2h",
                        "--json")
                .json();
        try (Browser browser = stage.console(Stage.QUERY)) {
            long now = System.currentTimeMillis();
            stage.save(Stage.line(now, domain, "/gone", 404) + Stage.line(now, domain, "/broken", 500));
            long savedAt = System.currentTimeMillis();
            browser.press("#alerts tr:has([title='domain=%s']) .to-rule".formatted(domain));
            browser.await("#answer-name", "lost");

            browser.press("#trace");

            assertThat(browser.timeIn("from"))
                    .as("the start of a window of an hour")
                    .isLessThan(now - 45 * 60_000);
            Wait.until("a span that has the two records", Stage.PATIENCE, () -> {
                browser.click("#latest [value='5']");
                return browser.timeIn("to") > savedAt;
            });
            browser.press("#lines-counted-0");
            browser.await("#lines td", "/gone");
            assertThat(browser.texts("#lines td")).doesNotContain("/broken");
            browser.picture("counted");
        } finally {
            assertThat(stage.run("query", "rm", "lost").exitCode()).isZero();
        }
    }

    @Test
    void aLinkShowsTheChartThatItsSenderSawWhileThatTabFollowsOn() throws Exception {
        try (Browser sender = stage.console(Stage.QUERY)) {
            sender.await("#chart .window.final", "");
            Wait.until(
                    "an address with the chart's end",
                    Stage.PATIENCE,
                    () -> addressOf(sender).contains("until="));
            String link = addressOf(sender);
            long until = Long.parseLong(link.replaceAll(".*until=(\\d+).*", "$1"));
            sender.driver().navigate().refresh();
            sender.await("#window-" + (until + 2 * Stage.WINDOW_MILLIS), "");

            try (Browser receiver =
                    Browser.open(link + "&token=" + stage.hub("east").token())) {
                receiver.await("#window-" + until + ".final", "");
                assertThat(receiver.texts("#window-" + (until + Stage.WINDOW_MILLIS)))
                        .isEmpty();
                receiver.picture("linked");

                receiver.press("#newest");

                receiver.await("#window-" + (until + 2 * Stage.WINDOW_MILLIS), "");
                assertThat(receiver.complaints()).isEmpty();
            }
        }
    }

    /** The page's stream is replaced by one in which the site of the largest of six regions goes missing. */
    @Test
    void aRowWhoseSiteGoesMissingKeepsItsLineAndAllKeepTheirColours() throws Exception {
        try (Browser browser = stage.console(Stage.QUERY)) {
            browser.await("#rows td", "plain.example");
            browser.driver().executeScript("""
                    const real = fetch.bind(window);
                    window.fetch = (url, options) => !url.includes('/stream') ? real(url, options)
                        : Promise.resolve(new Response(new ReadableStream({start(events) { window.events = events; }})));
                    window.send = (start, domains, missing) => events.enqueue(new TextEncoder().encode('event: answer\\ndata: ' + JSON.stringify({
                        window: {start, end: start + 5000}, columns: ['domain', 'path', 'requests'], sites: {}, missing, final: missing.length === 0,
                        rows: domains.map((domain, rank) => ({domain, path: '/', requests: 9 - rank})), row_count: domains.length}) + '\\n\\n'));""");
            browser.press("#queries [aria-current=true]");
            Wait.until(
                    "the stream",
                    Stage.PATIENCE,
                    () -> Boolean.TRUE.equals(browser.driver().executeScript("return Boolean(window.events)")));
            browser.driver().executeScript("send(5000, [...'abcdef'], [])");
            browser.await("#window-5000", "");
            List<String> legend = browser.texts("#series span");
            List<String> colours =
                    browser.lines("chart").stream().map(Browser.Line::colour).toList();

            browser.driver().executeScript("send(10000, [...'cbdef'], ['s1']); send(15000, [...'dcbef'], ['s1'])");

            browser.await("#window-15000", "");
            assertThat(browser.texts("#series span")).isEqualTo(legend).startsWith("a /");
            Browser.Line first = browser.lines("chart").getFirst();
            assertThat(first.solid()).containsExactly(9.0);
            assertThat(first.dashed()).isEmpty();
            assertThat(browser.lines("chart")).extracting(Browser.Line::colour).isEqualTo(colours);
        }
    }

    @Test
    void aChartReachesBackAMonthAndAStepOfSeveralWindowsHasTheirMean() throws Exception {
        String sql = "SELECT count(*) AS n FROM requests WHERE site = 's0'";
        stage.run("query", "add", "daily", sql, "--window=24h", "--since=-40d", "--json")
                .json();
        try (Browser browser = stage.console("daily")) {
            long monthAgo = (System.currentTimeMillis() / DAY_MILLIS - 30) * DAY_MILLIS;
            Wait.until(
                    "the oldest finals",
                    Stage.PATIENCE,
                    () -> stage.hub("east")
                            .get("/v1/queries/daily/windows/" + monthAgo)
                            .body()
                            .path("final")
                            .asBoolean());
            browser.await("#chart .window", "");
            browser.click("#reach [value='744h']");
            browser.await("#history-note", "Each step is one window");
            browser.press("#window-" + monthAgo + ".final");
            browser.await("#state b", Instant.ofEpochMilli(monthAgo).toString().substring(0, 10) + " 00:00:00 to");

            long step = Math.ceilDiv(stage.settled, 10_000) * 10_000;
            Wait.until(
                    "both windows",
                    Stage.PATIENCE,
                    () -> stage.answer(stage.hub("east"), step + 5_000)
                            .get("final")
                            .asBoolean());
            browser.driver()
                    .executeScript(
                            "location.hash = arguments[0]",
                            "query=paths&search=plain.example&past={\"from\":%d,\"to\":%d,\"statistic\":\"avg\"}"
                                    .formatted(step - 1_500_000, step + 10_000));

            browser.await("#history-note", "the mean of the windows in 10 s");
            double records = RawRecords.of(stage, step, step + 10_000)
                    .by("domain")
                    .get("plain.example")
                    .count();
            assertThat(browser.lines("chart").getFirst().solid()).endsWith(records / 2);
            assertThat(browser.complaints()).isEmpty();
        } finally {
            assertThat(stage.run("query", "rm", "daily").exitCode()).isZero();
        }
    }

    private static String addressOf(Browser browser) {
        return String.valueOf(browser.driver().getCurrentUrl());
    }
}
