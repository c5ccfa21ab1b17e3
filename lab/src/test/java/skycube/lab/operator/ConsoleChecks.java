package skycube.lab.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;
import skycube.app.security.SecretsFolder;
import skycube.lab.client.Wait;

abstract class ConsoleChecks {
    private final Stage stage = OperatorTest.stage();

    @Test
    void hostileTextIsShownAsTextAndRunsNothing() throws Exception {
        try (Browser browser = signedIn()) {
            browser.await("#rows td", Stage.MARKUP);
            browser.await("#rows td", Stage.SCRIPT);
            browser.await("#rows td", "/\\u001b[2J\\u202e,\"\\u000aevent: deleted");
            browser.await("#chart .window.final", "final");
            browser.awaitPaintedLine("chart");
            browser.await(".site.ok", "s1");

            assertThat(browser.texts("main img, main script")).isEmpty();
            assertThat(browser.driver().getTitle()).isEqualTo("Skycube");
            assertThat(browser.driver().getCurrentUrl())
                    .doesNotContain(stage.hub("east").token());
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    void withoutAnOperatorsTokenItShowsOnlyTheSignIn() throws Exception {
        try (Browser browser = Browser.open(stage.hub("west").address().toString())) {
            browser.type("token", SecretsFolder.read(stage.secrets().ingestToken()) + "\n");
            browser.await("#sign-in-error", "not an operator");
            assertThat(browser.texts(".site, #queries button")).isEmpty();

            browser.type("token", "“" + stage.hub("west").token() + "”\n");

            browser.await("#hub", "hub west");
        }
    }

    @Test
    void theEditorMarksAnErrorInPlaceTellsTheCostAndAddsAQuery() throws Exception {
        try (Browser browser = signedIn()) {
            browser.await("#verdict", "new view at 2 sites");
            browser.type("sql", "SELECT count(*)\nFROM requests WHERE domian = 'x'");
            browser.await("#sql-marks mark", "domian");
            browser.await("#verdict .error", "line 2, column 21");

            browser.type("sql", Stage.SQL + " LIMIT 1");
            browser.await("#verdict", "Shares the view of " + Stage.QUERY);

            browser.type("sql", "SELECT site, max(bytes) AS largest FROM requests GROUP BY site");
            browser.type("name", "a/b");
            browser.press("#add");
            browser.await("#verdict .error", "A name is");
            browser.type("name", "largest");
            browser.type("window", "5s");
            browser.press("#add");
            browser.await("#answer-name", "largest");
            browser.await("#rows tr", "s11,000");
            assertThat(browser.texts("#verdict .error")).isEmpty();

            browser.driver().executeScript("""
                    const state = document.getElementById('state');
                    new MutationObserver(() => window.wasStale ||= state.textContent.includes('stale')).observe(state, {childList: true});""");
            browser.click("#remove");
            browser.driver().switchTo().alert().accept();
            browser.await("#state", "removed");
            assertThat(browser.driver().executeScript("return window.wasStale")).isEqualTo(false);
            assertThat(browser.texts("#rows td")).isEmpty();
            browser.driver().navigate().refresh();
            browser.await("#answer-about", "no query of that name");
            browser.driver().navigate().back();
            browser.await("#answer-name", Stage.QUERY);
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    void anAdditionThatWasNotConfirmedIsSentAgainAndAReplacementIsShown() throws Exception {
        try (Browser browser = signedIn()) {
            browser.await("#verdict", "new view at 2 sites");
            browser.alterReplies(
                    "/v1/queries/doubtful", "Response.json({status: 503, detail: 'no quorum'}, {status: 503})");
            browser.type("name", "doubtful");
            browser.press("#add");
            browser.await("#verdict .error", "no quorum");

            browser.restoreReplies();

            browser.await("#answer-name", "doubtful");
            browser.await("#verdict .quiet", "Shares the view of doubtful");
            browser.await("#queries button", "doubtful");
            assertThat(browser.texts("#queries button"))
                    .filteredOn(text -> text.startsWith("doubtful"))
                    .hasSize(1);

            var replacement = Map.of("sql", "SELECT count(*) AS replaced FROM requests", "window", "1m");
            assertThat(stage.hub("east")
                            .put("/v1/queries/doubtful?replace=true", replacement)
                            .isOk())
                    .isTrue();
            browser.await("#answer-sql", "AS replaced");
        } finally {
            assertThat(stage.run("query", "rm", "doubtful").exitCode()).isZero();
        }
    }

    /** A healthy cluster makes none of these, so the page's own modules are handed them. */
    @Test
    void boundsAreBandsAGapIsNotAZeroAndTheLargestRollupIsNamed() throws Exception {
        try (Browser browser = Browser.open(stage.hub("east").address() + "/console/")) {
            browser.driver().executeAsyncScript("""
                    const at = (start, rows, more) => ({window: {start, end: start + 5000}, columns: ['d', 'n'], rows,
                        row_count: rows.length, sites: {}, missing: [], ...more});
                    const windows = [at(0, [{d: 'a', n: 0}], {final: true}), at(5000, [], {missing: ['s1']}),
                        at(15000, [{d: 'a', n: 7, _maybe: true, _bounds: {n: [0.123456, null]}}],
                            {unlisted: {n: [1, 4]}, rollups: [{parent: arguments[0], n: 9007199254740993n}]})];
                    const view = {windows, series: ['["a"]'], keys: ['d'], keyOf: row => JSON.stringify([row.d]), column: 'n', slide: 5000};
                    document.querySelectorAll('main, #answer, #history').forEach(part => part.hidden = false);
                    Promise.all([import('./chart.js'), import('./table.js')]).then(([chart, table]) => {
                        chart.drawChart(view);
                        table.drawAnswer(windows[2], view);
                    }).then(arguments[1], arguments[1]);
                    """, Stage.MARKUP);

            Browser.Line line = browser.lines("chart").getFirst();
            assertThat(line.solid()).containsExactly(0.0);
            assertThat(line.dashed()).containsExactly(7.0);
            assertThat(line.bandLows()).containsExactly(0.123456);
            assertThat(browser.texts("#chart .window.missing")).containsExactly("00:00:05: missing s1");
            assertThat(browser.texts("#rows tr.maybe .bounded")).containsExactly("0.12345 to ∞");
            assertThat(browser.texts("#largest")).containsExactly(Stage.MARKUP);
            assertThat(browser.texts("#rollups td.number")).containsExactly("9,007,199,254,740,993");
            assertThat(browser.texts("#rest").getFirst())
                    .contains("Beyond these 1 there may be groups that are on no page yet, each with n 1 to 4");
            assertThat(browser.texts("#rollups").getFirst()).doesNotContain("flood", "victim");
            assertThat(browser.texts("#series span")).containsExactly("a");
        }
    }

    @Test
    void sitesThatSendLessDetailForOneCostlyQuestionStillCountAsReporting() throws Exception {
        try (Browser browser = Browser.open(stage.hub("east").address() + "/console/")) {
            browser.driver().executeAsyncScript("""
                    const site = (site, more) => ({site, reachable: true, degraded_by: ['dimensions', 'sketch'], silent_ms: 0,
                        bytes_per_minute: 0, windows_owed: 0, ...more});
                    import('./sites.js').then(sites => sites.showSites([site('a'), site('b'), site('c', {reachable: false}),
                        site('d', {reachable: false, retired: true})])).then(arguments[0], arguments[0]);
                    """);

            assertThat(browser.texts("#sites-summary").getFirst())
                    .startsWith("2 of 3 reporting")
                    .endsWith("missing: c · less detail for the costliest queries: a, b");
            assertThat(browser.texts(".site.degraded .word")).containsOnly("coarser groups, small groups later");
        }
    }

    @Test
    void amongHundredsOfSitesThoseInTroubleCanBeFoundAndAnAnswerNamesOnlyAFew() throws Exception {
        try (Browser browser = Browser.open(stage.hub("east").address() + "/console/")) {
            browser.driver().executeAsyncScript("""
                    const names = Array.from({length: 300}, (_, i) => `s${i}`);
                    const sites = names.map(site => ({site, region: 'asia', reachable: site !== 's7', degraded_by: [],
                        refused: site === 's7' ? 'its log went back' : null, silent_producers: site === 's250' ? 1 : 0,
                        silent_ms: 0, bytes_per_minute: 0, windows_owed: 0}));
                    const answer = {window: {start: 0, end: 5000}, columns: [], rows: [], row_count: 0, missing: names.slice(200),
                        sites: Object.fromEntries(names.map(site => [site, {silent_producers: 1}]))};
                    document.querySelector('main').hidden = false;
                    Promise.all([import('./sites.js'), import('./table.js')]).then(async ([tiles, table]) => {
                        await tiles.showSites(sites);
                        await tiles.showSites(sites.slice(1));
                        table.drawAnswer(answer, {});
                    }).then(arguments[0], arguments[0]);
                    """);

            assertThat(browser.texts("#state .missing"))
                    .containsExactly(
                            "missing: s200, s201, s202, s203, s204, s205 and 94 more",
                            "silent producers: s0, s1, s2, s3, s4, s5 and 294 more");
            assertThat(browser.texts("#sites-summary").getFirst()).endsWith("refused: s7 · silent producers: s250");
            assertThat(browser.texts(".site[hidden] b")).containsExactly("s0");
            assertThat(browser.texts(".site:not([hidden]) b")).hasSize(60).startsWith("s7", "s250", "s1");
            browser.type("site-filter", "Silent");
            assertThat(browser.texts(".site:not([hidden]) b")).containsExactly("s250");
        }
    }

    @Test
    void aOneTimeAnswerIsSortedByTheHubAndOnAPhoneLiesAboveTheEditor() throws Exception {
        try (Browser browser = signedIn()) {
            browser.driver().manage().window().setSize(new Dimension(420, 1_000));
            browser.await("#verdict", "new view at 2 sites");
            browser.type(
                    "sql",
                    "SELECT site, count(*) AS n, count(*) > 0 AS busy, [site] AS names FROM requests GROUP BY site");
            browser.press("#look-back");
            browser.await("#rest", "2 rows, all sorted by n, descending");

            browser.pressEnterOn("th[data-column=site]");
            browser.await("#rest", "all sorted by site, ascending");
            browser.pressEnterOn("th[data-column=site]");
            browser.await("#rest", "all sorted by site, descending");

            assertThat(browser.texts("#rows td:first-child")).containsExactly("s1", "s0");
            assertThat(browser.texts("#rows tr:first-child td")).endsWith("true", "[\"s1\"]");
            assertThat(browser.top("answer")).isLessThan(browser.top("editor"));
            browser.picture("phone");
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    void theRecordsAreFilteredAndZoomedAndEachViewHasItsUnitAndItsMeasuredCost() throws Exception {
        try (Browser browser = signedIn()) {
            browser.await("#rows td", Stage.MARKUP);
            browser.click("#all-records");
            browser.press("#by-domain");
            browser.click("#metric option[value=mean_latency_us]");
            browser.type("filter-value", "plain.example\n");
            browser.await("#trend-chart-sql", "'plain.example' AND");
            browser.await("#trend-chart .window", "40 (40 µs)");
            browser.await("#breakdown-cost", "on all links");
            assertThat(browser.texts("#breakdown td:first-child")).containsExactly("plain.example");
            assertThat(browser.texts("#breakdown-cost").getFirst()).containsPattern("2 sites.* took [1-9]");

            browser.drag("#trend-chart :nth-last-child(3 of .window)", "#trend-chart :nth-last-child(1 of .window)");
            awaitSteps(browser, 3);
            browser.driver().executeScript("document.querySelector('#trend-chart [tabindex=\"0\"]').focus()");
            browser.await("#trend-series", "plain.example 40 µs at ");
            browser.picture("zoomed");
            new Actions(browser.driver()).sendKeys(Keys.ARROW_LEFT, Keys.ENTER).perform();
            Wait.until(
                    "a span of one step",
                    Stage.PATIENCE,
                    () -> browser.texts("#trend-chart .window").size() < 3);
            browser.driver().navigate().back();
            awaitSteps(browser, 3);
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    void selectedTextOutlastsNewAnswersAndThePageSaysThatItIsPaused() throws Exception {
        try (Browser browser = signedIn()) {
            browser.await("#rows td", "plain.example");
            browser.driver()
                    .executeScript(
                            "getSelection().selectAllChildren(document.querySelector('[title=\"plain.example\"]'))");
            browser.await("#paused:not([hidden])", "paused");
            Thread.sleep(Stage.WINDOW_MILLIS);
            assertThat(browser.driver().executeScript("return String(getSelection())"))
                    .isEqualTo("plain.example");

            browser.driver().executeScript("getSelection().removeAllRanges()");

            browser.await("#paused[hidden]", "paused");
        }
    }

    private static void awaitSteps(Browser browser, int count) throws IOException, InterruptedException {
        Wait.until(
                count + " steps",
                Stage.PATIENCE,
                () -> browser.texts("#trend-chart .window").size() == count);
    }

    private Browser signedIn() throws IOException, InterruptedException {
        return stage.console(Stage.QUERY);
    }
}
