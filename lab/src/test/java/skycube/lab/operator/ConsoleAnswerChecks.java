package skycube.lab.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;
import skycube.lab.client.Wait;

/** The console shows an answer's values as they are, and keeps what was typed or chosen. */
abstract class ConsoleAnswerChecks {
    private final Stage stage = OperatorTest.stage();

    @Test
    void aQuestionIsAskedOverTheTimeThatItsSqlSetsAndHasAnAddress() throws Exception {
        try (Browser browser = asking("SELECT count(*) AS lately FROM requests WHERE ts >= now() - INTERVAL 48 HOUR")) {
            browser.await("#rows th", "lately");
            String span = browser.texts("#state b").getFirst();
            assertThat(span).matches("\\S{10} (\\S{8}) to \\S{10} \\1");

            browser.driver().navigate().refresh();

            browser.await("#rows th", "lately");
            assertThat(browser.texts("#state b")).containsExactly(span);
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"event_ts >= now() - INTERVAL 5 MINUTE", "date_diff('minute', ts, now()) < 5", "hour(ts) < 24"})
    void aQuestionWhoseTimeHasNoClearBeginningIsNotAskedOfTheLastMinute(String condition) throws Exception {
        try (Browser browser = asking("SELECT count(*) AS lately FROM requests WHERE " + condition)) {
            browser.await("#state .missing", "where the span begins");

            assertThat(browser.texts("#rows td")).isEmpty();
        }
    }

    @Test
    void aChartedRowKeepsItsLineWhileAnotherIsSearchedFor() throws Exception {
        try (Browser browser = stage.console(Stage.QUERY + "&search=plain.example")) {
            browser.await("#rest", "1 row with");
            browser.await("#series", "plain.example");
            browser.type("search", "__proto__");
            browser.await("#rest", "1 row with “__proto__”");
            browser.press("#rows [title='__proto__']");
            browser.await("#rows tr:not([class*=series])", "__proto__");
            browser.press("#rows [title='__proto__']");
            browser.await("#rows tr[class*=series]", "__proto__");

            browser.type("search", "plain.example");
            browser.press("#rows [title='plain.example']");

            Wait.until(
                    "a final window with both rows",
                    Stage.PATIENCE,
                    () -> browser.texts("#chart .window.final").stream()
                            .anyMatch(text -> text.contains("__proto__") && text.contains("plain.example")));
            browser.picture("searched");
        }
    }

    @Test
    void aQuestionByTimeIsChartedCanBeAskedAgainAndSaysIfNoSiteMatches() throws Exception {
        Wait.until(stage.settled + 5 * Stage.WINDOW_MILLIS);
        try (Browser browser = asking("SELECT count(*) AS n FROM requests WHERE site = 'frs'")) {
            browser.await("#state .missing", "no site matches");
            browser.await("#verdict .warning", "No site matches");
            browser.alterReplies("/v1/sql", "Response.json({...body, final: false, missing: ['s1']})");
            browser.type(
                    "sql",
                    "SELECT time_bucket(INTERVAL 5 SECOND, ts) AS t, site, max(latency_us) AS worst FROM requests WHERE ts >= now() - INTERVAL 1 MINUTE GROUP BY ALL");
            browser.press("#look-back");
            browser.await("#chart .window.missing", "s0: 40 (40 µs)");
            browser.restoreReplies();

            browser.press("#retry");

            browser.await("#chart .window.final", "s0: 40 (40 µs)");
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    void theKeyboardReachesEveryRowAndChartsIt() throws Exception {
        try (Browser browser = stage.console(Stage.QUERY + "&window=" + stage.settled)) {
            browser.await("#row-1[aria-selected=true]", "");
            browser.driver().executeScript("document.getElementById('sort-3').focus()");

            new Actions(browser.driver())
                    .sendKeys(Keys.TAB, Keys.ARROW_DOWN, Keys.ENTER)
                    .perform();

            browser.await("#row-1[aria-selected=false]:focus", "");
        }
    }

    @Test
    void aQuestionsRecordsAreFilteredByItsOwnNow() throws Exception {
        try (Browser browser = asking("SELECT count(*) AS lately FROM requests WHERE ts >= now() - INTERVAL 1 HOUR")) {
            browser.await("#rows th", "lately");
            String to = String.valueOf(browser.driver().getCurrentUrl()).replaceAll(".*%22to%22%3A(\\d+).*", "$1");

            browser.click("#trace");

            browser.await("#filters .chip", to);
        }
    }

    @Test
    void aQuestionThatReadsNoRecordsShowsNoBeginning() throws Exception {
        try (Browser browser = asking("SELECT count(*) AS windows FROM answers.\"" + Stage.QUERY + "\"")) {
            browser.await("#rows th", "windows");

            assertThat(browser.texts("#state b")).singleElement().asString().startsWith("until ");
        }
    }

    @Test
    void fractionsAndTimesAreShownAsSuchAndANumberIsFoundAsItIsShown() throws Exception {
        try (Browser browser = asking("""
                SELECT 9999978 / (100 * avg(bytes)) AS a, 98947900 / avg(bytes) AS b, avg(bytes) / 3000 AS c,
                epoch_ms(86400001) AS t, round(avg(bytes)) AS mean FROM requests WHERE site = 's0'""")) {
            browser.await("#rows th", "mean");
            assertThat(browser.texts("#rows td"))
                    .containsExactly("99.99978", "98,947.9", "0.33333", "1970-01-02 00:00:00.001 UTC", "1,000");
            assertThat(browser.texts("#rows [title='0.3333333333333333']")).hasSize(1);

            browser.type("search", " 1,000 ");

            browser.await("#rest", "1 row with “1,000”");
            for (String shown : List.of("0.33333", "1970-01-02 00:00:00.001 UTC")) {
                browser.type("search", shown);
                browser.await("#rest", "1 row with “" + shown + "”");
            }
            for (String other : List.of("0.33", "100")) {
                browser.type("search", other);
                browser.await("#rest", "0 rows with “" + other + "”");
            }
        }
    }

    @Test
    void typedSqlOutlastsAReloadAndAnotherQueryAndLogLinesAreNoError() throws Exception {
        String sql = "SELECT status AS code FROM requests LIMIT 3";
        try (Browser browser = asking(sql)) {
            browser.await("#rows th", "code");

            browser.driver().navigate().refresh();

            browser.await("#verdict span", "");
            assertThat(browser.texts("#sql-marks")).containsExactly(sql + "\n");
            assertThat(browser.texts("#verdict .quiet").getFirst()).contains("can be tried once");
            browser.click("#all-records");
            browser.press("#keep");
            browser.await("#sql-marks", "GROUP BY 1");
            browser.press("#bring-back");
            assertThat(browser.texts("#sql-marks")).containsExactly(sql + "\n");
        }
    }

    @Test
    void theAddressRestoresTheChartedColumnAndRowsAndTheWindow() throws Exception {
        try (Browser browser = stage.console(Stage.QUERY + "&window=" + stage.settled)) {
            browser.await("#series", "plain.example");
            assertThat(browser.texts("#newest:not([hidden])")).hasSize(1);
            browser.click("#charted [value=total]");
            browser.press("#rows [title='plain.example']");
            browser.await("#rows tr:not([class*=series])", "plain.example");
            List<String> before = browser.texts("#state b, #rows [class*=series], #charted :checked");

            browser.driver().navigate().refresh();

            browser.await("#rows td", "plain.example");
            assertThat(browser.texts("#state b, #rows [class*=series], #charted :checked"))
                    .isEqualTo(before)
                    .contains("total");
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    void aSlowDragAcrossAValueSelectsIt() throws Exception {
        try (Browser browser =
                asking("SELECT domain AS dragged FROM requests WHERE domain = 'plain.example' GROUP BY 1")) {
            browser.await("#rows th", "dragged");
            var place = (List<?>) browser.driver().executeScript("""
                    const text = document.createRange();
                    text.selectNodeContents(document.querySelector('#rows td'));
                    const {left, right, top, bottom} = text.getBoundingClientRect();
                    return [left + 1, right + 1, (top + bottom) / 2].map(Math.round);""");
            int[] pixels =
                    place.stream().mapToInt(each -> ((Number) each).intValue()).toArray();

            new Actions(browser.driver())
                    .moveToLocation(pixels[0], pixels[2])
                    .clickAndHold()
                    .pause(500)
                    .moveToLocation(pixels[1], pixels[2])
                    .release()
                    .perform();

            assertThat(browser.driver().executeScript("return String(getSelection())"))
                    .isEqualTo("plain.example");
        }
    }

    /** The cards above the answer are hidden, since it would move whenever their height changes. */
    private Browser asking(String sql) throws IOException, InterruptedException {
        Browser browser = stage.console(Stage.QUERY);
        browser.await("#rows td", "plain.example");
        browser.driver()
                .executeScript(
                        "document.querySelectorAll('#alerts-card, #sites-card').forEach(card => card.style.display = 'none')");
        browser.type("sql", sql);
        browser.press("#look-back");
        return browser;
    }
}
